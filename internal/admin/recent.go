package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/pki"
)

const (
	// MaxRecent is how many decided transactions one search returns.
	MaxRecent = 100
	// MaxKeyBytes is the size of the longest idempotency key.
	MaxKeyBytes = keelwright.MaxKeyBytes
)

// A Filter selects the transactions that match each of its fields that is set.
type Filter struct {
	Service string
	Outcome string // "committed" or "aborted"
	Key     string // the whole idempotency key

	ID         keelwright.ID
	SlowerThan time.Duration
}

// ParseFilter reads the parameters service, outcome, key, id and slower.
func ParseFilter(query url.Values) (f Filter, err error) {
	f = Filter{Service: query.Get("service"), Outcome: query.Get("outcome"), Key: query.Get("key")}
	if f.SlowerThan, err = time.ParseDuration(cmp.Or(query.Get("slower"), "0")); err == nil && query.Get("id") != "" {
		f.ID, err = keelwright.ParseID(query.Get("id"))
	}
	switch {
	case err != nil:
		return f, err
	case f.Outcome != "" && f.Outcome != keelwright.Committed.String() && f.Outcome != keelwright.Aborted.String():
		return f, fmt.Errorf("the outcome %.80q is neither committed nor aborted", f.Outcome)
	case len(f.Key) > MaxKeyBytes:
		return f, fmt.Errorf("an idempotency key has at most %d bytes, and this one has %d", MaxKeyBytes, len(f.Key))
	case f.Service != "":
		return f, pki.CheckServiceName(f.Service)
	}
	return f, nil
}

// Recent is the latest transactions that one acceptor has coordinated or been told of, among those that match a filter.
type Recent struct {
	Newest []Decided     `json:"newest"`   // at most MaxRecent of each kind
	Reach  time.Duration `json:"reach_ns"` // older ones may have been forgotten
}

// Decided is a try that has ended, as its coordinator saw it, or its client, or both.
type Decided struct {
	ID          keelwright.ID `json:"id,omitzero"` // zero if no coordinator took it up
	Coordinator uint16        `json:"coordinator"`
	Outcome     string        `json:"outcome"` // "unknown" if only its client has told, and that stopped waiting
	Age         time.Duration `json:"age_ns"`  // since it was decided
	Took        time.Duration `json:"took_ns"` // in all
	Retries     int           `json:"retries,omitempty"`
	Client      string        `json:"client,omitempty"` // empty unless it has told of the try

	Stages Stages        `json:"stages"`
	Calls  []ServiceTime `json:"calls,omitempty"`
	Votes  []ServiceTime `json:"votes,omitempty"`

	Services []string `json:"services,omitempty"` // empty if the coordinator was only asked about its id
	Key      string   `json:"key,omitempty"`

	// Cause, Service and Reason explain an abort.
	Cause   string `json:"cause,omitempty"`
	Service string `json:"service,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

func routeRecent(mux *http.ServeMux, src Source) {
	mux.HandleFunc("GET /v1/recent", func(w http.ResponseWriter, r *http.Request) {
		f, err := ParseFilter(r.URL.Query())
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply(w, src.Recent(f), nil)
	})
}

// Recent asks every acceptor for the latest transactions that match a filter.
func (c *Client) Recent(ctx context.Context, f Filter) []Answer[Recent] {
	query := url.Values{"service": {f.Service}, "outcome": {f.Outcome}, "key": {f.Key}, "slower": {f.SlowerThan.String()}}
	if f.ID != (keelwright.ID{}) {
		query.Set("id", f.ID.String())
	}
	answers := askAll[Recent](ctx, c, "/v1/recent?"+query.Encode(), nil)
	for _, a := range answers {
		if a.View != nil { // an acceptor of an earlier release ignores these two
			a.View.Newest = slices.DeleteFunc(a.View.Newest, func(d Decided) bool { return d.Took < f.SlowerThan || f.ID != keelwright.ID{} && d.ID != f.ID })
		}
	}
	return answers
}

// MergeRecent lists the newest transactions once each, as told by their clients and the coordinator that knows most
// about them. Its reach is that of the acceptor that remembers least, among those that answered.
func MergeRecent(answers []Answer[Recent]) Recent {
	merged := Recent{Newest: []Decided{}}
	var all []Decided
	for _, a := range answers {
		if a.View != nil {
			merged.Reach, all = min(cmp.Or(merged.Reach, a.View.Reach), a.View.Reach), append(all, a.View.Newest...)
		}
	}
	slices.SortStableFunc(all, func(x, y Decided) int { return cmp.Compare(x.Client, y.Client) }) // coordinators first
	place := map[keelwright.ID]int{}
	for _, d := range all {
		switch i, repeated := place[d.ID]; {
		case !repeated || d.ID == keelwright.ID{}:
			place[d.ID], merged.Newest = len(merged.Newest), append(merged.Newest, d)
		case d.Client != "":
			merged.Newest[i].addClientsView(d)
		case d.tellsMore(merged.Newest[i]):
			merged.Newest[i] = d
		}
	}
	slices.SortStableFunc(merged.Newest, func(x, y Decided) int { return cmp.Compare(x.Age, y.Age) })
	merged.Newest = merged.Newest[:min(len(merged.Newest), MaxRecent)]
	return merged
}

// tellsMore prefers the coordinator that was given the transaction to one that recovered it or looked it up.
func (d Decided) tellsMore(than Decided) bool {
	return cmp.Or(cmp.Compare(len(d.Key), len(than.Key)), cmp.Compare(len(d.Services), len(than.Services)), cmp.Compare(d.Age, than.Age)) > 0
}

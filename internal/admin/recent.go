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
}

// ParseFilter reads the parameters service, outcome and key.
func ParseFilter(query url.Values) (Filter, error) {
	f := Filter{query.Get("service"), query.Get("outcome"), query.Get("key")}
	switch {
	case f.Outcome != "" && f.Outcome != keelwright.Committed.String() && f.Outcome != keelwright.Aborted.String():
		return f, fmt.Errorf("the outcome %.80q is neither committed nor aborted", f.Outcome)
	case len(f.Key) > MaxKeyBytes:
		return f, fmt.Errorf("an idempotency key has at most %d bytes, and this one has %d", MaxKeyBytes, len(f.Key))
	case f.Service != "":
		return f, pki.CheckServiceName(f.Service)
	}
	return f, nil
}

// Recent is the latest transactions that one acceptor has coordinated, among those that match a filter.
type Recent struct {
	Newest []Decided     `json:"newest"`   // at most MaxRecent
	Reach  time.Duration `json:"reach_ns"` // older ones may have been forgotten
}

// Decided is a transaction whose outcome is saved.
type Decided struct {
	ID          keelwright.ID `json:"id"`
	Coordinator uint16        `json:"coordinator"`
	Outcome     string        `json:"outcome"`
	Age         time.Duration `json:"age_ns"`  // since it was decided
	Took        time.Duration `json:"took_ns"` // at this coordinator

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
	query := url.Values{"service": {f.Service}, "outcome": {f.Outcome}, "key": {f.Key}}
	return askAll[Recent](ctx, c, "/v1/recent?"+query.Encode(), nil)
}

// MergeRecent lists the newest transactions once each, as told by the coordinator that knows most
// about them. Its reach is that of the acceptor that remembers least, among those that answered.
func MergeRecent(answers []Answer[Recent]) Recent {
	merged := Recent{Newest: []Decided{}}
	place := map[keelwright.ID]int{}
	for _, a := range answers {
		if a.View == nil {
			continue
		}
		merged.Reach = min(cmp.Or(merged.Reach, a.View.Reach), a.View.Reach)
		for _, d := range a.View.Newest {
			if i, repeated := place[d.ID]; !repeated {
				place[d.ID], merged.Newest = len(merged.Newest), append(merged.Newest, d)
			} else if d.tellsMore(merged.Newest[i]) {
				merged.Newest[i] = d
			}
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

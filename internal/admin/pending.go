package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// MaxPending is how many undecided transactions one acceptor describes.
const MaxPending = 200

// Pending is the undecided transactions that one acceptor is coordinating, and the decided parts that its services have not applied.
type Pending struct {
	Total  int        `json:"total"`
	Oldest []Progress `json:"oldest"` // at most MaxPending

	TotalUnapplied int         `json:"total_unapplied,omitempty"`
	Unapplied      []Unapplied `json:"unapplied,omitempty"` // likewise
}

// Unapplied is a part that keeps its locks although its transaction is decided.
type Unapplied struct {
	ID      keelwright.ID `json:"id"`
	Service string        `json:"service"`
	Outcome string        `json:"outcome"`         // "committed", "aborted" or "expired"
	Age     time.Duration `json:"age_ns"`          // since the service's process took it up
	Error   string        `json:"error,omitempty"` // the store's last
}

// Obstacle says what keeps the part from being applied.
func (u Unapplied) Obstacle() string {
	if u.Outcome == keelwright.Expired.String() {
		return "its outcome is no longer kept, or is disputed: see `keelwright force --help`"
	}
	return cmp.Or(u.Error, "the store has not answered yet")
}

// MergeUnapplied is like [MergePending].
func MergeUnapplied(answers []Answer[Pending]) (merged []Unapplied, more bool) {
	merged = []Unapplied{}
	seen := map[keelwright.Part]bool{}
	for _, a := range answers {
		for i := 0; a.View != nil && i < len(a.View.Unapplied); i++ {
			u := a.View.Unapplied[i]
			if part := (keelwright.Part{Tx: u.ID, Service: u.Service}); !seen[part] {
				merged, seen[part] = append(merged, u), true
			}
			more = more || a.View.TotalUnapplied > len(a.View.Unapplied)
		}
	}
	slices.SortStableFunc(merged, func(x, y Unapplied) int { return cmp.Compare(y.Age, x.Age) })
	return merged, more
}

// Progress is how far a coordinator has got with a transaction.
type Progress struct {
	ID          keelwright.ID `json:"id"`
	Coordinator uint16        `json:"coordinator"`
	Age         time.Duration `json:"age_ns"` // since this coordinator took it up
	// Phase is "voting", "probing", "yielding", "promising" or "accepting". It is "doubting" if the acceptors have no
	// record of the transaction, and must hear from its services before they tell anybody that it aborted.
	// It is "unclaimed" if a service keeps asking about it, and the acceptor knows too little to take it up.
	Phase  string `json:"phase"`
	Ballot string `json:"ballot"`

	Services []string `json:"services,omitempty"` // empty if the coordinator was only asked about its id
	Key      string   `json:"key,omitempty"`      // its idempotency key

	Prepared []string `json:"prepared,omitempty"` // the services known to hold locks for it
	Awaited  []string `json:"awaited,omitempty"`  // the services that owe a vote, or an answer in an acceptor's place
	Unheard  []uint16 `json:"unheard,omitempty"`  // the acceptors that owe an answer
}

// WaitingFor names whoever holds the transaction up.
func (p Progress) WaitingFor() string {
	var ids []string
	for _, id := range p.Unheard {
		ids = append(ids, fmt.Sprint(id))
	}
	silent, awaited := strings.Join(ids, ", "), strings.Join(p.Awaited, ", ")
	switch {
	case p.Phase == "voting" && awaited != "":
		return awaited + " to vote"
	case p.Phase == "unclaimed":
		return "an acceptor that knows its epoch, or an operator to force it"
	case p.Phase == "doubting" && awaited != "":
		return awaited + " to say whether it applied its part, or an operator to force it"
	case p.Phase == "doubting":
		return "an operator to force it, if a service has disputed its abort"
	case awaited != "" && silent != "":
		return "a quorum (no answer from the services " + awaited + ", nor from the acceptors " + silent + ")"
	case awaited != "":
		return awaited + " to answer in place of an acceptor"
	case p.Phase == "yielding":
		return "another coordinator, or the client, to finish it"
	case silent == "":
		return "a quorum of disks that can be trusted"
	}
	return "a quorum of acceptors (no answer from " + silent + ")"
}

func routePending(mux *http.ServeMux, src Source) {
	mux.HandleFunc("GET /v1/pending/{age}", func(w http.ResponseWriter, r *http.Request) {
		age, err := time.ParseDuration(r.PathValue("age"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		pending, err := src.Pending(r.Context(), age)
		reply(w, pending, err)
	})
}

// Pending asks every acceptor for the transactions that it has been coordinating for at least a
// given time.
func (c *Client) Pending(ctx context.Context, atLeast time.Duration) []Answer[Pending] {
	return askAll[Pending](ctx, c, "/v1/pending/"+atLeast.String(), nil)
}

// MergePending lists each transaction once, oldest first, as told by the coordinator that has had
// it longest. It also reports whether some acceptor had more than it could describe.
func MergePending(answers []Answer[Pending]) (merged []Progress, more bool) {
	merged = []Progress{}
	for _, a := range answers {
		if a.View != nil {
			merged, more = append(merged, a.View.Oldest...), more || a.View.Total > len(a.View.Oldest)
		}
	}
	slices.SortStableFunc(merged, func(x, y Progress) int { return cmp.Compare(y.Age, x.Age) })
	seen := map[keelwright.ID]bool{}
	return slices.DeleteFunc(merged, func(p Progress) (repeated bool) {
		repeated, seen[p.ID] = seen[p.ID], true
		return repeated
	}), more
}

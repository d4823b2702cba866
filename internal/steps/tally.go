package steps

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Tally is what a caller has learned from the replies to its calls. The caller is a client in one
// try, or a handler that calls further services. The zero value is empty.
type Tally struct {
	Receipts []Receipt
	Failure  *protocol.Why   // the first that keeps the try from committing
	Conflict bool            // if the try fails, another may do better
	Declines []*protocol.Why // those that a process let pass, since it had run no other call; see declines.go
	Stray    Stray           // only with a Failure
}

// Add takes in the reply to a call that overlapped no other.
func (t *Tally) Add(r Reply) { t.AddSince(t.Mark(), r) }

// AddSince takes in the reply to a call that began at a mark.
func (t *Tally) AddSince(began Mark, r Reply) {
	if r.Fatal {
		t.Fail(r.Failure)
	}
	t.NoteStray(strayOf(r.Failure))
	t.addDeclines(began, r)
	t.Conflict = t.Conflict || r.Conflict
	for _, x := range r.Receipts {
		if first, ok := t.Find(x.Service); ok && first.Opening != x.Opening {
			t.Fail(WhyEnded(x.Service))
		}
		if !slices.Contains(t.Receipts, x) {
			t.Receipts = append(t.Receipts, x)
		}
	}
}

// Fail keeps the try from committing.
func (t *Tally) Fail(why *protocol.Why) {
	if t.Failure == nil {
		t.Failure = why
	}
}

// Find returns the first receipt from a service, which says where its work is.
func (t *Tally) Find(service string) (Receipt, bool) {
	for _, x := range t.Receipts {
		if x.Service == service {
			return x, true
		}
	}
	return Receipt{}, false
}

// Summary returns one receipt for each opening, with the number of receipts in place of the call's.
// Since each call has a number of its own, a service that has run that many calls has run no other.
func (t *Tally) Summary() []Receipt {
	summary := make([]Receipt, 0, len(t.Receipts))
	for _, x := range t.Receipts {
		i := slices.IndexFunc(summary, func(y Receipt) bool { return y.Opening == x.Opening && y.Service == x.Service })
		if i < 0 {
			i, x.Call = len(summary), 0
			summary = append(summary, x)
		}
		summary[i].Call++
	}
	return summary
}

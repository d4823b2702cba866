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
	t.failIfLost(began, r) // first, since whatever a handler said without the try's earlier work is no answer
	if r.Fatal {
		t.Fail(r.Failure)
	}
	t.NoteStray(strayOf(r.Failure))
	t.addDeclines(began, r)
	t.Conflict = t.Conflict || r.Conflict
	for _, x := range r.Receipts {
		t.failIfReopened(x) // the reply itself may have two openings
		if !slices.Contains(t.Receipts, x) {
			t.Receipts = append(t.Receipts, x)
		}
	}
}

// failIfLost ends the try as a conflict if a call has run in other work than the try had at its service. A step says
// which work it builds on, and is turned away without it. A joined call does not, so only its reply shows that.
func (t *Tally) failIfLost(began Mark, r Reply) {
	for _, x := range r.Receipts {
		t.failIfReopened(x)
	}
	for _, why := range r.declines() { // each is from a process that had run no other call
		if slices.ContainsFunc(t.Receipts[:min(began.receipts, len(t.Receipts))], func(x Receipt) bool { return x.Service == why.Service }) {
			t.Fail(WhyEnded(why.Service))
		}
	}
}

func (t *Tally) failIfReopened(x Receipt) {
	if first, ok := t.Find(x.Service); ok && first.Opening != x.Opening {
		t.Fail(WhyEnded(x.Service))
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

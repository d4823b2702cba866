// Safety: a mistake in this file can give a wrong answer.

package steps

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A try may go on after a decline only if the service had no other work in it. A process counts only its own calls, and
// each shard or replica is another process. So the callers apply the rule across them, by the receipts that they have.

const declinedFurtherOn = "a handler's call of it was declined, and it had other work in the transaction"

// A Mark is how many declines and receipts a [Tally] had when a call began. That call may have work where later ones were
// declined, and it builds on the work of those receipts.
type Mark struct{ declines, receipts int }

// Mark is for a call that begins now.
func (t *Tally) Mark() Mark { return Mark{len(t.Declines), len(t.Receipts)} }

// addDeclines comes before the reply's receipts are added. A decline and a call that overlap may have come in
// either order, so they count as the order that ends the try.
func (t *Tally) addDeclines(began Mark, r Reply) {
	t.failIfBeside(t.Declines[min(began.declines, len(t.Declines)):], r.Receipts) // a scope that has closed has a new tally
	earlier := len(t.Declines)
	t.Declines = append(t.Declines, r.declines()...)
	t.failIfBeside(t.Declines[earlier:], t.Receipts)
}

// declines returns those that a process has let pass, with the call's own.
func (r Reply) declines() []*protocol.Why {
	if r.Failure == nil || r.Fatal {
		return r.Declines
	}
	return append(slices.Clip(r.Declines), r.Failure)
}

// failIfBeside ends the try if a service has declined a call, and has other work.
func (t *Tally) failIfBeside(declines []*protocol.Why, work []Receipt) {
	for _, why := range declines {
		for _, x := range work {
			if protocol.WholeService(x.Service) == protocol.WholeService(why.Service) {
				t.Fail(why)
			}
		}
	}
}

// PassOn ends the tally of a service's handler, whose own call was work throughout. It returns the declines that the
// handler's caller must hear of, one for each name.
func (t *Tally) PassOn(service string) (declines []*protocol.Why) {
	t.failIfBeside(t.Declines, []Receipt{{Service: service}})
	for _, why := range t.Declines {
		if len(declines) == MaxReceipts {
			t.Fail(why)
		} else if !slices.ContainsFunc(declines, func(d *protocol.Why) bool { return d.Service == why.Service }) {
			declines = append(declines, why)
		}
	}
	return declines
}

// Safety: a mistake in this file can give a wrong answer.

package steps

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A try may go on after a decline only if the service had no other work in it. A process counts only its own calls, and
// each shard or replica is another process. So the callers apply the rule across them, by the receipts that they have.

const declinedFurtherOn = "a handler's call of it was declined, and it had other work in the transaction"

// A Mark is how many declines a [Tally] had when a call began. That call may have work where those were declined.
type Mark int

// Mark is for a call that begins now.
func (t *Tally) Mark() Mark { return Mark(len(t.Declines)) }

// addDeclines comes before the reply's receipts are added. A decline and a call that overlap may have come in
// either order, so they count as the order that ends the try.
func (t *Tally) addDeclines(began Mark, r Reply) {
	t.failIfBeside(t.Declines[min(int(began), len(t.Declines)):], r.Receipts) // a scope that has closed has a new tally
	earlier := len(t.Declines)
	if t.Declines = append(t.Declines, r.Declines...); r.Failure != nil && !r.Fatal {
		t.Declines = append(t.Declines, r.Failure)
	}
	t.failIfBeside(t.Declines[earlier:], t.Receipts)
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

package restore

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
)

// The control is TestAPartThatAnEarlierRestoreLostLeavesNoGapBelowALaterBackupsFloor, in which the floors are the service's own.
func TestANeighboursFloorsAreNotTakenForABackups(t *testing.T) {
	// The vessel's name goes to books whose floors have passed its order, once the acceptors have forgotten that.
	giveName := func(t *testing.T, servedItOnce bool) {
		w := newWorld(t, time.Second, "yard")
		vessel, other := newEmbedded(w), newEmbedded(w)
		var stop func()
		if servedItOnce {
			w.serve("vessel", other)()
			stop, _ = w.acceptLoss(vessel)
			w.lost()
		} else {
			stop = w.serve("vessel", vessel)
		}
		stopYard := w.serve("yard", other)
		id := must(w.book(2)).ID
		must(w.desk.Await(w.ctx, id, "vessel", "billing"))
		w.eventually("the acceptors forget the order", func() bool { return must(w.desk.Lookup(w.ctx, id)) == keelwright.Expired })
		w.eventually("the yard's floor passes the order", func() bool {
			return errors.Is(other.db.Confirm(w.ctx, keelwright.Part{Tx: id, Service: "yard"}), keelwright.ErrForgotten)
		})
		stop()
		stopYard()
		w.acceptLoss(other)

		if r := w.lost(); r.Complete || len(r.Lost) > 0 || len(r.KeysHeld) != 1 {
			t.Errorf("the list is %+v", r)
		}
		w.freeKeys("vessel")
		if _, err := w.book(2); !errors.Is(err, keelwright.ErrUnknown) || w.billing.count(2) != 1 {
			t.Errorf("the retry ended with %v, and billing has the order %d times", err, w.billing.count(2))
		}
	}
	t.Parallel()
	t.Run("in a store that never served it", func(t *testing.T) { giveName(t, false) })
	t.Run("in a store that it had left", func(t *testing.T) {
		knownbug.Fails(t, "fix-33005")
		giveName(t, true)
	})
}

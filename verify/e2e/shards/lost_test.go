package shards

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// wantAnswer takes nil, ErrLost or ErrCannotTell, and checks that Await gives that one alone.
func (r *restorer) wantAnswer(id keelwright.ID, want error) {
	r.Helper()
	err := r.await(id)
	for _, answer := range []error{nil, keelwright.ErrLost, keelwright.ErrCannotTell} {
		if errors.Is(err, answer) != (answer == want) {
			r.Fatalf("Await gave the error %v, and should give %v", err, want)
		}
	}
}

// applied commits a deposit in a slot, and waits for it.
func (r *restorer) applied(slot int) keelwright.ID {
	id := r.commit(customerAt(slot) + "/deposit")
	r.wantAnswer(id, nil)
	return id
}

func TestAwaitCallsACommitLostOnlyIfNoShardCanHaveIt(t *testing.T) {
	t.Parallel()
	for restored, slot := range []int{1, shard.Slots} {
		t.Run("no move follows the backup of "+shard.Name(service, restored), func(t *testing.T) {
			r := newRestorer(t)
			r.moveOnce()
			kept, backup := r.applied(slot), r.backUp(restored)
			lost := r.applied(slot)
			r.restore(restored, backup)
			r.wantAnswer(lost, keelwright.ErrCannotTell)
			check(r.repair(true))
			r.wantAnswer(kept, nil)
			r.wantAnswer(lost, keelwright.ErrLost)
		})
	}
	t.Run("the source forgets a commit that has moved", func(t *testing.T) {
		r := newRestorer(t)
		backup := r.backUp(0)
		moved := r.applied(shard.Slots)
		r.moveOnce()
		r.restore(0, backup)
		r.wantAnswer(moved, keelwright.ErrCannotTell)
		check(r.repair(true))
		r.wantAnswer(moved, keelwright.ErrCannotTell)
		r.audit(customerAt(shard.Slots) + "/deposit")
	})
	t.Run("the target loses a commit that has moved", func(t *testing.T) {
		r := newRestorer(t)
		backup, moved := r.backUp(1), r.applied(shard.Slots)
		r.moveOnce()
		r.restore(1, backup)
		r.wantAnswer(moved, keelwright.ErrCannotTell)
		check(r.repair(true))
		r.wantAnswer(moved, keelwright.ErrCannotTell)
	})
	t.Run("one of two shards loses its part", func(t *testing.T) {
		r := newRestorer(t)
		r.moveOnce()
		backup := r.backUp(1)
		both := r.inSteps(r.dial("desk"), customerAt(1)+"/both", customerAt(shard.Slots)+"/both").ID
		r.wantAnswer(both, nil)
		r.restore(1, backup)
		check(r.repair(true))
		r.wantAnswer(both, keelwright.ErrCannotTell)
	})
}

func TestAWaitThatIsCutShortSaysNothingOfALoss(t *testing.T) {
	r := newRestorer(t)
	id := r.applied(1)
	c := r.dial("audit")
	must(c.Await(r.ctx(), id, service))
	check(r.served[0].Close())
	_, err := c.Await(r.briefly(), id, service)
	if err == nil || errors.Is(err, keelwright.ErrLost) || errors.Is(err, keelwright.ErrCannotTell) {
		t.Errorf("Await gave the error %v", err)
	}
}

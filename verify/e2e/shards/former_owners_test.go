package shards

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// A restorer backs up and restores two embedded shards.
type restorer struct {
	*bank
	generations [2]uint64
}

func newRestorer(t *testing.T) *restorer {
	return &restorer{newBank(t, newEmbedded).split(2), [2]uint64{1, 0}}
}

func (r *restorer) backUp(n int) string { return r.exchange(n, r.branches[n].(embeddedBranch).dir, 0) }

func (r *restorer) restore(n int, backup string) {
	r.generations[n]++
	r.exchange(n, backup, r.generations[n])
}

func (r *restorer) repair(discard bool) error {
	m := r.mover()
	m.Discard = discard
	return m.Repair(r.ctx(), 2)
}

func (r *restorer) commit(deposit string) keelwright.ID {
	c := r.dial("desk")
	return must(patiently(func() (keelwright.ID, error) { return c.Commit(r.ctx(), op(deposit)) }))
}

func (r *restorer) await(id keelwright.ID) error {
	_, err := r.dial("audit").Await(r.ctx(), id, service)
	return err
}

// Both shards go back to Monday, and the slot is moved without Tuesday's deposit. Then Tuesday's receipt comes back.
func TestAFormerOwnerThatIsRestoredFromAnAbandonedPastConfirmsNothingOfIt(t *testing.T) {
	for name, moved := range map[string]bool{"the backup is from before a move": false, "the backup is from after a move": true} {
		t.Run(name, func(t *testing.T) {
			r := newRestorer(t)
			monday := []string{r.backUp(0), r.backUp(1)}
			id := r.commit(customerAt(shard.Slots) + "/lost")
			if check(r.await(id)); moved {
				r.moveOnce()
			}
			tuesday := r.backUp(0)
			r.restore(0, monday[0])
			r.restore(1, monday[1])
			check(r.repair(true))
			r.moveOnce()

			r.restore(0, tuesday)
			check(r.repair(true))
			r.wantError(r.await(id), "cannot tell")
			check(r.await(r.commit(customerAt(1) + "/repaired")))
		})
	}
}

// The mirror of that: the target comes back from the abandoned move, and the source gives way to it.
func TestAShardThatGivesWayToAnAbandonedMoveConfirmsNothingThatItGaveUp(t *testing.T) {
	r := newRestorer(t)
	monday := []string{r.backUp(0), r.backUp(1)}
	r.moveOnce()
	tuesday := r.backUp(1)
	r.restore(0, monday[0])
	r.restore(1, monday[1])
	check(r.repair(true))
	id := r.commit(customerAt(shard.Slots) + "/lost")
	check(r.await(id))

	r.restore(1, tuesday)
	r.restore(0, r.backUp(0))
	check(r.repair(true))
	r.wantError(r.await(id), "cannot tell")
	check(r.await(r.commit(customerAt(1) + "/repaired")))
}

// The repair stops, since the former owner now has the only copy. That is when an operator asks what to carry over.
func TestAFormerOwnerThatIsRestoredDoesNotConfirmTheChangesOfAnEmptiedSlot(t *testing.T) {
	r, deposit := newRestorer(t), customerAt(shard.Slots)+"/lost"
	id := r.commit(deposit)
	check(r.await(id))
	monday := r.backUp(0)
	r.moveOnce()
	r.restore(1, t.TempDir())
	check(r.repair(true))

	r.restore(0, monday)
	if r.await(id) == nil {
		t.Error("it is confirmed before the repair")
	}
	r.wantError(r.repair(false), deposit)
	r.wantError(r.await(id), "cannot tell")
	check(r.await(r.commit(customerAt(1) + "/repaired")))
}

// Its backup knows of the first loss, and not of the second.
func TestAFormerOwnerThatIsRestoredIsToldAgainOfASecondLoss(t *testing.T) {
	r := newRestorer(t)
	r.moveOnce()
	r.restore(1, t.TempDir())
	check(r.repair(true))
	early, id := r.backUp(1), r.commit(customerAt(shard.Slots-1)+"/lost")
	check(r.await(id))
	r.moveOnce()
	untold := r.backUp(0)
	r.restore(1, early)
	check(r.repair(true))

	r.restore(0, untold)
	check(r.repair(true))
	r.wantError(r.await(id), "cannot tell")
}

// This is the control of the three tests above.
func TestAFormerOwnerThatIsRestoredConfirmsWhatItsHeirHas(t *testing.T) {
	for name, moved := range map[string]bool{"the backup is from before the move": false, "the backup is from after the move": true} {
		t.Run(name, func(t *testing.T) {
			r := newRestorer(t)
			id := r.commit(customerAt(shard.Slots) + "/kept")
			check(r.await(id))
			backups := map[bool]string{false: r.backUp(0)}
			r.moveOnce()
			backups[true] = r.backUp(0)
			r.restore(0, backups[moved])
			check(r.repair(false))
			check(r.await(id))
		})
	}
}

// Each shard has the first one's setting, and so a tenure above the least. Neither that nor a second move is a restore.
func TestAfterGrowingTwiceAShardsFirstRestoreLeavesItsAwaitsAlone(t *testing.T) {
	b := newBank(t, newEmbedded).split(1)
	b.add(keelwright.WithShards(1))
	r := &restorer{b, [2]uint64{1}}
	id := r.commit(customerAt(shard.Slots) + "/kept")
	check(b.mover().Spread(b.ctx(), 2))
	b.add(keelwright.WithShards(1))
	check(b.mover().Spread(b.ctx(), 3))
	r.restore(0, r.backUp(0))
	check(b.mover().Repair(b.ctx(), 3))
	check(r.await(id))
}

// The backup was made between a move's switch and its deletion, when the rows were stale.
func TestARestoredLeftoverIsKeptIfItsSlotHasBeenEmptied(t *testing.T) {
	r, deposit := newRestorer(t), customerAt(shard.Slots)+"/only"
	check(r.await(r.commit(deposit)))
	m := r.mover()
	m.Step = func(ctx context.Context, name string, data []byte) ([]byte, error) {
		order := must(shard.DecodeOrder(data))
		if order.Op == shard.Disown {
			return nil, keelwright.Decline("the command has been killed")
		}
		order.First = shard.Slots - 1 // so that the move has a slot besides the deposit's
		return keelwright.Step(ctx, name, order.Encode())
	}
	r.wantError(m.Spread(r.ctx(), 2), "killed")
	backup := r.backUp(0)
	r.restore(1, t.TempDir())
	check(r.repair(true))

	r.restore(0, backup)
	r.wantError(r.repair(false), deposit)
	check(r.repair(true))
}

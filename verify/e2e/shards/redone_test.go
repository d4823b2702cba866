package shards

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// Both shards go back to before a move, which is then made again. So the target has backups from two pasts.
func TestABackupFromAnUndoneMoveIsNotTakenForOneOfItsRepeat(t *testing.T) {
	t.Run("it has the moved rows", func(t *testing.T) { redoMove(t, false) })
	t.Run("its slot had been emptied", func(t *testing.T) { redoMove(t, true) })
}

func redoMove(t *testing.T, emptied bool) {
	b := newBank(t, newEmbedded).split(2)
	generations := []uint64{1, 0}
	backUp := func(n int) string { return b.exchange(n, b.branches[n].(embeddedBranch).dir, 0) }
	restore := func(n int, backup string) {
		generations[n]++
		b.exchange(n, backup, generations[n])
	}
	repair := func() {
		m := b.mover()
		m.Discard = true
		check(m.Repair(b.ctx(), 2))
	}
	monday := []string{backUp(0), backUp(1)}
	b.moveOnce()
	if emptied {
		restore(1, t.TempDir())
		repair()
	}
	tuesday := backUp(1)
	restore(0, monday[0])
	restore(1, monday[1])
	repair()
	c := b.dial("desk")
	id := must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customerAt(shard.Slots)+"/lost")) }))
	b.moveOnce()
	_, err := b.dial("audit").Await(b.ctx(), id, service)
	check(err) // a control

	restore(1, tuesday)
	_, err = b.dial("audit").Await(b.ctx(), id, service)
	b.wantError(err, "keelwright shard repair")
	repair()
	_, err = b.dial("audit").Await(b.ctx(), id, service)
	b.wantError(err, "cannot tell")
}

// The same, but the shards go back in a new cluster, which counts their restores afresh.
func TestABackupFromAnotherClustersMoveIsNotTakenForOneOfItsRepeat(t *testing.T) {
	t.Run("the backup is from before that move", func(t *testing.T) { redoMoveElsewhere(t, false, false) })
	t.Run("it is from after", func(t *testing.T) { redoMoveElsewhere(t, true, false) })
	t.Run("the old cluster had counted a restore", func(t *testing.T) { redoMoveElsewhere(t, true, true) })
}

func redoMoveElsewhere(t *testing.T, afterMove, afterRestore bool) {
	b := newBank(t, newEmbedded).split(2)
	backUp := func(n int) string { return b.exchange(n, b.branches[n].(embeddedBranch).dir, 0) }
	monday, latest := []string{backUp(0), backUp(1)}, backUp(1)
	if afterRestore {
		b.exchange(1, backUp(1), 1)
		check(b.mover().Repair(b.ctx(), 2))
	}
	if b.moveOnce(); afterMove {
		latest = backUp(1)
	}

	b.cluster = keelwrighttest.New(t)
	b.exchange(0, monday[0], 0)
	b.exchange(1, monday[1], 0)
	c := b.dial("desk")
	id := must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customerAt(shard.Slots)+"/lost")) }))
	b.moveOnce()

	b.exchange(1, latest, 1)
	_, err := b.dial("audit").Await(b.ctx(), id, service)
	b.wantError(err, "keelwright shard repair")
	m := b.mover()
	m.Discard = true
	check(m.Repair(b.ctx(), 2))
	_, err = b.dial("audit").Await(b.ctx(), id, service)
	b.wantError(err, "cannot tell")
}

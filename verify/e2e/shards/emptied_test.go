package shards

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestAFormerOwnerConfirmsOnlyWhatCannotHaveBeenLostWithItsHeir(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	commit := func(deposit string) keelwright.ID {
		c := b.dial("desk")
		return must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(deposit)) }))
	}
	await := func(id keelwright.ID) error {
		_, err := b.dial("audit").Await(b.ctx(), id, service)
		return err
	}
	moved := commit(customerAt(shard.Slots) + "/moved")
	b.moveOnce()
	check(await(moved))
	untold := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	b.exchange(1, t.TempDir(), 1)
	b.wantError(await(moved), "keelwright shard repair")

	m := b.mover()
	m.Discard = true
	check(m.Repair(b.ctx(), 2))
	b.wantError(await(moved), "cannot tell")
	check(await(commit(customerAt(1) + "/repaired")))
	b.restart(0)
	b.wantError(await(moved), "cannot tell")
	check(await(commit(customerAt(1) + "/restarted")))

	b.exchange(0, untold, 2)
	check(m.Repair(b.ctx(), 2))
	b.wantError(await(moved), "cannot tell")
}

// An order of 3970b333 has no version, and would leave no link.
func TestAShardTakesNoOrderFromAnEarlierCommand(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	b.moveOnce()
	b.exchange(1, t.TempDir(), 1)
	m := b.mover()
	m.Step = func(ctx context.Context, name string, order []byte) ([]byte, error) {
		return keelwright.Step(ctx, name, order[3:])
	}
	b.wantError(m.Repair(b.ctx(), 2), shard.ErrOldCommand.Error())
	if b.survey()[1].Entries[shard.Slots].Phase.Owned() {
		t.Error("the slot is served without its rows")
	}
	check(b.mover().Repair(b.ctx(), 2))
}

func TestAMoveThatIsRefusedLeavesNoCopyToHoldUpAPause(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	deposit, m := customerAt(shard.Slots)+"/only", b.mover()
	b.deposit(b.dial("desk"), deposit)
	m.Step = func(ctx context.Context, name string, order []byte) ([]byte, error) {
		if must(shard.DecodeOrder(order)).Op == shard.Take {
			return nil, keelwright.Decline("the copy differs")
		}
		return keelwright.Step(ctx, name, order)
	}
	b.wantError(m.Spread(b.ctx(), 2), "the copy differs")
	if task, untidy := b.survey().Tidy(); untidy {
		t.Errorf("it has left %+v to be done", task)
	}
	b.audit(deposit)
}

// A slot's first move by 9d016a19 gave it generation 2, and a repair by that release could empty it and leave no record.
func TestARepairKeepsTheFirstShardsBackupOfASlotThatAnEarlierReleaseMoved(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	deposit, old := customerIn(true)+"/only", b.mover()
	b.deposit(b.dial("desk"), deposit)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	old.Step = func(ctx context.Context, name string, data []byte) ([]byte, error) {
		order := must(shard.DecodeOrder(data))
		order.Generation = shard.Named(2, 0)
		return keelwright.Step(ctx, name, order.Encode())
	}
	check(old.Spread(b.ctx(), 2))
	b.exchange(0, early, 2)
	b.wantError(b.mover().Repair(b.ctx(), 2), deposit)
}

// TestAFormerOwnerConfirmsOnlyWhatCannotHaveBeenLostWithItsHeir is the control.
func TestAwaitDoesNotConfirmAChangeWhoseRestoredHeirIsSilent(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	c := b.dial("desk")
	id := must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customerAt(shard.Slots)+"/moved")) }))
	b.moveOnce()
	b.exchange(1, t.TempDir(), 1)
	check(b.served[1].Close())
	if _, err := b.dial("audit").Await(b.briefly(), id, service); err == nil {
		t.Fatal("Await has confirmed a change that is in no shard")
	}
	b.eventually("the client that committed waits for the heir too, once its tables are a second old", func() bool {
		_, err := c.Await(b.briefly(), id, service)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), shard.Name(service, 1))
	})
}

func TestAwaitConfirmsAChangeOnceItsHeirIsBack(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	id := b.deposit(b.dial("desk"), customerAt(shard.Slots)+"/moved").ID
	b.moveOnce()
	check(b.served[1].Close())
	c, ctx, awaited := b.dial("desk"), b.ctx(), make(chan error, 1)
	go func() {
		_, err := c.Await(ctx, id, service)
		awaited <- err
	}()
	select {
	case err := <-awaited:
		t.Fatalf("Await did not wait, and gave the error %v", err)
	case <-b.briefly().Done():
	}
	b.start(1, b.stores[1])
	check(<-awaited)
}

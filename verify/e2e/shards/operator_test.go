package shards

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
)

func customerAt(slot int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("c", i); keelwright.Slot(name) == slot {
			return name
		}
	}
}

// exchange serves an embedded shard from another directory, and returns a copy of the one that it had.
func (b *bank) exchange(n int, dir string, generation uint64) (backup string) {
	old, opts := b.branches[n].(embeddedBranch), []keelwright.Option{}
	backup = b.TempDir()
	check(errors.Join(b.served[n].Close(), old.Close(), os.CopyFS(backup, os.DirFS(old.dir))))
	if n == 0 {
		opts = append(opts, keelwright.WithShards(1))
	}
	b.branches[n] = openEmbedded(b.T, dir)
	b.stores[n] = b.branches[n].open()
	b.served[n] = b.start(n, b.stores[n], append(opts, b.word(n, b.stores[n], generation))...)
	b.cluster.Await(shard.Name(service, n))
	return backup
}

func TestAMoveWaitsForAPartFromBeforeTheSplit(t *testing.T) { holdAndSplit(t, newEmbedded) }

func TestInPostgresAMoveWaitsForAPartFromBeforeTheSplit(t *testing.T) {
	holdAndSplit(t, onServer(localdb.Postgres))
}

func holdAndSplit(t *testing.T, newBranch func(*testing.T) branch) {
	b := newBank(t, newBranch)
	b.add()
	check(b.served[0].Close())
	var slow atomic.Pointer[keelwright.ID]
	whole := b.start(0, slowCommit{b.stores[0].(keelwright.WorkStore), b.stores[0].(shard.Store), &slow})
	deposit := customerAt(shard.Slots) + "/held"
	c := b.dial("desk", keelwright.WithTrace(keelwright.Trace{Submit: func(_ context.Context, id keelwright.ID, _ []keelwright.Op) { slow.Store(&id) }}))
	must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(deposit)) }))
	check(whole.Close())
	if e, ok := b.branches[0].(embeddedBranch); ok {
		check(e.Close())
		b.branches[0] = openEmbedded(t, e.dir)
		b.stores[0] = b.branches[0].open()
	}
	b.start(0, slowCommit{b.stores[0].(keelwright.WorkStore), b.stores[0].(shard.Store), &slow}, keelwright.WithShards(1))
	b.add()
	b.moveWhileHeld(&slow)
	b.audit(deposit)
}

func TestARepairNeverGivesASlotASecondOwner(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(b.mover().Spread(b.ctx(), 2))
	deposit := customerIn(true) + "/first"
	b.deposit(b.dial("desk"), deposit)

	// Both disks are lost, and only the first has a backup. Then the second turns up again.
	b.exchange(0, early, 2)
	found := b.exchange(1, t.TempDir(), 1)
	check(b.mover().Repair(b.ctx(), 2))
	b.exchange(1, found, 2)
	b.wantError(b.mover().Repair(b.ctx(), 2), "billing serves slot 513, but")

	b.exchange(0, b.branches[0].(embeddedBranch).dir, 3) // as that error advises
	check(b.mover().Repair(b.ctx(), 2))
	b.audit(deposit)
}

func TestAfterARepairRedirectsLeadToTheOwner(t *testing.T) {
	b := newBank(t, newEmbedded).split(3)
	check(b.mover().Spread(b.ctx(), 2))
	check(b.mover().Spread(b.ctx(), 3))
	b.exchange(1, t.TempDir(), 1)
	check(b.mover().Repair(b.ctx(), 3))
	deposit, c := customerAt(shard.Slots)+"/first", b.dial("desk") // its slot went by way of the shard that has forgotten it
	if _, err := patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(deposit)) }); err != nil {
		t.Fatal(err)
	}
	b.audit(deposit)
}

func TestOneProgramReadsAndUpdatesAnyEmbeddedShard(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	deposit := customerIn(true) + "/first"
	b.deposit(b.dial("desk"), deposit)
	check(b.mover().Spread(b.ctx(), 2))
	old, owner := b.branches[0].(embeddedBranch), b.branches[1].(embeddedBranch)
	if n, err := old.Count(service, deposit); !errors.Is(err, embedded.ErrOtherShard) {
		t.Errorf("the old owner counts %d, with the error %v", n, err)
	}
	if value, err := old.Get(service, deposit); !errors.Is(err, embedded.ErrOtherShard) {
		t.Errorf("the old owner has %q, with the error %v", value, err)
	}
	check(owner.Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add(deposit, 10) }))
	for _, name := range []string{service, shard.Name(service, 1)} {
		if n := must(owner.Count(name, deposit)); n != 11 {
			t.Errorf("as %s, the owner counts %d, and should count 11", name, n)
		}
	}
}

func TestTwoSlowMoversDoNotUndoEachOtherForEver(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	ctx, cancel := context.WithCancel(b.ctx())
	defer cancel()
	var transactions atomic.Int64
	var movers sync.WaitGroup
	for range 2 {
		m := b.mover(keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) {
			if time.Sleep(100 * time.Millisecond); transactions.Add(1) == 200 {
				t.Error("no slot has moved in 200 transactions")
				cancel()
			}
		}}))
		m.Report = func(format string, _ ...any) {
			if strings.HasPrefix(format, "moved") {
				cancel()
			}
		}
		movers.Go(func() { b.wantError(m.Spread(ctx, 2), "run the command again") })
	}
	movers.Wait()
}

func TestAKilledMoversSlotsAreReopenedThoughTheNewShardIsDown(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	second := b.mover()
	closed := func() bool {
		s, errs := second.Survey(b.ctx(), 1)
		return errs[0] != nil || s[0].Entries[shard.Slots].Phase > shard.Open
	}
	ctx, cancel := context.WithCancel(b.ctx())
	defer cancel()
	first := b.mover()
	first.Client = b.dial(shard.Mover, keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) {
		if closed() {
			check(first.Client.Close())
			cancel()
		}
	}}))
	b.wantError(first.Spread(ctx, 2), "run the command again")
	b.audit()
	check(b.served[1].Close())

	ctx, stop := context.WithCancel(b.ctx())
	defer stop()
	second.Report = func(string, ...any) { stop() } // it has begun to wait for the new shard
	if b.wantError(second.Spread(ctx, 2), "run the command again"); closed() {
		t.Error("the slot is still closed")
	}
}

func TestARestoredEmbeddedShardTakesNoUpdateUntilItIsRepaired(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(b.mover().Spread(b.ctx(), 2))
	b.exchange(0, early, 2)
	c := b.dial("desk")
	_, err := patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op("c/early")) })
	b.wantError(err, "keelwright shard repair") // so the shard has heard from the acceptors
	err = b.branches[0].(embeddedBranch).Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add(customerIn(true), 1) })
	b.wantError(err, "keelwright shard repair")
}

func TestAwaitGivesAServicesResultWhicheverShardHasIt(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	c := b.dial("desk")
	for _, deposit := range someDeposits(12, "awaited") { // the work and its key fall in every pair of shards
		b.deposit(c, deposit)
		if got, err := c.Await(b.ctx(), b.deposit(c, deposit).ID, service); err != nil || string(got.Values[service]) != deposit {
			t.Errorf("deposit %s has the results %q, and the error %v", deposit, got.Values, err)
		}
	}
}

func TestAShardReopensTheSlotsOfAKilledMoverByItself(t *testing.T) {
	t.Parallel()
	for name, newBranch := range map[string]func(*testing.T) branch{"embedded": newEmbedded, "postgres": onServer(localdb.Postgres)} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, newBranch).split(2)
			phase := func() shard.Phase {
				return must(shard.DecodeRecord(must(b.stores[0].(shard.Store).ReadSlots(b.Context()))[shard.Slots-1])).Phase
			}
			ctx, killed := b.moverThatIsKilled(func() bool { return phase() > shard.Open })
			b.wantError(killed.Spread(ctx, 2), "run the command again")
			b.eventually("the slot is open", func() bool { return phase() == shard.Open })
			deposit := customerAt(shard.Slots) + "/later"
			b.deposit(b.dial("desk"), deposit)
			b.moveOnce()
			check(b.mover().Repair(b.ctx(), 2))
			b.audit(deposit)
		})
	}
}

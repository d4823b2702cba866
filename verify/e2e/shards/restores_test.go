package shards

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// keys lists an embedded shard's rows, whether or not it serves them.
func (b *bank) keys(n int) (keys []string) {
	for key, err := range b.branches[n].(embeddedBranch).Keys(shard.Name(service, n)) {
		check(err)
		keys = append(keys, key)
	}
	return keys
}

func TestAShardThatIsRefusedAsRestoredTakesNoUpdateAndGivesNoRow(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(b.mover().Spread(b.ctx(), 2))
	check(b.served[0].Close())

	restored, key := openEmbedded(t, early), customerIn(true)
	refused := b.start(0, restored.open(), keelwright.WithShards(1))
	updated := make(chan error)
	go func() {
		updated <- restored.Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add(key, 1) })
	}()
	if _, err := restored.Count(service, key); err == nil {
		t.Error("it gave a count as it started")
	}
	if err := <-updated; !errors.Is(err, shard.ErrNotServed) {
		t.Errorf("an update gave %v", err)
	}
	b.wantError(refused.Wait(), keelwright.ErrWrongStore.Error())
	_, err := restored.Count(service, key)
	b.wantError(err, keelwright.ErrWrongStore.Error())
}

func TestAShardThatIsRefusedOnAnEmptyVolumeTakesNoUpdateAndGivesNoRow(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	b.moveOnce()
	for n, key := range []string{customerAt(1), customerAt(shard.Slots)} {
		check(b.served[n].Close())
		empty := newEmbedded(t).(embeddedBranch)
		b.wantError(b.start(n, empty.open(), keelwright.WithShards(1)).Wait(), keelwright.ErrWrongStore.Error())
		if _, err := empty.Count(service, key); !errors.Is(err, keelwright.ErrWrongStore) {
			t.Errorf("at shard %d, a count gave %v", n, err)
		}
		if err := empty.Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add(key, 1) }); !errors.Is(err, keelwright.ErrWrongStore) {
			t.Errorf("at shard %d, an update gave %v", n, err)
		}
	}
}

func TestAReplacedSQLShardTakesNoWriteUntilItIsRepaired(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		moved, stays := customerAt(shard.Slots), customerIn(false)
		replaced := b.newBranch(t).(sqlBranch)
		write := func(deposit string) error {
			_, err := replaced.db.Exec(replaced.insert(deposit))
			return err
		}
		check(write(moved + "/early")) // which nothing can refuse yet
		b.branches[0] = replaced
		ready, isReady := context.WithCancel(b.ctx())
		b.restart(0, b.word(0, replaced.open(), 2), keelwright.WithTrace(keelwright.Trace{Ready: isReady}))
		<-ready.Done()
		b.wantError(write(moved+"/doubted"), "keelwright shard repair")
		b.wantError(write(stays+"/doubted"), "keelwright shard repair")

		m := b.mover()
		b.wantError(m.Repair(b.ctx(), 2), "shard repair --discard")
		check(write(stays + "/repaired"))
		if rows := replaced.rows(); rows[moved+"/early"] != 1 {
			t.Errorf("the repair has left the rows %v", rows)
		}
		m.Discard = true
		check(m.Repair(b.ctx(), 2))
		b.audit(stays + "/repaired")
	})
}

func TestARepairKeepsTheRowsOfADiskThatComesBackAfterALaterMove(t *testing.T) {
	b := newBank(t, newEmbedded).split(3)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(b.mover().Spread(b.ctx(), 2))
	deposit := customerAt(513) + "/only"
	b.deposit(b.dial("desk"), deposit)

	b.exchange(0, early, 2)
	found := b.exchange(1, t.TempDir(), 1)
	check(b.mover().Repair(b.ctx(), 3))
	check(b.mover().Spread(b.ctx(), 3))
	b.exchange(1, found, 2)
	b.wantError(b.mover().Repair(b.ctx(), 3), deposit)
	if !slices.Contains(b.keys(1), deposit) {
		t.Error("the only copy of a commit was deleted")
	}
}

func TestARepairKeepsTheSourcesRowsIfTheTargetHasLostItsCopy(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	deposit := customerAt(shard.Slots) + "/only"
	b.deposit(b.dial("desk"), deposit)
	b.moveOnce()
	b.exchange(1, t.TempDir(), 1)
	ctx, stop := context.WithCancel(b.ctx())
	again := b.mover()
	again.Report = func(string, ...any) { stop() } // it has begun to wait for a repair
	b.wantError(again.Spread(ctx, 2), "run the command again")
	b.wantError(b.mover().Repair(b.ctx(), 2), deposit)
	if !slices.Contains(b.keys(0), deposit) {
		t.Error("the only copy of a commit was deleted")
	}
}

func TestARepairThatIsKilledAndRunAgainNamesEveryEmptiedSlot(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	b.exchange(1, t.TempDir(), 1)
	named := map[shard.Slot]bool{}
	report := func(format string, args ...any) {
		if strings.HasPrefix(format, "DATA LOST") {
			for slots := args[1].(shard.Range); slots.Len() > 0; slots.First++ {
				named[slots.First] = true
			}
		}
	}
	ctx, killed := b.moverThatIsKilled(func() bool { return true })
	killed.Report = report
	b.wantError(killed.Repair(ctx, 2), "run the command again")
	m := b.mover()
	m.Report = report
	if check(m.Repair(b.ctx(), 2)); len(named) != shard.Slots/2 {
		t.Errorf("%d slots were named", len(named))
	}
	clear(named)
	if check(m.Repair(b.ctx(), 2)); len(named) > 0 {
		t.Errorf("%d slots were named again", len(named))
	}
}

func TestAReplicaThatOutlivesARestoreSharesItsDoubtAndItsRepair(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(1)
	m, survivor := b.mover(), b.stores[0].(shard.Store)
	restarted := b.start(0, b.branches[0].open(), keelwright.WithShards(1), b.word(0, b.stores[0], 2))
	b.eventually("the doubt is in the store", func() bool {
		return must(shard.DecodeRecord(must(survivor.ReadSlots(b.Context()))[0])).Phase == shard.Doubted
	})
	check(restarted.Close())
	b.eventually("the survivor has the new tenure", func() bool {
		s, errs := m.Survey(b.Context(), 1)
		return errs[0] == nil && s[0].Tenure > 2
	})
	c := b.dial("desk")
	_, err := patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op("c/early")) })
	b.wantError(err, "keelwright shard repair")
	check(m.Repair(b.ctx(), 1))
	b.deposit(c, "c/repaired")
	b.restart(0)
	b.deposit(c, "c/restarted")
	b.audit("c/repaired", "c/restarted")
}

func TestARefusedSplitLeavesAnEmbeddedStoreWhole(t *testing.T) {
	b := newBank(t, newEmbedded)
	b.add()
	other := newEmbedded(t).(embeddedBranch)
	b.wantError(b.start(0, other.open(), keelwright.WithShards(1)).Wait(), keelwright.ErrWrongStore.Error())
	check(other.Close())
	if err := openEmbedded(t, other.dir).Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add("c", 1) }); err != nil {
		t.Error(err)
	}
}

// awaitAfterARestore commits a deposit, moves its slot, and takes one shard back to before both.
func awaitAfterARestore(t *testing.T, n int) error {
	b := newBank(t, newEmbedded).split(2)
	early, c := b.exchange(n, b.branches[n].(embeddedBranch).dir, 0), b.dial("desk")
	id := must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customerIn(true)+"/first")) }))
	check(b.mover().Spread(b.ctx(), 2))
	b.exchange(n, early, uint64(2-n))
	check(b.mover().Repair(b.ctx(), 2))
	_, err := c.Await(b.ctx(), id, service)
	return err
}

func TestAwaitDoesNotCallAChangeLostThatMayHaveMoved(t *testing.T) {
	if err := awaitAfterARestore(t, 0); err == nil || !strings.Contains(err.Error(), "cannot tell") {
		t.Errorf("Await gave %v", err)
	}
}

func TestAwaitDoesNotConfirmAChangeThatItsNewOwnerHasLost(t *testing.T) {
	if awaitAfterARestore(t, 1) == nil {
		t.Error("Await has confirmed a change that is in no shard")
	}
}

func TestAFirstShardIsNoWholeServiceInAClusterThatHasNoRecordOfIt(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	b.moveOnce()
	first := b.branches[0].(embeddedBranch)
	check(errors.Join(b.served[0].Close(), first.Close()))
	profile := keelwrighttest.New(t).ServiceProfile(service)
	b.wantError(b.serveUntilReady(profile, openEmbedded(t, first.dir).open()), "KEELWRIGHT_SHARDED")
}

func TestARepairKeepsTheFirstShardsBackupOfASlotThatWasEmptied(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	deposit := customerIn(true) + "/only"
	b.deposit(b.dial("desk"), deposit)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(b.mover().Spread(b.ctx(), 2))
	b.exchange(1, t.TempDir(), 1)
	check(b.mover().Repair(b.ctx(), 2))
	b.exchange(0, early, 2)
	b.wantError(b.mover().Repair(b.ctx(), 2), deposit)
}

func TestAShardsGenerationDoesNotMakeAWholeServiceOfItsBackup(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	b.moveOnce()
	check(b.served[0].Close())
	restored := openEmbedded(t, early).open()
	refusal := b.start(0, restored, keelwright.WithShards(1)).Wait()
	b.wantError(refusal, "KEELWRIGHT_STORE_GENERATION=")
	b.wantError(b.serveUntilReady(b.cluster.ServiceProfile(service), restored, word.In(refusal)), "KEELWRIGHT_SHARDED")
	check(b.serveUntilReady(b.cluster.ServiceProfile(service), restored, word.In(refusal), keelwright.WithShards(1)))
}

func TestAnEmptyStoreDoesNotReplaceAFirstShardAsAWholeService(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	b.moveOnce()
	check(b.served[0].Close())
	empty := newEmbedded(t).open()
	b.wantError(b.serveUntilReady(b.cluster.ServiceProfile(service), empty, word.In(b.start(0, empty).Wait())), "KEELWRIGHT_SHARDED")
}

// The open transaction stands for a restored part whose outcome has expired. Each shares its slot, and has a row that nobody can see yet.
func TestLeftoverRowsAreNotCalledGoneWhileATransactionMayAddOne(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	b.moveOnce()
	first, slots := b.branches[0].(sqlBranch), shard.Range{First: 1, Last: 1}
	held := must(first.db.Begin())
	must(held.Exec(first.insert(customerAt(1) + "/held")))
	drop := func() error {
		work := must(b.stores[0].(keelwright.WorkStore).Begin(b.ctx(), service, keelwright.WorkInfo{}))
		defer work.Discard()
		_, err := work.(shard.Work).Slots().DropRows(b.ctx(), slots, []uint64{0}, nil)
		return err
	}
	if err := drop(); !errors.Is(err, keelwright.ErrConflict) {
		t.Errorf("the deletion gave %v", err)
	}
	check(held.Commit())
	b.wantError(drop(), "--discard")
}

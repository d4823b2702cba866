package shards

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
)

func inEachDatabase(t *testing.T, story func(*testing.T, localdb.Kind)) {
	t.Parallel()
	for name, kind := range sqlKinds {
		t.Run(name, func(t *testing.T) { story(t, kind) })
	}
}

func TestAWriteToAnotherSlotsRowIsKeptOrRefused(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		c, moving, stays := b.dial("desk"), customerAt(shard.Slots), customerIn(false)
		outside := func(n int) func(string) error {
			return func(deposit string) error {
				branch := b.branches[n].(sqlBranch)
				_, err := branch.db.Exec(branch.insert(deposit))
				return err
			}
		}
		byAnother := func(deposit string) error {
			_, err := patiently(func() (keelwright.ID, error) {
				id, err := c.Commit(b.ctx(), keelwright.Op{Service: service, By: stays, Payload: []byte(deposit)})
				if aborted, ok := errors.AsType[*keelwright.AbortedError](err); ok && aborted.Cause != keelwright.CauseTimeout {
					err = errors.New(aborted.Error()) // so that it does not wait for the move
				}
				return id, err
			})
			return err
		}
		var kept []string
		tries := 0
		b.moveOnce(keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) { // after each order
			for _, write := range []func(string) error{outside(0), outside(1), byAnother} {
				if tries++; write(fmt.Sprint(moving, "/", tries)) == nil {
					kept = append(kept, fmt.Sprint(moving, "/", tries))
				}
			}
		}}))
		if len(kept) == 0 {
			t.Error("no write was taken, even by the owner")
		}
		check(b.mover().Repair(b.ctx(), 2)) // which deletes the source's rows
		b.wantError(outside(0)(moving+"/late"), "belongs to another shard")
		b.wantError(byAnother(moving+"/late"), "belongs to another shard")
		check(outside(0)(stays + "/own"))
		_, err := b.branches[0].(sqlBranch).db.Exec(fmt.Sprint(`UPDATE deposits SET slot = `, shard.Slots))
		b.wantError(err, "belongs to another shard")
		b.audit(append(kept, stays+"/own")...)
	})
}

func TestAMoveWaitsForADatabaseTransactionFromBeforeTheSplit(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind))
		b.add()
		first, deposit := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/batch"
		job := must(first.db.Begin())
		must(job.Exec(first.insert(deposit)))
		check(b.served[0].Close())
		b.start(0, b.stores[0], keelwright.WithShards(1))
		b.add()
		commit := sync.OnceValue(job.Commit)
		defer time.AfterFunc(3*time.Second, func() { _ = commit() }).Stop()
		b.moveOnce()
		check(commit())
		check(b.mover().Repair(b.ctx(), 2))
		b.audit(deposit)
	})
}

func TestAShardDeletesOnlyWhatItHasCopied(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		first, deposit := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/first"
		b.deposit(b.dial("desk"), deposit)
		b.moveOnce()
		check(b.served[0].Close())
		first.dropGuard()
		must(first.db.Exec(first.insert(deposit)))
		b.restart(0)

		m := b.mover()
		b.wantError(m.Spread(b.ctx(), 2), "some are in slot 1024")
		if rows := first.rows(); rows[deposit] != 2 {
			t.Errorf("the source has the rows %v", rows)
		}
		m.Discard = true
		check(m.Repair(b.ctx(), 2))
		b.audit(deposit)
	})
}

func (b sqlBranch) dropGuard() {
	if b.kind == localdb.Postgres {
		must(b.db.Exec(`DROP TRIGGER IF EXISTS keelwright_slot_guard ON deposits`))
		return
	}
	for name := ""; b.db.QueryRow(`SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = DATABASE()`).Scan(&name) == nil; {
		must(b.db.Exec(`DROP TRIGGER ` + name))
	}
}

// A move's own writes skip PostgreSQL's guard. The total here belongs to a slot that stays.
func TestATriggerThatAMoveSetsOffWritesNoRowOfAnotherShard(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	deposit, target := customerAt(shard.Slots)+"/1", b.branches[1].(sqlBranch).db
	b.deposit(b.dial("desk"), deposit)
	must(target.Exec(`CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO deposits VALUES ('total', 1, 1); RETURN NULL; END $$;
		CREATE TRIGGER add_up AFTER INSERT ON deposits FOR EACH ROW WHEN (NEW.slot > 1) EXECUTE FUNCTION add_up()`))
	b.wantError(b.mover().Spread(b.ctx(), 2), "belongs to another shard")
	must(target.Exec(`DROP TRIGGER add_up ON deposits`))
	b.moveOnce()
	check(b.mover().Repair(b.ctx(), 2)) // which deletes the source's rows
	b.audit(deposit)
}

func TestNoSlotMovesWithoutAGuard(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	must(b.branches[0].(sqlBranch).db.Exec(`DROP FUNCTION keelwright_slot`))
	b.wantError(b.mover().Spread(b.ctx(), 2), "create the function keelwright_slot")

	idle := func(context.Context, mysql.Tx, keelwright.Request) error { return nil }
	undeclared := must(mysql.Open(b.ctx(), onServer(localdb.MariaDB)(t).(sqlBranch).dsn, idle, mysql.WithSlotCopier(copier{})))
	b.wantError(errors.Join(undeclared.GuardRows(b.ctx(), service), undeclared.Close()), "mysql.WithShardedTable")
}

func TestTheFenceReadsItsOwnSlotWhateverTheConnectionsCollation(t *testing.T) {
	newBranch := onServer(localdb.MariaDB)
	b := newBank(t, func(t *testing.T) branch {
		b := newBranch(t).(sqlBranch)
		b.dsn = strings.Replace(b.dsn, "interpolateParams=true", "collation_connection=utf8_unicode_ci", 1)
		return b
	}).split(2)
	// A last byte of 0xff is no text, and would become that of the slot 0x33f.
	const slot = 0x3ff
	store := b.stores[0].(shard.Store)
	open := must(store.ReadSlots(b.ctx()))[slot-1]
	doubted := must(shard.DecodeRecord(open))
	doubted.Phase = shard.Doubted
	must(b.branches[0].(sqlBranch).db.Exec(fmt.Sprintf(`UPDATE keelwright_claim SET value = X'%x' WHERE RIGHT(k, 2) = X'%04x'`, doubted.Encode(), slot)))
	work := must(b.stores[0].(keelwright.WorkStore).Begin(b.ctx(), service, keelwright.WorkInfo{}))
	defer work.Discard()
	if got := must(shard.DecodeRecord(must(work.(shard.Work).Slots().Share(b.ctx(), slot)))); got != doubted {
		t.Errorf("the fence read the record %+v, and its slot has %+v", got, doubted)
	}
}

func TestAnEmbeddedShardDoesNotStartWithAnotherShardKey(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	c, deposits := b.dial("desk"), someDeposits(20, "first")
	for _, deposit := range deposits {
		b.deposit(c, deposit)
	}
	check(b.mover().Spread(b.ctx(), 2))
	second := b.branches[1].(embeddedBranch)
	check(errors.Join(b.served[1].Close(), second.Close()))

	changed := must(embedded.Open(second.dir, nil))
	err := b.serveUntilReady(b.cluster.ServiceProfile(shard.Name(service, 1)), changed)
	b.wantError(errors.Join(err, changed.Close()), "WithShardKey puts its key")
	b.exchange(1, second.dir, 0)
	b.audit(deposits...)
}

func TestATableThatLosesItsGuardSoonHasItBack(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		b.moveOnce()
		second := b.branches[1].(sqlBranch)
		second.dropGuard()
		b.eventually("another shard's row is refused", func() bool {
			_, err := second.db.Exec(second.insert(customerIn(false)))
			return err != nil && strings.Contains(err.Error(), "belongs to another shard")
		})
	})
}

func TestAShardOutlivesTheDatabaseUserThatGuardedIt(t *testing.T) {
	b := newBank(t, onServer(localdb.MariaDB)).split(2)
	first := b.branches[0].(sqlBranch)
	must(first.db.Exec(`CREATE USER former@localhost`))
	must(first.db.Exec(`GRANT ALL ON *.* TO former@localhost`))
	asFormer := first
	asFormer.dsn = strings.Replace(first.dsn, "root@", "former@", 1)
	b.branches[0] = asFormer
	b.restart(0)
	b.moveOnce()

	b.branches[0] = first
	check(b.served[0].Close())
	check(b.serveUntilReady(b.cluster.ServiceProfile(service), first.open(), keelwright.WithShards(1)))
	must(first.db.Exec(`DROP USER former@localhost`))
	if _, err := first.db.Exec(first.insert(customerIn(false))); err != nil {
		t.Error(err)
	}
	_, err := first.db.Exec(first.insert(customerAt(shard.Slots)))
	b.wantError(err, "belongs to another shard")
}

func TestAShardThatMayNotAddItsGuardDoesNotWaitToLockTheTable(t *testing.T) {
	t.Parallel()
	branch := onServer(localdb.Postgres)(t).(sqlBranch)
	must(branch.db.Exec(`CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA shard1 TO clerk`))
	branch.dsn += "&user=clerk"
	store, writer := branch.open().(shard.Store), must(branch.db.Begin())
	defer writer.Rollback()
	must(writer.Exec(branch.insert(customerIn(false))))
	if err := store.GuardRows(t.Context(), service); !strings.Contains(fmt.Sprint(err), "has TRIGGER") {
		t.Errorf("got %v, and want to be told of the grant", err)
	}
}

func TestThePostgresGuardFindsWhatTheStoreFindsOrIsNotAdded(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	first := b.branches[0].(sqlBranch)
	must(first.db.Exec(`CREATE FUNCTION public.helper(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
		CREATE OR REPLACE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN helper($1.slot); END'`))
	b.wantError(b.stores[0].(shard.Store).GuardRows(b.ctx(), service), "helper(integer) does not exist")
	first.dsn += ",public"
	check(first.open().(shard.Store).GuardRows(b.ctx(), service))
	if _, err := first.db.Exec(first.insert(customerIn(false))); err != nil {
		t.Error(err)
	}
}

func TestAPostgresShardRefusesAnotherShardsRowInTheReplicaRole(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	b.moveOnce()
	first := b.branches[0].(sqlBranch)
	const asReplica = `SET LOCAL session_replication_role = replica;`
	must(first.db.Exec(asReplica + first.insert(customerIn(false))))
	_, err := first.db.Exec(asReplica + first.insert(customerAt(shard.Slots)))
	b.wantError(err, "belongs to another shard")

	// A role that does not own the table gives the statement for the one that does.
	third := b.newBranch(t).(sqlBranch)
	must(third.db.Exec(`CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA shard3 TO clerk; GRANT ALL ON deposits TO clerk`))
	third.dsn += "&user=clerk"
	_, err = keelwright.Start(b.ctx(), b.cluster.ServiceProfile(service+".shard-2"), third.open())
	_, statement, _ := strings.Cut(fmt.Sprint(err), "has run: ")
	b.wantError(err, "ENABLE ALWAYS")
	must(third.db.Exec(statement))
	b.start(2, third.open())
	_, err = third.db.Exec(asReplica + third.insert(customerIn(false)))
	b.wantError(err, "belongs to another shard")
}

func TestARestoredShardIsNotReadyUntilItsTablesAreGuarded(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	b.moveOnce()
	replaced := b.newBranch(t).(sqlBranch)
	const slotIs = `CREATE OR REPLACE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN %s; END'`
	must(replaced.db.Exec(fmt.Sprintf(slotIs, "no_such_function()")))
	b.branches[0] = replaced
	ready, isReady := context.WithCancel(b.ctx())
	defer isReady()
	b.restart(0, b.word(0, replaced.open(), 2), keelwright.WithTrace(keelwright.Trace{Ready: isReady}))
	b.eventually("its slots are in doubt", func() bool {
		records := must(b.stores[0].(shard.Store).ReadSlots(b.ctx()))
		return len(records) > 0 && must(shard.DecodeRecord(records[0])).Phase == shard.Doubted
	})
	if time.Sleep(500 * time.Millisecond); ready.Err() != nil {
		t.Fatal("it is ready, and could not guard its table")
	}
	must(replaced.db.Exec(fmt.Sprintf(slotIs, "$1.slot")))
	<-ready.Done()
	_, err := replaced.db.Exec(replaced.insert(customerAt(shard.Slots)))
	b.wantError(err, "keelwright shard repair")
}

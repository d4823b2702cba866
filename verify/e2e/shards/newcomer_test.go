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
	"github.com/keelwright/keelwright/store/postgres"
)

// The shard starts while too few acceptors are up to admit it.
func TestANewShardTakesNoWriteBeforeItsTablesAreGuarded(t *testing.T) {
	for _, way := range []string{"its own pool", "another pool"} {
		t.Run(way, func(t *testing.T) {
			b := newBank(t, onServer(localdb.Postgres)).split(1)
			branch := b.newBranch(t).(sqlBranch)
			b.cluster.StopAcceptor(0)
			b.cluster.StopAcceptor(1)
			store, write := branch.open().(*postgres.Store), branch.insert(customerIn(false)+"/stray")
			db := store.DB(b.start(1, store))
			defer db.Close()
			if way == "another pool" {
				db = branch.db
			}
			soon, cancel := context.WithTimeout(keelwright.Outside(b.ctx()), time.Second)
			defer cancel()
			if _, err := db.ExecContext(soon, write); err == nil {
				t.Fatal("a shard with no slot has confirmed a write")
			}
			b.cluster.StartAcceptor(0)
			b.cluster.StartAcceptor(1)
			b.cluster.Await(service + ".shard-1")
			b.eventually("the pool works", func() bool { return db.QueryRowContext(keelwright.Outside(b.ctx()), `SELECT 1`).Scan(new(int)) == nil })
			_, err := db.ExecContext(keelwright.Outside(b.ctx()), write)
			b.wantError(err, "belongs to another shard")
		})
	}
}

// The shard is ready, although it had nothing to guard as it started. Its program then declares a table, and writes to it at once.
func TestANewShardTakesNoWriteAfterItsFirstGuardHasFailed(t *testing.T) {
	for why, body := range map[string]string{"belongs to another shard": "$1.slot", "cannot guard": "no_such_function()"} {
		t.Run(why, func(t *testing.T) {
			b := newBank(t, onServer(localdb.Postgres)).split(1)
			branch, ctx := b.newBranch(t).(sqlBranch), keelwright.Outside(b.ctx())
			must(branch.db.Exec(`DROP FUNCTION keelwright_slot`))
			store := branch.open().(*postgres.Store)
			db := store.DB(b.start(1, store))
			defer db.Close()
			b.cluster.Await(service + ".shard-1")
			must(db.ExecContext(ctx, `CREATE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN `+body+`; END'`))
			_, err := db.ExecContext(ctx, branch.insert(customerIn(false)+"/stray"))
			b.wantError(err, why)
		})
	}
}

func TestANewShardRefusesOtherWritersFromItsStartOrDoesNotStart(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			b := newBank(t, onServer(kind))
			b.add()
			b.cluster.StopAcceptor(0)
			b.cluster.StopAcceptor(1)
			branch := b.newBranch(t).(sqlBranch)
			var replicas sync.WaitGroup
			for _, store := range []keelwright.Store{branch.open(), branch.open(), branch.open()} {
				profile := b.cluster.ServiceProfile(service + ".shard-1")
				replicas.Go(func() {
					b.startWith(profile, store)
					if _, err := branch.db.Exec(branch.insert(customerIn(false))); !strings.Contains(fmt.Sprint(err), "belongs to another shard") {
						t.Errorf("a write to a shard with no slot got %v", err)
					}
				})
			}
			if replicas.Wait(); kind != localdb.Postgres {
				return
			}

			// A store that has been served is not new, whatever name it is given.
			whole := b.branches[0].(sqlBranch)
			b.start(2, whole.open())
			must(whole.db.Exec(whole.insert(customerIn(false))))

			broken := b.newBranch(t).(sqlBranch)
			must(broken.db.Exec(`CREATE OR REPLACE FUNCTION keelwright_slot(deposits) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN no_such_function(); END'`))
			for range 2 {
				_, err := keelwright.Start(b.ctx(), b.cluster.ServiceProfile(service+".shard-3"), broken.open())
				b.wantError(err, "cannot guard")
			}
		})
	}
}

// Nothing can refuse a write before a database's first start as a shard, which is a limit. It is found at that start.
func TestANewShardStartsOnlyOnEmptyTables(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(1)
		newcomer, stray := b.newBranch(t).(sqlBranch), customerIn(false)+"/stray"
		must(newcomer.db.Exec(newcomer.insert(stray)))
		for range 2 {
			_, err := keelwright.Start(b.ctx(), b.cluster.ServiceProfile(service+".shard-1"), newcomer.open())
			b.wantError(err, `the row "`+stray+`" in the table "deposits"`)
			if !errors.Is(err, keelwright.ErrWrongStore) {
				t.Fatalf("Start gave %v", err)
			}
		}

		must(newcomer.db.Exec(`DELETE FROM deposits`)) // which no guard is left to refuse
		b.newBranch = func(*testing.T) branch { return newcomer }
		b.add()
		b.moveOnce()
	})
}

package shards

import (
	"context"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres"
)

// The shard starts while too few acceptors are up to admit it.
func TestANewShardTakesNoWriteBeforeItsTablesAreGuarded(t *testing.T) {
	for _, way := range []string{"its own pool", "another pool"} {
		t.Run(way, func(t *testing.T) {
			if way == "another pool" {
				knownbug.Fails(t, "lang-4005")
			}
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

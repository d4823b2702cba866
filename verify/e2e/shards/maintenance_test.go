package shards

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/postgres"
)

// The maintenance may be waiting for a part of this shard's, so it need not end soon.
func TestAShardThatHasBeenServedStartsWhileMaintenanceHasATable(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			b := newBank(t, onServer(kind)).split(2)
			check(b.served[1].Close())
			branch := b.branches[1].(sqlBranch)
			store, session := branch.open(), must(branch.db.Conn(b.ctx()))
			defer session.Close()
			lock, unlock := `LOCK TABLES keelwright_claim WRITE`, `UNLOCK TABLES`
			if kind == localdb.Postgres {
				lock, unlock = `BEGIN; LOCK keelwright_claim`, `COMMIT`
			}
			must(session.ExecContext(b.ctx(), lock))
			served, err := keelwright.Start(b.ctx(), b.cluster.ServiceProfile(service+".shard-1"), store)
			must(session.ExecContext(b.ctx(), unlock))
			if err != nil {
				t.Fatal(err)
			}
			defer served.Close()
			b.cluster.Await(service + ".shard-1")
		})
	}
}

// An unfinishing store leaves its parts held, as a dead replica would.
type unfinishing struct {
	*postgres.Store
	mended atomic.Bool
}

func (s *unfinishing) Commit(ctx context.Context, part keelwright.Part) error {
	if !s.mended.Load() {
		return errors.New("this replica finishes nothing")
	}
	return s.Store.Commit(ctx, part)
}

func TestAReplicaThatStartsBehindMaintenanceFinishesThePartThatItWaitsFor(t *testing.T) {
	startBehind := func(t *testing.T, table string, limit time.Duration) {
		b := newBank(t, onServer(localdb.Postgres))
		branch := b.newBranch(t).(sqlBranch)
		first := &unfinishing{Store: branch.open().(*postgres.Store)}
		b.start(0, first)
		b.cluster.Await(service)
		client := b.dial("teller")
		must(patiently(func() (keelwright.Result, error) { return client.Exec(b.ctx(), []keelwright.Op{op(customerIn(false))}) }))

		var maintenance sync.WaitGroup
		defer maintenance.Wait()
		defer first.mended.Store(true)
		defer branch.db.Exec(`SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'VACUUM FULL%'`)
		maintenance.Go(func() { _, _ = branch.db.Exec(`VACUUM FULL ` + table) })
		exists := func(query string) (found bool) {
			check(branch.db.QueryRow(`SELECT EXISTS (` + query + `)`).Scan(&found))
			return found
		}
		b.eventually("the maintenance waits", func() bool {
			return exists(`SELECT FROM pg_stat_activity WHERE query LIKE 'VACUUM FULL%' AND wait_event_type = 'Lock'`)
		})

		b.start(0, branch.open())
		for began := time.Now(); exists(`SELECT FROM pg_prepared_xacts`); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > limit {
				t.Fatal("the part is still held")
			}
		}
	}
	t.Run("control", func(t *testing.T) { startBehind(t, "deposits", time.Minute) })
	t.Run("the fence", func(t *testing.T) {
		knownbug.Fails(t, "sql-5103")
		startBehind(t, "keelwright_fence", 8*time.Second)
	})
}

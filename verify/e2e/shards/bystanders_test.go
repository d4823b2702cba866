package shards

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestAMoveLeavesAnotherServiceInTheSameStoreWorking(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, moves bool) {
		b := newBank(t, onServer(localdb.Postgres)).split(2)
		b.cluster.Serve(b.branches[0].open(), "quotes")
		if moves {
			b.moveOnce()
		}
		c := b.cluster.Dial(b.cluster.ClientProfile("desk", "quotes"))
		if _, err := patiently(func() (keelwright.ID, error) {
			return c.Commit(b.ctx(), keelwright.Op{Service: "quotes", Payload: []byte(customerIn(false))})
		}); err != nil {
			t.Error(err)
		}
	}
	t.Run("before the first", func(t *testing.T) { story(t, false) })
	t.Run("after it", func(t *testing.T) { story(t, true) })
}

func TestAFirstMoveThatWaitsForADumpHoldsUpNoOtherWork(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			if kind == localdb.MariaDB {
				knownbug.Fails(t, "open-33")
			}
			b := newBank(t, onServer(kind)).split(2)
			c, dump := b.dial("desk"), must(b.branches[0].(sqlBranch).db.Begin())
			defer dump.Rollback()
			check(dump.QueryRow(`SELECT COUNT(*) FROM keelwright_fence`).Scan(new(int)))
			shut := make(chan error, 1)
			go func() { shut <- b.stores[0].(shard.Store).ShutOutReplicas(b.Context()) }()
			time.Sleep(time.Second) // a slow machine can only make the test miss it
			if _, err := c.Commit(b.ctx(), op(customerIn(false)+"/meanwhile")); err != nil {
				t.Error(err)
			}
			if err := <-shut; !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("the change did not wait for the dump: %v", err)
			}
		})
	}
}

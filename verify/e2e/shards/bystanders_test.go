package shards

import (
	"testing"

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
	knownbug.Fails(t, "open-33")
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	db, c := b.branches[0].(sqlBranch).db, b.dial("desk")
	dump := must(db.Begin())
	must(dump.Exec(`LOCK keelwright_fence IN ACCESS SHARE MODE`))
	shut := make(chan error)
	go func() { shut <- b.stores[0].(shard.Store).ShutOutReplicas(b.Context()) }()
	b.eventually("the change waits", func() (waits bool) {
		check(db.QueryRow(`SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)`).Scan(&waits))
		return waits
	})
	if _, err := c.Commit(b.ctx(), op(customerIn(false)+"/meanwhile")); err != nil {
		t.Error(err)
	}
	check(dump.Rollback())
	<-shut
}

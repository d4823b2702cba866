package shards

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
)

// The drain's time is counted in the delays of its reads, which a busy machine cannot add to.
func TestADrainReportsAHeldPartWithinALeaseThoughItsServerIsSlow(t *testing.T) {
	const read, delay = "SELECT part FROM keelwright_fence WHERE", 100 * time.Millisecond
	b := newBank(t, onServer(localdb.MariaDB))
	branch := b.newBranch(t).(sqlBranch)
	between := must(localdb.NewProxy(branch.server.Address))
	t.Cleanup(func() { check(between.Close()) })
	branch.dsn = between.DSN("shard1")
	store := branch.open().(keelwright.WorkStore)
	part := keelwright.Part{Tx: must(b.dial("desk").Begin(b.ctx(), op("c/held"))).ID(), Service: service}
	check(store.Prepare(b.ctx(), keelwright.Request{Part: part, Payload: []byte("c/held"), Roster: []byte("roster")}))
	work := must(store.Begin(b.ctx(), service, keelwright.WorkInfo{}))
	defer work.Discard()

	caught, drained := between.Catch(read), make(chan error, 1)
	go func() {
		drained <- work.(shard.Work).Slots().Drain(t.Context(), shard.Range{First: 1, Last: shard.Slots})
	}()
	for delayed := time.Duration(0); ; delayed += delay {
		select {
		case statement := <-caught:
			time.Sleep(delay)
			caught = between.Catch(read)
			statement.Deliver()
		case err := <-drained:
			if !errors.Is(err, keelwright.ErrConflict) || delayed == 0 || delayed >= keelwright.Lease {
				t.Errorf("the drain returned %v, after reads that took %v", err, delayed)
			}
			return
		}
	}
}

package shards

import (
	"context"
	"sync"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/outbox"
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

func TestAKeysEventsKeepTheirOrderAcrossAMove(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, customer string, laterAt int) {
		b := newBank(t, onServer(localdb.Postgres)).split(2)
		ctx, stop := context.WithCancel(b.ctx())
		var relays sync.WaitGroup
		defer relays.Wait()
		defer stop()
		published, backlog := make(chan string, 16), make(chan struct{})
		var add [2]func(string)
		for n, branch := range b.branches {
			db := branch.(sqlBranch).db
			events := must(outbox.Open(ctx, db))
			add[n] = func(text string) {
				check(events.Add(ctx, db, outbox.Event{Topic: "deposits", Key: customer, Payload: []byte(text)}))
			}
			relays.Go(func() {
				if n == 0 {
					<-backlog
				}
				events.Relay(ctx, func(_ context.Context, e outbox.Event) error { published <- string(e.Payload); return nil })
			})
		}
		clearBacklog := sync.OnceFunc(func() { close(backlog) })
		defer clearBacklog()
		add[0]("earlier")
		b.moveOnce()
		add[laterAt]("later")
		if laterAt == 0 {
			clearBacklog()
		}
		if first := <-published; first != "earlier" {
			t.Errorf("the %s event came first", first)
		}
	}
	t.Run("of another slot", func(t *testing.T) { story(t, customerIn(false), 0) })
	t.Run("of its own", func(t *testing.T) {
		knownbug.Fails(t, "case-1002")
		story(t, customerAt(shard.Slots), 1)
	})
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

package shards

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/outbox"
)

// The first shard's relay runs only once the move has said that it waits. Each story moves the next slot.
func TestAKeysEventsKeepTheirOrderAcrossAMove(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(2)
		for i, addedWhile := range []shard.Phase{shard.Open, shard.Closed} {
			slot, published := shard.Slots-i, make(chan string, 16)
			ctx, stop := context.WithCancel(b.ctx())
			var relays sync.WaitGroup
			defer relays.Wait()
			defer stop()
			var add, relay [2]func()
			for n, text := range []string{"earlier", "later"} {
				db := b.branches[n].(sqlBranch).db
				events := must(outbox.Open(ctx, db))
				must(db.Exec(`DELETE FROM keelwright_outbox`))
				add[n] = sync.OnceFunc(func() {
					check(events.Add(ctx, db, outbox.Event{Topic: "deposits", Key: customerAt(slot), Payload: []byte(text)}))
				})
				relay[n] = sync.OnceFunc(func() {
					relays.Go(func() {
						events.Relay(ctx, func(_ context.Context, e outbox.Event) error { published <- string(e.Payload); return nil })
					})
				})
			}

			m := b.mover(keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) { // after each order
				if b.survey()[0].Entries[slot].Phase == addedWhile {
					add[0]()
				}
			}}))
			moving, stopMoving := context.WithCancel(ctx)
			defer stopMoving()
			m.Report = func(format string, args ...any) {
				if line := fmt.Sprintf(format, args...); strings.HasPrefix(line, "moved") {
					stopMoving()
				} else if strings.Contains(line, "keelwright_outbox") {
					b.eventually("the slot is served meanwhile", func() bool { return b.survey()[0].Entries[slot].Phase == shard.Open })
					relay[0]()
				}
			}
			if err := m.Spread(moving, 2); b.survey()[1].Entries[slot].Phase != shard.Open {
				t.Fatal(err)
			}
			add[1]()
			relay[1]()
			if first := <-published; first != "earlier" {
				t.Errorf("the %s event came first, with one added in phase %v", first, addedWhile)
			}
			stop()
			relays.Wait()
		}
	})
}

// Two customers' events have a vessel for their key. The first shard's relay is down until the other's has nothing left to send.
func TestAKeysEventsKeepTheirOrderWhicheverSlotsAddThem(t *testing.T) {
	story := func(t *testing.T, laterShard int) {
		b := newBank(t, onServer(localdb.Postgres)).split(2)
		b.moveOnce()
		ctx, stop := context.WithCancel(b.ctx())
		var relays sync.WaitGroup
		defer relays.Wait()
		defer stop()
		var events [2]*outbox.Outbox
		for n := range events {
			events[n] = must(outbox.Open(ctx, b.branches[n].(sqlBranch).db))
		}
		add := func(n int, text string) {
			check(events[n].Add(ctx, b.branches[n].(sqlBranch).db, outbox.Event{Topic: "deposits", Key: "aurora", Payload: []byte(text)}))
		}
		add(0, "earlier")
		add(laterShard, "later")
		published := make(chan string, 16)
		relay := func(n int) {
			relays.Go(func() {
				events[n].Relay(ctx, func(_ context.Context, e outbox.Event) error { published <- string(e.Payload); return nil })
			})
		}
		relay(1)
		b.eventually("the second shard's outbox is empty", func() bool {
			var left int
			check(b.branches[1].(sqlBranch).db.QueryRow(`SELECT count(*) FROM keelwright_outbox`).Scan(&left))
			return left == 0
		})
		relay(0)
		if first := <-published; first != "earlier" {
			t.Errorf("the %s event came first", first)
		}
	}
	t.Run("control", func(t *testing.T) { story(t, 0) })
	t.Run("at two shards", func(t *testing.T) {
		knownbug.Fails(t, "lang-5005")
		story(t, 1)
	})
}

package shards

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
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

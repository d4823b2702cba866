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
		phases := []shard.Phase{shard.Open}
		if kind == localdb.Postgres { // in the others a slot closes only after its writers, and then takes no event
			phases = append(phases, shard.Closed)
		}
		for i, addedWhile := range phases {
			slot, published := shard.Slots-i, make(chan string, 16)
			ctx, stop := context.WithCancel(b.ctx())
			var relays sync.WaitGroup
			defer relays.Wait()
			defer stop()
			var add, relay [2]func()
			for n, text := range []string{"earlier", "later"} {
				db := b.branches[n].(sqlBranch).db
				events := must(outbox.OpenAs(ctx, db, service))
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

// Each shard has a relay of its own, so events with one key that two shards took could overtake each other.
func TestAKeysEventsKeepTheirOrderWhicheverSlotsAddThem(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b, ctx := newBank(t, onServer(kind)).split(2), t.Context()
		add := func(n int, owner, key string) error {
			db := b.branches[n].(sqlBranch).db
			return must(outbox.OpenAs(ctx, db, owner)).Add(ctx, db, outbox.Event{Topic: "deposits", Key: key})
		}
		check(add(0, service, ""))
		check(add(1, service, "")) // so its table is made after its start
		b.moveOnce()
		for owner, key := range []string{customerAt(1), customerAt(shard.Slots)} {
			check(add(owner, service, key))
			b.wantError(add(1-owner, service, key), "the key of this event is not served at this shard")
			check(add(1-owner, service, ""))
			check(add(1-owner, "neighbour", key))
		}
	})
}

// Neither shard has an outbox until slots have moved. The first is given one by a migration, and the second by Open.
func TestAnOutboxThatIsNewAtAShardTakesNoOtherShardsEvent(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b, ctx := newBank(t, onServer(kind)).split(2), t.Context()
		b.moveOnce()
		schema := outbox.MariaDBSchema
		if kind == localdb.Postgres {
			schema = outbox.PostgresSchema
		}
		for statement := range strings.SplitSeq(schema, ";") {
			must(b.branches[0].(sqlBranch).db.Exec(statement))
		}
		keys := []string{customerAt(1), customerAt(shard.Slots)}
		for n, own := range keys {
			db := b.branches[n].(sqlBranch).db
			events := must(outbox.OpenAs(ctx, db, service))
			err := events.Add(ctx, db, outbox.Event{Topic: "deposits", Key: keys[1-n]})
			b.wantError(err, "the key of this event is not served at this shard")
			check(events.Add(ctx, db, outbox.Event{Topic: "deposits", Key: own}))
		}
	})
}

package restore

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// copyOf stops the vessel for a copy, and returns what restores that and accepts the loss.
func (w *world) copyOf(vessel books, stop *func(), opts ...keelwright.Option) (restore func()) {
	putBack := vessel.backUp(nil, func(copy func()) {
		(*stop)()
		copy()
		*stop = w.serve("vessel", vessel, opts...)
	})
	return func() {
		(*stop)()
		putBack()
		*stop, _ = w.acceptLoss(vessel, opts...)
	}
}

func TestARepairThatASecondRestoreUndoesIsListedAgain(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := w.copyOf(vessel, &stop)
	first := must(w.book(1)).ID
	restore()
	w.lost()

	restore = w.copyOf(vessel, &stop)
	must(w.repair(first, 1))
	if told, _ := vessel.seen.Load("order-1"); told != first {
		t.Errorf("the repair's handler was told the id %v, and the lost one is %v", told, first)
	}
	w.awaitWarning(false)
	second := must(w.book(2)).ID
	restore()
	w.awaitWarning(true)
	if r := w.lost(); !r.Complete || len(r.Lost) != 2 || r.Lost[0].ID != first || r.Lost[1].ID != second {
		t.Fatalf("%v and %v are lost, and the list is %+v", first, second, r)
	}
	must(w.repair(first, 1))
	must(w.repair(second, 2))
	if w.awaitWarning(false); vessel.count(1) != 1 || vessel.count(2) != 1 {
		t.Errorf("the vessel has the orders %d and %d times", vessel.count(1), vessel.count(2))
	}
}

// plainBooks have only the methods that every store must.
type plainBooks struct{ books }

func (b plainBooks) open() store { return struct{ store }{b.books.open()} }

func TestAPlainStoreIsListedAndSettledAsAWhole(t *testing.T) {
	w := newWorld(t, 0)
	vessel := plainBooks{newEmbedded(w)}
	stop := w.serve("vessel", vessel)
	must(w.book(0))
	restore := w.copyOf(vessel, &stop)
	id := must(w.book(3)).ID
	restore()
	w.awaitWarning(true)
	if out, ok := w.keelwright("lost", "vessel"); ok || !strings.Contains(out, id.String()) || !strings.Contains(out, "Of its 1 lost parts") {
		t.Fatalf("%v is lost, and the list is: %s", id, out)
	}
	if _, err := w.repair(id, 3); !errors.Is(err, keelwright.ErrInvalid) || vessel.count(3) != 0 {
		t.Errorf("a repair ended with %v", err)
	}
	w.lost("--settle-all")
	w.awaitWarning(false)
}

func (w *world) asMover(args ...string) {
	if out, ok := w.keelwright(append(args, "--profile", w.cluster.Join(shard.Mover+".toml"))...); !ok {
		w.Fatal(out)
	}
}

// The first shard is restored to before some orders, and before a move that took half of them to the second.
func TestAShardsRepairDoesNotDoubleWhatHasMoved(t *testing.T) {
	const orders, second = 24, "vessel.shard-1"
	w, sharded := newWorld(t, 0, second), keelwright.WithShards(1)
	shards := []*embeddedBooks{newEmbedded(w), newEmbedded(w)}
	stop := w.serve("vessel", shards[0], sharded)
	w.serve(second, shards[1])
	w.dial(shard.Mover)
	work := func(ref string) keelwright.Op { return keelwright.Op{Service: "vessel", By: ref, Payload: []byte(ref)} }
	book := func(n int) (keelwright.Result, error) {
		ref := fmt.Sprint("order-", n)
		return w.desk.Exec(w.ctx, []keelwright.Op{work(ref), {Service: "billing", Payload: []byte(ref)}}, keelwright.Key("vessel", ref), keelwright.ReadYourWrites())
	}
	restore := w.copyOf(shards[0], &stop, sharded)
	var ids []keelwright.ID
	for n := range orders {
		ids = append(ids, must(book(n)).ID)
	}
	w.asMover("shard", "add", second)
	for n, id := range ids {
		w.wantKey(n, "Outcome: committed.", id.String())
	}
	w.wantKey(orders, "Outcome: not committed")
	restore()
	w.asMover("shard", "repair", "vessel", "--shards", "2")

	repaired, moved := 0, 0
	for _, part := range w.lost().Lost {
		if part.Client == shard.Mover {
			continue
		}
		switch _, err := w.desk.Exec(w.ctx, []keelwright.Op{work(part.Key)}, keelwright.Repair(part.Store, part.ID), keelwright.ReadYourWrites()); {
		case err == nil:
			repaired++
		case errors.Is(err, keelwright.ErrAborted) && strings.Contains(err.Error(), "has moved"):
			moved++
		default:
			t.Errorf("the repair of %s ended with %v", part.Key, err)
		}
	}
	if repaired == 0 || moved == 0 || repaired+moved != orders {
		t.Errorf("of %d orders, %d were repaired and %d had moved", orders, repaired, moved)
	}
	w.lost("--settle-all", "--free-keys") // it has lost a move
	w.awaitWarning(false)
	for n := range orders {
		if r, err := book(n); !r.Repeated {
			t.Errorf("a retry of order %d ended with %+v, %v", n, r, err)
		}
		var count int64
		for _, s := range shards {
			here, _ := s.db.Count("vessel", fmt.Sprint("order-", n)) // only its owner answers
			count += here
		}
		if count != 1 || w.billing.count(n) != 1 {
			t.Errorf("the vessel has order %d %d times, and billing %d", n, count, w.billing.count(n))
		}
	}
}

func TestOnlyAListedPartIsAppliedAgain(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	kept := must(w.book(3)).ID
	restore := w.copyOf(vessel, &stop)
	must(w.book(2))
	restore()
	if _, err := w.book(2); !errors.Is(err, keelwright.ErrLost) {
		t.Errorf("the retry of a lost key ended with %v", err)
	}
	if _, err := w.repair(kept, 3); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("the repair of a part that the store has ended with %v", err)
	}
	if _, err := w.book(5); !isHeld(err) {
		t.Errorf("with no list, a new key ended with %v", err)
	}
	w.freeKeys("vessel")
	if r, err := w.book(5); err != nil || r.Repeated {
		t.Errorf("a new key gave %+v, %v", r, err)
	}
}

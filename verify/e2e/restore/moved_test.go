package restore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/shard"
)

// A split is a first shard that has been restored to before some keyed orders, and has yet to give the second any slot.
type split struct {
	*world
	first *embeddedBooks
	parts []loss.Part // by the order's number
}

const secondShard = "vessel.shard-1"

func newSplit(t *testing.T, orders int) *split {
	w, sharded := newWorld(t, 0, secondShard), keelwright.WithShards(1)
	s := &split{world: w, first: newEmbedded(w)}
	stop := w.serve("vessel", s.first, sharded)
	w.serve(secondShard, newEmbedded(w))
	w.dial(shard.Mover)
	restore := w.copyOf(s.first, &stop, sharded)
	for n := range orders {
		s.parts = append(s.parts, loss.Part{
			ID: must(s.order(n)).ID, Time: time.Now(), Services: []string{"billing", "vessel"}, Client: "desk", Key: []byte(refOf(n)), KeyService: "vessel",
		})
	}
	restore()
	w.asMover("shard", "repair", "vessel", "--shards", "2")
	return s
}

func refOf(n int) string { return fmt.Sprint("order-", n) }

// moves reports whether the second shard is to get the slots of an order's work and of its key.
func moves(n int) (work, key bool) {
	return keelwright.Slot(refOf(n)) > shard.Slots/2, shard.OfHash(api.NewClaimKey('k', "vessel", refOf(n))) > shard.Slots/2
}

func workOf(n int) keelwright.Op {
	return keelwright.Op{Service: "vessel", By: refOf(n), Payload: []byte(refOf(n))}
}

func (s *split) order(n int) (keelwright.Result, error) {
	ops := []keelwright.Op{workOf(n), {Service: "billing", Payload: []byte(refOf(n))}}
	return s.desk.Exec(s.ctx, ops, keelwright.Key("vessel", refOf(n)), keelwright.ReadYourWrites())
}

// Each order's work stays at the first shard. Those whose keys stay too are the control.
func TestARepairDoesNotDoubleARetryWhoseKeyHasMoved(t *testing.T) {
	s := newSplit(t, 24)
	for n := 1; n < len(s.parts); n += 2 {
		s.parts[n] = loss.Part{ID: s.parts[n].ID, Services: s.parts[n].Services} // no acceptor knew these keys
	}
	s.list(s.parts...)
	s.freeKeys("vessel")
	s.asMover("shard", "add", secondShard)
	cases := map[string]bool{}
	for n, part := range s.parts {
		work, key := moves(n)
		if work {
			continue
		}
		cases[fmt.Sprint(key, part.Client)] = true
		_, retry := s.order(n)
		_, err := s.desk.Exec(s.ctx, []keelwright.Op{workOf(n)}, keelwright.RepairKeyed("vessel", part.ID, "vessel", refOf(n)), keelwright.ReadYourWrites())
		declined := errors.Is(err, keelwright.ErrAborted) && strings.Contains(err.Error(), "settle")
		if count := must(s.first.db.Count("vessel", refOf(n))); count > 1 || key && !declined || !key && (err != nil || count != 1) {
			t.Errorf("order %d, whose key has moved: %t, is there %d times. Its retry ended with %v, and its repair with %v", n, key, count, retry, err)
		}
	}
	if len(cases) != 4 {
		t.Errorf("the orders cover only %v", cases)
	}
}

func TestAListedKeyDoesNotCommitAgainAfterAMove(t *testing.T) {
	retry := func(t *testing.T, moved bool) {
		s := newSplit(t, 8)
		s.list(s.parts...)
		s.asMover("shard", "add", secondShard)
		tried := 0
		for n := range s.parts {
			if _, key := moves(n); key != moved {
				continue
			}
			tried++
			if _, err := s.order(n); !errors.Is(err, keelwright.ErrLost) || s.billing.count(n) != 1 {
				t.Errorf("the retry of order %d ended with %v, and billing has it %d times", n, err, s.billing.count(n))
			}
		}
		if tried == 0 {
			t.Error("no order has such a key")
		}
	}
	t.Parallel()
	t.Run("of other slots", func(t *testing.T) { retry(t, false) })
	t.Run("of its slot", func(t *testing.T) { retry(t, true) })
}

// No other service has a copy of these keys. Only the first shard's list has them, and it is made after their slots have left.
func TestAKeyThatOnlyAListHasIsFoundAfterAMove(t *testing.T) {
	const orders = 12
	w, sharded := newWorld(t, 0, secondShard), keelwright.WithShards(1)
	first := newEmbedded(w)
	stop := w.serve("vessel", first, sharded)
	w.serve(secondShard, newEmbedded(w))
	w.dial(shard.Mover)
	order := func(n int) (keelwright.Result, error) {
		return w.desk.Exec(w.ctx, []keelwright.Op{workOf(n)}, keelwright.Key("vessel", refOf(n)), keelwright.ReadYourWrites())
	}
	restore := w.copyOf(first, &stop, sharded)
	var ids []keelwright.ID
	for n := range orders {
		ids = append(ids, must(order(n)).ID)
	}
	restore()
	w.asMover("shard", "repair", "vessel", "--shards", "2")
	w.asMover("shard", "add", secondShard)
	unused := orders
	for _, moved := moves(unused); !moved; _, moved = moves(unused) {
		unused++
	}
	w.wantKey(unused, "Outcome: unknown", "keelwright lost vessel`")

	w.lost()
	w.wantKey(unused, "Outcome: not committed")
	whollyMoved := 0
	for n, id := range ids {
		w.wantKey(n, "Outcome: committed", id.String())
		r, err := order(n)
		if lost, is := errors.AsType[*keelwright.UnappliedError](err); !is || !errors.Is(err, keelwright.ErrLost) || r.ID != id || lost.Services[0] != "vessel" {
			t.Errorf("the retry of order %d gave %+v and %v", n, r, err)
		}
		if work, key := moves(n); work && key {
			whollyMoved++
		}
	}
	if whollyMoved == 0 {
		t.Error("every retry has a part at the restored shard")
	}
	if r, err := order(unused); err != nil || r.Repeated {
		t.Errorf("a new key gave %+v and %v", r, err)
	}
}

// The second shard's list has only the move, and not the keys that came with it.
func TestKeyDoesNotCallFreeWhatALostMoveHadBrought(t *testing.T) {
	w := newWorld(t, 0, secondShard)
	w.serve("vessel", newEmbedded(w), keelwright.WithShards(1))
	stop := w.serve(secondShard, newEmbedded(w))
	w.dial(shard.Mover)
	n := 0
	for work, key := moves(n); work || !key; work, key = moves(n) {
		n++
	}
	must(w.desk.Exec(w.ctx, []keelwright.Op{workOf(n)}, keelwright.Key("vessel", refOf(n)), keelwright.ReadYourWrites()))
	w.asMover("shard", "add", secondShard)
	stop()
	w.acceptLossOf(secondShard, newEmbedded(w))
	w.asMover("shard", "repair", "vessel", "--shards", "2")
	w.lost()
	w.wantKey(n, "Outcome: unknown", "before a move")
}

package shards

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// A keyedBank also enters each deposit in a ledger, which is never restored. The bank keeps the key.
type keyedBank struct {
	*bank
	ledger embeddedBranch
	desk   *keelwright.Client
	firsts map[shard.Slot]keelwright.ID // by the key's slot
}

func newKeyedBank(t *testing.T, newBranch func(*testing.T) branch) *keyedBank {
	b := &keyedBank{bank: newBank(t, newBranch).split(2), ledger: openEmbedded(t, t.TempDir()), firsts: map[shard.Slot]keelwright.ID{}}
	b.startWith(b.cluster.ServiceProfile("ledger"), b.ledger.DB)
	b.cluster.Await("ledger")
	b.desk = b.cluster.Dial(b.cluster.ClientProfile("desk", service, "ledger"))
	return b
}

// keyAt returns a key in some slot. It also names a deposit, whose own slot stays at the first shard.
func keyAt(slot shard.Slot, tag string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(customerAt(1), "/", tag, i); routes.KeySlot(service, key) == slot {
			return key
		}
	}
}

func (b *keyedBank) enter(key string) (keelwright.Result, error) {
	ops := []keelwright.Op{op(key), {Service: "ledger", Payload: []byte(key)}}
	return patiently(func() (keelwright.Result, error) {
		return b.desk.Exec(b.ctx(), ops, keelwright.Key(service, key), keelwright.ReadYourWrites())
	})
}

func (b *keyedBank) enterAt(slots ...shard.Slot) {
	for _, slot := range slots {
		b.firsts[slot] = must(b.enter(keyAt(slot, "first"))).ID
	}
}

// lose gives a shard an empty store, which is the oldest of backups.
func (b *keyedBank) lose(n int, generation uint64) {
	b.branches[n] = b.newBranch(b.T)
	b.restart(n, b.word(n, b.branches[n].open(), generation))
	check(b.mover().Repair(b.ctx(), len(b.branches)))
}

// moveUntil spreads the slots, and stops once a shard answers for one. Meanwhile that shard is asked about the last slot.
func (b *keyedBank) moveUntil(owner int, slot shard.Slot) {
	ctx, stop := context.WithCancel(b.ctx())
	defer stop()
	m := b.mover()
	m.Report = func(string, ...any) {
		if b.survey()[owner].Entries[slot].Phase == shard.Open {
			stop()
		}
		must(b.askAboutFreeKey(owner, shard.Slots))
	}
	if err := m.Spread(ctx, len(b.branches)); ctx.Err() == nil {
		b.Fatal(err)
	}
}

func (b *keyedBank) askAboutFreeKey(n int, slot shard.Slot) (steps.Reply, error) {
	question := steps.Request{Kind: steps.Check, Data: []byte(keyAt(slot, "free"))}
	return (*client.Client)(b.desk).Conn().Request(b.ctx(), steps.Outgoing{Service: shard.Name(service, n), MaxWait: time.Minute, Request: question})
}

// names reports whether a retry was told of a commit. A copy of a key has no digest, so only the text of its error has the id.
func names(r keelwright.Result, err error, id keelwright.ID) bool {
	return r.ID == id || r.ID == keelwright.ID{} && errors.Is(err, keelwright.ErrLost) && strings.Contains(err.Error(), id.String())
}

// wantOnce retries the key of a slot that some shard owns. As a control, it commits a new key there.
func (b *keyedBank) wantOnce(slot shard.Slot, owner int, want error) {
	b.Helper()
	if phase := b.survey()[owner].Entries[slot].Phase; phase != shard.Open {
		b.Fatalf("slot %d is in phase %d at shard %d", slot, phase, owner)
	}
	key := keyAt(slot, "first")
	again, err := b.enter(key)
	if count := must(b.ledger.Count("ledger", key)); count != 1 || !names(again, err, b.firsts[slot]) || !errors.Is(err, want) {
		b.Errorf("at shard %d the retry of %v gave %v and %v, and the ledger has it %d times", owner, b.firsts[slot], again.ID, err, count)
	}
	if fresh, err := b.enter(keyAt(slot, rand.Text()[:6])); err != nil || fresh.Repeated {
		b.Errorf("at shard %d a new key gave %+v and %v", owner, fresh, err)
	}
}

func TestALostKeyCommitsOnceWhereverItsSlotGoes(t *testing.T) {
	b := newKeyedBank(t, newEmbedded)
	b.enterAt(2, shard.Slots)
	b.lose(0, 2)
	check(b.mover().Spread(b.ctx(), 2))
	b.wantOnce(2, 0, keelwright.ErrLost)
	b.wantOnce(shard.Slots, 1, keelwright.ErrLost)

	b.add()
	b.restart(1)
	b.moveUntil(2, shard.Slots) // its first move is from a shard that has only been told of the restore
	b.restart(2)
	b.wantOnce(shard.Slots, 2, keelwright.ErrLost)
}

func TestALostKeyCommitsOnceAtAShardThatHadNoDoubtBefore(t *testing.T) {
	doubtLater(newKeyedBank(t, newEmbedded))
}

func TestInSQLALostKeyCommitsOnceAtAShardThatHadNoDoubtBefore(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) { doubtLater(newKeyedBank(t, onServer(kind))) })
}

// doubtLater restores the first shard between two moves. The second has answered for keys by then.
func doubtLater(b *keyedBank) {
	b.moveOnce()
	b.enterAt(shard.Slots-1, shard.Slots)
	b.eventually("the shard answers about a key", func() bool {
		reply, err := b.askAboutFreeKey(1, shard.Slots)
		if len(reply.Value) > 0 {
			b.Fatalf("a move with no restore has left the doubt %q, which costs each keyed try", reply.Value)
		}
		return err == nil && reply.Failure == nil
	})

	b.lose(0, 2)
	b.wantOnce(shard.Slots, 1, keelwright.ErrCannotTell) // its key had left in time
	b.moveOnce()
	b.wantOnce(shard.Slots-1, 1, keelwright.ErrLost)
	b.restart(1)
	b.wantOnce(shard.Slots-1, 1, keelwright.ErrLost)
}

// One command gives the slots of the second shard and of the third the same generation. Only the third has been restored.
func TestALostKeyCommitsOnceThoughItsSlotFollowsOneWithNoDoubt(t *testing.T) {
	const slot = shard.Slots - shard.Slots/3 // the third shard's last
	b := newKeyedBank(t, newEmbedded)
	b.add()
	check(b.mover().Spread(b.ctx(), 3))
	backup := b.exchange(2, b.branches[2].(embeddedBranch).dir, 0)
	b.enterAt(slot)
	b.exchange(2, backup, 1)
	check(b.mover().Repair(b.ctx(), 3))
	b.add()
	b.moveUntil(3, slot)
	b.wantOnce(slot, 3, keelwright.ErrLost)
}

func TestAKeyCommitsOnceThoughTheTargetOfItsMoveIsRestored(t *testing.T) {
	b := newKeyedBank(t, newEmbedded)
	b.enterAt(shard.Slots)
	check(b.mover().Spread(b.ctx(), 2))
	b.enterAt(shard.Slots - 1)
	b.lose(1, 1)
	b.wantOnce(shard.Slots, 1, keelwright.ErrCannotTell) // the first shard has its record, and has given away a slot that was emptied
	b.wantOnce(shard.Slots-1, 1, keelwright.ErrLost)

	b.add()
	b.moveUntil(2, shard.Slots-1)
	b.wantOnce(shard.Slots-1, 2, keelwright.ErrLost)
}

// No other service has a copy of this key, and no list names it, since the target lost only the move.
func TestALostKeyCommitsOnceAtTheShardThatHadGivenItAway(t *testing.T) {
	loseTheGift(newKeyedBank(t, newEmbedded))
}

func TestInSQLALostKeyCommitsOnceAtTheShardThatHadGivenItAway(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) { loseTheGift(newKeyedBank(t, onServer(kind))) })
}

func loseTheGift(b *keyedBank) {
	key, fresh := keyAt(shard.Slots, "alone"), keyAt(shard.Slots, "fresh")
	first := b.deposit(b.desk, key)
	b.moveOnce()
	b.lose(1, 1)
	again, err := patiently(func() (keelwright.Result, error) {
		return b.desk.Exec(b.ctx(), []keelwright.Op{op(key)}, keelwright.Key(service, key), keelwright.ReadYourWrites())
	})
	if again.ID != first.ID || !again.Repeated {
		b.Errorf("the retry of %v gave %+v and %v", first.ID, again, err)
	}
	b.deposit(b.desk, fresh)
	b.audit(key, fresh)
}

// The key and the work leave the first shard for two others, so a new client's retry does not meet the only one that has the key.
func TestALostKeyCommitsOnceThoughItsFormerOwnerHasNoPartInTheRetry(t *testing.T) {
	loseTheGiftAmongThree(newKeyedBank(t, newEmbedded))
}

func TestInSQLALostKeyCommitsOnceThoughItsFormerOwnerHasNoPartInTheRetry(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) { loseTheGiftAmongThree(newKeyedBank(t, onServer(kind))) })
}

func loseTheGiftAmongThree(b *keyedBank) {
	const keysSlot, worksSlot = shard.Slots, shard.Slots / 2
	deposit := func(tag string) (keelwright.Result, error) {
		desk, key := b.dial("desk"), keelwright.Key(service, keyAt(keysSlot, tag))
		return patiently(func() (keelwright.Result, error) {
			return desk.Exec(b.ctx(), []keelwright.Op{op(customerAt(worksSlot) + "/" + tag)}, key, keelwright.ReadYourWrites())
		})
	}
	first := must(deposit("first"))
	b.add()
	check(b.mover().Spread(b.ctx(), 3))
	if s := b.survey(); s[1].Entries[keysSlot].Phase != shard.Open || s[2].Entries[worksSlot].Phase != shard.Open {
		b.Fatal("the slots have not gone to the second shard and the third")
	}
	b.lose(1, 1)
	if again, err := deposit("first"); again.ID != first.ID || !again.Repeated {
		b.Errorf("the retry of %v gave %+v and %v", first.ID, again, err)
	}
	must(deposit("fresh"))
	b.audit(customerAt(worksSlot)+"/first", customerAt(worksSlot)+"/fresh")
}

// The only copy of this key is at the first shard, which has since given the work's slot to the third. No list has been made.
func TestALostKeyCommitsOnceThoughItsCopyStaysBehindTheWork(t *testing.T) {
	const keysSlot, worksSlot = shard.Slots/2 + 1, shard.Slots / 2
	retry := func(t *testing.T, shards int) {
		b, deposit := newKeyedBank(t, newEmbedded), customerAt(worksSlot)+"/first"
		book := func() (keelwright.Result, error) {
			desk, key := b.dial("desk"), keelwright.Key(service, keyAt(keysSlot, "first"))
			return patiently(func() (keelwright.Result, error) {
				return desk.Exec(b.ctx(), []keelwright.Op{op(deposit)}, key, keelwright.ReadYourWrites())
			})
		}
		b.holdsKeys = true
		check(b.mover().Spread(b.ctx(), 2))
		backup := b.exchange(1, b.branches[1].(embeddedBranch).dir, 0)
		first := must(book())
		b.exchange(1, backup, 1)
		check(b.mover().Repair(b.ctx(), 2))
		for len(b.branches) < shards {
			b.add()
		}
		check(b.mover().Spread(b.ctx(), shards))
		again, err := book()
		toldOfTheLoss := errors.Is(err, keelwright.ErrLost) && names(again, err, first.ID)
		if !errors.Is(err, keelwright.ErrUnknown) || shards == 2 && !toldOfTheLoss {
			b.Errorf("the retry of %v gave %+v and %v", first.ID, again, err)
		}
		b.audit(deposit)
	}
	t.Run("control", func(t *testing.T) { retry(t, 2) })
	t.Run("moved", func(t *testing.T) { retry(t, 3) })
}

// No other service has a copy of these keys, and no list has been made.
func TestALostKeyCommitsOnceAtANewOwnerWhileItsFormerOwnerHoldsItsKeys(t *testing.T) {
	b := newKeyedBank(t, newEmbedded)
	b.holdsKeys = true
	key := keyAt(shard.Slots, "alone")
	b.deposit(b.desk, key)
	b.lose(0, 2)
	check(b.mover().Spread(b.ctx(), 2))
	_, err := patiently(func() (keelwright.Result, error) {
		return b.desk.Exec(b.ctx(), []keelwright.Op{op(key)}, keelwright.Key(service, key))
	})
	b.wantError(err, "an operator must run `keelwright lost billing`")
	b.audit()
}

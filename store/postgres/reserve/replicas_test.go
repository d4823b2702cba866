package reserve_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// Replicas race to take each part through its life, while their batches are cut off and arrive late, or
// lose their answers, and while the floor rises and the log is pruned behind it.
func TestRacingReplicasApplyEachPartOnceThoughBatchesComeLate(t *testing.T) {
	const epochs, callers, partsEach, stock = 4, 8, 6, 1000
	h, ctx := newHarbor(t), t.Context()
	stop := make(chan struct{})
	var faults sync.WaitGroup
	var broken atomic.Int64
	var replicas []*reserve.Store
	for range 3 {
		proxy, dsn := h.Proxy()
		store, err := reserve.Open(ctx, dsn, book, slots, berths, bookings, charge)
		h.ok(err)
		defer store.Close()
		replicas = append(replicas, store)
		faults.Go(func() { breakBatches(proxy, stop, &broken) })
	}
	// everywhere makes a call at two replicas at once, and repeats it at each until it is answered.
	everywhere := func(call func(*reserve.Store) error) {
		var both sync.WaitGroup
		for _, i := range rand.Perm(len(replicas))[:2] {
			both.Go(func() {
				for giveUp := time.Now().Add(30 * time.Second); ; {
					if err := call(replicas[i]); err == nil {
						return
					} else if errors.Is(err, keelwright.ErrLost) || time.Now().After(giveUp) {
						t.Error(err)
						return
					}
				}
			})
		}
		both.Wait()
	}

	var committed atomic.Int64
	var lingering []keelwright.Part // held while the floor and the horizon pass them
	for epoch := range byte(epochs) {
		inEpoch := func(n int) keelwright.Request {
			req := request(int(epoch)*100+n, order{Vessel: "borealis", Slots: 1})
			req.Tx[11] += epoch
			return req
		}
		var all sync.WaitGroup
		for caller := range callers {
			all.Go(func() {
				for n := range partsEach {
					req, finish := inEpoch(caller*partsEach+n), (*reserve.Store).Abort
					if everywhere(func(s *reserve.Store) error { return s.Prepare(ctx, req) }); n%3 > 0 {
						finish = (*reserve.Store).Commit
						committed.Add(1)
					}
					everywhere(func(s *reserve.Store) error { return finish(s, ctx, req.Part) })
				}
			})
		}
		all.Wait()
		slow, register := inEpoch(99), keelwright.Register{Promised: "0b"}
		everywhere(func(s *reserve.Store) error { return s.Prepare(ctx, slow) })
		everywhere(func(s *reserve.Store) error {
			_, err := s.Recover(ctx, slow.Part, register)
			return err
		})
		lingering = append(lingering, slow.Part)
		floor := slow.Tx.Epoch()
		floor.Number++
		everywhere(func(s *reserve.Store) error { return s.Forget(ctx, []keelwright.Epoch{floor}) })
	}
	close(stop)
	faults.Wait()
	if broken.Load() == 0 {
		t.Error("no batch was broken, so nothing was shown")
	}

	for _, store := range append(replicas, h.store, h.replica()) {
		sqltest.Eventually(t, "the replica has a connection", func() bool { _, err := store.Held(ctx); return err == nil })
		h.wantHeld(store, lingering...)
		for _, part := range lingering {
			if record, err := store.Recover(ctx, part, keelwright.Register{}); err != nil || record.Register.Promised != "0b" {
				t.Errorf("Recover() = %v, %v", record, err)
			}
		}
	}
	h.wantNumber(booked, committed.Load())
	h.wantNumber(fmt.Sprintf(`SELECT %d - free FROM vessels WHERE name = 'borealis'`, stock), committed.Load()+epochs)
}

// breakBatches hangs up on a batch now and then, and delivers it at once or when others have gone ahead of it.
func breakBatches(proxy *localdb.Proxy, stop <-chan struct{}, broken *atomic.Int64) {
	var late sync.WaitGroup
	defer late.Wait()
	for {
		time.Sleep(rand.N(60 * time.Millisecond))
		caught := proxy.Catch("CALL ")
		select {
		case batch := <-caught:
			broken.Add(1)
			batch.HangUp()
			late.Go(func() {
				time.Sleep(rand.N(300*time.Millisecond) * rand.N[time.Duration](2))
				batch.Deliver()
			})
		case <-stop:
			proxy.Catch("no statement has this")
			return
		}
	}
}

// The next release adds an argument under the same name.
func TestAReplicaDoesNotFinishAPartWithOtherArguments(t *testing.T) {
	h := newHarbor(t)
	h.Do(`ALTER TABLE accounts ADD currency text NOT NULL DEFAULT 'EUR'`)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}))

	next := &reserve.Custom{ // the next release
		Name:    "charge",
		Reserve: `UPDATE accounts SET pending = pending + $2 WHERE name = $1 AND currency = $3 AND balance - pending >= $2`,
		Confirm: `UPDATE accounts SET pending = pending - $2, balance = balance - $2 WHERE name = $1 AND currency = $3`,
		Cancel:  `UPDATE accounts SET pending = pending - $2 WHERE name = $1 AND currency = $3`,
	}
	if h.open(book, slots, berths, bookings, next).Commit(t.Context(), part(1)) != nil {
		h.ok(h.commit(1)) // it was left for a replica that can
	}
	if balance, pending := h.Number(`SELECT balance FROM accounts`), h.Number(`SELECT pending FROM accounts`); balance != 400 || pending != 0 {
		t.Errorf("a charge of 100 has committed, and an account of 500 has a balance of %d with %d pending", balance, pending)
	}
}

func TestAReplicaDoesNotFinishAPartWhoseArgumentsMeanSomethingElse(t *testing.T) {
	const transfer = `UPDATE accounts SET balance = balance + CASE name WHEN $1 THEN -$3::int WHEN $2 THEN $3 ELSE 0 END`
	const check = `SELECT FROM accounts a, accounts b WHERE a.name = $1 AND b.name = $2 AND a.balance >= $3::int`
	swap := strings.NewReplacer("$1", "$2", "$2", "$1").Replace
	for name, c := range map[string]struct {
		old, next reserve.Custom
		same      bool
	}{
		"two have changed places":          {reserve.Custom{Reserve: check, Confirm: transfer}, reserve.Custom{Reserve: swap(check), Confirm: swap(transfer)}, false},
		"and there is no Reserve":          {reserve.Custom{Confirm: transfer}, reserve.Custom{Confirm: swap(transfer)}, false},
		"one has another type":             {reserve.Custom{Confirm: transfer}, reserve.Custom{Confirm: strings.Replace(transfer, "::int", "::numeric", 1)}, false},
		"control: Confirm has been mended": {reserve.Custom{Reserve: check, Confirm: transfer + " / 0"}, reserve.Custom{Reserve: "\n" + check, Confirm: transfer}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`INSERT INTO accounts VALUES ('port', 0)`)
			c.old.Name, c.next.Name = "transfer", "transfer"
			h.serve(func(hold *reserve.Hold, _ string) { hold.Run(&c.old, "acme", "port", 100) }, &c.old)
			h.ok(h.send(1, ""))
			if err := h.open(book, &c.next).Commit(t.Context(), part(1)); !c.same {
				h.want(err, errFailed, "another version of custom transfer")
				var version uint32
				_, err = fmt.Sscan(err.Error()[strings.LastIndex(err.Error(), "add ")+len("add "):], &version)
				mended := reserve.Custom{Name: "transfer", Confirm: transfer + " WHERE true", Replaces: []uint32{version}}
				h.ok(err, h.open(book, &mended).Commit(t.Context(), part(1)))
			}
			h.wantNumber(`SELECT balance FROM accounts WHERE name = 'port'`, 100)
		})
	}
}

// Such a part has only its arguments, and nothing that says which version reserved it.
func TestAPartThatAnEarlierReleaseReservedIsFinished(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}))
	h.Do(`UPDATE keelwright_reserved SET effects[1] = jsonb_set(effects[1], '{custom charge}', '[["acme", "100"]]')`)
	h.ok(h.replica().Commit(t.Context(), part(1)))
	h.wantNumber(`SELECT balance FROM accounts`, 400)
}

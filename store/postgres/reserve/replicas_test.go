package reserve_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

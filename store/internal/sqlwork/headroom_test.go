package sqlwork

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright"
)

func TestOnlyAFirstCallWaitsForHalfOfThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inUse atomic.Int64
		h := NewHeadroom(16, time.Second, func() int { return int(inUse.Load()) })
		await := func(first bool) (waited time.Duration, ok bool) {
			began := time.Now()
			taken, leave, ok := h.Await(t.Context(), keelwright.WorkInfo{First: first})
			if ok {
				taken()
				leave()
			}
			return time.Since(began), ok
		}
		inUse.Store(8)
		if waited, ok := await(false); waited > 0 || !ok {
			t.Errorf("a later call waited %v, and got %v", waited, ok)
		}
		if waited, ok := await(true); waited != headroomWait || ok {
			t.Errorf("a first call waited %v, and got %v", waited, ok)
		}
		time.AfterFunc(100*time.Millisecond+headroomPoll/2, func() { inUse.Store(7) })
		if waited, ok := await(true); waited != 100*time.Millisecond+headroomPoll || !ok {
			t.Errorf("a first call waited %v for a connection to be returned, and got %v", waited, ok)
		}
	})
}

func TestWhatOneCredentialHasBeyondItsShareGoesToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaves := map[string][]func(){}
		h := NewHeadroom(16, time.Second, func() int { return len(leaves["flood"]) + len(leaves["desk"]) })
		fill := func(client string, first bool, want int) {
			t.Helper()
			for {
				taken, leave, ok := h.Await(t.Context(), keelwright.WorkInfo{Client: client, First: first})
				if !ok {
					break
				}
				taken()
				leaves[client] = append(leaves[client], leave)
			}
			if got := len(leaves[client]); got != want {
				t.Fatalf("%s has %d connections, want %d", client, got, want)
			}
		}
		empty := func(client string) {
			for _, leave := range leaves[client] {
				leave()
				leave()
			}
			delete(leaves, client)
		}
		fill("flood", false, 12)
		fill("desk", true, 4)
		empty("flood")
		fill("flood", false, 8)
		fill("desk", false, 6)
		empty("flood")
		fill("flood", false, 6)
		empty("flood")
		if empty("desk"); len(h.accounts) > 0 || h.open != 0 {
			t.Errorf("%d accounts and %d works are left", len(h.accounts), h.open)
		}
	})
}

func TestAFloodShutsOutNobodyWhenCredentialsOutnumberConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inUse atomic.Int64
		h := NewHeadroom(16, time.Second, func() int { return int(inUse.Load()) })
		for range 12 {
			h.Await(t.Context(), keelwright.WorkInfo{Client: "flood"})
			inUse.Add(1)
		}
		var desks sync.WaitGroup
		for i := range 100 {
			desks.Go(func() {
				taken, leave, ok := h.Await(t.Context(), keelwright.WorkInfo{Client: fmt.Sprint(i), First: true})
				if !ok {
					t.Errorf("client %d was turned away", i)
					return
				}
				inUse.Add(1)
				taken()
				time.Sleep(10 * time.Millisecond)
				inUse.Add(-1)
				leave()
			})
		}
		desks.Wait()
	})
}

// Whole transactions come at three times the rate that two pools can hold, and each needs both.
func TestUnderOverloadTheExcessIsRefusedAtOnceAndByEveryService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hold, best = 80 * time.Millisecond, 100 // a second, on the eight connections that first calls may have
		random := rand.New(rand.NewPCG(1, 2))
		var inUse [2]atomic.Int64
		var pools [2]*Headroom
		for i := range pools {
			pools[i] = NewHeadroom(16, headroomWait, func() int { return int(inUse[i].Load()) })
		}
		var slow atomic.Int64
		part := func(i int, priority uint64, hold time.Duration) bool {
			began := time.Now()
			taken, leave, ok := pools[i].Await(t.Context(), keelwright.WorkInfo{First: true, Priority: priority})
			if time.Since(began) > briefWait {
				slow.Add(1)
			}
			if ok {
				inUse[i].Add(1)
				taken()
				time.Sleep(hold)
				inUse[i].Add(-1)
				leave()
			}
			return ok
		}
		var running sync.WaitGroup
		offer := func(rate, seconds int) *atomic.Int64 {
			committed := new(atomic.Int64)
			for range rate * seconds {
				time.Sleep(time.Second / time.Duration(rate))
				priority, skew := random.Uint64()>>8, time.Duration(random.Int64N(int64(hold)))-hold/2
				running.Go(func() {
					other := make(chan bool, 1)
					go func() { other <- part(1, priority, hold-skew) }()
					if ok := part(0, priority, hold+skew); <-other && ok {
						committed.Add(1)
					}
				})
			}
			return committed
		}
		overloaded := offer(3*best, 30)
		offer(best/2, 1)
		afterwards := offer(best/2, 4)
		running.Wait()
		if got, parts := overloaded.Load()/30, int64(2*3*best*30); got < best*2/3 || slow.Load() > parts/5 {
			t.Errorf("under overload %d a second committed, and %d of %d parts were kept waiting", got, slow.Load(), parts)
		}
		if got := afterwards.Load(); got != 4*best/2 {
			t.Errorf("from a second after the overload, %d of %d committed", got, 4*best/2)
		}
	})
}

// The database stalls for the first second, and each caller asks again as soon as it has its answer.
func TestAStallDoesNotBecomeALastingOverload(t *testing.T) {
	for number, refusedUntil := range map[int]time.Duration{16: time.Second, 60: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			h, began := NewHeadroom(4, headroomWait, nil), time.Now()
			var callers sync.WaitGroup
			for range number {
				callers.Go(func() {
					for time.Since(began) < 5*time.Second {
						if _, leave, ok := h.Await(t.Context(), keelwright.WorkInfo{}); ok {
							time.Sleep(max(10*time.Millisecond, time.Second-time.Since(began)))
							leave()
						} else if after := time.Since(began); after > refusedUntil {
							t.Errorf("one of %d callers was turned away after %v", number, after)
							return
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

// Each holds the row for 100 ms, so the ninth in line has to wait longer for a connection than a call does in a line that stands still.
func TestClientsThatQueueForOneRowAreLetInOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inUse atomic.Int64
		h, row := NewHeadroom(16, headroomWait, func() int { return int(inUse.Load()) }), make(chan bool, 1)
		var clients sync.WaitGroup
		for i := range 16 {
			time.Sleep(time.Microsecond)
			clients.Go(func() {
				for range 5 {
					began := time.Now()
					taken, leave, ok := h.Await(t.Context(), keelwright.WorkInfo{Client: fmt.Sprint(i), First: true})
					if waited := time.Since(began); !ok || waited > time.Second {
						t.Errorf("client %d waited %v, and got %v", i, waited, ok)
						return
					}
					inUse.Add(1)
					taken()
					row <- true
					time.Sleep(100 * time.Millisecond)
					<-row
					inUse.Add(-1)
					leave()
				}
			})
		}
		clients.Wait()
	})
}

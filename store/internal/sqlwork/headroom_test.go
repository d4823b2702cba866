package sqlwork

import (
	"fmt"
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

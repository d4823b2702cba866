package sqlwork

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright"
)

func TestOnlyAFirstCallWaitsForHalfOfThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inUse atomic.Int64
		h := NewHeadroom(16, func() int { return int(inUse.Load()) })
		await := func(first bool) (waited time.Duration, ok bool) {
			began := time.Now()
			taken, ok := h.Await(t.Context(), keelwright.WorkInfo{First: first})
			if ok {
				taken()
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

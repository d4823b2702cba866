package outbox

import (
	"context"
	"sync/atomic"
	"time"
)

// idlePerPause is how many times longer than its pause a relay has been idle.
const idlePerPause = 100

// An idler slows the polls of a relay that finds nothing, so that a service with no work leaves its database alone.
type idler struct {
	active atomic.Pointer[time.Time] // when an event was last added in this process, or found
	woken  chan struct{}
}

func newIdler() *idler {
	i := &idler{woken: make(chan struct{}, 1)}
	i.active.Store(new(time.Now()))
	return i
}

// extra is what to add to [pollInterval]. The sum is short enough for the lease to be renewed in time.
func (i *idler) extra() time.Duration {
	return min(time.Since(*i.active.Load())/idlePerPause, leaseRenewal) - pollInterval
}

// noteEvent has the relay poll at its full rate again.
func (i *idler) noteEvent() {
	wasSlow := i.extra() > 0
	if i.active.Store(new(time.Now())); wasSlow {
		select {
		case i.woken <- struct{}{}:
		default:
		}
	}
}

// rest comes after a pause of [pollInterval].
func (i *idler) rest(ctx context.Context) {
	if extra := i.extra(); extra > 0 {
		select {
		case <-ctx.Done():
		case <-i.woken:
		case <-time.After(extra):
		}
	}
}

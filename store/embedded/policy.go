package embedded

import (
	"time"

	"github.com/keelwright/keelwright"
)

// The lock policy is wait-die (Rosenkrantz, Stearns and Lewis, 1978), with bounds. A conflict
// costs the client an abort and a retry, which takes about as long as a lock is usually held,
// so a short wait is cheaper. A long one is not: the waiter holds locks in other services.
const (
	maxWait    = 20 * time.Millisecond // for one lock
	stuckAfter = 20 * time.Millisecond // a holder this old is unlikely to let go within maxWait
)

// mayWait says whether a claim that cannot be granted may wait.
//
// A key has at most one waiter. That keeps a hot key busy, and any more would only hold their
// other locks for longer (journal/lock-policy.md). A transaction only ever waits for ones of lower
// priority, and has the same priority in every service, so no cycle of waits can form.
func (c *claim) mayWait(now time.Time) bool {
	if c.row.waiter != nil {
		return false
	}
	for _, holder := range c.row.holders {
		if holder != c && (holder.tx.priority >= c.tx.priority || now.Sub(holder.since) > stuckAfter) {
			return false
		}
	}
	return true
}

// contendedAt is how many more denials than grants show that a key is wanted more often than it
// can be given. A retry then wins it only by taking it from somebody else.
const contendedAt = 16

// deny counts a claim that was turned away, and returns its error.
func (r *row) deny() error {
	if r.pressure = min(r.pressure+1, 2*contendedAt); r.pressure > contendedAt {
		return keelwright.ErrContended
	}
	return keelwright.ErrConflict
}

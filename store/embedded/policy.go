package embedded

import (
	"time"

	"github.com/keelwright/keelwright"
)

// The lock policy is wait-die (Rosenkrantz, Stearns and Lewis, 1978), with bounds, and with a short wait for
// the transaction that would otherwise abort. A conflict costs the client an abort and a retry, which takes
// about as long as a lock is usually held, so a short wait is cheaper. A long one is not: the waiter holds
// locks in other services. journal/lock-policy.md has the measurements.
const (
	maxWait    = 20 * time.Millisecond // for one lock
	stuckAfter = 20 * time.Millisecond // a holder this old is unlikely to let go within maxWait

	// maxBriefWait leaves whoever waits in the other direction time to get the lock.
	maxBriefWait = maxWait * 3 / 4

	// Two waiters keep a hot key busy. Any more would only hold their other locks for longer.
	maxWaiters = 2
)

// maxWait is how long a claim that cannot be granted may wait. It is 0 if it may not.
//
// A transaction has the same priority in every service, so any cycle of waits includes one that waits
// for a higher priority. That one waits only about as long as its turn should take, and so breaks the
// cycle. Most such waits are in no cycle, and to refuse them all would leave a hot key idle.
func (c *claim) maxWait(now time.Time) time.Duration {
	r, outranksAll := c.row, true
	if len(r.waiters) == maxWaiters || len(r.waiters) > 0 && c.mode != unheld { // that waiter waits for c
		return 0
	}
	for _, holder := range r.holders {
		if holder != c && now.Sub(holder.since) > stuckAfter {
			return 0
		}
		outranksAll = outranksAll && (holder == c || holder.tx.priority < c.tx.priority)
	}
	for _, w := range r.waiters {
		outranksAll = outranksAll && w.tx.priority < c.tx.priority
	}
	turn := r.usualHold * time.Duration(1+len(r.waiters))
	switch soon := turn > 0 && turn <= maxBriefWait; {
	case outranksAll && (soon || len(r.waiters) == 0):
		return maxWait
	case soon && c.tx.priority > 0: // work with the lowest priority must never make another transaction fail
		return min(turn*3/2, maxBriefWait)
	}
	return 0
}

// noteHold takes the time for which a row was held exclusively. One long hold moves the estimate little.
func (r *row) noteHold(hold time.Duration) {
	if hold >= slowHold {
		r.pressure = 0
	}
	if r.usualHold == 0 {
		r.usualHold = min(hold, maxWait)
	} else {
		r.usualHold += (min(hold, 2*r.usualHold, maxWait) - r.usualHold) / 8
	}
}

// contendedAt is how many more denials than grants show that a key is wanted more often than it
// can be given. A retry then wins it only by taking it from somebody else.
const contendedAt = 16

// The denials during a slowHold say more of its holder than of the demand for the key, and end with it.
const slowHold = time.Second

// deny counts a claim that was turned away, and returns its error.
func (r *row) deny() error {
	if r.pressure = min(r.pressure+1, 2*contendedAt); r.pressure > contendedAt {
		return keelwright.ErrContended
	}
	return keelwright.ErrConflict
}

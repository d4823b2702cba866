package transport

import "time"

// A transaction waits for its prepares side by side, so only the longest hold matters. It waits for its steps one after
// another, so their sum does. To hold a step saves a wake-up only if another comes meanwhile, which at a quiet service is seldom.
// So steps are held only while the next is expected soon. journal/steps-in-a-crowd.md has the measurements.

// hastening is what a session knows of its hastened messages.
type hastening struct {
	waiting    time.Duration // a count, since they were last sent
	gap        time.Duration // the usual time between two
	releasedAt time.Duration
}

// Hasten says that a message has been queued for p, and that its sender may wait for several such in a row.
func (e *Endpoint) Hasten(p Peer) {
	if s := e.byPeer.Get(p); s != nil {
		s.hastened.waiting++
	}
}

// hold returns how long the waiting messages may be held, in place of the coalescing interval. Each further one that is
// awaited delays all those before it by a gap, and a batch may spend only so much on that in all. A long
// interval means that wake-ups are dear, and then nearly every step is held.
func (h *hastening) hold(interval time.Duration) time.Duration {
	switch n := h.waiting; {
	case n == 0:
		return interval
	case stepHold > 0:
		return min(stepHold, interval)
	case n*(n+1)/2*h.gap > interval*interval/hastenedBreakEven:
		return 0
	}
	return interval / hastenedShare
}

// release notes that they are being sent.
func (h *hastening) release(now time.Duration) {
	if h.waiting > 0 {
		h.gap += (min((now-h.releasedAt)/h.waiting, 2*maxCoalescing) - h.gap) / 8
		h.waiting, h.releasedAt = 0, now
	}
}

package transport

import (
	"slices"
	"time"
)

// The link's quick timers take silence for loss. On machines that are swamped, silence is nearly always a wait for the CPU.
// Every timer that then fires wakes a process at each end, which lengthens the wait that fired it, until probes,
// acknowledgements and pings are most of the work. Coalescing cannot end that, since they all go round it.
//
// So a listener whose interval has grown long says that its peers are swamped. Both ends of its sessions with services
// and clients then wait longer to acknowledge and to probe. That costs a lost packet 50 to 100 ms, so redundant
// copies are sent however long the queues are. journal/swamped.md has the measurements.

// swamped reports whether the session's listener, which may be this end, last said so. Sessions between listeners never are.
func (s *session) swamped() bool {
	if s.e.cfg.Listen {
		return s.e.swamped && s.account != nil
	}
	return s.peerFlags&flagShortOfCPU != 0
}

// ackDelay is how long an acknowledgement may wait for a packet to share, at either end.
func (s *session) ackDelay() time.Duration {
	switch {
	case !s.swamped():
		return ackDelay
	case s.thrifty:
		return 2 * swampedAckDelay
	}
	return swampedAckDelay
}

// inCrowd reports whether a late answer from the listener is more likely to be in a queue than lost.
// Listeners are few, and all the others wait for them, so between them it never is.
func (s *session) inCrowd() bool {
	return !s.e.cfg.Listen && s.peerFlags&flagCoalescing != 0 && s.lossOut <= maxCrowdedLoss
}

// sparingProbeAt is the earliest to probe where machines are short of CPU. Thousands that probed a dead listener at the usual
// pace would leave none for the listeners that live. The times are rounded, so that a process wakes once for all of the dead.
func (s *session) sparingProbeAt(sentAt time.Duration) time.Duration {
	last := max(sentAt, s.silence.lastProbe)
	switch {
	case s.silence.reset:
	case s.inCrowd() && (s.suspect || !s.hurried()):
		return (last + crowdedFlightGap).Round(crowdedFlightGap)
	case !s.probesSlowly():
	case s.silence.probes == 0:
		return last + s.rtt.slowest() + s.ackDelay()
	default:
		return last + min((last-s.silence.since)/2, crowdedFlightGap)
	}
	return 0
}

func (s *session) probesSlowly() bool { return s.swamped() && s.lossOut <= maxCrowdedLoss }

// probesToSuspect is how many probes must go unanswered before the peer is suspected.
func (s *session) probesToSuspect() int {
	if s.probesSlowly() {
		return swampedProbes
	}
	return quickProbes
}

// lazyAckDelay is how long the acknowledgement of a lazy message may wait. A service at work posts its mark within a second.
func (s *session) lazyAckDelay() time.Duration {
	if s.swamped() {
		return keepalive
	}
	return lazyAckDelay
}

// idleFrom is when the wait for a keepalive begins.
func (s *session) idleFrom() time.Duration {
	if s.swamped() {
		return s.heardAt + keepalive/2
	}
	return s.heardAt
}

// Swamped reports whether the listener of p's session says that its peers are swamped.
func (e *Endpoint) Swamped(p Peer) bool {
	s := e.byPeer.Get(p)
	return s != nil && s.swamped()
}

func (e *Endpoint) anySwamped() bool { return slices.ContainsFunc(e.timers, (*session).swamped) }

// coarse puts off a timer of a swamped dialer's owner, so that it wakes once for all that are due at about that time.
func (e *Endpoint) coarse(now, due time.Duration) time.Duration {
	if due <= now || due == Never || e.cfg.Listen || !e.anySwamped() {
		return due
	}
	return (due + swampedTick - 1).Truncate(swampedTick)
}

// SendRoutine is like SendLazy, for a message that is sent every second and that nobody waits for. While p is swamped it waits
// up to a second for another to travel with.
func (e *Endpoint) SendRoutine(p Peer, msg []byte) {
	e.SendLazy(p, msg)
	if s := e.byPeer.Get(p); s != nil && len(msg) <= MaxUnfragmented {
		queue := s.out[laneUrgent].queue
		queue[len(queue)-1].routine = true
	}
}

// longestInterval bounds a listener's interval. A load that is spread over more services takes longer to bring each a batch.
func longestInterval(accounts int) time.Duration {
	return min(max(time.Duration(accounts)*coalescingPerAccount, maxCoalescing), maxSwampedHold)
}

// lazyHold is how long a lazy message waits for another to travel with.
func (s *session) lazyHold(routine bool, interval time.Duration) time.Duration {
	switch {
	case !s.swamped():
		return max(min(2*interval*lazyIntervals, maxLazyHold), interval)
	case routine:
		return keepalive
	}
	return 2 * interval
}

package routing

import "time"

// A PingDelay says how long to wait on a silent acceptor before pinging it. A ping is what has the
// link resend a lost outcome, so it should go soon, but it wakes two processes, so it should seldom
// go for an outcome that is merely slow. The zero value is ready to use.
type PingDelay struct {
	usual time.Duration // from a prepare to its outcome
	first time.Duration // for the first ping since the acceptor was heard; 0 until a wait is noted
}

// NoteWait takes in how long an outcome took to come.
func (d *PingDelay) NoteWait(wait time.Duration) {
	d.usual += (min(wait, maxOutcomeWait) - d.usual) / 16
	d.first = min(max(d.usual*7/4, minOutcomeWait), maxOutcomeWait)
}

// After returns the delay, less the round trip, since the acceptor was last heard or pinged. pings is
// how many it has had since it was heard.
func (d *PingDelay) After(pings int) time.Duration {
	switch {
	case d.first == 0:
		return pingInterval
	case pings == 0:
		return d.first
	}
	return min(max(d.first, pingInterval)<<min(pings-1, 6), maxPingInterval)
}

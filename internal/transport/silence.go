package transport

import "time"

// idleRetryInterval is the least time before repeating a keepalive or a handshake packet, which no message
// waits for. It grows with the number of peers, and of silent ones, so that the total rate of repeats is
// bounded. Otherwise a busy listener that is late in answering is sent more, and is later still.
func idleRetryInterval(peers, silent int) time.Duration {
	return max(min(time.Duration(peers)*idleRetryPerPeer, maxIdleRetry), min(time.Duration(silent)*idleRetryPerSilentPeer, maxSilentIdleRetry))
}

// silence tracks a wait for acknowledgements. Its verdicts need unanswered
// probes as well as time, so a process that was itself paused blames nobody.
type silence struct {
	since     time.Duration // when the wait began, or the peer last showed that it hears us
	probes    int           // sent since then
	lastProbe time.Duration
	reset     bool // a packet that anyone could have forged says that the peer has restarted

	excusedUntil time.Duration // a probe is due, but the answer may be in our own socket
}

// nextProbe is when to probe, if the oldest unacknowledged segment last left
// at sentAt.
func (s *silence) nextProbe(sentAt time.Duration, rtt *roundTrip) time.Duration {
	if s.probes == 0 {
		return sentAt + rtt.timeout()
	}
	gap := max(minProbeGap, rtt.smoothed/2)
	backedOff := gap << min(max(s.probes-quickProbes, 0), 8)
	return s.lastProbe + min(backedOff, max(gap, maxProbeGap))
}

// copies is how many times to send the current probe over a lossy link.
func (s *silence) copies() int {
	if s.probes > quickProbes {
		return 1
	}
	return min(1+s.probes/2, 4)
}

func (s *silence) suspicious(now time.Duration, rtt *roundTrip, enough int) bool {
	return s.probes >= enough && now-s.since >= max(suspectAfter, 3*rtt.timeout())
}

func (s *silence) timedOut(now time.Duration) bool {
	return s.probes >= giveUpProbes && now-s.since >= giveUpAfter
}

// A suspicionDelay keeps a peer that is short of CPU from being suspected each time that it waits for a
// core. Every suspicion moves work to other peers, which are likely to be as busy.
type suspicionDelay struct{ length, until time.Duration }

// note takes a silence that the peer has just ended.
func (p *suspicionDelay) note(now time.Duration, s *silence, enough int) {
	if length := min(2*(now-s.since), maxSuspicionDelay); s.probes >= enough && length >= p.at(now) {
		p.length, p.until = length, now+suspicionMemory
	}
}

func (p *suspicionDelay) at(now time.Duration) time.Duration {
	if now < p.until {
		return p.length
	}
	return 0
}

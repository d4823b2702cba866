package transport

import (
	"slices"
	"time"
)

// To a process that is short of CPU, every probe is one more packet in the queue that made it seem silent. Hundreds of
// peers that each probe a dozen times can keep that queue full with no work at all. So a process measures how far
// it is behind in reading its socket, and
//
//   - does not probe for an acknowledgement that may be waiting there;
//   - says so in its packets, if it is a listener. Its peers then wait longer to probe it, and to suspect it.
//
// A peer that says nothing of the kind is probed as quickly as ever, since its silence is likely to be loss.

// unread measures that queue.
type unread struct {
	packets int           // since the last Flush
	least   time.Duration // that any of them waited

	behind, until time.Duration // the last measure, and when it goes out of date
}

// note takes the time that a packet's round trip spent in queues, here or at its sender.
func (u *unread) note(waited time.Duration) {
	if u.packets++; u.packets == 1 || waited < u.least {
		u.least = waited
	}
}

// endTurn takes the wait that all of a busy turn's packets had in common. A quiet turn has emptied the socket.
func (u *unread) endTurn(now time.Duration) {
	switch {
	case !noUnread && u.packets >= batchPackets/2 && u.least >= leastBehind:
		u.behind = min(u.least, maxPatience)
		u.until = now + u.behind
	case u.packets > 0, now >= u.until:
		u.behind = 0
	}
	u.packets = 0
}

// level is behind, as two bits of a frame's flags. Each level is four times the one below.
func (u *unread) level() (level uint8) {
	for level < 3 && u.behind >= leastBehind<<(2*level) {
		level++
	}
	return level
}

// patientProbeAt is the earliest to probe a peer that has said that it is behind. If it then says nothing
// more for long, it may have died or the link may be losing packets, and is probed as usual.
func (s *session) patientProbeAt(sentAt time.Duration) time.Duration {
	level := s.peerFlags / flagBehind & 3
	if level == 0 || s.silence.reset {
		return 0
	}
	patience := maxPatience >> (3 - level)
	return min(max(sentAt, s.silence.lastProbe)+patience, max(s.heardAt, s.silence.since)+2*patience)
}

// Probing reports whether the link is already finding out if p is alive, so that a ping would add nothing.
func (e *Endpoint) Probing(p Peer) bool {
	s := e.byPeer.Get(p)
	return s != nil && s.backlog() > 0 && s.waitingLane() != nil
}

// Spaced puts off a service's next timer by half of the queue at most of its acceptors. Whatever the timer sent
// any sooner would only join their queues, and on a shared machine its wake-up would take CPU from them.
func (e *Endpoint) Spaced(now, next time.Duration) time.Duration {
	if noSpacing || next <= now || e.listener != nil || len(e.timers) == 0 || !e.timers[0].thrifty {
		return next
	}
	lags := make([]time.Duration, 0, 8)
	for _, s := range e.timers {
		var lag time.Duration
		if now < s.heardAt+2*maxPatience {
			lag = s.rtt.latest - s.rtt.lowest()
		}
		if s.waitingLane() != nil { // silence may be loss, which only sending outlasts
			lag = max(lag, min(now-s.silence.since-s.rtt.lowest(), 2*maxIdleRetry))
		}
		if lag >= 2*leastBehind {
			lags = append(lags, lag)
		}
	}
	median := len(e.timers)/2 - (len(e.timers) - len(lags)) // the shorter ones were left out
	if median < 0 {
		return next
	}
	slices.Sort(lags)
	return max(next, now+min(lags[median]/2, maxPatience))
}

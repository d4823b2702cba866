package transport

import "time"

// A peer whose [Account] is paused acknowledges packets, and not the segments in them. Those then look lost, and to repeat them at
// once would send it its whole backlog in every round trip, just when it is behind.
//
// A report that names a packet and lacks that packet's own segment can only mean this, so a lossy link is never taken for it.
// From then on segments are repeated only as fast as the peer takes them in, and otherwise as probes, less and less often.

// fullness is what a session knows of such a peer. It is zero unless some of what that declined has yet to be repeated.
type fullness struct {
	wait       time.Duration // added to the time before a probe
	credit     int           // the segments that may be repeated
	repeatedAt time.Duration // a probe may carry only lazy segments, whose own time does not count
}

func (f *fullness) noteRepeats(now time.Duration, segments int) {
	if f.wait > 0 {
		f.credit, f.repeatedAt = max(0, f.credit-segments), now
	}
}

// noteIntake follows a report, which acknowledged so many segments.
func (s *session) noteIntake(acked int, declined bool) {
	switch f := &s.full; {
	case f.wait == 0 && !declined:
	case acked == 0 && declined:
		f.wait = min(max(2*f.wait, ackDelay), maxProbeGap)
	case acked == 0:
	case declined || s.out[laneUrgent].lost+s.out[laneBulk].lost > 0:
		f.wait, f.credit = ackDelay, min(f.credit+acked*resendsPerAck, ringBits)
	default:
		*f = fullness{}
	}
}

// mayRepeat reports whether a lane has lost segments, and the peer may have room for them.
func (s *session) mayRepeat(o *outbox) bool {
	return o.lost > 0 && (s.full.wait == 0 || s.full.credit > 0 || s.probeDue)
}

// ready reports whether a lane has something that may be sent.
func (s *session) ready(o *outbox) bool { return s.mayRepeat(o) || o.mayAdvance() }

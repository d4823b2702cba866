package transport

import "github.com/keelwright/keelwright/internal/knob"

// A copy that leaves right behind its original beats only losses that come one at a time. So the receiver counts how often
// such a copy brings something new, and says when that is far less often than it loses packets. The sender then sends
// only enough of them to keep the count going. journal/copies.md has the measurements.

// A rescueMeter is that count, as a cumulative sum (Page, 1954). The zero value favours copies.
type rescueMeter struct {
	shortfall float64 // rescues that half of the loss would have made, less those that there were
}

// observe notes a packet of copies, on a link that loses the given share of packets.
func (m *rescueMeter) observe(rescued bool, loss float64) {
	if m.shortfall += loss / 2; rescued {
		m.shortfall--
	}
	m.shortfall = min(max(m.shortfall, -rescuesInDoubt), rescuesInDoubt*3/2)
}

func (m *rescueMeter) inVain() bool { return m.shortfall > rescuesInDoubt && !knob.NOVAIN.On() }

// mayCopyAlone reports whether the copies that are due may have a packet of their own. A long link
// spaces its copies out, and a resend there costs too much to go without.
func (s *session) mayCopyAlone() bool {
	if s.peerFlags&flagCopiesInVain == 0 || s.copyDistance() >= longRoundTrip {
		return true
	}
	return s.repeater.originals%copySampling == 0
}

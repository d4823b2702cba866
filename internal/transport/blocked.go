package transport

import "time"

// A blockage notices a path that carries small packets and no large ones, as after its MTU has shrunk. Acknowledgements
// are small, so such a session is never silent, though a segment is sent again for ever.
//
// Only copies that the peer is known to have missed count. A peer that is slow or cut off has reported none.
type blockage struct {
	seq    uint64        // of the lane's oldest segment
	since  time.Duration // when a report first lacked it
	missed uint32        // copies since then
	packet uint64        // the copy whose fate is awaited, or 0
	sends  uint32        // which copy that is
	stake  uint32        // the copies that are missed if it is
}

// blocked is called after a report has been applied, in which the highest counter was largest.
func (o *outbox) blocked(now time.Duration, largest uint64) bool {
	if o.sent == 0 {
		return false
	}
	b, oldest := &o.blockage, &o.queue[o.head]
	switch {
	case b.packet == 0 || b.seq != oldest.seq:
		*b = blockage{seq: oldest.seq, since: now, sends: oldest.sends}
	case largest < b.packet:
		return false
	}
	b.missed += b.stake
	b.packet, b.sends, b.stake = oldest.packet, oldest.sends, min(oldest.sends-b.sends, blockedCopies/2) // one outage proves nothing
	return b.missed >= blockedCopies && now-b.since >= blockedAfter
}

// mayHaveBeenBlocked is for a session that has ended. The peer does not say why it closed one, but we missed its packets then.
func (s *session) mayHaveBeenBlocked() bool {
	return s.over == errBlocked || s.over == errClosedByPeer && s.lossIn.report() > 0
}

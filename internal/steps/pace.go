package steps

import (
	"time"

	"github.com/keelwright/keelwright/internal/knob"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// noRoom is the reason with which a service turns away a request that it has not begun, and which may come again.
const noRoom = "the service has all the open work that it can finish in time"

// WhyNoRoom is the failure of a request for which [Rooms] had no place.
func WhyNoRoom(service string) *protocol.Why {
	return &protocol.Why{Cause: protocol.Busy, Service: service, Reason: noRoom}
}

const (
	leastGap, mostGap = 100 * time.Microsecond, 500 * time.Millisecond

	// paceSlack is how much unused time may be made up for, since requests come in batches.
	paceSlack = 20 * time.Millisecond
)

// A pace spaces out a client's new work for a service that has had no room. A refusal costs about as much as a step, so
// most of the excess must not be sent at all. The gap settles where about one request in six is refused.
type pace struct {
	gap                         time.Duration // 0 while there is room
	nextAt, slowedAt, refusedAt protocol.Time
}

// full reports whether the service has lately had no room.
func (p *pace) full(now protocol.Time) bool { return p.gap > 0 && now < p.refusedAt+flow.OutageAfter }

// take reports whether a request may be sent now, and if so counts it.
func (p *pace) take(now protocol.Time) bool {
	if !p.full(now) {
		p.gap, p.nextAt = p.gap/2, min(p.nextAt, now)
	}
	if now < p.nextAt {
		return false
	}
	p.nextAt = max(p.nextAt, now-paceSlack) + p.gap
	return true
}

func (p *pace) admitted() { p.gap = p.gap * 7 / 8 }

func (p *pace) refused(now, sentAt protocol.Time) {
	knob.Count("room", 1)
	if p.refusedAt = now; sentAt >= p.slowedAt { // an earlier one says nothing of the present gap
		p.gap, p.slowedAt = min(max(2*p.gap, (now-sentAt)/8, leastGap), mostGap), now
	}
}

package flow

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A process that is short of CPU shows it on its links: what it sends, and what it is sent, waits
// in queues. Once a transaction takes a second, its client and its services ask other acceptors
// about it, and each of those starts a recovery. That is several times the work of the transaction,
// so the queues then grow with no new work at all. The limits in admission.go cannot prevent it,
// since they must let a slow service or a long link have thousands in flight.
//
// So each role watches its links, and sheds new work well before that second is up. None of this
// comes into play while messages are acknowledged promptly. journal/starvation.md has the evidence.

const (
	// congestedAfter is how long a message waits in queues before its link counts as congested.
	congestedAfter = 150 * time.Millisecond

	// LeastWhenCongested is how many transactions may be in flight over a link whatever its state.
	LeastWhenCongested = 32

	// MaxGraceForTravel bounds the part of an orphan's wait for its client that depends on the
	// round trip, which congestion stretches to most of a second.
	MaxGraceForTravel = 250 * time.Millisecond
)

func Congested(net protocol.Network, now protocol.Time, p protocol.Peer) bool {
	return net.Behind(now, p) >= congestedAfter
}

// A Throttle is a ceiling on all that a coordinator has in flight, recoveries included, for as long
// as it lacks uncongested links to a majority. It halves while that lasts, and then rises until it
// is out of the way.
type Throttle struct {
	Ceiling int // 0 if there is none
	cutAt   protocol.Time
	warned  bool // the links were congested at the last look
}

func (t *Throttle) Allows(inFlight int) bool { return t.Ceiling == 0 || inFlight < t.Ceiling }

// Adjust is called with each round of maintenance.
func (t *Throttle) Adjust(now protocol.Time, congested bool, inFlight int) {
	// One look may follow a stall of our own, with the acknowledgements waiting in the socket.
	twice := congested && t.warned
	t.warned = congested
	switch {
	case twice && now >= t.cutAt+congestedAfter:
		if t.Allows(inFlight) {
			t.Ceiling = inFlight
		}
		t.Ceiling, t.cutAt = max(t.Ceiling/2, LeastWhenCongested), now
	case congested:
	case t.Ceiling >= MaxCoordinations:
		t.Ceiling = 0
	default:
		t.Ceiling += t.Ceiling / 32 // which doubles it in a quarter of a second, or more slowly if maintenance is late
	}
}

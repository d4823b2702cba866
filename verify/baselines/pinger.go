package baselines

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
	"github.com/keelwright/keelwright/internal/transport"
)

// A pinger pings the coordinator when an outcome is late, by Keelwright's own rule. Over UDP an
// outcome is sent lazily, and a ping is what has the link resend one that was lost.
type pinger struct {
	routing.PingDelay
	waiting int           // parts whose outcome is not known
	since   time.Duration // when the coordinator was last heard or pinged, or the wait began
	pings   int           // since it was heard, or the wait began
	restart bool          // since is to be set at the end of this turn
}

func (p *pinger) hear()    { p.restart = true }
func (p *pinger) endWait() { p.waiting-- }

func (p *pinger) beginWait() {
	p.restart = p.restart || p.waiting == 0
	p.waiting++
}

// step sends a ping if one is due, and returns when the next will be.
func (p *pinger) step(now time.Duration, coordinator peer) (next time.Duration) {
	if p.restart {
		p.since, p.pings, p.restart = now, 0, false
	}
	to, connected := coordinator.(*udpPeer)
	if !connected || to.suspect || p.waiting == 0 {
		return transport.Never
	}
	roundTrip := to.network.endpoint.RTT(to.session)
	if now >= p.since+p.After(p.pings)+roundTrip {
		p.since, p.pings = now, p.pings+1
		to.send(message{kind: ping})
	}
	return p.since + p.After(p.pings) + roundTrip
}

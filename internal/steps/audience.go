package steps

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An Audience is the sessions of the acceptors that have asked for [protocol.Telemetry].
type Audience []protocol.Peer

func (a *Audience) add(p protocol.Peer) {
	if !slices.Contains(*a, p) {
		*a = append(*a, p)
	}
}

func (a *Audience) remove(p protocol.Peer) {
	*a = slices.DeleteFunc(*a, func(x protocol.Peer) bool { return x == p })
}

// Disconnected implements [protocol.Machine].
func (c *Caller) Disconnected(now protocol.Time, p protocol.Peer) {
	c.audience.remove(p)
	c.Client.Disconnected(now, p)
}

// Disconnected implements [protocol.Machine].
func (h *Host) Disconnected(now protocol.Time, p protocol.Peer) {
	h.Audience.remove(p)
	h.Participant.Disconnected(now, p)
}

// Listener returns where the next report should go, if any link has room for one. The acceptors take turns, so that their
// histories together reach further back. One that is not serving is chosen only if none is.
func (c *Caller) Listener(now protocol.Time) (to protocol.Peer, ok bool) {
	for range c.audience {
		c.told++
		to = c.audience[c.told%len(c.audience)]
		serves := func(a protocol.AcceptorID) bool { return c.Peer(a) == to }
		if (len(c.relays) == 0 || slices.ContainsFunc(c.relays, serves)) && c.net.Behind(now, to) < fullAfter {
			return to, true
		}
	}
	return 0, false
}

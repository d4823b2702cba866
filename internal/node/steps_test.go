package node

import (
	"net/netip"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// Here the hall is a service that answers one request, and its caller stands for the acceptor.
func TestAReplyWakesItsServiceForNoAcknowledgementAndIsStillRepaired(t *testing.T) {
	for _, lost := range []bool{false, true} {
		h := newHall()
		h.IsService = true
		relay := h.call("r", 1)
		h.run(300 * time.Millisecond)
		relay.Send(relay.peers[0], relay.lookups(1))
		h.turn(0)
		for peer := range h.present {
			h.Send(peer, protocol.Response{Tag: 1, Service: "yard"})
			if lost {
				h.Step(h.now)
				h.Endpoint.Flush(h.now, func(netip.AddrPort, []byte) {})
			}
			h.turn(0)
			sent := relay.Stats().PacketsSent
			h.run(100 * time.Millisecond)
			if more := relay.Stats().PacketsSent - sent; !lost && more > 0 {
				t.Errorf("the service was sent %d more packets", more)
			} else if lost && h.Endpoint.Stats().Resends == 0 {
				t.Error("a reply that was lost was not sent again within 100 ms")
			}
			if h.run(300 * time.Millisecond); h.Endpoint.UrgentBacklog(transport.Peer(peer)) > 0 {
				t.Error("the reply was never acknowledged")
			}
		}
		if len(h.present) != 1 {
			t.Fatalf("there were %d sessions", len(h.present))
		}
	}
}

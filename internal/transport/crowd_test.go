package transport_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// occupy keeps so many of a listener's places taken, each by another host, until the given time.
func occupy(n *network, places int, until time.Duration) {
	for ; n.now < until; n.run(100 * ms) {
		for i := range places {
			halfOpen(n, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, byte(i >> 8), byte(i)}), 9), uint64(1+i))
		}
	}
}

func TestABusyListenerTakesOthersBeforeADialerThatYields(t *testing.T) {
	for _, yields := range []bool{false, true} {
		n := newNetwork(1, netfault.Conditions{})
		n.dialer.Yields = yields
		if occupy(n, 200, 2*time.Second); n.up() == yields {
			t.Errorf("it yields: %v, and is connected: %v", yields, n.up())
		}
		n.await(t, "a session once the others have gone", 1500*ms, n.up)
	}
}

func TestADialerThatIsToldToWaitRepeatsItselfSeldom(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	occupy(n, 10_000, 500*ms)
	if sent := n.dialer.Stats().PacketsSent; n.up() || sent > 4 {
		t.Errorf("among 10,000 dialers it sent %d packets in half a second, and is connected: %v", sent, n.up())
	}
	n.await(t, "a session once the others have gone", 1500*ms, n.up)
}

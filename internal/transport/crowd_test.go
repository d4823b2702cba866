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

func TestADialerThatYieldsDisplacesNobodyWhileThereArePlaces(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	n.dialer.Yields = true
	for i := range 200 {
		halfOpen(n, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, 0, byte(i / 10)}), 9), uint64(1+i))
	}
	if n.await(t, "a session", 100*ms, n.up); n.listener.Handshakes() != 200 {
		t.Errorf("%d of 200 handshakes are left", n.listener.Handshakes())
	}
}

func TestADialerInACrowdRepeatsItselfSeldomUnlessMuchIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		crowded, seldom bool
		loss            float64
	}{
		"in a crowd":      {crowded: true, seldom: true},
		"on a lossy link": {crowded: true, loss: 0.4},
		"alone":           {},
	} {
		n := connected(t, 1, netfault.Conditions{Loss: c.loss})
		if c.crowded {
			n.listener.Coalesce(ms, time.Minute)
		}
		n.poisson(200, 2*time.Second, func() { n.dialer.send([]byte{1}) })
		n.run(2 * time.Second)
		n.set(netfault.Conditions{})
		n.listener.Close(n.listener.peer)
		n.listener.Shutdown()
		n.await(t, "the session's end", 5*time.Second, func() bool { return n.dialer.peer == 0 })
		sent := 0
		n.dialer.onPacket = func([]byte) { sent++ }
		if n.run(time.Second); (sent <= 6) != c.seldom {
			t.Errorf("%s it sent %d packets in a second", name, sent)
		}
		n.listener.boot()
		n.await(t, "a new session", 250*ms, n.up)
	}
}

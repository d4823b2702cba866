package transport_test

import (
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// halfOpen begins a handshake from a real address, and sends one piece of a flight of many.
func halfOpen(n *network, from netip.AddrPort, id uint64) {
	n.listener.Receive(n.now, from, firstPiece(n, from, id, 64))
}

// firstPiece fetches a cookie, and returns the first packet of a hello that has so many.
func firstPiece(n *network, from netip.AddrPort, id uint64, pieces byte) []byte {
	header := func(kind byte) []byte { return binary.BigEndian.AppendUint64([]byte{2, kind}, id<<1) }
	var cookie []byte
	n.listener.Receive(n.now, from, append(header(1), make([]byte, 16)...))
	n.listener.Flush(n.now, func(_ netip.AddrPort, p []byte) { cookie = slices.Clone(p[10:]) })
	return slices.Concat(header(3), cookie, []byte{0, pieces}, make([]byte, 1000))
}

func TestAStrangerWhoKeepsSendingAndNeverAdvancesLosesItsPlace(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	for n.now < 5*time.Second {
		if halfOpen(n, netip.MustParseAddrPort("10.6.6.6:6"), 1); n.listener.Handshakes() != 1 {
			t.Fatalf("after %v it has no place", n.now)
		}
		n.run(100 * ms)
	}
	if n.run(ms); n.listener.Handshakes() != 0 {
		t.Error("it has kept its place for over five seconds")
	}
}

// It says hello at the last moment, and then repeats that and pieces of a last flight, which it never completes.
func TestAStrangerCanProlongItsHandshakeOnlyOnce(t *testing.T) {
	n, from := newNetwork(1, netfault.Conditions{}), netip.MustParseAddrPort("10.6.6.6:6")
	hello := firstPiece(n, from, 1, 2)
	rest, finish := slices.Clone(hello), slices.Clone(hello)
	rest[len(rest)-1002], finish[1] = 1, 5
	for n.listener.Receive(n.now, from, hello); n.listener.Handshakes() == 1 && n.now < time.Minute; n.run(100 * ms) {
		if n.listener.Receive(n.now, from, hello); n.now >= 4900*ms {
			n.listener.Receive(n.now, from, rest)
			n.listener.Receive(n.now, from, finish)
		}
	}
	if n.now < 9*time.Second || n.now > 10*time.Second {
		t.Errorf("it kept its place for %v, want nearly ten seconds", n.now)
	}
}

func TestAFewHostsCannotShutOthersOut(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	const attempts, places = 10 * 100, 512
	for id := range uint64(attempts) {
		halfOpen(n, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 6, 6, byte(id % 10)}), 6), id)
	}
	if shed := n.listener.Stats().HandshakesShed; shed != attempts-places {
		t.Fatalf("%d handshakes were shed, so %d are kept", shed, attempts-shed)
	}
	n.await(t, "a session", 10*ms, n.up)
}

// A stuckHandshaker's first step lasts until it is released.
type stuckHandshaker struct{ entered, release, closed chan struct{} }

func (h stuckHandshaker) Dial(string) transport.Handshake { return h }
func (h stuckHandshaker) Accept() transport.Handshake     { return h }
func (h stuckHandshaker) Close()                          { close(h.closed) }

func (h stuckHandshaker) Step([]byte) ([]byte, *transport.Keys, error) {
	close(h.entered)
	<-h.release
	return nil, nil, nil
}

func TestALongHandshakeStepDoesNotHoldUpTheLoop(t *testing.T) {
	idle := func(time.Duration) time.Duration { return transport.Never }
	listener, err := transport.Listen(context.Background(), "127.0.0.1:0", transport.NewEndpoint(transport.Config{Handshaker: stuckHandshaker{}, Listen: true}, new(host)), idle)
	check(t, err)
	defer listener.Close()

	h := stuckHandshaker{make(chan struct{}), make(chan struct{}), make(chan struct{})}
	e := transport.NewEndpoint(transport.Config{Handshaker: h}, new(host))
	call := e.Dial(listener.Addr(), listenerName)
	dialer, err := transport.Listen(context.Background(), "127.0.0.1:0", e, idle)
	check(t, err)
	defer dialer.Close()

	<-h.entered
	hungUp := make(chan struct{})
	dialer.Do(func(time.Duration) {
		call.HangUp()
		close(hungUp)
	})
	select {
	case <-hungUp:
	case <-time.After(10 * time.Second):
		t.Error("the loop waits for the step")
	}
	close(h.release)
	<-h.closed
}

// A listener that is too busy to answer must not be sent more for it.
func TestUnansweredKeepalivesAndHandshakesAreRepeatedAtLeisure(t *testing.T) {
	const peers, mostPerSecond = 60, 300
	for name, sessionsFirst := range map[string]bool{"keepalives": true, "handshakes": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(1, netfault.Conditions{})
			for range peers - 1 {
				n.dialer.Dial(n.listener.addr, listenerName)
			}
			if sessionsFirst {
				n.await(t, "every session", time.Second, func() bool { return n.dialer.connects == peers })
				n.run(100 * ms)
			}
			n.listener.paused = true
			before := n.dialer.Stats().PacketsSent
			n.run(2 * time.Second)
			if sent := n.dialer.Stats().PacketsSent - before; sent > 2*mostPerSecond {
				t.Errorf("sent %d packets in two seconds", sent)
			}
			n.listener.resume()
			n.await(t, "every session", time.Second, func() bool { return n.dialer.Stats().Sessions == peers })
		})
	}
}

func TestIdleSessionsFindARestartedListenerAtTheirNextKeepalive(t *testing.T) {
	const peers = 60
	n := newNetwork(1, netfault.Conditions{})
	for range peers - 1 {
		n.dialer.Dial(n.listener.addr, listenerName)
	}
	n.run(1100 * ms) // just after a keepalive
	n.listener.boot()
	n.await(t, "new sessions", time.Second, func() bool { return n.dialer.connects == 2*peers })
}

// A listener with many peers repeats its first packet slowly, but a dialer that still asks is answered.
func TestALostConfirmationCostsOneRepeatOfTheHandshake(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	n.listener.crowd()
	n.run(time.Second)
	n.dialer.boot()
	n.listener.onConnect = func(transport.Peer) {
		n.listener.link.Cut = true
		n.at(n.now+ms, func() { n.listener.link.Cut = false })
	}
	n.await(t, "a session", 30*ms, n.up)
}

func TestUnreachableListenersDoNotSlowAHandshakeThatIsUnderWay(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	for port := range uint16(58) {
		n.dialer.Dial(netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), port+1), listenerName)
	}
	n.await(t, "a cookie", ms, func() bool { return n.listener.Stats().PacketsSent == 1 })
	n.listener.link.Cut = true
	n.run(5 * ms)
	n.listener.link.Cut = false
	n.await(t, "a session", 30*ms, n.up)
}

// A run of losses is counted in packets here, so the slower a dial repeats, the longer the run lasts.
func TestADialAmongManySilentOnesOutlastsRunsOfLosses(t *testing.T) {
	for _, c := range []struct {
		name            string
		redial, hurried bool
		seeds           uint64
		limit           time.Duration
	}{
		{"after a cut", true, false, 500, 2500 * ms},
		{"after a start", false, false, 500, 5 * time.Second},
		// About one in a thousand takes over five seconds, so a dial that a lock waits for is hurried. Seed 866 is the worst known.
		{"after a start, counting the misses of P4", false, false, 10_000, 7 * time.Second},
		{"after a start, once a neighbour has answered", false, true, 2500, 4 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			var worst time.Duration
			var misses uint64
			for seed := range c.seeds {
				n := newNetwork(seed, netfault.Conditions{Cut: !c.redial})
				for port := range uint16(58) {
					n.dialer.Dial(netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), port+1), "another")
				}
				if c.hurried {
					n.dialer.Hurry(listenerName)
				}
				n.run(10 * ms)
				n.set(netfault.Conditions{Cut: true})
				n.await(t, "both ends to give up", 5*time.Second, func() bool { return n.dialer.peer == 0 && n.listener.peer == 0 })
				n.set(netfault.Conditions{Loss: 0.2, LossBurst: 4})
				healed := n.now
				n.await(t, "a session", c.limit, n.up)
				if worst = max(worst, n.now-healed); n.now-healed > 5*time.Second {
					misses++
				}
			}
			if t.Logf("the slowest took %v, and %d took over 5 s", worst, misses); misses > c.seeds*8/10_000 {
				t.Error("that is more than 8 in 10,000")
			}
		})
	}
}

// A machine's services are killed while they are connecting, and started again at once. They hold locks meanwhile,
// so the handshake may take only a part of P4's five seconds.
func TestHandshakesThatDeadProcessesLeftDoNotShutOutTheirMachine(t *testing.T) {
	for name, dead := range map[string]int{"63 were killed": 63, "64 were killed": 64} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(1, netfault.Conditions{})
			for i := range dead {
				halfOpen(n, netip.AddrPortFrom(n.dialer.addr.Addr(), uint16(20_000+i)), uint64(1+i))
			}
			n.await(t, "a session", 10*time.Second, n.up)
			if n.now > 4*time.Second {
				t.Errorf("with no loss and an idle listener, it took %v to connect", n.now)
			}
		})
	}
}

// The same, when every place is taken and each by another machine.
func TestHandshakesThatDeadMachinesLeftDoNotShutOutAnother(t *testing.T) {
	n := newNetwork(1, netfault.Conditions{})
	for i := range 512 {
		halfOpen(n, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(i >> 8), byte(i)}), 20_000), uint64(1+i))
	}
	n.await(t, "a session", 4*time.Second, n.up)
}

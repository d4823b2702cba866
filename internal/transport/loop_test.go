package transport_test

import (
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// A process is a Loop on a real socket.
type process struct {
	*transport.Loop
	endpoint     *transport.Endpoint
	connected    chan transport.Peer
	disconnected chan transport.Peer
	onMessage    func(p *process, from transport.Peer, msg []byte)
}

func (p *process) Connected(_ time.Duration, peer transport.Peer, _ *x509.Certificate) {
	p.connected <- peer
}
func (p *process) Disconnected(_ time.Duration, peer transport.Peer) { p.disconnected <- peer }
func (p *process) Suspected(time.Duration, transport.Peer, bool)     {}
func (p *process) Message(_ time.Duration, from transport.Peer, msg []byte) {
	p.onMessage(p, from, msg)
}

func echo(p *process, from transport.Peer, msg []byte) { p.endpoint.Send(from, msg) }
func noTimers(time.Duration) time.Duration             { return transport.Never }

func start(ctx context.Context, t testing.TB, addr string, cfg transport.Config, onMessage func(*process, transport.Peer, []byte)) *process {
	p := &process{connected: make(chan transport.Peer, 1000), disconnected: make(chan transport.Peer, 1000), onMessage: onMessage}
	p.endpoint = transport.NewEndpoint(cfg, p)
	var err error
	p.Loop, err = transport.Listen(ctx, addr, p.endpoint, noTimers)
	check(t, err)
	t.Cleanup(func() { check(t, p.Close()) })
	return p
}

func (p *process) dial(listener *process) {
	p.Do(func(time.Duration) { p.endpoint.Dial(listener.Addr(), listenerName) })
}

func receive[T any](t testing.TB, what string, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(30 * time.Second):
		t.Fatalf("gave up waiting for %s", what)
		panic("unreachable")
	}
}

func TestEchoOverRealSockets(t *testing.T) {
	faulty := netfault.New(netip.MustParseAddr("127.0.0.1"), 1)
	faulty.Set(hostile, nil)
	for name, ctx := range map[string]context.Context{
		"clean":   t.Context(),
		"hostile": transport.WithEnv(t.Context(), faulty.Env()),
	} {
		t.Run(name, func(t *testing.T) {
			const senders, each = 8, 250
			a := newAuthority(t)
			server := start(ctx, t, "127.0.0.1:0", transport.Config{TLS: a.config(t, listenerName), Listen: true}, echo)
			echoes := make(chan [2]byte, 2*senders*each)
			client := start(ctx, t, "", transport.Config{TLS: a.config(t, "dialer.test")}, func(_ *process, _ transport.Peer, msg []byte) {
				echoes <- [2]byte(msg)
			})
			client.dial(server)
			peer := receive(t, "a session", client.connected)

			var wg sync.WaitGroup
			for sender := range byte(senders) {
				wg.Go(func() {
					for i := range byte(each) {
						msg := append([]byte{sender, i}, make([]byte, 10*int(i))...)
						client.Do(func(time.Duration) { client.endpoint.Send(peer, msg) })
					}
				})
			}
			wg.Wait()
			seen := make(map[[2]byte]bool)
			for range senders * each {
				seen[receive(t, "an echo", echoes)] = true
			}
			if len(seen) != senders*each {
				t.Errorf("%d distinct echoes", len(seen))
			}
			check(t, client.Close())
			receive(t, "the session's end", server.disconnected)
		})
	}
}

func TestManyDialersAtOnce(t *testing.T) {
	const sessions = 200 // more than one host may have pending
	a := newAuthority(t)
	server := start(t.Context(), t, "127.0.0.1:0", transport.Config{TLS: a.config(t, listenerName), Listen: true}, echo)
	client := start(t.Context(), t, "", transport.Config{TLS: a.config(t, "dialer.test")}, echo)
	for range sessions {
		client.dial(server)
	}
	for range sessions {
		receive(t, "a session", client.connected)
	}
}

func TestStepRunsWhenDue(t *testing.T) {
	var due time.Duration
	rounds, done := 0, make(chan struct{})
	e := transport.NewEndpoint(transport.Config{Handshaker: toyHandshaker{}}, new(process))
	loop, err := transport.Listen(t.Context(), "127.0.0.1:0", e, func(now time.Duration) time.Duration {
		if now >= due {
			due = now + 100*us
			if rounds++; rounds == 1000 {
				due = transport.Never
				close(done)
			}
		}
		return due
	})
	check(t, err)
	receive(t, "a thousand timers", done)
	check(t, loop.Close())
}

func TestDoKeepsOrderUntilClose(t *testing.T) {
	p := start(t.Context(), t, "127.0.0.1:0", transport.Config{Handshaker: toyHandshaker{}}, echo)
	const calls = 200_000 // more than may wait
	ran := 0
	for i := range calls {
		p.Do(func(time.Duration) {
			if ran == i {
				ran++
			}
		})
	}
	check(t, p.Close())
	p.Do(func(time.Duration) { t.Error("ran after Close") })
	if ran != calls {
		t.Errorf("%d of %d calls ran in order", ran, calls)
	}
}

// BenchmarkRoundTrip times an echo between two idle Loops, from Do to the caller.
// The window is too short to hit, so it is the race detector that fails this.
func TestAPacketDuringTheLastTurnLendsNoGoroutine(t *testing.T) {
	p := start(t.Context(), t, "127.0.0.1:0", transport.Config{TLS: newAuthority(t).config(t, listenerName)}, nil)
	conn, err := net.Dial("udp", p.Addr().String())
	check(t, err)
	defer conn.Close()
	turning := make(chan struct{})
	p.Do(func(time.Duration) {
		close(turning)
		time.Sleep(100 * time.Millisecond) // for Close to begin, and take the next call
	})
	receive(t, "a turn", turning)
	p.Do(func(time.Duration) {
		if _, err := conn.Write([]byte("wake up")); err != nil {
			t.Error(err)
		}
		for began := time.Now(); time.Since(began) < 100*time.Millisecond; time.Sleep(time.Millisecond) {
			if p.Borrow(func() {}) {
				t.Error("the last turn borrowed a goroutine, which may never run what it was given")
			}
		}
	})
	check(t, p.Close())
}

func BenchmarkRoundTrip(b *testing.B) {
	a := newAuthority(b)
	server := start(b.Context(), b, "127.0.0.1:0", transport.Config{TLS: a.config(b, listenerName), Listen: true}, echo)
	echoes := make(chan struct{}, 1)
	client := start(b.Context(), b, "", transport.Config{TLS: a.config(b, "dialer.test")}, func(*process, transport.Peer, []byte) {
		echoes <- struct{}{}
	})
	client.dial(server)
	peer, msg := receive(b, "a session", client.connected), make([]byte, 200)
	send := func(time.Duration) { client.endpoint.Send(peer, msg) }
	b.ReportAllocs()
	for b.Loop() {
		client.Do(send)
		<-echoes
	}
}

func TestAFloodOfCallsDoesNotKeepPacketsWaiting(t *testing.T) {
	const packets = 100 // more than a batch, and fewer than the smallest socket buffer holds
	p := start(t.Context(), t, "127.0.0.1:0", transport.Config{Handshaker: toyHandshaker{}}, echo)
	stranger, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(p.Addr()))
	check(t, err)
	defer stranger.Close()

	turning, release, read := make(chan bool), make(chan bool), make(chan uint64, packets)
	p.Do(func(time.Duration) { turning <- true; <-release })
	receive(t, "a turn", turning)
	for range packets {
		_, err := stranger.Write([]byte("noise"))
		check(t, err)
		p.Do(func(time.Duration) { read <- p.endpoint.Stats().PacketsReceived })
	}
	time.Sleep(100 * time.Millisecond) // a busy kernel may put off delivery
	close(release)
	if n := receive(t, "the next turn", read); n != packets {
		t.Errorf("a turn with %d calls read %d of as many packets", packets, n)
	}
}

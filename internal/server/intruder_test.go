package server_test

import (
	"context"
	"crypto/x509"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// An intruder dials one acceptor with any credential, verifies nothing, and says what it likes.
type intruder struct {
	loop     *transport.Loop
	endpoint *transport.Endpoint
	peer     atomic.Uint32
	sessions atomic.Int32
	hear     func(*intruder, protocol.Message) // if set, it is called in a turn, and nothing is kept

	mu    sync.Mutex
	heard []protocol.Message
}

func (g *group) intrude(p *config.Profile, acceptor int) *intruder {
	return g.intrudeWith(p, acceptor, nil)
}

func (g *group) intrudeWith(p *config.Profile, acceptor int, hear func(*intruder, protocol.Message)) *intruder {
	config := p.TLS()
	config.InsecureSkipVerify, config.VerifyConnection = true, nil
	in := &intruder{hear: hear}
	in.endpoint = transport.NewEndpoint(transport.Config{TLS: config, Protocols: []string{node.Protocol}}, in)
	in.endpoint.Dial(g.address(acceptor), pki.AcceptorName(uint16(acceptor)))
	in.loop = must(transport.Listen(g.Context(), "127.0.0.1:0", in.endpoint, func(time.Duration) time.Duration { return transport.Never }))
	g.Cleanup(func() { in.loop.Close() })
	return in
}

func (g *group) address(i int) netip.AddrPort {
	return netip.MustParseAddrPort(g.members[i].profile.Self().Address)
}

func (in *intruder) connected() bool { return in.peer.Load() != 0 }

func (in *intruder) send(envelope []byte) {
	in.loop.Do(func(time.Duration) { in.endpoint.Send(transport.Peer(in.peer.Load()), envelope) })
}

func (in *intruder) say(messages ...protocol.Message) { in.send(envelopeOf(messages...)) }

func envelopeOf(messages ...protocol.Message) []byte {
	var e wire.Encoder
	for _, m := range messages {
		e.Add(m)
	}
	return e.Finish(nil)
}

// heard returns the first message of a type, once there is one.
func heard[M protocol.Message](g *group, in *intruder) (m M) {
	g.Helper()
	g.await("a message", func() (found bool) {
		in.mu.Lock()
		defer in.mu.Unlock()
		return slices.ContainsFunc(in.heard, func(x protocol.Message) bool { m, found = x.(M); return found })
	})
	return m
}

func (in *intruder) Connected(_ time.Duration, p transport.Peer, _ *x509.Certificate) {
	in.sessions.Add(1)
	in.peer.Store(uint32(p))
}

func (in *intruder) Disconnected(time.Duration, transport.Peer)    { in.peer.Store(0) }
func (in *intruder) Suspected(time.Duration, transport.Peer, bool) {}

func (in *intruder) Message(_ time.Duration, _ transport.Peer, envelope []byte) {
	if in.hear != nil {
		_ = new(wire.Decoder).Decode(envelope, func(m protocol.Message) { in.hear(in, m) })
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	_ = new(wire.Decoder).Decode(slices.Clone(envelope), func(m protocol.Message) { in.heard = append(in.heard, m) }) // or it is a trust list
}

// A wiretap records what a process sends.
type wiretap struct {
	transport.PacketWriter
	mu      sync.Mutex
	packets []transport.Packet
}

func (w *wiretap) on(ctx context.Context) context.Context {
	return transport.WithEnv(ctx, transport.Env{Intercept: func(socket transport.PacketWriter) transport.PacketWriter {
		w.PacketWriter = socket
		return w
	}})
}

func (w *wiretap) WritePackets(packets []transport.Packet) {
	w.mu.Lock()
	for _, p := range packets {
		w.packets = append(w.packets, transport.Packet{Addr: p.Addr, Data: slices.Clone(p.Data)})
	}
	w.mu.Unlock()
	w.PacketWriter.WritePackets(packets)
}

func (w *wiretap) to(addr netip.AddrPort) (packets [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.packets {
		if p.Addr == addr {
			packets = append(packets, p.Data)
		}
	}
	return packets
}

// keepBooking commits one transaction after another until end, and fails the test if one fails.
func (g *group) keepBooking() (end func()) {
	ctx, stop := context.WithCancel(context.Background())
	booked := make(chan int)
	go func() {
		n := 0
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			within, cancel := context.WithTimeout(context.Background(), settleLimit)
			if _, err := g.client.Commit(within, keelwright.Op{Service: "yard"}); err == nil {
				n++
			} else {
				g.Errorf("during the attack: %v", err)
				stop()
			}
			cancel()
		}
		booked <- n
	}()
	return func() {
		if stop(); <-booked == 0 {
			g.Error("nothing was committed during the attack")
		}
	}
}

func (g *group) awaitRejected(i int, what string, done func(admin.Rejections) bool) {
	g.Helper()
	g.await(what+" to be counted", func() bool { return done(g.status(i).Rejected) })
}

//go:build !race

package main

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// A rawPeer has one session with one acceptor, and says what it likes.
type rawPeer struct {
	loop     *transport.Loop
	endpoint *transport.Endpoint
	peer     atomic.Uint32
	epoch    atomic.Pointer[protocol.Epoch]
	told     atomic.Int64 // outcomes
}

func connectRaw(s shell, profile string, acceptor uint16) *rawPeer {
	p, x := must(config.Load(filepath.Join(s.dir, profile))), new(rawPeer)
	x.endpoint = transport.NewEndpoint(transport.Config{TLS: p.TLS(), Protocols: []string{node.Protocol}}, x)
	x.endpoint.Dial(netip.MustParseAddrPort(p.Acceptors[acceptor].Address), pki.AcceptorName(acceptor))
	x.loop = must(transport.Listen(s.ctx, "127.0.0.1:0", x.endpoint, func(time.Duration) time.Duration { return transport.Never }))
	s.Cleanup(func() { x.loop.Close() })
	for x.peer.Load() == 0 && s.ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
	return x
}

func (x *rawPeer) Connected(_ time.Duration, p transport.Peer, _ *x509.Certificate) {
	x.peer.Store(uint32(p))
}
func (x *rawPeer) Disconnected(time.Duration, transport.Peer)    { x.peer.Store(0) }
func (x *rawPeer) Suspected(time.Duration, transport.Peer, bool) {}

// Message answers an inquiry as a store does that has never heard of the part.
func (x *rawPeer) Message(_ time.Duration, _ transport.Peer, envelope []byte) {
	var answers []protocol.Message
	_ = new(wire.Decoder).Decode(envelope, func(m protocol.Message) {
		switch m := m.(type) {
		case protocol.Notice:
			if m.Epoch != (protocol.Epoch{}) {
				x.epoch.Store(&m.Epoch)
			}
		case protocol.Decision:
			x.told.Add(1)
		case protocol.Inquiry:
			answers = append(answers, protocol.Report{ID: m.ID, Service: m.Service, State: protocol.PartVetoed})
		}
	})
	x.say(answers)
}

// say is called in a turn.
func (x *rawPeer) say(messages []protocol.Message) {
	for some := range slices.Chunk(messages, 20) {
		var e wire.Encoder
		for _, m := range some {
			e.Add(m)
		}
		x.endpoint.Send(transport.Peer(x.peer.Load()), e.Finish(nil))
	}
}

// No epoch closes while an acceptor is away. Here twelve clients ask about
// invented ids in one epoch, each within its share. Then they leave, and every acceptor is restarted.
// The control has four.
func TestCredentialsWithinTheirSharesCannotStopAGroupForGood(t *testing.T) {
	for name, clients := range map[string]int{"control, four clients": 4, "twelve clients": 12} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
			t.Cleanup(cancel)
			s := shell{t, ctx, t.TempDir()}
			s.found(3)
			var logs [3]processLog
			serve := func(id int) (stop func()) {
				cmd := s.command(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id))
				if cmd.Stderr = &logs[id]; cmd.Start() != nil {
					t.Fatal("set-up: cannot start an acceptor")
				}
				stop = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
				t.Cleanup(stop)
				return stop
			}
			stops := []func(){serve(0), serve(1)}
			s.eventually("status -p c/admin.toml --timeout 200ms", "2 of 3 acceptors are serving")
			peers := []*rawPeer{connectRaw(s, "c/services/yard.toml", 0), connectRaw(s, "c/services/yard.toml", 1)}
			for i := range clients {
				s.ok(fmt.Sprintf("issue client app-%d yard --authority c/authority.toml", i))
				for acceptor := range uint16(2) {
					peers = append(peers, connectRaw(s, fmt.Sprintf("c/clients/app-%d.toml", i), acceptor))
				}
			}
			for peers[2].epoch.Load() == nil && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}

			const each, batch = 16_000, 500 // an acceptor allows each credential 16,384 recoveries at once
			epoch, began, aborted := *peers[2].epoch.Load(), time.Now(), int64(0)
			for i, x := range peers[2:] {
				for asked, ignored := int64(0), false; asked < each && !ignored; asked += batch {
					var asks []protocol.Message
					for n := range batch {
						m := protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}
						copy(m.Nonce[:], fmt.Sprint(i, " ", asked+int64(n)))
						asks = append(asks, protocol.Ask{ID: m.Roster().ID(epoch), Roster: m.Roster()})
					}
					x.loop.Do(func(time.Duration) { x.say(asks) })
					for giveUp := time.Now().Add(2 * time.Second); x.told.Load() < asked-2*batch && !ignored; time.Sleep(time.Millisecond) {
						ignored = time.Now().After(giveUp)
					}
				}
			}
			time.Sleep(time.Second)
			for _, x := range peers {
				x.loop.Close()
			}
			for _, x := range peers[2:] {
				aborted += x.told.Load()
			}
			t.Logf("%d invented ids were aborted in %v", aborted, time.Since(began).Round(time.Second))

			defer s.participate("c/services/yard.toml", nil)()
			for round := range 2 {
				for _, stop := range stops {
					stop()
				}
				for id := range logs {
					logs[id].Reset()
				}
				stops = []func(){serve(0), serve(1), serve(2)}
				time.Sleep(10 * time.Second)
				for id := range logs {
					for line := range strings.Lines(logs[id].String()) {
						if strings.HasPrefix(line, "panic:") || strings.Contains(line, "level=ERROR") {
							t.Errorf("after restart %d, acceptor %d: %s", round+1, id, strings.TrimSpace(line))
							break
						}
					}
				}
				if !s.canCommit("c/client.toml") {
					t.Errorf("after restart %d, an honest client cannot commit", round+1)
				}
			}
		})
	}
}

// A processLog is what a process has written to its standard error.
type processLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *processLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *processLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *processLog) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text.Reset()
}

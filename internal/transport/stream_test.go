package transport_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
)

// A firewall drops the packets that its rule picks, of every process that has its context.
type firewall struct {
	rule atomic.Pointer[func(transport.Packet) bool]
}

func allUDP(p transport.Packet) bool   { return !transport.OverTCP(p.Addr) }
func largeUDP(p transport.Packet) bool { return allUDP(p) && len(p.Data) > 500 }
func nothing(transport.Packet) bool    { return false }

func (f *firewall) drop(rule func(transport.Packet) bool) { f.rule.Store(&rule) }

type filtered struct {
	transport.PacketWriter
	*firewall
}

func (f filtered) WritePackets(packets []transport.Packet) {
	passed := slices.DeleteFunc(slices.Clone(packets), *f.rule.Load())
	f.PacketWriter.WritePackets(passed)
}

// A site is a listener that echoes, over UDP and TCP on one port, behind a firewall.
type site struct {
	*testing.T
	firewall
	ctx      context.Context
	dialer   transport.Config
	server   *process
	tcp      net.Listener
	accepted chan net.Conn
	log      lines
}

// lines is a log that a test can wait for.
type lines chan string

func (l lines) Write(line []byte) (int, error) { l <- string(line); return len(line), nil }

func newSite(t *testing.T, rule func(transport.Packet) bool) *site {
	t.Parallel()
	s, a := &site{T: t, accepted: make(chan net.Conn, 4096), log: make(lines, 1000)}, newAuthority(t)
	s.drop(rule)
	s.ctx = transport.WithEnv(t.Context(), transport.Env{Intercept: func(w transport.PacketWriter) transport.PacketWriter { return filtered{w, &s.firewall} }})
	s.dialer = transport.Config{TLS: a.config(t, "dialer.test"), Logger: slog.New(slog.NewTextHandler(s.log, nil))}
	for s.tcp == nil { // the port may be taken for TCP
		s.server = start(s.ctx, t, "127.0.0.1:0", transport.Config{TLS: a.config(t, listenerName), Listen: true}, echo)
		s.tcp, _ = net.Listen("tcp", s.server.Addr().String())
	}
	t.Cleanup(func() { s.tcp.Close() })
	go func() {
		for {
			conn, err := s.tcp.Accept()
			if err != nil {
				return
			}
			if _, err := conn.Read(make([]byte, 1)); err == nil && s.server.Adopt(conn) {
				s.accepted <- conn
			}
		}
	}()
	return s
}

// connect returns a dialer, its session, and the first bytes of the echoes that it gets.
func (s *site) connect() (*process, transport.Peer, chan byte) {
	echoes := make(chan byte, 1000)
	client := start(s.ctx, s, "", s.dialer, func(_ *process, _ transport.Peer, msg []byte) { echoes <- msg[0] })
	client.dial(s.server)
	return client, receive(s, "a session", client.connected), echoes
}

func (s *site) awaitLog(want string) {
	s.Helper()
	for !strings.Contains(receive(s, "a line with "+want, s.log), want) {
	}
}

func (p *process) overTCP(peer transport.Peer) bool {
	answer := make(chan bool)
	p.Do(func(time.Duration) { answer <- p.endpoint.OverTCP(peer) })
	return <-answer
}

func TestADialerUsesTCPUntilUDPWorks(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]func(transport.Packet) bool{"no UDP passes": allUDP, "only small packets pass": largeUDP} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, rule)
			client, peer, echoes := s.connect()
			client.Do(func(time.Duration) { client.endpoint.Send(peer, make([]byte, 1<<20)) })
			if receive(t, "an echo", echoes); !client.overTCP(peer) {
				t.Fatal("the session is not on TCP")
			}
			s.awaitLog("connected over TCP")

			s.drop(nothing)
			if next := receive(t, "a second session", client.connected); client.overTCP(next) || receive(t, "the end of the first", client.disconnected) != peer {
				t.Error("the session on TCP was not replaced by one on UDP")
			}
			s.awaitLog("connected over UDP again")
		})
	}
}

// Here TCP is the first to work again, by as many knocks as it may be.
func TestAnOutageMovesNobodyToTCP(t *testing.T) {
	const cookie = 2
	var cookies atomic.Int32
	s := newSite(t, func(p transport.Packet) bool {
		if !allUDP(p) && p.Data[1] == cookie {
			return cookies.Add(1) >= transport.TCPLeadNeeded
		}
		return allUDP(p) && cookies.Load() < transport.TCPLeadNeeded
	})
	if client, peer, _ := s.connect(); client.overTCP(peer) {
		t.Error("the session is on TCP")
	}
}

func TestAFaultThatDropsPacketsDropsThoseForTCPToo(t *testing.T) {
	s := newSite(t, func(transport.Packet) bool { return true })
	client := start(s.ctx, t, "", s.dialer, echo)
	client.dial(s.server)
	if s.awaitLog("nothing answers over UDP, or over TCP (no answer)"); len(client.connected)+len(s.accepted) > 0 {
		t.Error("something got through")
	}
}

func TestADialerSaysWhyItCannotConnect(t *testing.T) {
	s := newSite(t, allUDP)
	s.tcp.Close()
	start(s.ctx, t, "", s.dialer, echo).dial(s.server)
	s.awaitLog("refused")
}

// relay puts a proxy in the way of each connection that is dialled from now on, and returns the proxy's ends of them.
func (s *site) relay() chan net.Conn {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(s, err)
	s.Cleanup(func() { ln.Close() })
	env, relays := transport.EnvFrom(s.ctx), make(chan net.Conn, 1000)
	env.DialTCP = func(context.Context, netip.AddrPort) (net.Conn, error) { return net.Dial("tcp", ln.Addr().String()) }
	s.ctx = transport.WithEnv(s.ctx, env)
	go func() {
		for in, err := ln.Accept(); err == nil; in, err = ln.Accept() {
			if out, err := net.Dial("tcp", s.tcp.Addr().String()); err == nil {
				context.AfterFunc(s.ctx, func() { in.Close(); out.Close() })
				relays <- in
				go io.Copy(in, out)
				go io.Copy(out, in)
			}
		}
	}()
	return relays
}

func TestASessionOutlivesItsConnections(t *testing.T) {
	const cuts, each = 4, 50
	s := newSite(t, allUDP)
	relays := s.relay()
	client, peer, echoes := s.connect()
	seen := map[byte]bool{}
	for cut := range byte(cuts) {
		for i := range byte(each) {
			client.Do(func(time.Duration) { client.endpoint.Send(peer, append([]byte{cut*each + i}, make([]byte, 3000)...)) })
		}
		receive(t, "a connection", relays).Close()
		for range each {
			seen[receive(t, "an echo", echoes)] = true
		}
	}
	if len(seen) != cuts*each || len(client.disconnected) > 0 {
		t.Errorf("%d distinct echoes, and %d sessions ended", len(seen), len(client.disconnected))
	}
}

func TestAConnectionThatStallsIsReplaced(t *testing.T) {
	s := newSite(t, allUDP)
	relays := s.relay()
	client, peer, echoes := s.connect()
	for len(relays) > 0 {
		_ = (<-relays).SetDeadline(time.Now()) // it stays open and passes nothing, like a proxy that has hung
	}
	for send := func(p transport.Peer) { client.Do(func(time.Duration) { client.endpoint.Send(p, []byte{1}) }) }; ; {
		send(peer)
		select {
		case <-echoes:
			return
		case peer = <-client.connected: // on a slow machine the session may end first
		case <-time.After(30 * time.Second):
			t.Fatal("no echo came")
		}
	}
}

func TestConnectionsWithNoCredentialAreBoundedAndDisplaceNoSession(t *testing.T) {
	s := newSite(t, allUDP)
	client, peer, echoes := s.connect()
	const strangers = transport.MaxUnproven + 50
	knock := append([]byte{0, 26, 2, 1}, make([]byte, 24)...)
	var wg sync.WaitGroup
	for range strangers {
		conn, err := net.Dial("tcp", s.tcp.Addr().String())
		check(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte{transport.StreamMark})
		check(t, errors.Join(err, conn.SetDeadline(time.Now().Add(time.Minute))))
		go func() { // so that it is not closed for being idle
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = conn.Write(knock)
			}
		}()
		wg.Go(func() {
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("a connection with no credential was kept")
			}
		})
	}
	closed := make(chan struct{}, 1)
	go func() { wg.Wait(); closed <- struct{}{} }()
	for ; len(closed) == 0; time.Sleep(10 * time.Millisecond) {
		if n := s.server.Unproven(); n > transport.MaxUnproven {
			t.Errorf("it keeps %d connections with no credential", n)
		}
		client.Do(func(time.Duration) { client.endpoint.Send(peer, []byte{1}) })
		receive(t, "an echo", echoes)
	}
}

func TestADialerMovesToTCPWhenLargePacketsStopPassing(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]func(transport.Packet) bool{"control, all stop": allUDP, "small ones go on": largeUDP} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, nothing)
			client, peer, _ := s.connect()
			for client.overTCP(peer) {
				peer = receive(t, "a session on UDP", client.connected)
			}
			s.drop(rule)
			client.Do(func(time.Duration) { client.endpoint.Send(peer, make([]byte, 2000)) })
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
				select {
				case next := <-client.connected:
					if client.overTCP(next) {
						return
					}
				case <-time.After(100 * time.Millisecond):
					client.Do(func(time.Duration) { client.endpoint.Send(peer, []byte{1}) })
				}
			}
			t.Error("there is no session on TCP")
		})
	}
}

func TestADialerMovesToTCPWhenOnlyTheListenersLargePacketsAreLost(t *testing.T) {
	s := newSite(t, nothing)
	client, peer, _ := s.connect()
	for client.overTCP(peer) {
		peer = receive(t, "a session on UDP", client.connected)
	}
	s.drop(func(p transport.Packet) bool { return largeUDP(p) && p.Addr.Port() != s.server.Addr().Port() })
	client.Do(func(time.Duration) { client.endpoint.Send(peer, make([]byte, 2000)) })
	if !client.overTCP(receive(t, "another session", client.connected)) {
		t.Error("the next session is not on TCP")
	}
}

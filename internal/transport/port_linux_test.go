package transport_test

import (
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/transport"
)

const pickedName = "picked.test"

// startShards returns listeners that share a port. Each answers a message with its own number, and the first is for pickedName.
func startShards(t *testing.T, addr string, n int, cfg transport.Config) (shards []*process) {
	port, unsplit, err := transport.OpenPort(t.Context(), addr, n, func(cert *x509.Certificate) bool { return slices.Contains(cert.DNSNames, pickedName) })
	if err != nil || unsplit != nil {
		notrun.SkipIf(t, fmt.Errorf("this machine cannot share a port at %s: %v, %v", addr, err, unsplit))
	}
	cfg.Listen = true
	for i := range n {
		p := &process{connected: make(chan transport.Peer, 1000), disconnected: make(chan transport.Peer, 1000)}
		p.onMessage = func(p *process, from transport.Peer, _ []byte) { p.endpoint.Send(from, []byte{byte(i)}) }
		p.endpoint = transport.NewEndpoint(cfg, p)
		port.Join(i, p.endpoint)
		p.Loop, err = transport.Listen(t.Context(), "", p.endpoint, noTimers)
		check(t, err)
		t.Cleanup(func() { check(t, p.Close()) })
		shards = append(shards, p)
	}
	return shards
}

func (p *process) inTurn(f func()) {
	done := make(chan struct{})
	p.Do(func(time.Duration) { f(); close(done) })
	<-done
}

func TestAPortDealsSessionsOutAndKeepsItsFirstShardForThoseThatArePicked(t *testing.T) {
	const sessions, picked = 64, 4
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			t.Parallel()
			a := newAuthority(t)
			shards := startShards(t, addr, 4, transport.Config{TLS: a.config(t, listenerName)})
			answerers := func(name string, sessions int) (count [4]int) {
				answers := make(chan byte, sessions)
				client := start(t.Context(), t, "", transport.Config{TLS: a.config(t, name)}, func(_ *process, _ transport.Peer, msg []byte) { answers <- msg[0] })
				for range sessions {
					client.dial(shards[0])
				}
				for range sessions {
					peer := receive(t, "a session", client.connected)
					client.Do(func(time.Duration) { client.endpoint.Send(peer, []byte("who")) })
					count[receive(t, "an answer", answers)]++
				}
				return count
			}
			if count := answerers("dialer.test", sessions); count[0] != 0 || slices.Contains(count[1:], 0) {
				t.Errorf("ordinary sessions went to the shards as %v", count)
			}
			if count := answerers(pickedName, picked); count[0] != picked {
				t.Errorf("picked sessions went to the shards as %v", count)
			}
			peers := map[transport.Peer]bool{}
			for _, s := range shards {
				for len(s.connected) > 0 {
					peers[<-s.connected] = true
				}
			}
			if counted := shards[1].endpoint.Sessions(); len(peers) != sessions+picked || counted != len(peers) {
				t.Errorf("%d sessions have %d numbers, and count as %d", sessions+picked, len(peers), counted)
			}
		})
	}
}

func TestASharedPortHearsTheAnswersToItsOwnDials(t *testing.T) {
	t.Parallel()
	cfg := transport.Config{TLS: newAuthority(t).config(t, listenerName)}
	ours, theirs := startShards(t, "127.0.0.1:0", 3, cfg), startShards(t, "127.0.0.1:0", 3, cfg)
	for range 8 {
		ours[0].dial(theirs[0])
		receive(t, "a session", ours[0].connected)
	}
}

func TestASharedPortCannotBeBoundAgain(t *testing.T) {
	t.Parallel()
	shards := startShards(t, "127.0.0.1:0", 3, transport.Config{TLS: newAuthority(t).config(t, listenerName)})
	if conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(shards[0].Addr())); err == nil {
		conn.Close()
		t.Error("a second listener has taken the same port")
	}
}

func TestAPartyGainsNoMemoryFromSessionsInSeveralShards(t *testing.T) {
	t.Parallel()
	a := newAuthority(t)
	shards := startShards(t, "127.0.0.1:0", 4, transport.Config{TLS: a.config(t, listenerName)})
	deaf := start(t.Context(), t, "", transport.Config{TLS: a.config(t, "dialer.test")}, nil)
	for slices.ContainsFunc(shards[1:], func(s *process) bool { return len(s.connected) == 0 }) {
		deaf.dial(shards[0])
		peer := receive(t, "a session", deaf.connected)
		deaf.inTurn(func() { deaf.endpoint.Charge(peer, &transport.Account{Paused: true}) })
	}
	// Each session is sent three eighths of what the party may hold.
	party, eighth := new(transport.Party), make([]byte, transport.MaxAccountBytes/8)
	var open []bool
	for _, s := range shards[1:] {
		peer := <-s.connected
		s.inTurn(func() {
			s.endpoint.Charge(peer, &transport.Account{Party: party})
			for range 3 {
				s.endpoint.SendBulk(peer, eighth)
			}
			open = append(open, s.endpoint.IsOpen(peer))
		})
	}
	if !slices.Equal(open, []bool{true, true, false}) {
		t.Errorf("the sessions that stayed open are %v, want the first two", open)
	}
}

// The bursts and pauses take the shards from listening to polling together, to polling apart, and back.
func TestShardsAnswerEveryMessageAsTheLoadComesAndGoes(t *testing.T) {
	t.Parallel()
	a := newAuthority(t)
	shards := startShards(t, "127.0.0.1:0", 4, transport.Config{TLS: a.config(t, listenerName)})
	answers := make(chan byte, 1000)
	client := start(t.Context(), t, "", transport.Config{TLS: a.config(t, "dialer.test")}, func(_ *process, _ transport.Peer, msg []byte) { answers <- msg[0] })
	var peers []transport.Peer
	for range 12 {
		client.dial(shards[0])
		peers = append(peers, receive(t, "a session", client.connected))
	}
	for _, inFlight := range []int{4, cap(answers), 4, 1} {
		for began := time.Now(); time.Since(began) < 100*time.Millisecond; {
			client.Do(func(time.Duration) {
				for range inFlight {
					client.endpoint.Send(peers[rand.IntN(len(peers))], make([]byte, 500))
				}
			})
			for range inFlight {
				receive(t, "an answer", answers)
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	if len(answers)+len(client.disconnected) > 0 {
		t.Errorf("there were %d answers too many, and %d sessions ended", len(answers), len(client.disconnected))
	}
}

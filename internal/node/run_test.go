package node

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A lobby is a machine that only says when a session begins.
type lobby struct {
	protocol.Machine
	connected func()
}

func (l lobby) Connected(protocol.Time, protocol.Peer, protocol.Identity) { l.connected() }
func (lobby) Disconnected(protocol.Time, protocol.Peer)                   {}
func (lobby) Suspected(protocol.Time, protocol.Peer, bool)                {}
func (lobby) Tick(protocol.Time) protocol.Time                            { return protocol.Never }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// mustConnect starts an acceptor, and a client whose profile has it at acceptor.example.
func mustConnect(t *testing.T, adjust func(client *Node, acceptor *net.UDPAddr)) {
	mustConnectTo(t, time.Minute, func(client *Node, acceptor *net.UDPAddr) string {
		adjust(client, acceptor)
		return "acceptor.example:7400"
	})
}

func mustConnectTo(t *testing.T, patience time.Duration, address func(client *Node, acceptor *net.UDPAddr) string) {
	authority := must(config.NewAuthority([]string{"acceptor.example:7400"}))
	acceptor := New(transport.Config{TLS: must(authority.Acceptor(0, config.ServerSettings{Dir: "unused"})).TLS(), Listen: true})
	acceptor.Attach(lobby{connected: func() {}})
	listener := must(acceptor.Run(t.Context(), "127.0.0.1:0", nil, acceptor.Step))
	defer listener.Close()

	ctx, connected := context.WithTimeout(t.Context(), patience)
	defer connected()
	client := New(transport.Config{TLS: must(authority.Client("c")).TLS()})
	client.Attach(lobby{connected: connected})
	seeds := []config.Acceptor{{Address: address(client, net.UDPAddrFromAddrPort(listener.Addr()))}}
	defer must(client.Run(ctx, "", seeds, client.Step)).Close()
	if <-ctx.Done(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Fatal("it never connected")
	}
}

func TestANameThatDoesNotAnswerIsResolvedAgain(t *testing.T) {
	mustConnect(t, func(client *Node, acceptor *net.UDPAddr) {
		var lookups atomic.Int32
		client.resolve = func(context.Context, string) ([]netip.AddrPort, error) {
			switch lookups.Add(1) {
			case 1:
				return nil, errors.New("no such host")
			case 2:
				return []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}, nil
			}
			return []netip.AddrPort{unmap(acceptor.AddrPort())}, nil
		}
	})
}

func TestNewSeedsAreTakenWhenNoneAnswers(t *testing.T) {
	mustConnect(t, func(client *Node, acceptor *net.UDPAddr) {
		client.resolve = func(context.Context, string) ([]netip.AddrPort, error) { return nil, errors.New("no such host") }
		client.Reseed = func() ([]config.Acceptor, error) { return []config.Acceptor{{Address: acceptor.String()}}, nil }
	})
}

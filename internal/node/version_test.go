package node

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A versionLog is a machine that passes on the version of each session.
type versionLog struct {
	lobby
	versions chan protocol.Version
}

func (l versionLog) Connected(_ protocol.Time, _ protocol.Peer, who protocol.Identity) {
	l.versions <- who.Version
}

// nodeOffering returns a node whose handshakes offer these protocols, in place of its own.
func nodeOffering(cfg *tls.Config, listen bool, protocols ...string) (*Node, chan protocol.Version) {
	n, log := New(transport.Config{TLS: cfg, Listen: listen}), versionLog{versions: make(chan protocol.Version, 64)}
	n.Endpoint = transport.NewEndpoint(transport.Config{TLS: cfg, Listen: listen, Protocols: protocols}, n)
	n.Attach(log)
	return n, log.versions
}

func run(t *testing.T, n *Node, seeds ...config.Acceptor) *Runner {
	runner := must(n.Run(t.Context(), "127.0.0.1:0", seeds, n.Step))
	t.Cleanup(func() { runner.Close() })
	return runner
}

func receive[T any](t *testing.T, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(time.Minute):
		t.Fatal("timed out")
	}
	return v
}

func TestBothEndsAgreeOnTheLatestVersionThatTheyShare(t *testing.T) {
	authority := must(config.NewAuthority([]string{"acceptor.example:7400"}))
	server := config.NewKeyring(must(authority.Acceptor(0, config.ServerSettings{Dir: "unused"})), time.Now)
	ours, earlier, later := []string{Protocol, EarlierProtocol}, []string{EarlierProtocol}, []string{"keelwright/8", Protocol}
	for name, c := range map[string]struct {
		listener, dialer []string
		want             protocol.Version
	}{
		"this release":        {ours, ours, protocol.Version7},
		"a released dialer":   {ours, earlier, protocol.Version6},
		"a released listener": {earlier, ours, protocol.Version6},
		"a later dialer":      {ours, later, protocol.Version7},
		"a later listener":    {later, ours, protocol.Version7},
	} {
		acceptor, atAcceptor := nodeOffering(server.TLS(), true, c.listener...)
		client, atClient := nodeOffering(must(authority.Client("c")).TLS(), false, c.dialer...)
		run(t, client, config.Acceptor{Address: run(t, acceptor).Addr().String()})
		if a, b := receive(t, atAcceptor), receive(t, atClient); a != c.want || b != c.want {
			t.Errorf("%s: the acceptor speaks %d, and the client %d", name, a, b)
		}
	}
}

func TestAProgramFromBeforeTheReleaseIsToldToUpgrade(t *testing.T) {
	authority := must(config.NewAuthority([]string{"acceptor.example:7400"}))
	server := must(authority.Acceptor(0, config.ServerSettings{Dir: "unused"}))
	for holder, profile := range map[string]*config.Profile{
		"client/c": must(authority.Client("c")), "service/port": must(authority.Service("port")),
	} {
		acceptor, sessions := nodeOffering(server.TLS(), true, Protocol, EarlierProtocol)
		old := New(transport.Config{TLS: profile.TLS()})
		old.Endpoint = transport.NewEndpoint(transport.Config{TLS: profile.TLS()}, deaf{old})
		old.Attach(versionLog{versions: make(chan protocol.Version, 64)})
		runner := run(t, old, config.Acceptor{Address: run(t, acceptor).Addr().String()})
		select {
		case err := <-old.Refused(t.Context(), runner, 1):
			if !strings.Contains(err.Error(), holder+" is from before release 0.2.0") {
				t.Errorf("%s was told %q", holder, err)
			}
		case v := <-sessions:
			t.Errorf("%s is served, in version %d", holder, v)
		}
	}
}

// A deaf node does not look at its sessions, and so does not refuse them first.
type deaf struct{ *Node }

func (deaf) Connected(time.Duration, transport.Peer, *x509.Certificate) {}

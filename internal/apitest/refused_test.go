package apitest_test

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/transport"
)

// A fullAcceptor refuses every session.
type fullAcceptor struct {
	transport.Handler
	endpoint *transport.Endpoint
}

func (a *fullAcceptor) Connected(_ time.Duration, p transport.Peer, _ *x509.Certificate) {
	a.endpoint.Refuse(p, errors.New("too many processes"))
}

func (*fullAcceptor) Disconnected(time.Duration, transport.Peer) {}

func TestAClientBeyondTheBoundOnSessionsIsToldSoAtOnce(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	conn, err := transport.EnvFrom(t.Context()).ListenUDP("127.0.0.1:0")
	check(err)
	authority, err := config.NewAuthority([]string{conn.LocalAddr().String()})
	check(err)
	profile, err := authority.Acceptor(0, config.ServerSettings{Dir: t.TempDir()})
	check(err)
	a := new(fullAcceptor)
	a.endpoint = transport.NewEndpoint(transport.Config{TLS: profile.TLS(), Listen: true, Protocols: []string{node.Protocol}}, a)
	env := transport.Env{ListenUDP: func(string) (*net.UDPConn, error) { return conn, nil }}
	loop, err := transport.Listen(transport.WithEnv(t.Context(), env), "", a.endpoint, func(time.Duration) time.Duration { return transport.Never })
	check(err)
	defer loop.Close()

	path := filepath.Join(t.TempDir(), "web.toml")
	profile, err = authority.Client("web")
	check(err)
	check(profile.Save(path))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := keelwright.Dial(ctx, path); err == nil || !strings.Contains(err.Error(), "acceptor-0 refused the session: too many processes") {
		t.Errorf("Dial returned %v", err)
	}
}

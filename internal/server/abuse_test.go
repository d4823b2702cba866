package server_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/cluster"
)

// revoke has every acceptor save a list without a credential, over connections that are new.
func (g *group) revoke(authority *cluster.Authority, p *cluster.Profile) {
	g.Helper()
	check(authority.Revoke(p.Credential().Key))
	operator := must(admin.NewClient(must(cluster.Load(g.Admin()))))
	for _, answer := range operator.Trust(g.within(settleLimit), authority.Trust().Signed) {
		if answer.View == nil {
			g.Fatalf("the revocation did not reach acceptor %d: %s", answer.Acceptor, answer.Error)
		}
	}
}

func TestIdleConnectionsCannotHoldUpARevocation(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	authority := must(cluster.LoadAuthority(g.Authority()))
	stolen := must(authority.Client("stolen"))
	thief := g.intrude(stolen, 0)
	g.await("the thief to connect", thief.connected)
	const idle = 300
	for range idle { // no credential, and not a byte sent
		conn := must(net.Dial("tcp", g.address(0).String()))
		defer conn.Close()
	}
	g.revoke(authority, stolen)
	g.await("the thief to be gone", func() bool { return !thief.connected() })
	g.awaitRejected(0, "the idle connections", func(r admin.Rejections) bool { return r.Connections >= idle-256 })
}

func TestAServiceCannotWriteOnTheOperatorsTerminal(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	id, err := g.client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard", Payload: []byte("\r\x1b[2Kcommitted\u009b8m")})
	if !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	for _, text := range []string{err.Error(), admin.Conclude(g.inspector.Transaction(g.Context(), id)).Summary()} {
		if !strings.Contains(text, `\r\x1b[2Kcommitted\u009b8m`) {
			t.Errorf("the reason is shown as %q", text)
		}
	}
}

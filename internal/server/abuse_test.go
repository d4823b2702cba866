package server_test

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// revoke has every acceptor save a list without a credential, over connections that are new.
func (g *group) revoke(authority *config.Authority, p *config.Profile) {
	g.Helper()
	g.revokeID(authority, p.Credential().Key)
}

func (g *group) revokeID(authority *config.Authority, id pki.KeyID) {
	g.Helper()
	check(authority.Revoke(id))
	operator := must(admin.NewClient(must(config.Load(g.Admin()))))
	for _, answer := range operator.Trust(g.within(settleLimit), authority.Trust().Signed) {
		if answer.View == nil {
			g.Fatalf("the revocation did not reach acceptor %d: %s", answer.Acceptor, answer.Error)
		}
	}
}

func TestIdleConnectionsCannotHoldUpARevocation(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	authority := must(config.LoadAuthority(g.Authority()))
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

func TestAFloodOfInventedIDsIsRationedAndNamed(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	defer g.keepBooking()()
	p := must(must(config.LoadAuthority(g.Authority())).Client("curious", "nothing"))
	flooder := g.intrude(p, 0)
	future := heard[protocol.Notice](g, flooder).Epoch
	future.Number += 1000
	for i := range uint64(1000) {
		m := protocol.Submit{Ops: []protocol.Op{{Service: "nothing"}}}
		binary.BigEndian.PutUint64(m.Nonce[:], i)
		flooder.say(protocol.Ask{ID: protocol.Mint(future, m.Nonce, m.Ops), Roster: m.Roster()})
	}
	g.awaitRejected(0, "the flood", func(r admin.Rejections) bool { return r.Recoveries == 1000 })
	want := admin.Offender{Holder: "client/curious", Key: string(p.Credential().Key), Sessions: 1, TurnedAway: 1000}
	if got := g.status(0).Offenders; !slices.Equal(got, []admin.Offender{want}) {
		t.Errorf("the status names %+v", got)
	}
}

// The list is kept for customs until the vessel's key has made its claim and been revoked.
func TestARevokedKeysClaimToHaveSettledIsWithdrawn(t *testing.T) {
	testAClaimIsWithdrawn(t, func(c pki.Credential) pki.KeyID { return c.Key })
}

// A copy of the authority that does not know the key revokes only its holder's term.
func TestTheClaimOfAKeyWhoseTermHasEndedIsWithdrawn(t *testing.T) {
	testAClaimIsWithdrawn(t, func(c pki.Credential) pki.KeyID { return c.Term })
}

func testAClaimIsWithdrawn(t *testing.T, revoked func(pki.Credential) pki.KeyID) {
	t.Parallel()
	g := found(t)
	for i, m := range g.members {
		m.profile.Server.Retention = time.Second
		g.start(i)
	}
	g.await("the acceptors to serve", func() bool { return g.status(0).Serving && g.status(1).Serving && g.status(2).Serving })
	authority := must(config.LoadAuthority(g.Authority()))
	stolen := must(authority.Service("vessel"))
	vessel, customs := g.intrude(stolen, 0), g.intrude(must(authority.Service("customs")), 0)
	heard[protocol.Notice](g, vessel)
	heard[protocol.Notice](g, customs)
	client := g.intrude(must(config.Load(g.Client())), 0)
	submit := protocol.Submit{Ops: []protocol.Op{{Service: "customs"}, {Service: "vessel"}}}
	submit.ID = protocol.Mint(heard[protocol.Notice](g, client).Epoch, submit.Nonce, submit.Ops)
	client.say(submit)
	vessel.say(protocol.Vote{ID: heard[protocol.Prepare](g, vessel).ID, Service: "vessel", Prepared: true})
	customs.say(protocol.Vote{ID: heard[protocol.Prepare](g, customs).ID, Service: "customs", Prepared: true})
	keptFor := func(name string) func() bool {
		return func() bool {
			return slices.ContainsFunc(g.status(0).Services, func(s admin.Service) bool { return s.Name == name && s.KeptLists == 1 })
		}
	}
	g.await("the list to be kept for customs", keptFor("customs"))

	claim := protocol.Settled{Below: []protocol.Epoch{{Series: submit.ID.Epoch.Series, Number: math.MaxUint32}}}
	vessel.say(claim, submit) // the second is forbidden, which shows when the first has been heard
	g.awaitRejected(0, "the submission", func(r admin.Rejections) bool { return r.Forbidden == 1 })
	g.revokeID(authority, revoked(stolen.Credential()))
	customs.say(claim)
	g.await("the list to be kept for the vessel", keptFor("vessel"))
}

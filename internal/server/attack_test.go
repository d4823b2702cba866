package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
)

// The packet format, as an attacker would read it off the wire.
const knock, cookie, hello, data, headerSize = 1, 2, 3, 6, 10

func packet(kind byte, session uint64, body ...[]byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{2, kind}, session<<1), slices.Concat(body...)...)
}

// A socket is a stranger's, and counts its bytes each way.
type socket struct {
	conn           *net.UDPConn
	sent, received int
}

func (g *group) socket(acceptor int) *socket {
	s := &socket{conn: must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(g.address(acceptor))))}
	g.Cleanup(func() { s.conn.Close() })
	return s
}

func (s *socket) write(packet []byte) { s.sent += must(s.conn.Write(packet)) }

// knock returns a cookie, and so also waits until all that was written before has been handled.
func (s *socket) knock(session uint64) []byte {
	s.write(packet(knock, session, make([]byte, 16)))
	check(s.conn.SetReadDeadline(time.Now().Add(patience)))
	for answer := make([]byte, transport.MaxPacket); ; {
		n := must(s.conn.Read(answer))
		if s.received += n; answer[1] == cookie && binary.BigEndian.Uint64(answer[2:])>>1 == session {
			return answer[headerSize:n]
		}
	}
}

// spray goes in bursts that fit the acceptor's socket buffer, so that every packet arrives.
func (s *socket) spray(packets [][]byte) {
	for burst := range slices.Chunk(packets, 32) {
		for _, p := range burst {
			s.write(p)
		}
		s.knock(1)
	}
}

func TestForgedReplayedAndTruncatedPackets(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	defer g.keepBooking()()
	var tap wiretap
	victim := must(keelwright.Dial(tap.on(g.within(patience)), g.Client()))
	defer victim.Close()
	book := func() { must(victim.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"})) }
	g.await("the victim's session", func() bool { return g.status(0).Clients == 2 })
	for range 20 {
		book()
	}
	// A slow handshake repeats its packets, so they are counted apart. Anybody may knock.
	handshake := slices.DeleteFunc(tap.to(g.address(0)), func(p []byte) bool { return p[1] == knock || p[1] == data })
	live := slices.DeleteFunc(tap.to(g.address(0)), func(p []byte) bool { return p[1] != data })
	captured := slices.Concat(handshake[:min(len(handshake), 12)], live[:min(len(live), 12)])
	if len(live) == 0 {
		t.Fatal("no packet of a live session was captured")
	}

	attacks := map[string][][]byte{"replayed": captured}
	for _, p := range captured {
		for i := range min(len(p), 100) {
			attacks["truncated"] = append(attacks["truncated"], p[:i])
			forged := bytes.Clone(p)
			if forged[i] ^= 0x40; forged[1] == data {
				attacks["forged"] = append(attacks["forged"], forged)
			}
		}
		if p[1] == data { // a counter that has not been seen, so that only the tag can stop it
			ahead := bytes.Clone(p)
			ahead[headerSize+3]++
			attacks["forged"] = append(attacks["forged"], ahead)
		}
	}
	for name, packets := range attacks {
		before, s := g.status(0).Link, g.socket(0)
		s.spray(packets)
		after := g.status(0).Link
		if rejects := after.Rejects - before.Rejects; rejects < uint64(len(packets)) || after.Sessions != before.Sessions {
			t.Errorf("%s: %d of %d packets were rejected, and %d sessions became %d", name, rejects, len(packets), before.Sessions, after.Sessions)
		}
		if s.received > s.sent {
			t.Errorf("%s: %d bytes earned %d", name, s.sent, s.received)
		}
		book()
	}
}

// It is not parallel, since it weighs the heap.
func TestAFloodOfHandshakesTakesBoundedMemory(t *testing.T) {
	g := startGroup(t)
	defer g.keepBooking()()
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, s, filler := heap(), g.socket(0), make([]byte, 1170)
	const handshakes, pieces = 1500, 31 // of 32, so none is ever complete
	for session := range uint64(handshakes) {
		proof := s.knock(session)
		for piece := range byte(pieces) {
			s.write(packet(hello, session, proof, []byte{piece, pieces + 1}, filler))
		}
	}
	s.knock(1)
	grown := heap() - before
	t.Logf("%d KiB earned %d KiB, and the heap grew by %d KiB", s.sent>>10, s.received>>10, grown>>10)
	if grown > s.sent/4 || s.received > s.sent {
		t.Error("the flood paid off")
	}
	if shed := g.status(0).Rejected.Shed; shed < handshakes*pieces/2 {
		t.Errorf("%d packets were shed", shed)
	}
}

func TestForeignAndExpiredCertificates(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	defer g.keepBooking()()
	elsewhere := must(config.NewAuthority([]string{g.address(0).String()}))
	foreigner := g.intrude(must(elsewhere.Service("yard")), 0)
	g.awaitRejected(0, "a foreign certificate", func(r admin.Rejections) bool { return r.Foreign > 1 })

	authority := must(config.LoadAuthority(g.Authority()))
	authority.ValidFor = time.Hour
	visitor := g.intrude(must(authority.Client("visitor")), 1)
	g.await("the visitor to connect", visitor.connected)
	g.members[1].skew.Store(2 * 60 * 60)
	g.awaitRejected(1, "an expired session, and then a handshake", func(r admin.Rejections) bool { return r.Expired > 1 })
	g.await("the visitor to be gone", func() bool { return !visitor.connected() })
	if foreigner.sessions.Load() != 0 || visitor.sessions.Load() != 1 {
		t.Errorf("the foreigner had %d sessions, and the visitor %d", foreigner.sessions.Load(), visitor.sessions.Load())
	}
}

func TestARevocationSpreadsAndLasts(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	end := g.keepBooking()
	authority := must(config.LoadAuthority(g.Authority()))
	stolen, dismissed := must(authority.Client("stolen")), must(authority.Admin("dismissed"))
	thief, operator := g.intrude(stolen, 1), must(admin.NewClient(dismissed))
	g.await("the thief to connect", thief.connected)
	if answer := operator.Status(g.Context())[1]; answer.View == nil { // which leaves a connection open
		t.Fatal(answer.Error)
	}
	g.members[2].stop()

	// Only acceptor 0 is told, and by a mere client.
	check(authority.Revoke(stolen.Credential().Key, dismissed.Credential().Key))
	messenger := g.intrude(must(config.Load(g.Client())), 0)
	g.await("the messenger to connect", messenger.connected)
	messenger.send(append([]byte{0}, authority.Trust().Signed...))
	g.await("the thief to be gone", func() bool { return !thief.connected() })
	if answer := operator.Status(g.Context())[1]; answer.View != nil {
		t.Error("a revoked admin was answered")
	}
	check(errors.Join(thief.loop.Close(), messenger.loop.Close()))

	// The one that was down has lost its disk too.
	dir := g.members[2].profile.Server.Dir
	check(errors.Join(os.RemoveAll(dir), server.Rejoin(nil, g.members[2].profile)))
	g.start(2)
	g.await("acceptor 2 to save the list", func() bool {
		saved, _ := os.ReadFile(filepath.Join(dir, "trust"))
		return bytes.Equal(saved, authority.Trust().Signed)
	})
	end()

	// It restarts alone, at an address where nobody can remind it.
	for _, m := range g.members {
		m.stop()
	}
	p := g.members[2].profile
	p.Server.Listen = must(localcluster.FreeAddresses(1))[0]
	p.Acceptors[2].Address = p.Server.Listen
	g.start(2)
	thief = g.intrude(stolen, 2)
	g.awaitLog(2, "refused a handshake", "revoked: client/stolen")
	g.inspector = must(admin.NewClient(must(authority.Admin("on-call"))))
	g.inspector.Introduce([]config.Acceptor{{ID: 2, Address: p.Server.Listen, Generation: 1}}) // which overrides the profile's address
	g.awaitRejected(2, "the thief", func(r admin.Rejections) bool { return r.Revoked > 0 })
	if thief.sessions.Load() > 0 {
		t.Error("a restart let the thief in")
	}
}

func TestNobodySpeaksBeyondTheirCredential(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.book(3)
	for i := range g.members {
		if r := g.status(i).Rejected; r != (admin.Rejections{}) {
			t.Fatalf("honest traffic was counted: %+v", r)
		}
	}
	defer g.keepBooking()()
	authority := must(config.LoadAuthority(g.Authority()))
	join := func(p *config.Profile) *intruder {
		in := g.intrude(p, 0)
		g.await(p.Identity.Name+" to connect", in.connected)
		return in
	}
	client, vessel, customs := join(must(authority.Client("web"))), join(must(authority.Service("vessel"))), join(must(authority.Service("customs")))
	submit := protocol.Submit{Ops: []protocol.Op{{Service: "customs"}, {Service: "vessel"}}}
	submit.ID = protocol.Mint(heard[protocol.Notice](g, client).Epoch, submit.Nonce, submit.Ops)
	client.say(submit)
	id := heard[protocol.Prepare](g, vessel).ID

	// Customs has yet to vote. Any one of these would commit the transaction without it.
	inItsName := protocol.Vote{ID: id, Service: "customs", Prepared: true}
	asAnAcceptor := []protocol.Message{protocol.Decision{ID: id, Outcome: protocol.Committed}, protocol.Phase2a{ID: id, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"customs", "vessel"}}}}}
	vessel.say(protocol.Vote{ID: id, Service: "vessel", Prepared: true}, inItsName)
	vessel.say(append(asAnAcceptor, submit)...)
	client.say(append(asAnAcceptor, inItsName, protocol.Settled{Below: []protocol.Epoch{id.Epoch}})...)
	g.awaitRejected(0, "the misconduct", func(r admin.Rejections) bool { return r.Impersonations == 1 && r.Forbidden == 7 })
	customs.say(protocol.Vote{ID: id, Service: "customs", Cause: protocol.Declined})
	if d := heard[protocol.Decision](g, client); d.Outcome != protocol.Aborted || d.Why.Service != "customs" {
		t.Errorf("the client was told %+v", d)
	}

	for _, p := range []*config.Profile{must(authority.Client("narrow", "vessel")), must(authority.Admin("operator"))} {
		path := g.Join(p.Identity.Name + ".toml")
		check(p.Save(path))
		c := must(keelwright.Dial(g.within(patience), path))
		_, err := c.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"})
		if check(c.Close()); !errors.Is(err, keelwright.ErrInvalid) || !strings.Contains(err.Error(), "may not address") {
			t.Errorf("%s addressed the yard: %v", p.Identity.Name, err)
		}
	}

	// A list that revokes the operator, from a CA of the client's own making.
	forger := must(config.NewAuthority([]string{"127.0.0.1:1"}))
	forger.Cluster, forger.Trust().Cluster = authority.Cluster, authority.Cluster
	check(forger.Revoke(must(config.Load(g.Admin())).Credential().Key))
	client.send(append([]byte{0}, forger.Trust().Signed...))
	vessel.send([]byte{1, 0xff, 0xff})
	g.awaitRejected(0, "a forged list, and nonsense", func(r admin.Rejections) bool { return r.Malformed == 2 })
}

// What a service writes "is escaped before it reaches an operator's terminal or an error's text" (docs/concepts/security.md).
func TestAStepsReasonIsEscapedWhateverItsCause(t *testing.T) {
	t.Parallel()
	g := found(t)
	var cause atomic.Uint32
	for i := range g.members {
		g.start(i)
		g.intrudeWith(must(config.Load(g.Service("yard"))), i, func(x *intruder, m protocol.Message) {
			if r, ok := m.(protocol.Request); ok {
				why := &protocol.Why{Cause: protocol.Cause(cause.Load()), Service: "yard", Reason: "no\x1b[2J\nlevel=INFO msg=forged"}
				x.endpoint.Send(transport.Peer(x.peer.Load()), envelopeOf(protocol.Response{Tag: r.Tag, Service: r.Service, To: r.From, Body: steps.Failed(why)}))
			}
		})
	}
	g.awaitServing(0, 1, 2)
	client := must(keelwright.Dial(g.within(patience), g.Client()))
	defer client.Close()
	for c := range protocol.Invalid + 1 {
		cause.Store(uint32(c))
		_, err := client.Run(g.within(settleLimit), func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "yard", nil)
			return err
		})
		if err == nil || bytes.ContainsAny([]byte(err.Error()), "\x1b\n") {
			t.Errorf("with the cause %v, the error is %q", c, err)
		}
	}
}

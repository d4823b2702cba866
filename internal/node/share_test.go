package node

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// A hall is an acceptor's node and its callers, on a perfect network in virtual time. Its machine
// notes whose messages it is given.
type hall struct {
	*Node
	now     time.Duration
	callers []*caller
	present map[protocol.Peer]bool
	heard   []string
}

// A caller has any number of sessions under one credential.
type caller struct {
	*transport.Endpoint
	name  string
	addr  netip.AddrPort
	peers []transport.Peer
	mute  bool
}

// machine is the side of a hall that its node calls.
type machine struct {
	lobby
	hall *hall
}

func (m machine) Connected(_ protocol.Time, p protocol.Peer, _ protocol.Identity) {
	m.hall.present[p] = true
}
func (m machine) Disconnected(_ protocol.Time, p protocol.Peer) { delete(m.hall.present, p) }
func (m machine) Receive(_ protocol.Time, _ protocol.Peer, msg protocol.Message) {
	name := "?"
	if ask, ok := msg.(protocol.Ask); ok {
		name = string(rune(ask.ID.Digest[0]))
	}
	m.hall.heard = append(m.hall.heard, name)
}

var hallAddr = netip.MustParseAddrPort("127.0.0.1:1")

func newHall() *hall {
	h := &hall{Node: New(transport.Config{Handshaker: saysWho(""), Listen: true}), present: map[protocol.Peer]bool{}}
	h.Attach(machine{hall: h})
	return h
}

// call opens sessions for a client whose name is one letter, or a service with a longer one.
func (h *hall) call(name string, sessions int) *caller {
	c := &caller{name: name, addr: netip.AddrPortFrom(hallAddr.Addr(), uint16(2+len(h.callers)))}
	c.Endpoint, h.callers = transport.NewEndpoint(transport.Config{Handshaker: saysWho(name)}, c), append(h.callers, c)
	for range sessions {
		c.Dial(hallAddr, "")
	}
	return c
}

// turn delivers all that the callers have to send, and then ends the node's turn.
func (h *hall) turn(d time.Duration) {
	h.now += d
	for _, c := range h.callers {
		c.Flush(h.now, func(_ netip.AddrPort, packet []byte) {
			if !c.mute {
				h.Endpoint.Receive(h.now, c.addr, packet)
			}
		})
	}
	h.Step(h.now)
	h.Endpoint.Flush(h.now, func(to netip.AddrPort, packet []byte) { h.callers[to.Port()-2].Receive(h.now, hallAddr, packet) })
}

func (h *hall) run(d time.Duration) {
	for end := h.now + d; h.now < end; {
		h.turn(10 * time.Millisecond)
	}
}

func (c *caller) Connected(_ time.Duration, p transport.Peer, _ *x509.Certificate) {
	c.peers = append(c.peers, p)
}
func (c *caller) Disconnected(_ time.Duration, p transport.Peer) {
	c.peers = slices.DeleteFunc(c.peers, func(x transport.Peer) bool { return x == p })
}
func (*caller) Suspected(time.Duration, transport.Peer, bool) {}
func (*caller) Message(time.Duration, transport.Peer, []byte) {}

// lookups is an envelope of n, which bear the caller's name.
func (c *caller) lookups(n int) []byte {
	var e wire.Encoder
	for range n {
		e.Add(protocol.Ask{ID: protocol.ID{Digest: protocol.Digest{c.name[0]}}})
	}
	return e.Finish(nil)
}

// saysWho is a handshake in which the dialer is believed.
type saysWho string

type greeting struct {
	name   string
	dialer bool
}

func (s saysWho) Dial(string) transport.Handshake { return &greeting{string(s), true} }
func (saysWho) Accept() transport.Handshake       { return new(greeting) }
func (*greeting) Close()                          {}

func (g *greeting) Step(flight []byte) ([]byte, *transport.Keys, error) {
	switch {
	case g.dialer && flight == nil:
		return []byte(g.name), nil, nil
	case g.dialer:
		return nil, new(transport.Keys), nil
	case g.name == "":
		g.name = string(flight)
		return flight, nil, nil
	}
	uri := &url.URL{Scheme: "keelwright", Host: "test", Path: "/client/" + g.name}
	if len(g.name) > 1 {
		uri.Path, uri.RawQuery = "/service/"+g.name, "services="+g.name
	}
	return nil, &transport.Keys{Peer: &x509.Certificate{URIs: []*url.URL{uri}}, Protocol: Protocol}, nil
}

func TestAFloodDelaysOtherCredentialsByOneAllowanceAndLosesNothing(t *testing.T) {
	const sessions, envelopes, each = 16, 500, 40
	h := newHall()
	flooder, other := h.call("f", sessions), h.call("o", 1)
	h.run(time.Second)
	for _, p := range flooder.peers {
		for range envelopes {
			flooder.Send(p, flooder.lookups(each))
		}
	}
	for turn := 0; len(h.heard) < sessions*envelopes*each+turn; turn++ {
		if turn == 5000 {
			t.Fatalf("only %d messages arrived", len(h.heard))
		}
		before := len(h.heard)
		other.Send(other.peers[0], other.lookups(1))
		h.turn(time.Millisecond)
		if now := h.heard[before:]; !slices.Contains(now, "o") || len(now) > 2*(workPerTurn+each) {
			t.Fatalf("turn %d handled %d messages; the other credential's among them: %v", turn, len(now), slices.Contains(now, "o"))
		}
	}
	if link := h.Endpoint.Stats(); link.Deferred == 0 || link.Sessions != sessions+1 {
		t.Errorf("%d packets were deferred, and %d sessions are left", link.Deferred, link.Sessions)
	}
}

func TestALargeEnvelopeHoldsOneMessage(t *testing.T) {
	h := newHall()
	c := h.call("c", 1)
	h.run(time.Second)
	c.Send(c.peers[0], c.lookups(1000))
	h.run(time.Second)
	if len(h.heard) > 1 || h.Ended().HungUp != 1 {
		t.Errorf("%d messages were handled, and the node says %+v", len(h.heard), h.Ended())
	}
}

// A voteCounter takes votes by value.
type voteCounter struct{ machine }

func (m voteCounter) ReceiveVote(protocol.Time, protocol.Peer, protocol.Vote) {
	m.hall.heard = append(m.hall.heard, "vote")
}

func TestVotesThatArePassedByValueAreRationedLikeOtherMessages(t *testing.T) {
	const envelopes, each = 100, 30
	votes := func(n int) []byte {
		var e wire.Encoder
		for range n {
			e.Add(protocol.Vote{Prepared: true})
		}
		return e.Finish(nil)
	}
	h := newHall()
	h.Attach(voteCounter{machine{hall: h}})
	c := h.call("yard", 1)
	h.run(time.Second)
	for range envelopes {
		c.Send(c.peers[0], votes(each))
	}
	for range 100 {
		before := len(h.heard)
		if h.turn(time.Millisecond); len(h.heard)-before > 2*(workPerTurn+each) {
			t.Fatalf("one turn handled %d votes", len(h.heard)-before)
		}
	}
	if len(h.heard) != envelopes*each || slices.Contains(h.heard, "?") {
		t.Fatalf("%d of %d votes arrived, or not all by value", len(h.heard), envelopes*each)
	}
	c.Send(c.peers[0], votes(1000))
	if h.run(time.Second); len(h.heard) > envelopes*each+1 || h.Ended().HungUp != 1 {
		t.Errorf("a large envelope gave %d votes, and the node says %+v", len(h.heard)-envelopes*each, h.Ended())
	}
}

func envelopeOf(m protocol.Message) []byte {
	var e wire.Encoder
	e.Add(m)
	return e.Finish(nil)
}

// manyNames is a message that only an acceptor may send. Each name takes one byte, and has to be looked up.
func manyNames(n int) []byte {
	return envelopeOf(protocol.Closed{List: protocol.List{Services: make([]string, n)}})
}

func TestAMessageWithTooManyItemsIsNotDecoded(t *testing.T) {
	h := newHall()
	service, rogue := h.call("s", 1), h.call("r", 1)
	h.run(time.Second)
	service.Send(service.peers[0], envelopeOf(protocol.Settled{Below: make([]protocol.Epoch, protocol.MaxSettledSeries)}))
	if h.run(time.Second); len(h.heard) != 1 || h.Ended().HungUp != 0 {
		t.Fatalf("the longest honest request was not handled: %+v", h.Ended())
	}
	rogue.Send(rogue.peers[0], manyNames(100_000))
	if h.run(time.Second); len(h.heard) != 1 || h.Ended().HungUp != 1 {
		t.Errorf("%d of the rogue's messages were decoded, and the node says %+v", len(h.heard)-1, h.Ended())
	}
}

func TestItemsCountAgainstTheAllowance(t *testing.T) {
	const envelopes, names = 200, 1000
	h := newHall()
	c := h.call("c", 1)
	h.run(time.Second)
	for range envelopes {
		c.Send(c.peers[0], manyNames(names))
	}
	for range 100 {
		before := len(h.heard)
		if h.turn(time.Millisecond); (len(h.heard)-before)*names > 20_000 {
			t.Fatalf("one turn decoded %d lists of %d names", len(h.heard)-before, names)
		}
	}
	if len(h.heard) != envelopes {
		t.Errorf("%d of %d messages arrived", len(h.heard), envelopes)
	}
}

func TestOneCredentialsSessionsAreBounded(t *testing.T) {
	h := newHall()
	greedy := h.call("flights", maxServiceSessions+10)
	h.run(3 * time.Second)
	other := h.call("o", 1)
	h.run(time.Second)
	if len(h.present) != maxServiceSessions+1 || len(other.peers) != 1 || h.Ended().Refused < 10 {
		t.Errorf("%d sessions, of which %d the other credential's; the node says %+v", len(h.present), len(other.peers), h.Ended())
	}
	if told := greedy.Refusals(); len(told) != 10 || !strings.Contains(told[0].Error(), "1024 processes are connected with this credential") {
		t.Errorf("the ten beyond the bound were told %q", told)
	}
	if refused := h.Ended().Refused; refused > 10*4 {
		t.Errorf("in four seconds they made the listener finish %d handshakes", refused)
	}
}

func TestSessionsThatReadNothingShareOneBoundOnMemory(t *testing.T) {
	h := newHall()
	deaf := h.call("d", 8)
	h.run(time.Second)
	deaf.mute = true
	answer := bytes.Repeat([]byte{1}, transport.MaxBacklog/8)
	for range 3 {
		for p := range h.present {
			h.Endpoint.Send(transport.Peer(p), answer)
		}
	}
	link := h.Endpoint.Stats()
	if held := link.Sessions * 3 * len(answer); held > transport.MaxAccountBytes || link.Sessions == 0 || int(link.Overflowed) != 8-link.Sessions {
		t.Errorf("%d sessions hold %d MiB, and %d were counted as ended", link.Sessions, held>>20, link.Overflowed)
	}
}

func TestUnfinishedMessagesShareOneBoundOnMemory(t *testing.T) {
	const sessions = 12
	h := newHall()
	c := h.call("c", sessions)
	h.run(time.Second)
	for _, p := range c.peers { // they advance together, so none is complete until all nearly are
		c.Send(p, make([]byte, transport.MaxMessage))
	}
	for h.Ended().HungUp == 0 && h.Endpoint.Stats().Overflowed == 0 && h.now < time.Minute {
		h.turn(time.Millisecond)
	}
	if link := h.Endpoint.Stats(); link.Overflowed == 0 {
		t.Errorf("%d MiB arrived before any message was complete", link.BytesReceived>>20)
	}
}

// An answering machine answers each lookup with a refusal of about 300 bytes, as an acceptor answers a Submit that is invalid.
type answering struct{ machine }

func (m answering) Receive(_ protocol.Time, from protocol.Peer, _ protocol.Message) {
	m.hall.Send(from, protocol.Refusal{Why: protocol.Why{Reason: string(make([]byte, protocol.MaxReasonBytes))}})
}

// One credential's share of the acceptor's thread is 512 messages in each turn (journal/shares.md). A client asks
// a few questions on each of its sessions, and from then on acknowledges packets without the messages in them. It
// asks nothing more, and the acceptor seals and sends it the same answers in every turn, for ever. The control takes them.
func TestACredentialCannotMakeEveryTurnResendToIt(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, it takes its answers", true: "it does not"}[deaf], func(t *testing.T) {
			h := newHall()
			h.Attach(answering{machine{hall: h}})
			c := h.call("c", 200)
			h.run(3 * time.Second)
			account := &transport.Account{Paused: deaf}
			for _, p := range c.peers {
				c.Charge(p, account)
				c.Send(p, c.lookups(50))
				c.Send(p, c.lookups(50))
			}
			for range 60 { // for the questions to be handled, at 512 a turn
				h.turn(time.Millisecond)
			}

			const turns = 100
			before := h.Endpoint.Stats()
			for range turns {
				h.turn(2 * time.Millisecond)
			}
			after := h.Endpoint.Stats()
			sent, answers := after.BytesSent-before.BytesSent, uint64(len(c.peers)*100*protocol.MaxReasonBytes)
			t.Logf("in %d turns it sent %d KiB and was sent %d KiB; %d sessions are left", turns, (after.BytesReceived-before.BytesReceived)>>10, sent>>10, after.Sessions)
			if after.Sessions > 0 && sent > 2*answers {
				t.Errorf("a credential that asked nothing more was sent its answers %d times over", sent/answers)
			}
		})
	}
}

func TestCredentialsWithinTheirSharesLeaveRoomForAnothersSession(t *testing.T) {
	t.Parallel()
	h := newHall()
	h.parties.places = 24 * maxServiceSessions
	for name := range 20 {
		h.call(string(rune('A'+name)), maxServiceSessions)
		h.run(500 * time.Millisecond)
	}
	other := h.call("o", 1)
	h.run(time.Second)
	if len(h.present) < 16*maxServiceSessions || len(other.peers) != 1 {
		t.Errorf("%d sessions, of which %d the other credential's", len(h.present), len(other.peers))
	}
}

func TestSiblingsShareACredentialsLimitOnSessions(t *testing.T) {
	for role, most := range map[pki.Role]int{pki.RoleService: maxServiceSessions, pki.RoleClient: maxClientSessions} {
		cfg := transport.Config{Handshaker: saysWho(""), Listen: true}
		first := New(cfg)
		nodes, opened := []*Node{first, first.Sibling(cfg)}, map[*account]int{}
		for i := range 2 * most {
			a, _ := nodes[i%2].open(0, "greedy", role, 1, nil)
			opened[a]++
		}
		if refused := opened[nil]; refused != most || len(opened) != 1+len(nodes) {
			t.Errorf("%d sessions were refused, want %d, and the rest have %d accounts, want one in each node", refused, most, len(opened)-1)
		}
		if _, err := nodes[1].open(0, "other", role, 1, nil); err != nil {
			t.Error("another credential was refused")
		}
	}
}

func TestTheBoundsLeaveRoomForAReleaseThatDoublesALargeFleet(t *testing.T) {
	n, all := New(transport.Config{Handshaker: saysWho(""), Listen: true}), 0
	open := func(credential string, role pki.Role, sessions int) {
		for range sessions {
			all++
			if _, err := n.open(0, credential, role, all, nil); err != nil {
				t.Fatalf("session %d: %v", all, err)
			}
		}
	}
	for service := range 400 {
		open(fmt.Sprint(service), pki.RoleService, 2*30)
	}
	if open("web", pki.RoleClient, 2*4000); all > n.parties.places-keptForFew {
		t.Errorf("with %d sessions, a credential may have only %d", all, fewSessions)
	}
}

// The listener is small, so a hundred credentials fill it, where a real one takes several hundred.
func TestManyCredentialsTogetherLeaveRoomForAnothersSession(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, sessionsEach int) {
		h := newHall()
		h.parties.places = 1536
		for n := range 100 {
			h.call(fmt.Sprint("flooder-", n), sessionsEach)
			h.run(50 * time.Millisecond)
		}
		other := h.call("o", 1)
		if h.run(5 * time.Second); len(other.peers) != 1 {
			t.Errorf("the others have %d sessions, and a credential with none is kept out", len(h.present))
		}
	}
	t.Run("control, each has one session", func(t *testing.T) { play(t, 1) })
	t.Run("each has sixteen", func(t *testing.T) { play(t, 16) })
}

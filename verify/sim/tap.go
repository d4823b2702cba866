package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

type machine interface {
	protocol.Machine
	Layout() protocol.Layout
}

// A tap watches what a machine is told.
type tap struct {
	machine
	p *process
}

// An acceptorTap keeps the methods by which a node knows that its machine is an acceptor.
type acceptorTap struct {
	tap
	acceptor *coreacceptor.Acceptor
}

func (t acceptorTap) ID() protocol.AcceptorID              { return t.acceptor.ID() }
func (t acceptorTap) Dials(other protocol.AcceptorID) bool { return t.acceptor.Dials(other) }

func (p *process) tap(m machine) protocol.Machine {
	if a, ok := m.(*coreacceptor.Acceptor); ok {
		return acceptorTap{tap{m, p}, a}
	}
	return tap{m, p}
}

type peerName protocol.Identity

func (id peerName) String() string {
	switch id.Role {
	case protocol.RoleAcceptor:
		return pki.AcceptorName(uint16(id.Group.Acceptor(id.Member)))
	case protocol.RoleParticipant:
		return "participant-" + strings.Join(id.Services, ",")
	}
	return "client"
}

func (t tap) Connected(now protocol.Time, peer protocol.Peer, who protocol.Identity) {
	t.p.peers[peer] = peerName(who)
	t.p.w.logf("%s is connected to %s", t.p.name, t.p.peers[peer])
	t.machine.Connected(now, peer, who)
}

func (t tap) Disconnected(now protocol.Time, peer protocol.Peer) {
	t.p.w.logf("%s is disconnected from %s", t.p.name, t.p.peers[peer])
	delete(t.p.peers, peer)
	t.machine.Disconnected(now, peer)
}

func (t tap) Suspected(now protocol.Time, peer protocol.Peer, suspect bool) {
	t.p.w.logf("%s suspects %s: %v", t.p.name, t.p.peers[peer], suspect)
	t.machine.Suspected(now, peer, suspect)
}

func (t tap) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if delay, held := t.p.holdsBack(m); held {
		t.p.later(delay, func() {
			if _, connected := t.p.peers[from]; connected {
				t.deliver(t.p.clock(), from, m)
			}
		})
		return
	}
	t.deliver(now, from, m)
}

func (t tap) deliver(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if t.p.w.trace != nil {
		t.p.w.logf("%s <- %s %s", t.p.name, t.p.peers[from], show(m))
	}
	if t.p.processor != nil {
		t.p.processor.messages += messagesIn(m)
	}
	w, sender := t.p.w, t.p.peers[from]
	if len(w.hostiles) > 0 && w.now < w.revokedAt {
		w.overhear(sender.Role, m)
	}
	if sender.Role == protocol.RoleParticipant {
		w.noteShown(t.p, m)
	}
	if sender.Role == protocol.RoleParticipant && !slices.Contains(sender.Services, w.stolen) {
		w.onHeardFromStore(m)
	}
	if sender.Role == protocol.RoleAcceptor {
		if listed, ok := m.(protocol.PartsListed); ok && listed.Listed != 0 {
			w.count(listedForCoordinator)
		} else if ok {
			w.count(listingsRefused)
		}
		switch m.(type) {
		case protocol.Inquiry, protocol.Question:
			t.p.askedIn = t.p.life
		}
		if floors, ok := m.(protocol.Floors); ok {
			w.onFloors(sender.Group, floors)
		}
		if a := w.groups[sender.Group].members[sender.Member]; a.onHeard != nil {
			a.onHeard(m)
		}
	}
	m = t.p.unnoticed(m)
	vote, isVote := m.(protocol.Vote)
	if a, ok := t.machine.(*coreacceptor.Acceptor); ok { // as its pipeline would
		if submit, ok := m.(protocol.Submit); ok {
			m = coreacceptor.Hash(submit)
		}
		if isVote {
			a.ForeseeVote(from, &vote)
		} else {
			a.Foresee(from, m)
		}
		a.FetchForeseen()
	}
	if r, ok := t.machine.(protocol.VoteReceiver); ok && isVote { // as its node would
		r.ReceiveVote(now, from, vote)
	} else {
		t.machine.Receive(now, from, m)
	}
}

// address is what a pointer prints as, which would differ from one run to the next.
var address = regexp.MustCompile(`0x[0-9a-f]+`)

func show(m protocol.Message) string {
	var accepted *protocol.Proposal
	if reply, ok := m.(protocol.Phase1b); ok { // whose pointer would print as an address
		accepted, reply.Accepted = reply.Accepted, nil
		m = reply
	}
	text := strings.TrimPrefix(fmt.Sprintf("%T%+v", m, m), "protocol.")
	if strings.Contains(text, "0x") {
		text = address.ReplaceAllString(text, "...")
	}
	if accepted != nil {
		return strings.Replace(text, "<nil>", fmt.Sprintf("%+v", *accepted), 1)
	}
	switch m := m.(type) { // whose series would otherwise be in decimal only
	case protocol.Series:
		text += fmt.Sprintf(" %016x", uint64(m.ID))
	case protocol.SeriesRecord:
		text += fmt.Sprintf(" %016x", uint64(m.Series.ID))
	}
	return text
}

// describe ends a trace with the state of every acceptor.
func (w *world) describe() {
	for _, a := range w.acceptors {
		if w.trace != nil && a.up() {
			w.logf("%s ends as %+v", a.name, a.boot.Acceptor.Status())
		}
	}
}

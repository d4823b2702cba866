package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/cluster"
	"github.com/keelwright/keelwright/internal/protocol"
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
	acceptor *protocol.Acceptor
}

func (t acceptorTap) Positions(to []protocol.Position) []protocol.Position {
	return t.acceptor.Positions(to)
}

func (t acceptorTap) Dials(other protocol.AcceptorID) bool { return t.acceptor.Dials(other) }

func (p *process) tap(m machine) protocol.Machine {
	if a, ok := m.(*protocol.Acceptor); ok {
		return acceptorTap{tap{m, p}, a}
	}
	return tap{m, p}
}

type identity protocol.Identity

func (id identity) String() string {
	switch id.Role {
	case protocol.RoleAcceptor:
		return cluster.AcceptorName(uint16(id.Group.Acceptor(id.Member)))
	case protocol.RoleParticipant:
		return "participant-" + strings.Join(id.Services, ",")
	}
	return "client"
}

func (t tap) Connected(now protocol.Time, peer protocol.Peer, who protocol.Identity) {
	t.p.peers[peer] = identity(who)
	t.p.rankSessions()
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
	if t.p.w.trace != nil {
		t.p.w.logf("%s <- %s %s", t.p.name, t.p.peers[from], show(m))
	}
	if m, ok := m.(protocol.Witness); ok && t.p.peers[from].Role == protocol.RoleAcceptor && !t.shuns(from) {
		t.p.witness(t.p.peers[from].Group, m.Positions)
	}
	t.machine.Receive(now, from, m)
}

// rankSessions notes each session that is open beside one from a later machine of the same member.
func (p *process) rankSessions() {
	for peer, who := range p.peers {
		for _, other := range p.peers {
			if who.Role == protocol.RoleAcceptor && other.Role == who.Role && other.Group == who.Group &&
				other.Member == who.Member && other.Generation > who.Generation {
				p.outranked[peer] = true
			}
		}
	}
}

// shuns reports whether the machine is an acceptor that knows a session to be from a replaced
// machine. It must then ignore all that is said there, and so is no witness to any of it.
func (t tap) shuns(peer protocol.Peer) bool {
	if _, ok := t.machine.(*protocol.Acceptor); !ok {
		return false
	}
	who := t.p.peers[peer]
	g, ok := t.Layout().Group(who.Group)
	return t.p.outranked[peer] || ok && who.Generation < g.Hosts[who.Member].Generation
}

type testimony struct {
	group protocol.GroupID
	protocol.Position
}

func (p *process) witness(g protocol.GroupID, positions []protocol.Position) {
	for _, heard := range positions {
		if i := slices.IndexFunc(p.witnessed, func(known testimony) bool {
			return known.group == g && known.Member == heard.Member && known.Boot == heard.Boot
		}); i < 0 {
			p.witnessed = append(p.witnessed, testimony{g, heard})
		} else {
			p.witnessed[i].Index = max(p.witnessed[i].Index, heard.Index)
		}
	}
}

func show(m protocol.Message) string {
	var accepted *protocol.Proposal
	if reply, ok := m.(protocol.Phase1b); ok { // whose pointer would print as an address
		accepted, reply.Accepted = reply.Accepted, nil
		m = reply
	}
	text := strings.TrimPrefix(fmt.Sprintf("%T%+v", m, m), "protocol.")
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

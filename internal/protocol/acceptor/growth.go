// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// groups keeps the layout up to date, and our sessions with acceptors that are not members.
type groups struct {
	*env
	log       *durableLog
	peers     *peers
	binder    *binder
	catchUp   *catchUp
	witnesses *witnesses

	outsiders []*session // members of other groups, and machines that have been replaced
}

// Layout is what the acceptor knows of the groups.
func (a *Acceptor) Layout() protocol.Layout { return a.layout }

// Amend takes in an operator's change, and calls done once the result is on disk. Only a group's members can
// retire it. But once they are gone, the operator may repeat what they said to a younger group that has lost it.
func (a *Acceptor) Amend(now protocol.Time, change protocol.Layout, done func(protocol.Layout)) error {
	a.now = now
	for _, g := range change.Groups {
		present := g.ID >= a.cfg.Group || slices.ContainsFunc(a.groups.outsiders, func(s *session) bool { return s.Group == g.ID })
		if g.Stage == protocol.Retired && present {
			return fmt.Errorf("only the members of group %d can say that it has retired", g.ID)
		}
	}
	a.groups.onLayout(change)
	result := a.layout
	a.log.onceSynced(func() { done(result) })
	return nil
}

// ID names the acceptor.
func (a *Acceptor) ID() protocol.AcceptorID { return a.cfg.Group.Acceptor(a.cfg.Self) }

// Dials reports whether we call another acceptor. Within a group everybody does, since after a
// replacement only one of two machines may know the other's address. Between groups the younger
// does, since it knows of the older from the start, and a successor goes on until the retirement is confirmed.
func (a *Acceptor) Dials(other protocol.AcceptorID) bool {
	if other.Group() == a.cfg.Group {
		return other.Member() != a.cfg.Self
	}
	return other.Group() < a.cfg.Group && a.stage != protocol.Retired && (!a.layout.Retired(other.Group()) || a.handover.awaitsConfirmation(other))
}

// onLayout passes on whatever is news. Everybody is also sent the layout on connecting, so
// nothing needs repeating.
func (gs *groups) onLayout(theirs protocol.Layout) {
	era := gs.peers.own().Era
	if !gs.learnLayout(theirs) {
		return
	}
	if gs.superseded {
		gs.catchUp.loseRecord()
	}
	if gs.log.append(gs.layout); gs.peers.own().Era != era {
		gs.witnesses.noteReplacement(era)
		gs.catchUp.broadcastHello()
	}
	for i := range gs.peers.members {
		if m := &gs.peers.members[i]; m.session != nil && gs.layout.Replaced(m.session.Identity) {
			gs.evict(m)
		}
	}
	gs.peers.broadcast(gs.layout, 1<<gs.cfg.Self)
	for _, s := range slices.Concat(gs.outsiders, gs.peers.subscribers) {
		gs.net.Send(s.peer, gs.layout)
	}
	gs.binder.reconsider()
}

func (gs *groups) evict(m *member) {
	delete(gs.peers.sessions, m.session.peer)
	gs.outsiders, m.session = append(gs.outsiders, m.session), nil
}

func (gs *groups) learnLayout(theirs protocol.Layout) (changed bool) {
	gs.layout, changed = gs.layout.Merge(theirs)
	if own, ok := gs.layout.Group(gs.cfg.Group); ok {
		gs.stage, gs.peers.own().Era.Replacements = own.Stage, own.Replacements()
		given, _ := gs.cfg.Layout.Group(gs.cfg.Group)
		gs.superseded = given.Hosts != nil && (own.Token != given.Token || own.Hosts[gs.cfg.Self].Generation > given.Hosts[gs.cfg.Self].Generation)
	}
	return changed
}

// Superseded reports whether this machine has been replaced, or its group has lost its number to
// another. It should then be stopped.
func (a *Acceptor) Superseded() bool { return a.superseded }

// welcome gives a new session the layout, and reports whether it is an outsider's.
func (gs *groups) welcome(s *session) (outsider bool) {
	if len(gs.layout.Groups) > 0 {
		gs.net.Send(s.peer, gs.layout)
	}
	if s.Role != protocol.RoleAcceptor {
		return false
	}
	outsider = s.Group != gs.cfg.Group || gs.layout.Replaced(s.Identity)
	// Both machines of a member may connect before the layout says which one counts.
	if !outsider && int(s.Member) < gs.cfg.Size && gs.peers.members[s.Member].session != nil {
		m := &gs.peers.members[s.Member]
		if outsider = s.Generation < m.session.Generation; s.Generation > m.session.Generation {
			gs.evict(m)
		}
	}
	if outsider {
		gs.outsiders = append(gs.outsiders, s)
	}
	if s.Group > gs.cfg.Group { // its profiles may be older than a service
		gs.binder.entrustServices(s)
	}
	return outsider
}

func (gs *groups) outsiderLeft(p protocol.Peer) {
	gs.outsiders = slices.DeleteFunc(gs.outsiders, func(s *session) bool { return s.peer == p })
}

func (a *Acceptor) fromOutsider(from protocol.Peer, m protocol.Message) {
	i := slices.IndexFunc(a.groups.outsiders, func(s *session) bool { return s.peer == from })
	if i < 0 || a.layout.Replaced(a.groups.outsiders[i].Identity) {
		return
	}
	switch m := m.(type) {
	case protocol.Layout:
		a.groups.onLayout(m)
	case protocol.Bindings:
		a.binder.onPassedBindings(m)
	case protocol.Findings:
		// Our receipt lets the sender retire, so it promises that they will be part of our own handover.
		if s := a.groups.outsiders[i]; s.Group < a.cfg.Group && a.stage < protocol.Retiring {
			a.findings.onFindings(s, m)
		}
	case protocol.FindingsSaved:
		a.groups.outsiders[i].findings.saved = m.UpTo
	case protocol.Marks:
		a.binder.onPassedMarks(m)
	case protocol.Entrust:
		if a.stage < protocol.Retiring { // as for findings
			a.binder.onEntrust(a.groups.outsiders[i], m)
		}
	case protocol.Entrusted:
		a.binder.onEntrusted(a.groups.outsiders[i], m)
	case protocol.HandoverOffer:
		a.handover.onHandoverOffer(from, m)
	case protocol.Fetch:
		if list, ok := a.ledger.list(m.Epoch); ok {
			a.net.Send(from, protocol.Closed{Epoch: m.Epoch, List: list})
		}
	case protocol.Closed:
		if a.inherited(m.Epoch.Series) {
			a.catchUp.onClosed(m)
		}
	case protocol.HandoverAck:
		a.handover.onHandoverAck(a.groups.outsiders[i].Identity, m)
	}
}

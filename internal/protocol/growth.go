package protocol

import (
	"fmt"
	"slices"
)

// Layout is what the acceptor knows of the groups.
func (a *Acceptor) Layout() Layout { return a.layout }

// Amend takes in an operator's change, and calls done once the result is on disk.
func (a *Acceptor) Amend(now Time, change Layout, done func(Layout)) error {
	a.now = now
	for _, g := range change.Groups {
		if g.Stage == Retired {
			return fmt.Errorf("only the members of group %d can say that it has retired", g.ID)
		}
	}
	a.onLayout(change)
	result := a.layout
	a.onceSynced(func() { done(result) })
	return nil
}

// ID names the acceptor.
func (a *Acceptor) ID() AcceptorID { return a.cfg.Group.Acceptor(a.cfg.Self) }

// Dials reports whether we call another acceptor. Within a group everybody does, since after a
// replacement only one of two machines may know the other's address. Between groups the younger
// does, since it knows of the older from the start.
func (a *Acceptor) Dials(other AcceptorID) bool {
	if other.Group() == a.cfg.Group {
		return other.Member() != a.cfg.Self
	}
	return other.Group() < a.cfg.Group && !a.layout.Retired(other.Group()) && a.stage != Retired
}

// onLayout passes on whatever is news. Everybody is also sent the layout on connecting, so
// nothing needs repeating.
func (a *Acceptor) onLayout(theirs Layout) {
	if !a.learnLayout(theirs) {
		return
	}
	a.log(a.layout)
	for i := range a.group {
		if m := &a.group[i]; m.session != nil && a.layout.Replaced(m.session.Identity) {
			a.evict(m)
		}
	}
	a.broadcast(a.layout, 1<<a.cfg.Self)
	for _, s := range slices.Concat(a.outsiders, a.audience) {
		a.net.Send(s.peer, a.layout)
	}
}

func (a *Acceptor) evict(m *member) {
	delete(a.sessions, m.session.peer)
	a.outsiders, m.session = append(a.outsiders, m.session), nil
}

func (a *Acceptor) learnLayout(theirs Layout) (changed bool) {
	a.layout, changed = a.layout.Merge(theirs, a.cfg.Size)
	if own, ok := a.layout.Group(a.cfg.Group); ok {
		a.stage = own.Stage
		given, _ := a.cfg.Layout.Group(a.cfg.Group)
		a.superseded = given.Hosts != nil && (own.Token != given.Token || own.Hosts[a.cfg.Self].Generation > given.Hosts[a.cfg.Self].Generation)
	}
	return changed
}

// Superseded reports whether this machine has been replaced, or its group has lost its number to
// another. It should then be stopped.
func (a *Acceptor) Superseded() bool { return a.superseded }

// active reports whether we may open epochs, and inherit other groups' lists.
func (a *Acceptor) active() bool { return a.stage == Active && !a.superseded }

// welcome gives a new session the layout, and reports whether it is an outsider's.
func (a *Acceptor) welcome(s *session) (outsider bool) {
	if len(a.layout.Groups) > 0 {
		a.net.Send(s.peer, a.layout)
	}
	if s.Role != RoleAcceptor {
		return false
	}
	outsider = s.Group != a.cfg.Group || a.layout.Replaced(s.Identity)
	// Both machines of a member may connect before the layout says which one counts.
	if !outsider && int(s.Member) < a.cfg.Size && a.group[s.Member].session != nil {
		m := &a.group[s.Member]
		if outsider = s.Generation < m.session.Generation; s.Generation > m.session.Generation {
			a.evict(m)
		}
	}
	if outsider {
		a.outsiders = append(a.outsiders, s)
	}
	return outsider
}

func (a *Acceptor) outsiderLeft(p Peer) {
	a.outsiders = slices.DeleteFunc(a.outsiders, func(s *session) bool { return s.peer == p })
}

func (a *Acceptor) fromOutsider(from Peer, m Message) {
	i := slices.IndexFunc(a.outsiders, func(s *session) bool { return s.peer == from })
	if i < 0 || a.layout.Replaced(a.outsiders[i].Identity) {
		return
	}
	switch m := m.(type) {
	case Layout:
		a.onLayout(m)
	case Bequest:
		a.onBequest(from, m)
	case Fetch:
		if list, ok := a.list(m.Epoch); ok {
			a.net.Send(from, Closed{m.Epoch, list})
		}
	case Closed:
		if a.inherited(m.Epoch.Series) {
			a.onClosed(m)
		}
	case Receipt:
		a.onReceipt(a.outsiders[i].Identity, m)
	}
}

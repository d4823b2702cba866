// Progress: a mistake in this file can only cost time.

package participant

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Once a process has posted that it serves, every store must have its mark. So a backup that got that far would cost its
// original an operator's word, although it was never given any work. A newcomer therefore goes on asking until every
// group has shown it its commits, and none is in doubt. It applies saved outcomes meanwhile, so only a ballot that needs its veto has to wait.
// The acceptors send it an inquiry once that is overdue, and it then takes over without the rest of its check.
//
// Lists from partial disks will do for this. One bad disk must not keep a service from giving the results of its commits.

type newcomer struct {
	staysAsking bool
	neededBy    []protocol.GroupID
}

// noteNeeded follows an inquiry or a question that the process may not answer yet.
func (s *sharing) noteNeeded(g protocol.GroupID) {
	if !s.veteran && !slices.Contains(s.neededBy, g) {
		s.neededBy, s.changed = append(s.neededBy, g), true
	}
}

// mayTakeOver is also true of one that has a verdict, or has served before, since it displaces nobody who could be right.
func (p *Participant) mayTakeOver(view identity.View) bool {
	s := p.sharing
	switch {
	case s.veteran, view.Own.State != protocol.Asking:
		return true
	case slices.ContainsFunc(s.neededBy, func(g protocol.GroupID) bool { return p.majorityOf(g, s.hasListed) }):
		return true
	case slices.ContainsFunc(p.Online, func(a protocol.AcceptorID) bool { return p.ContactOf(a).Earlier }):
		return true // that acceptor would never say that it needs us
	}
	return p.everyGroupHas(s.hasListed) && !s.doubtsAVote()
}

// reviewNewcomer comes before each step towards work.
func (p *Participant) reviewNewcomer(view identity.View) {
	s := p.sharing
	was := s.staysAsking
	if s.staysAsking = s.own.State == protocol.Asking && !p.mayTakeOver(view); s.staysAsking && !was {
		s.explainAt = p.Now + checkWait
	}
}

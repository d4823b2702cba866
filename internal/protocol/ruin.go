package protocol

// The epochs that were open when a series lost a majority of its disks can never close, and nothing
// may be guessed about them. But the group has a future: its machines must still be replaced, and one
// day it must retire. So the members note that the series is ruined, and stop counting those epochs
// as work that is left to do. An heir takes them as epochs whose lists are missing, and so never
// answers for them, and never drops them.
//
// The mark decides nothing. It is saved and gossiped only because a member that restarts cannot see
// whose disks were lost until it has heard from them, and one of them may be the machine to replace.

// noteRuin is a chore. A boot that died before a series opened looks lost in it too, until we hear
// from the next one. The mark is for good, so it counts only boots that have spoken of the series.
func (a *Acceptor) noteRuin(s *series) {
	if s.Ruined || !s.changing() || !a.joined() {
		return
	}
	var lost members
	for i := range Member(a.cfg.Size) {
		if a.lost(i, s) && (i == a.cfg.Self || s.gossipedBy[i] == a.group[i].Boot) {
			lost.add(i)
		}
	}
	if a.isMajority(lost) && len(s.listless()) > 0 {
		a.markRuined(s)
	}
}

func (a *Acceptor) markRuined(s *series) {
	s.Ruined = true
	a.log(s.record())
}

// listless is the epochs of which no member is known to have a list.
func (s *series) listless() Ranges {
	epochs := s.unclosed().plus(s.Missing)
	for _, theirs := range s.held {
		epochs = epochs.minus(theirs)
	}
	return epochs
}

// lostEpochs is those whose outcomes were lost with a majority of the disks.
func (s *series) lostEpochs() Ranges {
	if !s.Ruined {
		return nil
	}
	return s.listless()
}

// closable is the epochs that have yet to close here, and can.
func (s *series) closable() Ranges { return s.unclosed().minus(s.lostEpochs()) }

// inDoubtInRuins counts the transactions in a ruined series that somebody is asking about. They hold
// up a retirement, since their own group may yet decide them with their participants, or at least
// show them to the operator. An heir can do neither.
func (s *series) inDoubtInRuins() (n int) {
	if s.Ruined {
		for _, e := range s.open {
			n += len(e.coordinations)
		}
	}
	return n
}

// inheritedInRuins reports whether we answer for a retired group that could not tell a series' outcomes.
func (a *Acceptor) inheritedInRuins(id SeriesID) bool {
	s := a.series[id]
	return a.layout.Successor(id.Group(), Retired) == a.cfg.Group && (s == nil || s.Ruined)
}

// Safety: a mistake in this file can give a wrong answer.

package acceptor

import "github.com/keelwright/keelwright/internal/protocol"

// The epochs that were open when a series lost a majority of its disks can never close, and nothing
// may be guessed about them. But the group has a future: its machines must still be replaced, and one
// day it must retire. So the members note that the series is unrecoverable, and stop counting those epochs
// as work that is left to do. A successor takes them as epochs whose lists are missing, and so never
// answers for them, and never drops them.
//
// The mark decides nothing. It is saved and gossiped only because a member that restarts cannot see
// whose disks were lost until it has heard from them, and one of them may be the machine to replace.

// noteUnrecoverable runs periodically. An incarnation that died before a series opened looks lost in it
// too, until we hear from the next one. The mark is for good, so it counts only incarnations that have
// spoken of the series.
func (lg *ledger) noteUnrecoverable(s *series) {
	if s.Unrecoverable || !s.changing() || !lg.catchUp.joined() {
		return
	}
	var lost protocol.Members
	for i := range protocol.Member(lg.cfg.Size) {
		if lg.peers.lost(i, s) && (i == lg.cfg.Self || s.gossipedBy[i] == lg.peers.members[i].Incarnation) {
			lost.Add(i)
		}
	}
	if 2*lost.Count() >= lg.cfg.Size && len(s.withoutList()) > 0 {
		lg.markUnrecoverable(s)
	}
}

func (lg *ledger) markUnrecoverable(s *series) {
	s.Unrecoverable = true
	lg.log.append(s.record())
}

// withoutList is the epochs of which no member is known to have a list.
func (s *series) withoutList() protocol.Ranges {
	epochs := s.unclosed().Plus(s.Missing)
	for _, theirs := range s.held {
		epochs = epochs.Minus(theirs)
	}
	return epochs
}

// lostEpochs is those whose outcomes were lost with a majority of the disks.
func (s *series) lostEpochs() protocol.Ranges {
	if !s.Unrecoverable {
		return nil
	}
	return s.withoutList()
}

// closable is the epochs that have yet to close here, and can.
func (s *series) closable() protocol.Ranges { return s.unclosed().Minus(s.lostEpochs()) }

// inDoubtInLostEpochs counts the transactions in an unrecoverable series that a service is asking about. They hold
// up a retirement, since their own group may yet decide them with their participants, or at least
// show them to the operator. A successor can do neither. A client's lookup does not count: it holds no lock, and may never be answered.
//
// A series that every disk has lost is never marked, since nobody knows its epochs, so it is judged by the disks.
func (lg *ledger) inDoubtInLostEpochs(s *series) (n int) {
	if s.Unrecoverable || s.Incarnations == nil && lg.peers.lostMajority(s) {
		for _, e := range s.open {
			for c := range e.coordinations.all() {
				// A store that holds a part has its roster. Without one, the question is about a part that the store lacks.
				held := len(c.Services()) > 0 || lg.now < c.enteredAt+maxHoldersSilence
				if held && lg.now < c.heldUntil || c.forced != protocol.Undecided {
					n++
				}
			}
		}
	}
	return n
}

// inheritedUnrecoverable reports whether we answer for a retired group, and no list of its epoch is left. Either
// that group had none, or every member of ours had saved it by the retirement, and has lost it since.
func (lg *ledger) inheritedUnrecoverable(e protocol.Epoch) bool {
	s := lg.series[e.Series]
	return lg.layout.Successor(e.Series.Group(), protocol.Retired) == lg.cfg.Group && (s == nil || s.Unrecoverable || s.withoutList().Has(e.Number))
}

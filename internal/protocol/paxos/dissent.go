package paxos

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A service may stop a ballot, but never overrule the acceptors.
//
// When a participant shows another outcome than the one that the acceptors accepted in the highest ballot, either an
// acceptor's disk is bad or the participant is wrong: its store was restored, or its credential lies. The two can look
// alike, so such a participant counts as one that has not answered, and the others must make a quorum without it.
//
// That is safe in both cases. If the stores are honest, leaving out an answer is no worse than losing it. If the
// acceptors' disks are whole, any majority of them is a quorum of plain Paxos, and we propose what that would.

// accepted is the value that the acceptors accepted in the highest ballot, or Undecided if they report none.
func (p *Proposer) accepted() protocol.Outcome {
	if p.best == nil {
		return protocol.Undecided
	}
	return p.best.Votes.Outcome()
}

// overrules reports whether a participant's register has another value than the acceptors, from a higher ballot.
// That takes a bad disk or a lie, since a participant is sent a proposal only once a majority has accepted it.
func (p *Proposer) overrules(r protocol.Register) bool {
	return p.best != nil && p.best.Ballot.Less(r.Accepted) && r.Outcome != p.accepted()
}

// dissenters has bit i set if the i-th participant's answer in phase 1 would overrule the acceptors.
func (p *Proposer) dissenters() (set uint64) {
	for _, r := range p.registers {
		if p.overrules(r.Register) {
			set |= 1 << r.participant
		}
	}
	return set
}

// splitInZero reports whether ballot 0 is the highest, and a veto has put an abort there beside the commit.
// Only a majority for one of them, or all the acceptors, can show which may have been told.
func (p *Proposer) splitInZero() bool {
	return p.accepted() == protocol.Committed && p.best.Ballot.IsZero() && p.abortInZero.proposal != nil
}

// disputed reports whether a veto or an applied commit contradicts the acceptors' answers.
func (p *Proposer) disputed() bool {
	return p.splitInZero() || p.accepted() == protocol.Committed && p.evidence.vetoed || p.accepted() == protocol.Aborted && p.evidence.appliedBy != ""
}

// ChosenInZero reports whether phase 1 is in dispute, though its answers show that ballot 0 chose the commit.
// unrestarted is the members that answered from the incarnation that the series names, in a group of the given size.
func (p *Proposer) ChosenInZero(unrestarted protocol.Members, size int) bool {
	return p.phase == Promising && (p.disputed() || p.dissenters() != 0) &&
		quorum.Answers{Size: size, Unrestarted: (p.commitInZero & unrestarted).Count()}.InBallotZero()
}

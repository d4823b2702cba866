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

// split reports whether the highest ballot has an abort beside its commit; see [outranks].
// Only a majority for one of them, or all the acceptors, can show which may have been told.
func (p *Proposer) split() bool { return p.accepted() == protocol.Committed && p.abortBy != 0 }

// disputed reports whether a veto or an applied commit contradicts the acceptors' answers.
func (p *Proposer) disputed() bool {
	return p.split() || p.accepted() == protocol.Committed && p.evidence.vetoed || p.accepted() == protocol.Aborted && p.evidence.appliedBy != ""
}

// ChosenInZero returns the proposal that the answers in phase 1 show to have been chosen in ballot 0, or nil. That needs
// no participant, and holds whatever one says. among sorts the answers of some members.
func (p *Proposer) ChosenInZero(among func(protocol.Members) quorum.Answers) *protocol.Proposal {
	switch {
	case p.phase != Promising || p.best == nil || !p.best.Ballot.IsZero():
	case p.accepted() == protocol.Committed && among(p.commitBy).InBallotZero():
		return p.best
	case among(p.abortBy).InBallotZero():
		return p.abort
	}
	return nil
}

package protocol

import (
	"slices"

	"github.com/keelwright/keelwright/internal/quorum"
)

// A proposer is what a leader knows of one transaction, and decides what it may propose. Its owner
// says when a phase begins, sends the requests, and counts the acceptors that answer.
type proposer struct {
	phase    phase
	services []string // the participants, once we know them
	prepared uint64   // bit i is set once services[i] is known to have prepared

	proposal Proposal  // our ballot, and from phase 2 on its values
	best     *Proposal // accepted in the highest ballot, among the acceptors' answers

	// The participants' share in a ballot.
	reported     uint64   // bit i is set once services[i] has answered in this phase
	bestReported Register // the highest proposal among those answers
	evidence     evidence
}

// An Answer is what a reply from an acceptor or a participant means for the current phase.
type Answer uint8

// The answers.
const (
	Ignored      Answer = iota // it answers an earlier question
	Counted                    // it may complete a quorum
	Outbid                     // its sender has promised a higher ballot
	Contradicted               // its sender has accepted the other value in ballot 0
)

// currentPhase is how far we have got.
func (p *proposer) currentPhase() phase { return p.phase }

// inBallot reports whether phase 1 or 2 is under way.
func (p *proposer) inBallot() bool { return p.phase == promising || p.phase == accepting }

// ownBallot is the ballot that we last took part in as leader.
func (p *proposer) ownBallot() Ballot { return p.proposal.Ballot }

// ownProposal is that ballot, and from phase 2 on its values.
func (p *proposer) ownProposal() Proposal { return p.proposal }

// knownServices returns the participants, or nil if we do not know them yet.
func (p *proposer) knownServices() []string { return p.services }

// setServices names the participants. The caller has checked them against the transaction's id.
func (p *proposer) setServices(services []string) {
	assert(len(services) <= MaxServices, "each participant has a bit")
	p.services = services
}

// preparedSet has bit i set once the i-th participant is known to have prepared.
func (p *proposer) preparedSet() uint64 { return p.prepared }

// notePrepared takes the i-th participant's vote of prepared.
func (p *proposer) notePrepared(i int) {
	assert(i < len(p.services), "only a participant votes")
	p.prepared |= 1 << i
}

// awaitVotes says that the participants are being asked to prepare.
func (p *proposer) awaitVotes() { p.phase = voting }

// standBy abandons the current phase.
func (p *proposer) standBy() { p.phase = yielding }

// beginProbe begins to ask the acceptors what they have accepted, with no ballot of our own.
func (p *proposer) beginProbe() { p.phase, p.reported, p.best = probing, 0, nil }

// beginPhase1 begins a ballot that has never been used.
func (p *proposer) beginPhase1(b Ballot) {
	assert(!b.IsZero(), "ballot 0 has no phase 1")
	p.phase, p.proposal, p.best = promising, Proposal{Ballot: b}, nil
	p.reported, p.bestReported = 0, Register{}
}

// beginPhase2 proposes the participants' final votes in ballot 0, or what [proposer.endPhase1] or
// [proposer.repeatable] has returned.
func (p *proposer) beginPhase2(proposal Proposal) {
	p.phase, p.proposal, p.reported = accepting, proposal, 0
}

// request is the message that the current phase sends to the acceptors.
func (p *proposer) request(id ID) Message {
	if p.phase == promising {
		return Phase1a{id, p.proposal.Ballot}
	}
	assert(p.phase == accepting, "a request belongs to a ballot")
	return Phase2a{id, p.proposal}
}

// onPhase1b takes an acceptor's state, during a probe or a ballot.
func (p *proposer) onPhase1b(m Phase1b) Answer {
	assert(p.phase == probing || p.inBallot(), "an answer follows a question")
	if len(p.services) == 0 && m.Accepted != nil {
		p.services = m.Accepted.Votes.Services
	}
	switch ballot := p.proposal.Ballot; {
	case p.phase == probing:
	case ballot.Less(m.Promised):
		return Outbid
	case p.phase == accepting && ballot.IsZero() && m.Accepted != nil && m.Accepted.Votes.Outcome() != p.proposal.Votes.Outcome():
		return Contradicted
	case p.phase == accepting, m.Promised != ballot:
		return Ignored
	}
	if m.Accepted != nil && outranks(m.Accepted, p.best) {
		p.best = m.Accepted
	}
	return Counted
}

// foundNothing reports whether phase 1 is under way, and no acceptor has reported a value.
func (p *proposer) foundNothing() bool { return p.phase == promising && p.best == nil }

// conclude takes the acceptors that have answered in this phase, and adds the participants. If they
// are a quorum it returns the value that may be proposed after phase 1, or that is chosen after
// phase 2. Otherwise it returns Undecided.
//
// With needAll, phase 1 does not make do with the acceptors, and waits for every participant.
func (p *proposer) conclude(answers quorum.Answers, needAll bool) (Outcome, quorum.Answers) {
	assert(p.inBallot(), "a quorum belongs to a ballot")
	value := p.proposal.Votes.Outcome()
	if p.phase == promising {
		value = p.safeValue(answers.Wide() && !needAll)
	}
	answers.Participants = p.participants(value)
	isQuorum := answers.InHigherBallot()
	if p.proposal.Ballot.IsZero() {
		isQuorum = answers.InBallotZero()
	} else if needAll {
		isQuorum = answers.Participants == quorum.All
	}
	if !isQuorum {
		return Undecided, answers
	}
	return value, answers
}

// adopts reports whether a value is the one that the acceptors accepted in the highest ballot.
func (p *proposer) adopts(value Outcome) bool {
	return p.best != nil && p.best.Votes.Outcome() == value
}

// endPhase1 returns the proposal for the value that [proposer.conclude] has found. why is the reason
// to give for an abort of our own.
//
// It reports false for a commit that came from a list which may not have been chosen, if we cannot
// name its services. The list that is chosen could then leave them out.
func (p *proposer) endPhase1(value Outcome, why Why) (_ Proposal, ok bool) {
	assert(p.phase == promising, "phase 1 ends once")
	assert(value == Aborted || p.adopts(value) || p.allPrepared(), "a commit rests on every vote, or on an earlier ballot")
	if value == Committed && len(p.services) == 0 && !p.evidence.exists() {
		return Proposal{}, false
	}
	votes := p.votes(why)
	if p.adopts(value) {
		votes = p.best.Votes
		votes.Services = p.services
	}
	p.evidence.forgottenFirst = p.evidence.forgotten
	return Proposal{p.proposal.Ballot, votes.with(value)}, true
}

// repeatable returns the highest proposal that a probe has found, if another leader may repeat it.
// As in [proposer.endPhase1], a commit must name its services.
func (p *proposer) repeatable() (_ Proposal, ok bool) {
	if p.best == nil || p.evidence.exists() || p.best.Votes.Outcome() == Committed && len(p.services) == 0 {
		return Proposal{}, false
	}
	proposal := *p.best
	proposal.Votes.Services = p.services
	return proposal, true
}

// inquiry is what the current phase asks the participants to raise their registers to.
func (p *proposer) inquiry() Register {
	raise := Register{Promised: p.proposal.Ballot}
	if p.phase == accepting {
		raise.Accepted, raise.Outcome = p.proposal.Ballot, p.proposal.Votes.Outcome()
	}
	return raise
}

// hasReported reports whether the i-th participant has answered in this phase.
func (p *proposer) hasReported(i int) bool { return p.reported&(1<<i) != 0 }

// hasEvidence reports whether any participant has shown how the transaction must end.
func (p *proposer) hasEvidence() bool { return p.evidence.exists() }

// firstApplied is a participant that has said that it applied its part, or "" if none has.
func (p *proposer) firstApplied() string { return p.evidence.appliedBy }

// restsOn reports whether any evidence came from a credential whose key matches.
func (p *proposer) restsOn(match func(key string) bool) bool {
	return slices.ContainsFunc(p.evidence.witnesses, match)
}

// discardEvidence forgets what the participants have shown, and abandons the phase that may rest on it.
func (p *proposer) discardEvidence() { p.phase, p.evidence = yielding, evidence{} }

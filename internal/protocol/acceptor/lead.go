// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// The leader is the paper's leader. It runs ballots until a quorum has accepted an outcome. This file has phase 2, which is
// all that ballot 0 needs, and recover.go has phase 1.
type leader struct {
	*env
	underWay  *underWay
	inquirer  *inquirer
	announcer *announcer
	forcer    *forcer
	takeover  *takeover
	ledger    *ledger
	peers     *peers
	admission *admission

	runs       [4]unsentRun // see runs.go
	unsentRuns int
}

// beginPhase starts counting and timing the acceptors' answers anew.
func (ld *leader) beginPhase(c *coordination) {
	c.tally, c.askedAt, c.unknownSeries, c.refusedBy = ld.peers.newTally(), ld.now, false, 0
}

// propose begins phase 2.
func (ld *leader) propose(c *coordination, p protocol.Proposal) {
	protocol.Assert(!ld.even() || paxos.IsFor(p.Ballot, p.Votes.Outcome()), "in an even group a ballot has one value")
	c.BeginPhase2(p)
	ld.beginPhase(c)
	ld.request(c)
}

// request sends a phase's request. The participants are asked only if the acceptors alone are unlikely to make a quorum soon.
func (ld *leader) request(c *coordination) {
	ld.peers.broadcast(c.Request(c.id), 0)
	if !c.Ballot().IsZero() && (c.inquiring || c.hurried || !ld.peers.canGoWide(c.epoch.series) || ld.takeover.talking() != ld.peers.reachableMembers()) {
		ld.inquirer.inquire(c)
	}
	ld.underWay.Set(c, ld.now+ld.takeover.overdue(flow.RetryInterval))
}

func (ld *leader) onPhase2b(from protocol.Member, m protocol.Phase2b) {
	c := ld.underWay.find(m.ID)
	if c == nil || c.Phase() != paxos.Accepting || m.Ballot != c.Ballot() || m.Aborted != (c.Proposal().Votes.Outcome() == protocol.Aborted) {
		return
	}
	if !ld.even() { // in an even group a new disk counts only in a series that names it
		c.unknownSeries = c.unknownSeries || m.UnknownSeries
	}
	hadMajority := ld.peers.isMajority(c.tally.Heard())
	if ld.answered(c, from); c.inquiring && !hadMajority {
		ld.inquirer.inquire(c) // which waits for a majority
	}
	ld.advance(c)
}

// answered counts a member's answer in the current phase, and times the one that makes a majority.
func (ld *leader) answered(c *coordination, from protocol.Member) {
	m := &ld.peers.members[from]
	m.answeredAt, m.answeredUpTo = ld.now, max(m.answeredUpTo, c.askedAt)
	m.lag = ld.takeover.lagSince(c.askedAt)
	before := ld.peers.isMajority(c.tally.Heard())
	ld.peers.count(&c.tally, c.epoch.series, from)
	if !before && ld.peers.isMajority(c.tally.Heard()) {
		ld.takeover.noteLag(c.askedAt)
		ld.admission.limit.Answered(ld.now, c.enteredAt, ld.now-ld.admission.timedFrom(c))
	}
}

// advance moves on from phase 1 or 2 if a quorum has answered.
func (ld *leader) advance(c *coordination) {
	if c.Ballot() == forcedBallot {
		ld.forcer.advanceForce(c)
		return
	}
	among := func(set protocol.Members) quorum.Answers { return ld.peers.answers(c.tally.Among(set), c.epoch.series) }
	if p := c.ChosenInZero(among); p != nil {
		ld.announcer.announce(c, p.Votes.Outcome(), p.Votes.Why)
		return
	}
	answers := ld.peers.answers(c.tally, c.epoch.series)
	answers.UnknownSeries = answers.UnknownSeries || c.unknownSeries
	// See unrecorded.go.
	unknown := c.FoundNothing() && answers.Wide()
	mayBeLost := unknown && (answers.Unvouched() || ld.peers.majorityRestarted(c.epoch.series))
	if mayBeLost && c.first == "" {
		c.first = ld.peers.tagged[c.id.FirstService()] // whoever is asking: it would abort otherwise
	}
	inDoubt := mayBeLost && len(c.askableServices()) > 0
	value, answers := c.Conclude(answers, inDoubt && ld.inquirer.awaitsReports(c))
	if value == protocol.Undecided {
		return
	}
	if !c.Ballot().IsZero() {
		ld.stats.countQuorum(answers)
	}
	if c.Phase() == paxos.Promising {
		doubtful := mayBeLost || unknown && ld.peers.presumesAborts(c.epoch.series)
		presumed := doubtful && value == protocol.Aborted && !c.Vetoed()
		if presumed && c.vouchers.goesOn(ld.peers, c.tally, c.epoch.series) {
			return
		}
		ld.proposeValue(c, value, presumed)
		c.unrecorded = inDoubt && !presumed && c.AppliedBy() != ""
		return
	}
	if c.unrecorded && value == protocol.Committed {
		ld.noteUnrecorded(Unrecorded{ID: c.id, Outcome: value, AppliedBy: c.AppliedBy()}) // our ballot held, so no rival's came first
	}
	ld.announcer.announce(c, value, c.Proposal().Votes.Why)
}

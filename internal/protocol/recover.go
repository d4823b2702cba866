package protocol

import "time"

// Ballots above 0 are for aborting: after a "no", at the vote deadline, or when somebody asks
// about a transaction that nobody is driving. Two acceptors that both run ballots can preempt
// each other for ever, so one that did not hear the "no" itself looks before it leaps:
//
//	probing --a rival is driving, or a resubmission may come--> yielding --> probing ...
//	   |----the highest ballot has a value: help it along-----> accepting
//	   '----otherwise-----------------------------------------> promising --> accepting
//
// None of that is needed for safety, which is the usual rule in [Acceptor.proposeSafeValue].

// recovery is the part of a coordination that a quiet transaction never uses.
type recovery struct {
	highest      Ballot    // the highest ballot seen or used
	best         *Proposal // accepted in the highest ballot, among this phase's replies
	rival        bool      // one of this phase's replies came from somebody driving
	patientUntil Time      // rivals are left alone until then
	outbidAt     Time      // when we last heard of a higher ballot
	graceUntil   Time      // a resubmission is awaited until then
	waits        uint8
}

const (
	// resubmitGrace is how long an orphan waits for its client to turn up with the payloads, beyond
	// a few round trips. Each rank waits as much again, so that the first runs its ballot alone.
	resubmitGrace = 40 * time.Millisecond

	// rivalPatience is how long a rival may take over its ballot.
	rivalPatience = 500 * time.Millisecond

	// maxCoordinations bounds recoveries too. Those who are ignored ask again.
	maxCoordinations = 1 << 16
)

// awaitsSubmit reports whether the payloads would still be of use.
func (c *coordination) awaitsSubmit() bool { return len(c.parts) == 0 && !c.driving() }

// tell sends the outcome if we know it.
func (a *Acceptor) tell(to *session, id ID) bool {
	d := Decision{ID: id, Outcome: Expired}
	// A list is kept past retention only for the participants that have not applied it.
	if s := a.series[id.Epoch.Series]; to.Role != RoleClient || s == nil || id.Epoch.Number >= s.Expired {
		d.Outcome, d.Why = a.outcome(id)
	}
	if d.Outcome == Undecided {
		return false
	}
	a.net.Send(to.peer, d)
	return true
}

func (a *Acceptor) onAsk(from *session, id ID) {
	if a.tell(from, id) {
		return
	}
	c := a.coordination(id)
	if c == nil {
		e := a.openEpoch(id.Epoch)
		if e == nil || a.coordinations.Len() >= maxCoordinations {
			return
		}
		if from.Role == RoleClient && a.ruined(e.series) {
			return // it would never end, and only a participant has a lock to show to the operator
		}
		c = a.newCoordination(e, id)
		c.graceUntil = a.now + 4*a.roundTrip() + resubmitGrace*time.Duration(1+a.rank(id.Epoch.Series))
		a.probe(c)
	}
	c.watch(from.peer)
}

// probe asks every acceptor for its state, with a ballot that promises nothing.
func (a *Acceptor) probe(c *coordination) {
	if c.patientUntil == 0 {
		c.patientUntil = a.now + a.cfg.VoteDeadline + rivalPatience
	}
	c.begin(probing, a.now)
	c.best, c.rival = nil, false
	a.broadcast(Phase1a{ID: c.id}, ^a.reachableMembers())
	a.coordinations.set(c, a.now+2*a.roundTrip()+a.backOff(c))
}

func (a *Acceptor) onPhase1b(from Member, m Phase1b) {
	c := a.coordination(m.ID)
	if c == nil || c.phase == voting || c.phase == yielding {
		return
	}
	if c.highest.Less(m.Promised) {
		c.highest, c.outbidAt = m.Promised, a.now
	}
	switch {
	case m.Sealed:
		a.stats.MetSeal++
		a.hasten(c.epoch)
		a.yield(c, a.now+a.backOff(c))
		return
	case c.phase != probing && c.proposal.Ballot.Less(m.Promised):
		a.stats.Preempted++
		c.patientUntil = a.now + rivalPatience
		a.yield(c, a.now+a.jitter(a.backOff(c)))
		return
	case c.phase == accepting, c.phase == promising && m.Promised != c.proposal.Ballot:
		return // an answer to an earlier question
	}
	if m.Accepted != nil && (c.best == nil || c.best.Ballot.Less(m.Accepted.Ballot)) {
		c.best = m.Accepted
	}
	c.rival = c.rival || m.Driving && from != a.cfg.Self
	a.answered(c, from)
	if c.phase == promising {
		a.advance(c)
	} else if a.reachableMembers()&^c.tally.heard == 0 {
		a.concludeProbe(c)
	}
}

func (a *Acceptor) concludeProbe(c *coordination) {
	switch {
	case !a.isMajority(c.tally.heard) && c.due <= a.now:
		// Keep what has come in: on slow disks every answer takes longer than our timer.
		a.broadcast(Phase1a{ID: c.id}, a.noUseAsking(c))
		a.coordinations.set(c, a.now+a.backOff(c))
	case !a.isMajority(c.tally.heard):
	case a.rivalNeedsTime(c):
		a.stats.Yielded++
		a.yield(c, a.now+a.backOff(c))
	case c.best != nil && c.best.Ballot == c.highest:
		// A ballot has only one value, so anybody may repeat its Phase2a.
		a.stats.Helped++
		a.propose(c, *c.best)
	case c.rival && a.now < c.patientUntil:
		a.stats.Yielded++
		a.yield(c, a.now+a.backOff(c))
	case len(c.parts) == 0 && a.now < c.graceUntil:
		a.yield(c, c.graceUntil)
	default:
		a.beginBallot(c)
	}
}

func (a *Acceptor) yield(c *coordination, until Time) {
	c.phase = yielding
	a.coordinations.set(c, until)
}

// abort gives up on the votes. The transaction may still commit, if another coordinator got them.
func (a *Acceptor) abort(c *coordination, why Why) {
	c.why = why
	if c.epoch.promised(c.id.Digest).IsZero() {
		a.beginBallot(c)
	} else {
		a.probe(c) // somebody is already at it
	}
}

// beginBallot begins phase 1.
func (a *Acceptor) beginBallot(c *coordination) {
	a.stats.Ballots++
	if a.cfg.OnBallot != nil {
		a.cfg.OnBallot(c.id)
	}
	c.highest = Ballot{c.highest.Round + 1, a.disk.boot}
	c.begin(promising, a.now)
	c.proposal, c.best = Proposal{Ballot: c.highest}, nil
	a.broadcast(Phase1a{c.id, c.highest}, 0)
	a.coordinations.set(c, a.now+a.overdue(retryInterval))
}

// proposeSafeValue ends phase 1. If anything was chosen in a lower ballot, a member of our
// quorum accepted it, and every proposal since has repeated it: so the highest one reported is
// that value. Only if none is reported are the instances free.
func (a *Acceptor) proposeSafeValue(c *coordination) {
	votes := c.votes()
	if c.best != nil {
		a.stats.Adopted++
		votes = c.best.Votes
	}
	a.propose(c, Proposal{c.proposal.Ballot, votes})
}

// jitter returns between half of d and all of it.
func (a *Acceptor) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(a.cfg.Rand.Int64N(int64(d/2)+1))
}

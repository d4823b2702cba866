package protocol

import (
	"slices"
	"time"
)

// A higher ballot begins at the vote deadline, after a "no" that is not final, when somebody asks
// about a transaction that nobody is driving, or when ballot 0 cannot find a quorum. Two acceptors
// that both run ballots can preempt each other for ever, so one that may have a rival looks first:
//
//	probing --a rival is driving, or a resubmission may come--> yielding --> probing ...
//	   |----the highest ballot has a value: help it along-----> accepting
//	   '----otherwise-----------------------------------------> promising --> accepting
//
// None of that is needed for safety, which rests on packages paxos and quorum.

// recovery is the part of a coordination that a quiet transaction never uses.
type recovery struct {
	highest     Ballot // the highest ballot seen or used
	rival       bool   // one of this phase's replies came from somebody driving
	sealed      bool   // or from somebody who has begun to close the epoch
	sealedUntil Time   // that closing is left alone until then
	outbidAt    Time   // when we last heard of a higher ballot
	graceUntil  Time   // a resubmission is awaited until then
	waits       uint8
	forced      Outcome // by an operator; see operator.go

	// The participants' share in a ballot; see inquire.go.
	inquiring bool
	repeats   int // of an inquiry

	// After a majority has restarted; see unrecorded.go.
	reportsDue Time // a wide quorum waits for the participants until then
	unrecorded bool // the operator is to hear how our proposal ended
}

const (
	// resubmitGrace is how long an orphan waits for its client to turn up with the payloads, beyond
	// a few round trips. Each rank waits as much again, so that the first runs its ballot alone.
	resubmitGrace = 40 * time.Millisecond

	// rivalPatience is how long a rival may take over its ballot.
	rivalPatience = 500 * time.Millisecond

	// closingPatience is how long a transaction waits for the closing of its epoch to decide it.
	// Past the vote deadline it waits less, since it has little left of the 5 s that it may hold locks.
	closingPatience, leastClosingPatience = time.Second, 200 * time.Millisecond

	// unwantedAfter ends a recovery that nobody has asked about for so long. Whoever is waiting
	// asks some member every second, and each in turn.
	unwantedAfter = 6 * time.Second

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
	if d.Outcome == Aborted && to.Role == RoleParticipant && a.epoch(id.Epoch) == nil {
		a.noteAbortByList(id)
	}
	a.net.Send(to.peer, d)
	return true
}

func (a *Acceptor) onAsk(from *session, m Ask) {
	if !a.awaitRead(from, m) {
		a.answer(from, m)
	}
}

// answer tells the outcome, or else sees to it that the transaction gets one.
func (a *Acceptor) answer(from *session, m Ask) {
	if a.tell(from, m.ID) {
		return
	}
	c, services := a.coordination(m.ID), a.certify(from, m.ID, m.Roster)
	if c == nil {
		if c = a.admitRecovery(from, m.ID, services); c == nil {
			return
		}
		c.graceUntil = a.now + min(4*a.roundTrip(), maxGraceForTravel) + resubmitGrace*time.Duration(1+a.rank(m.ID.Epoch.Series))
		a.probe(c)
	}
	a.join(c, from, services)
	if from.Role == RoleParticipant && slices.ContainsFunc(c.knownServices(), from.has) {
		a.noteAge(c, m.Age)
	}
}

// certify returns the participants in a roster, if it is the transaction's and the sender's
// credential gives it a part in that.
func (a *Acceptor) certify(from *session, id ID, roster Roster) []string {
	services := roster.Services(id)
	forbidden := func(name string) bool { return from.LookupsOnly || len(from.Services) > 0 && !from.has(name) }
	if from.Role == RoleParticipant && !slices.ContainsFunc(services, from.has) || from.Role == RoleClient && slices.ContainsFunc(services, forbidden) {
		return nil
	}
	return services
}

// join adds somebody who waits for the outcome, and who may have told us the participants.
func (a *Acceptor) join(c *coordination, from *session, services []string) {
	c.watch(from.peer)
	c.wantedAt = a.now
	if len(c.knownServices()) == 0 {
		c.setServices(services)
	}
	if first := a.tagged[c.id.firstService()]; from.Role == RoleParticipant && from.has(first) || from.Role == RoleClient && (len(from.Services) == 0 || from.has(first)) {
		c.first = first
	}
}

// probe asks every acceptor for its state, with a ballot that promises nothing.
func (a *Acceptor) probe(c *coordination) {
	c.beginProbe()
	a.beginPhase(c)
	c.rival, c.sealed = false, false
	a.broadcast(Phase1a{ID: c.id}, ^a.reachableMembers())
	a.coordinations.set(c, a.now+2*a.roundTrip()+a.backOff(c))
}

func (a *Acceptor) onPhase1b(from Member, m Phase1b) {
	c := a.coordination(m.ID)
	if c == nil || c.currentPhase() == voting || c.currentPhase() == yielding {
		return
	}
	switch c.onPhase1b(m) {
	case Outbid:
		a.preempted(c, m.Promised)
	case Contradicted:
		a.leaveBallotZero(c)
	case Counted:
		c.sealed = c.sealed || m.Sealed
		c.rival = c.rival || m.Driving && from != a.cfg.Self
		a.answered(c, from)
		if c.currentPhase() == promising {
			a.advance(c)
		} else if a.noteBallot(c, m.Promised); a.reachableMembers()&^c.tally.heardFrom() == 0 {
			a.concludeProbe(c)
		}
	}
}

// outranks orders accepted proposals. Ballot 0 has two values only if a higher ballot has aborted
// the transaction, or if a service vetoed a part that it had lost, and then its commit came first.
func outranks(p, other *Proposal) bool {
	return other == nil || other.Ballot.Less(p.Ballot) || other.Ballot == p.Ballot && p.Votes.Outcome() == Committed
}

func (a *Acceptor) noteBallot(c *coordination, b Ballot) {
	if c.highest.Less(b) {
		c.highest, c.outbidAt = b, a.now
	}
}

// preempted leaves a rival time to finish a higher ballot.
func (a *Acceptor) preempted(c *coordination, by Ballot) {
	a.stats.Preempted++
	a.noteBallot(c, by)
	c.deadline = a.now
	a.yield(c, a.now+a.jitter(a.backOff(c)))
}

func (a *Acceptor) concludeProbe(c *coordination) {
	switch {
	case !a.isMajority(c.tally.heardFrom()) && c.dueAt() <= a.now:
		// Keep what has come in: on slow disks every answer takes longer than our timer.
		a.broadcast(Phase1a{ID: c.id}, a.noUseAsking(c))
		a.coordinations.set(c, a.now+a.backOff(c))
	case !a.isMajority(c.tally.heardFrom()):
	case c.sealed && a.leaveToClosing(c):
		a.stats.MetSeal++
		a.hasten(c.epoch)
		until := a.now + a.backOff(c)
		if a.now < c.sealedUntil {
			until = min(until, c.sealedUntil)
		}
		a.yield(c, until)
	case a.rivalNeedsTime(c):
		a.stats.Yielded++
		a.yield(c, a.now+a.backOff(c))
	case a.canHelp(c):
		a.stats.Helped++
		a.help(c)
	case c.rival && a.now < c.deadline+rivalPatience:
		a.stats.Yielded++
		a.yield(c, a.now+a.backOff(c))
		// If the next probe misses it, that is more likely a stall than its death.
		c.graceUntil = max(c.graceUntil, min(c.dueAt(), c.deadline)+rivalPatience)
	case len(c.parts) == 0 && a.now < c.graceUntil:
		a.yield(c, c.graceUntil)
	case (!a.hasStandIn(c) || c.lacksValue()) && !a.canGoWide(c.epoch.series):
		// Without the participants' help our ballot could not finish, and would only disturb one that can.
		a.stats.AwaitedWide++
		a.yield(c, a.now+a.backOff(c))
	default:
		a.beginBallot(c)
	}
}

// canHelp reports whether to repeat the Phase2a of the highest ballot. That saves a phase, but only
// if it is likely to find a quorum.
func (a *Acceptor) canHelp(c *coordination) bool {
	p, ok := c.repeatable()
	return ok && p.Ballot == c.highest && (!p.Ballot.IsZero() || p.Votes.Outcome() == Aborted || a.canDecideIn(c.epoch.series))
}

// help repeats a proposal that some acceptor has accepted, as anybody may.
func (a *Acceptor) help(c *coordination) {
	p, ok := c.repeatable()
	assert(ok, "only an accepted proposal is repeated")
	a.propose(c, p)
}

// leaveToClosing reports whether a transaction should wait for the closing of its epoch, rather
// than outbid it.
func (a *Acceptor) leaveToClosing(c *coordination) bool {
	if c.sealedUntil == 0 {
		c.sealedUntil = max(min(a.now+closingPatience, c.deadline), a.now+a.overdue(leastClosingPatience))
	}
	return !a.hasStandIn(c) || a.canGoWide(c.epoch.series) && a.now < c.sealedUntil
}

func (a *Acceptor) yield(c *coordination, until Time) {
	c.standBy()
	a.coordinations.set(c, until)
}

// abort gives up on the votes. The transaction may still commit, if another coordinator got them.
func (a *Acceptor) abort(c *coordination, why Why) {
	c.why = why
	a.leaveBallotZero(c)
}

func (a *Acceptor) leaveBallotZero(c *coordination) {
	c.deadline = a.now
	if c.epoch.promised(c.id.Digest).IsZero() {
		a.beginBallot(c)
	} else {
		a.probe(c) // somebody is already at it
	}
}

// beginBallot begins phase 1.
func (a *Acceptor) beginBallot(c *coordination) {
	if c.wasForced() || a.stage == Retired && c.epoch.series.Ruined { // where the heir may force it
		a.yield(c, a.now+a.backOff(c))
		return
	}
	a.stats.Ballots++
	if c.sealed {
		a.stats.ClosingsOutbid++
	}
	if a.cfg.OnBallot != nil {
		a.cfg.OnBallot(c.id)
	}
	// A ballot must never be used twice. So we promise it ourselves at once, where a later attempt of
	// ours will find it.
	c.highest = c.epoch.nextBallot(c.id.Digest, c.highest, a.disk.currentBoot())
	a.write(Phase1a{c.id, c.highest})
	c.beginPhase1(c.highest)
	a.beginPhase(c)
	a.request(c)
}

// proposeValue ends phase 1.
func (a *Acceptor) proposeValue(c *coordination, value Outcome) {
	if c.adopts(value) {
		a.stats.Adopted++
	}
	p, ok := c.endPhase1(value, c.why)
	if !ok {
		c.sealedUntil = 0 // the closing gets another turn
		a.yield(c, a.now+a.backOff(c))
		return
	}
	a.propose(c, p)
}

// jitter returns between half of d and all of it.
func (a *Acceptor) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(a.cfg.Rand.Int64N(int64(d/2)+1))
}

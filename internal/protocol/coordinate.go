package protocol

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/quorum"
)

// A coordination is our attempt to get one transaction decided. It lasts until we know the
// outcome, and nothing in it is durable: any other acceptor can start another.
type coordination struct {
	timer
	id       ID
	epoch    *epoch
	watchers []Peer // who is told the outcome
	wantedAt Time   // when one of them last asked
	first    string // the first participant, if the id is all that we have
	deadline Time   // for the votes, whoever is collecting them

	// Collecting votes. All empty if we were only asked about the transaction.
	parts    []part
	roster   Roster
	retries  uint8
	span     *Span
	stepped  *stepped // see relay.go
	deferred uint64   // bit i is set while parts[i] is not to be asked until the slow ones have voted
	why      Why      // the reason to give if we abort

	// Admission.
	payer     *account // the submitter's
	limited   bool     // it counts against the coordinator's limit
	bytes     int      // of its payloads
	enteredAt Time
	reservation

	// Paxos.
	proposer
	tally   tally
	askedAt Time // when the phase began
	recovery
}

// A phase is how far a leader has got.
type phase uint8

// The phases. Only the last two belong to a ballot.
const (
	voting    phase = iota // waiting for participants
	probing                // asking the acceptors how things stand, without disturbing anybody
	yielding               // letting a rival or a resubmission finish the job
	promising              // phase 1
	accepting              // phase 2
)

// A part is one participant of a transaction that we coordinate.
type part struct {
	Op
	service *service
	askedOn Peer // 0 until it is asked
	askedAt Time
	awaited bool // it counts against the service's limit
}

const (
	// retryInterval is how often a coordination looks for a session that has ended and taken a
	// request with it. Loss within a session is the link's business.
	retryInterval = 100 * time.Millisecond

	// minVoteTime is left to a transaction that reaches us with its deadline spent.
	minVoteTime = 500 * time.Millisecond

	// serviceWait is how long others hold their locks for a service that we cannot reach.
	serviceWait = 250 * time.Millisecond

	// Beyond maxWatchers, those who wait for an outcome hear it when they next ask.
	maxWatchers = 2 * MaxServices
)

// beginPhase starts counting and timing the acceptors' answers anew.
func (a *Acceptor) beginPhase(c *coordination) { c.tally, c.askedAt = a.newTally(), a.now }

// driving reports whether we are collecting votes or running a ballot.
func (p *proposer) driving() bool { return p.phase != probing && p.phase != yielding }

func (p *proposer) everyService() uint64 { return 1<<len(p.services) - 1 }

// allPrepared reports whether every participant is known to hold its part, or to have applied it.
func (p *proposer) allPrepared() bool {
	return len(p.services) > 0 && p.prepared == p.everyService()
}

func (c *coordination) watch(p Peer) {
	if len(c.watchers) < maxWatchers && !slices.Contains(c.watchers, p) {
		c.watchers = append(c.watchers, p)
	}
}

func (a *Acceptor) coordination(id ID) *coordination {
	if e := a.epoch(id.Epoch); e != nil {
		return e.coordinations[id.Digest]
	}
	return nil
}

func (a *Acceptor) newCoordination(e *epoch, id ID) *coordination {
	c := &coordination{id: id, epoch: e, enteredAt: a.now, wantedAt: a.now, deadline: a.now + a.cfg.VoteDeadline, watchers: make([]Peer, 0, 10)}
	e.coordinations[id.Digest] = c
	return c
}

func (a *Acceptor) onSubmit(from *session, m Submit) {
	c, roster := a.coordination(m.ID), m.Roster()
	if c != nil && !c.awaitsSubmit() {
		a.join(c, from, a.certify(from, m.ID, roster))
		return
	}
	parts, refusal := a.validate(from, m, roster)
	if refusal == nil {
		refusal = a.admit(from, m, parts)
	}
	switch {
	case refusal != nil && !m.Again && c == nil:
		a.stats.Refused++
		a.measureRefusal(refusal.Why)
		a.net.Send(from.peer, *refusal)
		return
	case refusal != nil:
		// Another copy may be committing through another acceptor, so we cannot say that nothing
		// will happen. We can only see to it that the transaction gets an outcome.
		a.onAsk(from, Ask{ID: m.ID, Roster: roster})
		if c = a.coordination(m.ID); c != nil && len(c.parts) == 0 {
			c.why = refusal.Why
		}
		return
	case a.tell(from, m.ID):
		return
	case c == nil:
		c = a.newCoordination(a.openEpoch(m.ID.Epoch), m.ID)
	default:
		a.stats.Resumed++
	}
	c.watch(from.peer)
	c.parts, c.roster, c.bytes, c.retries, c.span = parts, roster, m.payloadBytes(), m.Retries, m.Span
	c.stepped = newStepped(from, m)
	services := make([]string, len(parts))
	for i, p := range parts {
		services[i] = p.Service
	}
	c.setServices(services)
	a.enter(c, from)
	c.deadline = max(c.deadline, a.now+min(a.cfg.VoteDeadline, minVoteTime))
	a.noteAge(c, m.Age)
	if !c.highest.IsZero() || c.epoch.knows(m.ID.Digest) {
		a.probe(c) // the voting is over
		return
	}
	c.awaitVotes()
	a.collectVotes(c)
}

// noteAge counts the time that somebody has already waited against the vote deadline. A client's
// wait begins again with each call, so it is the participants' that keeps the deadline still.
func (a *Acceptor) noteAge(c *coordination, age time.Duration) {
	deadline := max(a.now+a.cfg.VoteDeadline-age, c.enteredAt+minVoteTime, a.now)
	c.deadline = min(c.deadline, deadline)
}

// collectVotes asks each participant that has no request outstanding on a live session, and
// gives up on a vote that will not come in time.
func (a *Acceptor) collectVotes(c *coordination) {
	for i := range c.parts {
		p := &c.parts[i]
		if (c.preparedSet()|c.deferred)&(1<<i) != 0 {
			continue
		}
		if a.now >= c.deadline {
			a.abort(c, Why{Cause: Timeout, Service: p.Service})
			return
		}
		if asked := a.sessions[p.askedOn]; asked != nil && !asked.suspect {
			continue
		}
		m, s := a.prepareFor(c, i)
		if s == nil {
			if p.service.awayFor(a.now) >= serviceWait {
				a.abort(c, Why{Cause: Unreachable, Service: p.Service})
				return
			}
		} else if s.peer != p.askedOn {
			if !p.awaited {
				p.awaited, p.askedAt = true, a.now
				p.service.begin(a.now)
			}
			p.askedOn = s.peer
			c.watch(s.peer)
			a.net.Send(s.peer, m)
		}
	}
	a.coordinations.set(c, min(c.deadline, a.now+retryInterval))
}

func (a *Acceptor) onVote(from *session, m Vote) {
	c := a.coordination(m.ID)
	i := -1
	if c != nil {
		i = slices.IndexFunc(c.parts, func(p part) bool { return p.Service == m.Service })
	}
	// A late vote means that a lock was taken after the outcome went by, so it needs the outcome
	// again. And a service votes only as itself.
	if i < 0 || !slices.Contains(c.parts[i].service.sessions, from) {
		if slices.Contains(from.Services, m.Service) {
			a.onAsk(from, Ask{ID: m.ID, Age: m.Age})
		} else {
			a.misconduct.Impersonations++
		}
		return
	}
	a.noteAge(c, m.Age)
	if m.Prepared {
		c.notePrepared(i)
	}
	if m.Result != "" && c.stepped != nil {
		c.stepped.results.Values[i] = m.Result
	}
	if p := &c.parts[i]; p.awaited {
		// A "no" is often quick where a "yes" would not be, and says little about the service.
		if p.awaited = false; m.Prepared {
			p.service.answered(a.now, a.now-p.askedAt)
			p.service.measureVote(a.now - p.askedAt)
		} else {
			p.service.abandon(a.now, false)
		}
	}
	switch {
	case c.currentPhase() != voting:
	case m.Vetoed:
		c.why = Why{m.Cause, m.Service, m.Reason}
		a.propose(c, Proposal{Votes: c.votes(c.why).with(Aborted)})
	case !m.Prepared:
		a.abort(c, Why{m.Cause, m.Service, m.Reason})
	case c.allPrepared():
		a.propose(c, Proposal{Votes: c.votes(c.why)})
	case c.preparedSet()|c.deferred == 1<<len(c.parts)-1:
		c.deferred = 0
		a.collectVotes(c)
	}
}

// votes gives each instance the value that we would propose if it were free.
func (p *proposer) votes(why Why) Votes {
	v := Votes{Services: p.services}
	if !p.allPrepared() {
		v.Aborted, v.Why = ^p.prepared, why
	}
	return v
}

// propose begins phase 2.
func (a *Acceptor) propose(c *coordination, p Proposal) {
	c.beginPhase2(p)
	a.beginPhase(c)
	a.request(c)
}

// request sends a phase's request. Participants are troubled only if the acceptors will not do.
func (a *Acceptor) request(c *coordination) {
	a.broadcast(c.request(c.id), 0)
	if !c.ownBallot().IsZero() && (c.inquiring || !a.canGoWide(c.epoch.series)) {
		a.inquire(c)
	}
	a.coordinations.set(c, a.now+a.overdue(retryInterval))
}

func (a *Acceptor) onPhase2b(from Member, m Phase2b) {
	c := a.coordination(m.ID)
	if c == nil || c.currentPhase() != accepting || m.Ballot != c.ownBallot() {
		return
	}
	a.answered(c, from)
	a.advance(c)
}

// advance moves on from phase 1 or 2 if a quorum has answered.
func (a *Acceptor) advance(c *coordination) {
	if c.ownBallot() == forcedBallot {
		a.advanceForce(c)
		return
	}
	answers := a.answers(c.tally, c.epoch.series)
	// See unrecorded.go.
	inDoubt := c.foundNothing() && answers.Wide() && len(c.standIns()) > 0 && a.majorityRestarted(c.epoch.series)
	value, answers := c.conclude(answers, inDoubt && a.awaitsReports(c))
	if value == Undecided {
		return
	}
	if !c.ownBallot().IsZero() {
		a.stats.countQuorum(answers)
	}
	if c.currentPhase() == promising {
		a.proposeValue(c, value)
		c.unrecorded = inDoubt && (c.firstApplied() != "" || value == Aborted && answers.Participants != quorum.All)
		return
	}
	if c.unrecorded && value == Committed {
		a.noteUnrecorded(Unrecorded{c.id, value, c.firstApplied()}) // our ballot held, so no rival's came first
	}
	a.decide(c, value, c.ownProposal().Votes.Why)
}

// decide ends a coordination with an outcome that is saved.
func (a *Acceptor) decide(c *coordination, outcome Outcome, why Why) {
	switch outcome {
	case Committed:
		a.stats.Committed++
	case Aborted:
		a.stats.Aborted++
		if c.unrecorded || c.firstApplied() != "" {
			a.noteUnrecorded(Unrecorded{c.id, outcome, c.firstApplied()})
		}
	}
	a.measureDecision(c, outcome, why)
	if outcome != Expired {
		c.epoch.learn(c.id.Digest, outcome, why)
	}
	a.end(c)
	var decision Message = Decision{ID: c.id, Outcome: outcome, Why: why}
	for _, p := range c.watchers {
		if s := c.stepped; s != nil && p == s.submitter && outcome == Committed {
			a.net.Send(p, Decision{ID: c.id, Outcome: outcome, Results: &s.results})
		} else {
			a.net.Send(p, decision)
		}
	}
}

func (a *Acceptor) end(c *coordination) {
	delete(c.epoch.coordinations, c.id.Digest)
	a.coordinations.cancel(c)
	a.leave(c)
}

// wakeCoordination repeats the current step. Silence never earns a new ballot: the acceptors
// may just be slow, and a new ballot would only give them more to write.
func (a *Acceptor) wakeCoordination(c *coordination) {
	switch {
	case len(c.parts) == 0 && a.now-c.wantedAt >= unwantedAfter:
		a.end(c)
	case c.currentPhase() == voting:
		a.collectVotes(c)
	case c.restsOn(a.revoked) && c.forced == Undecided:
		// What it said may be a lie that no answer can fit. We start again, as a new coordinator would.
		c.discardEvidence()
		a.probe(c)
	case c.currentPhase() == probing:
		a.concludeProbe(c)
	case c.currentPhase() == yielding:
		a.probe(c)
	case c.ownBallot().IsZero() && a.isMajority(c.tally.heardFrom()):
		// One of that majority has restarted, and only a higher ballot can call on the participants.
		a.leaveBallotZero(c)
	case a.isMajority(c.tally.heardFrom()) && c.outdated():
		a.yield(c, a.now+a.backOff(c))
	case c.tally.void(&c.epoch.series.Series) != 0 && c.inquiring:
		a.beginBallot(c)
	default:
		a.broadcast(c.request(c.id), a.noUseAsking(c))
		if a.isMajority(c.tally.heardFrom()) {
			a.inquire(c)
			a.makeRoom(c)
		}
		a.coordinations.set(c, a.now+a.backOff(c))
		if c.currentPhase() == promising && c.reportsDue != 0 {
			a.advance(c)
		}
	}
}

// retrySoon follows a change in the group, so that no back-off earned earlier delays a decision.
func (a *Acceptor) retrySoon() {
	for _, c := range a.coordinations.all() {
		if c.inBallot() {
			a.coordinations.set(c, min(c.dueAt(), a.now+choreInterval))
		}
	}
}

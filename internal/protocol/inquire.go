package protocol

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/quorum"
)

// When not all acceptors can talk, a transaction's participants stand in for those that are
// away. Each then acts as an acceptor for that one transaction, with a register in its own store.
// This is the coordinator's side of that; register.go is the participant's.

// evidence is what participants have shown, in any of a leader's ballots, of how the
// transaction must end.
type evidence struct {
	vetoed    bool   // one holds nothing and never will, so the transaction can only abort
	appliedBy string // this one has committed its part, so the transaction has committed
	forgotten bool   // one has raised its floor past the epoch, so the epoch's list has been chosen

	forgottenFirst bool // we knew that before we proposed, so every acceptance is later than the list

	witnesses []string // the keys of the credentials that said any of this
}

// exists reports whether any participant has shown anything.
func (e evidence) exists() bool { return e.vetoed || e.appliedBy != "" || e.forgotten }

// proves reports whether no outcome but the given one is possible.
func (e evidence) proves(o Outcome) bool {
	return o == Aborted && e.vetoed || o == Committed && e.appliedBy != "" && !e.vetoed
}

// outdated reports whether the participants have shown that the transaction has ended since some of
// the acceptors answered in this ballot. Those answers then lead nowhere.
func (p *proposer) outdated() bool {
	if p.phase == promising {
		return p.lacksValue()
	}
	return p.evidence.exists() && p.participants(p.proposal.Votes.Outcome()) != quorum.All
}

// lacksValue reports whether the transaction has ended, the acceptors that answered do not say how,
// and no further answer from a participant could make up for that.
func (p *proposer) lacksValue() bool {
	return p.evidence.exists() && p.safeValue(false) == Undecided && (p.evidence.forgotten || len(p.services) == 0)
}

// standIns is the participants that we know of: all of them, or else perhaps the first.
func (c *coordination) standIns() []string {
	if len(c.knownServices()) == 0 && c.first != "" {
		return []string{c.first}
	}
	return c.knownServices()
}

// hasStandIn reports whether a ballot could finish without a wide quorum, for all that we know.
func (a *Acceptor) hasStandIn(c *coordination) bool {
	return len(c.knownServices()) > 0 || c.first != "" && a.services[c.first].routeUnderWay(a.now, c.id) != nil
}

// inquire sends the current phase's request to each participant that has not answered it.
func (a *Acceptor) inquire(c *coordination) {
	if c.ownBallot().IsZero() {
		return
	}
	repeat := c.inquiring && a.now-c.askedAt >= retryInterval
	if c.inquiring = true; repeat {
		c.repeats++
	}
	raise := c.inquiry()
	for i, name := range c.standIns() {
		svc := a.services[name]
		if svc == nil || c.hasReported(i) {
			continue
		}
		var replicas []*session
		if usual := svc.routeUnderWay(a.now, c.id); usual != nil {
			c.watch(usual.peer)
			replicas = append(replicas, usual)
		}
		if repeat {
			replicas = a.addReplicas(replicas, c, name)
		}
		for _, s := range replicas {
			a.net.Send(s.peer, Inquiry{c.id, name, raise, c.accountTag()})
		}
	}
}

// accountTag stands for the credential that a coordination is charged to. It is the same at every acceptor.
func (c *coordination) accountTag() uint32 {
	if acct := cmp.Or(c.payer, c.asker); acct != nil {
		return acct.tag
	}
	return 0 // an operator began it
}

// A repeated inquiry goes to at most this many replicas that wait for the outcome, and this many others.
const maxWatchingReplicas, maxOtherReplicas = 3, 2

// addReplicas adds the replicas of a service to which an inquiry is repeated. They are few, since a
// service chooses how many sessions it has.
//
// No replica can answer while another is still preparing the part, and only that other can stop. It
// is among the watchers, because we sent it the Prepare or it has asked for the outcome. The rest
// take turns, in case the usual replica has lost its connection to the store.
func (a *Acceptor) addReplicas(replicas []*session, c *coordination, service string) []*session {
	add := func(s *session) {
		if s != nil && !s.suspect && s.Role == RoleParticipant && s.has(service) && !slices.Contains(replicas, s) {
			replicas = append(replicas, s)
		}
	}
	for i := 0; i < len(c.watchers) && len(replicas) < maxWatchingReplicas; i++ {
		add(a.sessions[c.watchers[i]])
	}
	all := a.services[service].sessions
	for i := range min(len(all), maxOtherReplicas) {
		add(all[(int(c.id.Digest[1])+c.repeats*maxOtherReplicas+i)%len(all)])
	}
	return replicas
}

func (a *Acceptor) onReport(from *session, m Report) {
	if !slices.Contains(from.Services, m.Service) {
		a.misconduct.Impersonations++
		return
	}
	c := a.coordination(m.ID)
	// A report that nobody asked for would let a service commit a transaction that no client submitted.
	if c == nil || !c.inquiring || !c.inBallot() || c.ownBallot().IsZero() {
		return
	}
	if len(c.knownServices()) == 0 {
		if c.setServices(a.certify(from, m.ID, m.Roster)); c.knownServices() != nil {
			a.inquire(c)
		}
	}
	i := slices.Index(c.standIns(), m.Service)
	if i < 0 {
		return
	}
	switch c.onReport(i, from.Key, m) {
	case Outbid:
		a.outbidByParticipant(c, from.account, m.Promised)
	case Counted:
		a.advance(c)
	}
}

// participants is how many of them count as having answered, if the value is the given one.
func (p *proposer) participants(value Outcome) quorum.Participants {
	switch {
	case p.proposal.Ballot.IsZero() && value == Aborted, p.evidence.proves(value):
		return quorum.All // only a veto puts an abort in ballot 0
	case p.evidence.forgotten && (p.phase == promising || p.evidence.forgottenFirst):
		// The list took every acceptor, so one of any majority that answers afterwards speaks for it.
		return quorum.All
	case p.reported == 0:
		return quorum.None
	case p.reported == p.everyService():
		return quorum.All
	}
	return quorum.Some
}

// safeValue is what may be proposed after phase 1, or Undecided if that takes more answers.
//
// If anything was chosen in a lower ballot, a party in our quorum accepted it, and every proposal
// since has repeated it: so the highest one reported is that value. If none is reported, a commit
// may still have been chosen in ballot 0 and been lost with a disk. But then every participant
// holds its part or has applied it, and in that case we commit.
func (p *proposer) safeValue(wide bool) Outcome {
	accepted := Undecided // by the acceptors, in the highest ballot
	if p.best != nil {
		accepted = p.best.Votes.Outcome()
	}
	value := accepted
	switch {
	case wide: // the acceptors know enough, so a service that has lost its data cannot mislead us
	case p.evidence.vetoed:
		value = Aborted
	case p.evidence.appliedBy != "":
		value = Committed
	case p.evidence.forgotten:
		return accepted // the list that was chosen is among the acceptors' answers
	case !p.bestReported.Accepted.IsZero() && (p.best == nil || p.best.Ballot.Less(p.bestReported.Accepted)):
		value = p.bestReported.Outcome
	}
	switch {
	case value == Undecided && p.allPrepared():
		return Committed
	case value == Undecided:
		return Aborted
	case value == Committed && accepted != Committed && !p.allPrepared():
		return Undecided // no service's word is enough to commit the others
	}
	return value
}

// onReport takes the answer of the i-th participant, which came from the credential with the given key.
func (p *proposer) onReport(i int, key string, m Report) Answer {
	assert(p.inBallot() && !p.proposal.Ballot.IsZero(), "participants answer only in a higher ballot")
	if m.State != PartHeld && !slices.Contains(p.evidence.witnesses, key) {
		p.evidence.witnesses = append(p.evidence.witnesses, key)
	}
	switch ballot := p.proposal.Ballot; m.State {
	case PartVetoed: // this and the next two are facts, and no promise or acceptance
		p.evidence.vetoed = true
	case PartCommitted:
		p.evidence.appliedBy = m.Service
		p.prepared |= 1 << i
	case PartForgotten:
		p.evidence.forgotten = true
	case PartHeld:
		if len(p.services) == 0 {
			return Ignored
		}
		p.prepared |= 1 << i
		if ballot.Less(m.Promised) {
			return Outbid
		}
		if m.Promised != ballot || p.phase == accepting && m.Accepted != ballot {
			return Ignored // an answer to an earlier question
		}
		if p.bestReported.Accepted.Less(m.Accepted) && !ballot.Less(m.Accepted) {
			p.bestReported = m.Register
		}
		p.reported |= 1 << i
	}
	return Counted
}

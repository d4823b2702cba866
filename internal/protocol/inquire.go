package protocol

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/quorum"
)

// When not all acceptors can talk, a transaction's participants stand in for those that are
// away. Each then acts as an acceptor for that one transaction, with a register in its own store.
// This is the coordinator's side of that; register.go is the participant's.

// evidence is what participants have shown, in any of a coordination's ballots, of how the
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
func (c *coordination) outdated() bool {
	if c.phase == promising {
		return c.lacksValue()
	}
	return c.exists() && c.participants(c.proposal.Votes.Outcome()) != quorum.All
}

// lacksValue reports whether the transaction has ended, the acceptors that answered do not say how,
// and no further answer from a participant could make up for that.
func (c *coordination) lacksValue() bool {
	return c.exists() && c.safeValue(false) == Undecided && (c.forgotten || len(c.services) == 0)
}

// standIns is the participants that we know of: all of them, or else perhaps the first.
func (c *coordination) standIns() []string {
	if len(c.services) == 0 && c.first != "" {
		return []string{c.first}
	}
	return c.services
}

// hasStandIn reports whether a ballot could finish without a wide quorum, for all that we know.
func (a *Acceptor) hasStandIn(c *coordination) bool {
	return len(c.services) > 0 || c.first != "" && a.services[c.first].routeUnderWay(a.now, c.id) != nil
}

// inquire sends the current phase's request to each participant that has not answered it.
func (a *Acceptor) inquire(c *coordination) {
	if c.proposal.Ballot.IsZero() {
		return
	}
	repeat := c.inquiring && a.now-c.askedAt >= retryInterval
	if c.inquiring = true; repeat {
		c.repeats++
	}
	raise := Register{Promised: c.proposal.Ballot}
	if c.phase == accepting {
		raise.Accepted, raise.Outcome = c.proposal.Ballot, c.proposal.Votes.Outcome()
	}
	for i, name := range c.standIns() {
		svc := a.services[name]
		if svc == nil || c.reported&(1<<i) != 0 {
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
	if c == nil || !c.inquiring || c.phase != promising && c.phase != accepting || c.proposal.Ballot.IsZero() {
		return
	}
	if len(c.services) == 0 {
		if c.services = a.certify(from, m.ID, m.Roster); c.services != nil {
			a.inquire(c)
		}
	}
	i := slices.Index(c.standIns(), m.Service)
	if i < 0 {
		return
	}
	if m.State != PartHeld && !slices.Contains(c.witnesses, from.Key) {
		c.witnesses = append(c.witnesses, from.Key)
	}
	switch ballot := c.proposal.Ballot; m.State {
	case PartVetoed: // this and the next two are facts, and no promise or acceptance
		c.vetoed = true
	case PartCommitted:
		c.appliedBy = m.Service
		c.prepared |= 1 << i
	case PartForgotten:
		c.forgotten = true
	case PartHeld:
		if len(c.services) == 0 {
			return
		}
		c.prepared |= 1 << i
		if ballot.Less(m.Promised) {
			a.outbidByParticipant(c, from.account, m.Promised)
			return
		}
		if m.Promised != ballot || c.phase == accepting && m.Accepted != ballot {
			return // an answer to an earlier question
		}
		if c.bestReported.Accepted.Less(m.Accepted) && !ballot.Less(m.Accepted) {
			c.bestReported = m.Register
		}
		c.reported |= 1 << i
	}
	a.advance(c)
}

// participants is how many of them count as having answered, if the value is the given one.
func (c *coordination) participants(value Outcome) quorum.Participants {
	switch {
	case c.proposal.Ballot.IsZero() && value == Aborted, c.proves(value):
		return quorum.All // only a veto puts an abort in ballot 0
	case c.forgotten && (c.phase == promising || c.forgottenFirst):
		// The list took every acceptor, so one of any majority that answers afterwards speaks for it.
		return quorum.All
	case c.reported == 0:
		return quorum.None
	case c.reported == c.everyService():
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
func (c *coordination) safeValue(wide bool) Outcome {
	accepted := Undecided // by the acceptors, in the highest ballot
	if c.best != nil {
		accepted = c.best.Votes.Outcome()
	}
	value := accepted
	switch {
	case wide: // the acceptors know enough, so a service that has lost its data cannot mislead us
	case c.vetoed:
		value = Aborted
	case c.appliedBy != "":
		value = Committed
	case c.forgotten:
		return accepted // the list that was chosen is among the acceptors' answers
	case !c.bestReported.Accepted.IsZero() && (c.best == nil || c.best.Ballot.Less(c.bestReported.Accepted)):
		value = c.bestReported.Outcome
	}
	switch {
	case value == Undecided && c.allPrepared():
		return Committed
	case value == Undecided:
		return Aborted
	case value == Committed && accepted != Committed && !c.allPrepared():
		return Undecided // no service's word is enough to commit the others
	}
	return value
}

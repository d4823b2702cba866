// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// The announcer tells outcomes that are saved to those who wait for them.
type announcer struct {
	*env
	underWay *underWay
	doubter  *doubter
	findings *findings
	ledger   *ledger
	log      *durableLog
	peers    *peers

	decided Decided // reused, so that reporting a decision allocates nothing
}

// announce is decide for an outcome that our own ballot has saved. If the transaction has been in trouble, the other
// members have probably been asked about it too, and each would otherwise have to find out for itself.
func (an *announcer) announce(c *coordination, outcome protocol.Outcome, why protocol.Why) {
	if c.begun || c.why.Cause == protocol.Timeout {
		decision := protocol.Decision{ID: c.id, Outcome: outcome, Why: why}
		an.peers.broadcast(decision, 1<<an.cfg.Self|^an.peers.reachableMembers())
		an.saveAbort(decision)
	}
	an.decide(c, outcome, why)
}

// saveAbort logs an abort that may have outbid a commit, which another member then still lists. A store that has
// discarded its part looks as if it had lost it, and takes no work after a restart until it hears the outcome again. So
// one disk can tell it that, when too few are left for a ballot. Nothing waits for the record.
func (an *announcer) saveAbort(d protocol.Decision) {
	e, nobodySaidNo := an.ledger.epoch(d.ID.Epoch), d.Why.Cause == protocol.Abandoned || d.Why.Cause == protocol.Timeout
	if e == nil || d.Outcome != protocol.Aborted || d.Why.Presumed || !nobodySaidNo {
		return
	}
	known, _ := e.Outcome(d.ID.Digest)
	accepted := e.Accepted(d.ID.Digest) // a lookup of an invented id has no services, and no store asks about it
	if known == protocol.Undecided && accepted != nil && !accepted.Ballot.IsZero() && len(accepted.Votes.Services) > 0 {
		an.ledger.write(d)
	}
}

// decide ends a coordination with an outcome that is saved.
func (an *announcer) decide(c *coordination, outcome protocol.Outcome, why protocol.Why) {
	switch outcome {
	case protocol.Committed:
		an.stats.Committed++
	case protocol.Aborted:
		an.stats.Aborted++
		if why.Service == "" && c.why.Cause == protocol.Timeout { // a rival's ballot came first, and it knew less
			why.Cause, why.Service, why.Reason = c.why.Cause, c.why.Service, c.why.Reason
		}
		if why.Presumed && c.AppliedBy() != "" && !c.Vetoed() {
			an.findings.saveDispute(c.id, c.AppliedBy(), c.appliedKey)
		}
		if c.unrecorded && !why.Presumed || c.AppliedBy() != "" {
			an.noteUnrecorded(Unrecorded{ID: c.id, Outcome: outcome, AppliedBy: c.AppliedBy()})
		}
	}
	an.measureDecision(c, outcome, why)
	if outcome != protocol.Expired {
		c.epoch.Learn(c.id.Digest, outcome, why)
	}
	if an.underWay.end(c); c.onForced != nil {
		c.onForced(errDecidable)
	}
	var decision protocol.Message = protocol.Decision{ID: c.id, Outcome: outcome, Why: why}
	for _, p := range c.watchers {
		if s := c.stepped; s != nil && p == s.submitter && outcome == protocol.Committed {
			an.net.Send(p, protocol.Decision{ID: c.id, Outcome: outcome, Results: &s.results})
		} else if outcome == protocol.Aborted && !why.Presumed && !c.Vetoed() {
			an.doubter.tell(p, protocol.Decision{ID: c.id, Outcome: outcome, Why: why}, c.Services())
		} else if outcome != protocol.Expired && !why.Presumed {
			an.net.Send(p, decision)
		} else if to := an.peers.sessions[p]; to != nil && why.Presumed {
			an.doubter.holdBack(to, c.id, c.Services())
		} else if to != nil {
			an.tellExpired(to, c.id)
		}
	}
}

// tell sends the outcome if we know it.
func (an *announcer) tell(to *session, id protocol.ID, roster protocol.Roster) bool {
	d := protocol.Decision{ID: id, Outcome: protocol.Expired}
	// A list is kept past retention only for the participants that have not applied it.
	// An epoch that was lost before it closed was never decided, and so does not expire.
	if s := an.ledger.series[id.Epoch.Series]; to.Role != protocol.RoleClient || s == nil || id.Epoch.Number >= s.Expired || s.Unrecoverable && s.Missing.Has(id.Epoch.Number) {
		d.Outcome, d.Why = an.ledger.outcome(id)
	}
	switch {
	case d.Outcome == protocol.Undecided:
		return an.repeatOrder(to, id)
	case d.Outcome == protocol.Expired:
		an.tellExpired(to, id)
	case d.Outcome == protocol.Committed:
		an.net.Send(to.peer, d)
	case !d.Why.Presumed:
		an.doubter.tell(to.peer, d, to.certify(id, roster))
	case !an.repeatOrder(to, id):
		an.doubter.holdBack(to, id, to.certify(id, roster))
	}
	return true
}

// tellExpired tells a participant also whether it may discard what it holds. If only a peer has dropped the
// list we cannot say yet, and the participant will ask again.
func (an *announcer) tellExpired(to *session, id protocol.ID) {
	switch s, n := an.ledger.series[id.Epoch.Series], id.Epoch.Number; {
	case to.Role != protocol.RoleParticipant:
		an.net.Send(to.peer, protocol.Decision{ID: id, Outcome: protocol.Expired})
	case an.repeatOrder(to, id), an.findings.Case(id).InDispute(), !an.findings.caughtUp(), an.findings.Case(id).Bound():
	case s.Dropped.Has(n):
		an.net.Send(to.peer, protocol.Decision{ID: id, Outcome: protocol.Expired, NoCommit: !retention.MayHaveCommitted(s.Named, n, to.Services)})
	}
}

// repeatOrder tells a participant what an operator has ordered, and reports whether there is anything for it to be told.
func (an *announcer) repeatOrder(to *session, id protocol.ID) bool {
	order := protocol.Decision{ID: id, Outcome: an.findings.Case(id).Order}
	if to.Role != protocol.RoleParticipant || order.Outcome == protocol.Undecided {
		return false
	}
	if len(an.log.unsynced) < maxUnsynced {
		an.log.onceSynced(func() { an.net.Send(to.peer, order) })
	}
	return true
}

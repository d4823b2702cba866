package protocol

import (
	"errors"
	"slices"
)

// An operator has two ways to end a wait. Neither overrules an outcome that the acceptors know.

// GiveUp brings a transaction's vote deadline forward to now, if we are waiting for its votes.
// Like the deadline it decides nothing: it begins a higher ballot, which may find a commit.
func (a *Acceptor) GiveUp(now Time, id ID) {
	a.now = now
	if c := a.coordination(id); c != nil && c.currentPhase() == voting {
		why := Why{Cause: Timeout, Reason: "an operator gave up waiting"}
		if awaited := a.progress(now, c).Awaited; len(awaited) > 0 {
			why.Service = awaited[0]
		}
		a.abort(c, why)
	}
}

// Once a majority of a series' disks are lost, the outcomes that they saved may be lost with them.
// If F disks are left and every participant can be asked, the transactions that hold locks are still
// decided. Otherwise no new ballot can find a quorum, and only an operator can release their locks.
//
// What the operator says is no decision. It goes to the participants alone, and nothing of it is
// saved or repeated: a client that was once told an outcome is never told another.

// forcedBallot is promised by a majority before the participants are told, and no transaction's
// ballot goes above it. Otherwise a later ballot would take what a participant did on the operator's
// word for proof of the outcome.
var forcedBallot = Ballot{Round: 1 << 31}

func (c *coordination) wasForced() bool {
	return higher(c.highest, c.epoch.promised(c.id.Digest)) == forcedBallot
}

// undecidable reports whether, for all that we can tell, no acceptor will ever know a transaction's
// outcome. It takes every member's word to be sure, since another may know the outcome already.
func (a *Acceptor) undecidable(id ID) bool {
	if outcome, _ := a.outcome(id); outcome != Undecided {
		return false
	}
	if a.reachableMembers().count() < a.cfg.Size {
		return false
	}
	if a.inherited(id.Epoch.Series) {
		return a.inheritedInRuins(id.Epoch.Series)
	}
	if c := a.coordination(id); c != nil && !c.wasForced() && a.participantsCanDecide(c) {
		return false
	}
	s := a.series[id.Epoch.Series]
	if s == nil || s.Seats == nil {
		return true // a majority saved the series before the id was minted, so they are lost
	}
	// What a disk answered before it was lost still counts, so a phase 2 under way may yet end.
	mayEnd := func(p phase, t tally) bool { return p == accepting && a.isMajority(t.seatedMembers()|a.survivors(s)) }
	if c := a.coordination(id); c != nil && mayEnd(c.currentPhase(), c.tally) {
		return false
	}
	if c := a.closing(id.Epoch); c != nil && mayEnd(c.phase, c.tally) {
		return false
	}
	return a.ruined(s)
}

// participantsCanDecide reports whether a bare quorum is within reach.
func (a *Acceptor) participantsCanDecide(c *coordination) bool {
	away := func(name string) bool {
		return a.services[name] == nil || a.services[name].routeUnderWay(a.now, c.id) == nil
	}
	return len(c.knownServices()) > 0 && !slices.ContainsFunc(c.knownServices(), away) && a.answersFrom(a.reachableMembers(), c.epoch.series).Majority()
}

// Force has the participants that are connected commit or abort an undecidable transaction. The
// caller must have seen [View.Undecidable] at every member.
func (a *Acceptor) Force(now Time, id ID, commit bool) error {
	a.now = now
	if !a.undecidable(id) {
		return errors.New("the acceptors know its outcome, or may yet decide it")
	}
	if c := a.coordination(id); c != nil {
		a.end(c)
	}
	outcome := Aborted
	if commit {
		outcome = Committed
	}
	if a.inherited(id.Epoch.Series) { // neither an heir nor a retired group runs a ballot in it
		a.tellParticipants(Decision{ID: id, Outcome: outcome})
		return nil
	}
	e := a.adoptEpoch(id.Epoch)
	if e == nil {
		return errors.New("no transaction of this group can have that id")
	}
	c := a.newCoordination(e, id)
	c.forced = outcome
	c.beginPhase1(forcedBallot)
	a.beginPhase(c)
	a.broadcast(Phase1a{id, forcedBallot}, 0)
	a.coordinations.set(c, a.now+retryInterval)
	return nil
}

// advanceForce tells the participants once a majority has promised forcedBallot.
func (a *Acceptor) advanceForce(c *coordination) {
	if !a.isMajority(c.tally.heardFrom()) {
		return
	}
	a.tellParticipants(Decision{ID: c.id, Outcome: c.forced})
	a.end(c)
}

func (a *Acceptor) tellParticipants(d Decision) {
	for _, s := range a.audience {
		if s.Role == RoleParticipant {
			a.net.Send(s.peer, d)
		}
	}
}

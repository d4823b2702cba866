package protocol

// This file is the acceptor of the paper. It promises, it accepts, and it reports neither
// before they are on disk.

func (a *Acceptor) onPhase1a(from Member, m Phase1a) {
	e := a.acceptorFor(from, m.ID)
	if e == nil {
		return
	}
	if e.promised(m.ID.Digest).Less(m.Ballot) {
		a.write(m)
	}
	a.reply(from, a.phase1b(e, m.ID))
}

func (a *Acceptor) onPhase2a(from Member, m Phase2a) {
	e := a.acceptorFor(from, m.ID)
	if e == nil {
		return
	}
	// Ballot 0 can have a second value, but only once the transaction has aborted in a higher one:
	// a participant that has discarded its part may then veto it.
	accepted := e.acceptedIn(m.ID.Digest, m.Ballot)
	if m.Ballot.Less(e.promised(m.ID.Digest)) || accepted != Undecided && accepted != m.Votes.Outcome() {
		a.reply(from, a.phase1b(e, m.ID))
		return
	}
	if accepted == Undecided {
		a.write(m)
	}
	a.reply(from, Phase2b{m.ID, m.Ballot})
}

func (a *Acceptor) phase1b(e *epoch, id ID) Phase1b {
	c := e.coordinations[id.Digest]
	return Phase1b{
		ID:       id,
		Promised: e.promised(id.Digest),
		Accepted: e.accepted(id.Digest),
		Sealed:   e.sealed(),
		Driving:  c != nil && c.driving() && len(c.services) > 0 && a.hasMajority(),
	}
}

// acceptorFor returns the epoch in which we may act as an acceptor for a transaction. If we know
// the outcome it sends that instead. While we have an epoch's list we never act in it: having
// freed its state we would report "nothing accepted", and let a late ballot abort a commit.
func (a *Acceptor) acceptorFor(from Member, id ID) *epoch {
	if outcome, why := a.outcome(id); outcome != Undecided {
		a.send(from, Decision{ID: id, Outcome: outcome, Why: why})
		return nil
	}
	if len(a.unsynced) >= maxUnsynced {
		return nil
	}
	return a.adoptEpoch(id.Epoch)
}

// outcome is what we know to have been chosen. "No record" in an open epoch is not an abort.
func (a *Acceptor) outcome(id ID) (Outcome, Why) {
	if e := a.epoch(id.Epoch); e != nil {
		return e.outcome(id.Digest)
	}
	s := a.series[id.Epoch.Series]
	if s == nil {
		return Undecided, Why{}
	}
	if s.Dropped.has(id.Epoch.Number) {
		return Expired, Why{}
	}
	if list, ok := a.list(id.Epoch); ok {
		return list.outcome(id.Digest), Why{}
	}
	return Undecided, Why{}
}

package protocol

// This file is the acceptor of the paper. It promises, it accepts, and it reports neither
// before they are on disk.

func (a *Acceptor) onPhase1a(from Member, m Phase1a) {
	e := a.acceptorFor(from, m.ID)
	if e == nil {
		return
	}
	if e.mayPromise(m.ID.Digest, m.Ballot) {
		a.write(m)
	}
	a.reply(from, a.phase1b(e, m.ID))
}

func (a *Acceptor) onPhase2a(from Member, m Phase2a) {
	e := a.acceptorFor(from, m.ID)
	if e == nil {
		return
	}
	switch e.judge(m.ID.Digest, m.Proposal) {
	case Refuse:
		a.reply(from, a.phase1b(e, m.ID))
	case Accept:
		a.write(m)
		fallthrough
	case Repeat:
		a.reply(from, Phase2b{m.ID, m.Ballot})
	}
}

func (a *Acceptor) phase1b(e *epoch, id ID) Phase1b {
	c := e.coordinations[id.Digest]
	return Phase1b{
		ID:       id,
		Promised: e.promised(id.Digest),
		Accepted: e.accepted(id.Digest),
		Sealed:   e.sealed(),
		Driving:  c != nil && c.driving() && len(c.knownServices()) > 0 && a.hasMajority(),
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

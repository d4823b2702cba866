package protocol

import (
	"cmp"
	"slices"
)

// An epoch is an acceptor's state for the transactions of one epoch that is not closed here.
//
// Hundreds of thousands of transactions wait in memory for their epochs to close, and nearly
// all of them were accepted in ballot 0 and never heard of again. So they are packed without
// pointers, and only the few that saw an abort or a higher ballot get a [Contest].
type epoch struct {
	name     Epoch
	series   *series
	logFrom  uint64 // no earlier record of the log is needed to rebuild this
	entries  []entry
	index    map[Digest]int32
	contests map[Digest]*Contest

	services []string          // those with a part in an accepted commit
	numbers  map[string]uint32 // positions in services
	rosters  []uint32          // each entry's services, end to end

	highest  Ballot // the highest promised for any one transaction
	seal     Ballot // the closing ballot promised; zero if none
	sealedAt Time
	listed   Ballot // the closing ballot in which list was accepted; zero if none
	list     List

	coordinations map[Digest]*coordination
	closing       *closing

	usedAt     Time
	wasShelved bool
}

type entry struct {
	digest     Digest
	rosterFrom uint32
	rosterSize uint8 // nonzero once "all prepared" has been accepted in some ballot
	contested  bool
	outcome    Outcome // known only to those who learned it
}

// A Contest is the rest of an acceptor's state for a transaction that did not simply commit.
type Contest struct {
	Promised Ballot
	Accepted *Proposal // nil if nothing was accepted but a commit in ballot 0
	Why      Why       // of the outcome
}

// epoch returns an epoch's state if there is any. Nearly every message is about the latest epoch of
// one of the members, so those are kept at hand.
func (a *Acceptor) epoch(name Epoch) *epoch {
	recent := &a.recent[name.Series.Opener()]
	if *recent == nil || (*recent).name != name {
		*recent = a.epochs[name]
	}
	return *recent
}

// openEpoch returns an epoch's state, or nil if it is closed here or not known to exist.
func (a *Acceptor) openEpoch(name Epoch) *epoch {
	if e := a.epoch(name); e != nil {
		e.usedAt = a.now
		return e
	}
	s, n := a.series[name.Series], name.Number
	switch {
	case s == nil:
		return nil
	case s.shelved.has(n):
		return a.unshelve(name)
	case n >= s.Reach, s.Closed.has(n) && (!s.Missing.has(n) || a.inherited(s.ID)):
		return nil
	}
	// If we closed it and have lost the list, we take part again with nothing to report. The others
	// may need our answer to learn the list, and a quorum allows for disks that have forgotten.
	return a.newEpoch(s, name)
}

// adoptEpoch is openEpoch for a transaction that is known to exist, though its epoch may not be:
// of the majority that saved the epoch, one may have lost its disk while the rest are away.
func (a *Acceptor) adoptEpoch(name Epoch) *epoch {
	if e := a.openEpoch(name); e != nil || !a.unheardOf(name) {
		return e
	}
	s := a.seriesNamed(name.Series)
	if s.shelved.has(name.Number) {
		return nil // the archive has lost it
	}
	a.stats.EpochsAdopted++
	return a.newEpoch(s, name)
}

// unheardOf reports whether an epoch could be one of our group's that no member has told us of.
func (a *Acceptor) unheardOf(name Epoch) bool {
	s, n := a.series[name.Series], name.Number
	return !a.inherited(name.Series) && n < maxReach+reachStep && (s == nil || n >= s.Reach && !s.Closed.has(n))
}

// forget removes an epoch's state from memory.
func (a *Acceptor) forget(e *epoch) {
	delete(a.epochs, e.name)
	a.recent[e.name.Series.Opener()] = nil
	e.series.open = slices.DeleteFunc(e.series.open, func(x *epoch) bool { return x == e })
}

func (a *Acceptor) newEpoch(s *series, name Epoch) *epoch {
	var size, rosters, services int // an epoch is much like the one before, and growing costs more than filling
	if before := a.epochs[Epoch{name.Series, name.Number - 1}]; before != nil {
		size, rosters, services = len(before.entries)*9/8, len(before.rosters)*9/8, len(before.services)
	}
	e := &epoch{
		name: name, series: s, logFrom: a.written, usedAt: a.now,
		entries:       make([]entry, 0, size),
		index:         make(map[Digest]int32, size),
		rosters:       make([]uint32, 0, rosters),
		contests:      map[Digest]*Contest{},
		numbers:       make(map[string]uint32, services),
		coordinations: map[Digest]*coordination{},
	}
	a.epochs[name] = e
	s.open = append(s.open, e)
	return e
}

func (e *epoch) sealed() bool { return !e.seal.IsZero() }

func (e *epoch) find(d Digest) entry {
	if i, ok := e.index[d]; ok {
		return e.entries[i]
	}
	return entry{}
}

func (e *epoch) entry(d Digest) *entry {
	i, ok := e.index[d]
	if !ok {
		i = int32(len(e.entries))
		e.index[d] = i
		e.entries = append(e.entries, entry{digest: d})
	}
	return &e.entries[i]
}

func (e *epoch) contest(d Digest) *Contest {
	if en := e.entry(d); !en.contested {
		en.contested = true
		e.contests[d] = &Contest{}
	}
	return e.contests[d]
}

// promised is the highest ballot promised for a transaction, on its own or with its whole epoch.
func (e *epoch) promised(d Digest) Ballot {
	if c := e.contests[d]; c != nil {
		return higher(e.seal, c.Promised)
	}
	return e.seal
}

// promisedForAny is the ballot that a closing must reach, since it is a ballot in every instance.
func (e *epoch) promisedForAny() Ballot { return higher(e.seal, e.highest) }

func (e *epoch) promise(d Digest, b Ballot) {
	c := e.contest(d)
	c.Promised, e.highest = higher(c.Promised, b), higher(e.highest, b)
}

// contestedProposal is what was accepted for a transaction on its own, unless that is a commit in
// ballot 0.
func (e *epoch) contestedProposal(d Digest) *Proposal {
	if c := e.contests[d]; c != nil {
		return c.Accepted
	}
	return nil
}

// acceptedIn is the value that was accepted for a transaction on its own, if that was in a given ballot.
func (e *epoch) acceptedIn(d Digest, b Ballot) Outcome {
	switch p := e.contestedProposal(d); {
	case p != nil && p.Ballot == b:
		return p.Votes.Outcome()
	case p == nil && b.IsZero() && e.find(d).rosterSize > 0:
		return Committed
	}
	return Undecided
}

// accepted returns the proposal accepted in the highest ballot, on its own or in a list, or nil.
func (e *epoch) accepted(d Digest) *Proposal {
	p := e.contestedProposal(d)
	if en := e.find(d); en.rosterSize > 0 && (p == nil || len(p.Votes.Services) == 0) {
		p = new(*cmp.Or(p, &Proposal{})) // with no other, a commit in ballot 0
		p.Votes.Services = make([]string, en.rosterSize)
		for i := range p.Votes.Services {
			p.Votes.Services[i] = e.services[e.rosters[int(en.rosterFrom)+i]]
		}
	}
	if e.listed.IsZero() || p != nil && !p.Ballot.Less(e.listed) {
		return p
	}
	listed := &Proposal{Ballot: e.listed}
	if p != nil {
		listed.Votes = p.Votes
	}
	listed.Votes = listed.Votes.with(e.list.outcome(d))
	return listed
}

func (e *epoch) accept(d Digest, p Proposal) {
	if en := e.entry(d); p.Votes.Outcome() == Committed && en.rosterSize == 0 {
		en.rosterFrom, en.rosterSize = uint32(len(e.rosters)), uint8(len(p.Votes.Services))
		for _, name := range p.Votes.Services {
			e.rosters = append(e.rosters, e.number(name))
		}
	}
	if !p.Ballot.IsZero() || p.Votes.Outcome() == Aborted {
		e.promise(d, p.Ballot)
		accepted := p
		e.contests[d].Accepted = &accepted
	}
}

func (e *epoch) number(service string) uint32 {
	n, ok := e.numbers[service]
	if !ok {
		n = uint32(len(e.services))
		e.numbers[service] = n
		e.services = append(e.services, service)
	}
	return n
}

func (e *epoch) outcome(d Digest) (Outcome, Why) {
	en := e.find(d)
	if en.outcome == Aborted {
		return Aborted, e.contests[d].Why
	}
	return en.outcome, Why{}
}

func (e *epoch) learn(d Digest, outcome Outcome, why Why) {
	e.entry(d).outcome = outcome
	if outcome == Aborted {
		e.contest(d).Why = why
	}
}

func (l List) outcome(d Digest) Outcome {
	if _, found := slices.BinarySearchFunc(l.Committed, d, Digest.compare); found {
		return Committed
	}
	return Aborted
}

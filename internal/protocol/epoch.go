package protocol

import (
	"cmp"
	"slices"
)

// An epoch is one that is not closed here: its Paxos state, and the work that we are doing in it.
type epoch struct {
	instances
	name    Epoch
	series  *series
	logFrom uint64 // no earlier record of the log is needed to rebuild this

	coordinations map[Digest]*coordination
	closing       *closing

	sealedAt   Time // when we last promised or accepted a closing ballot
	usedAt     Time
	wasShelved bool
}

// instances holds an acceptor's promises and acceptances for all the transactions of one epoch.
//
// Hundreds of thousands of transactions wait in memory for their epochs to close, and nearly
// all of them were accepted in ballot 0 and never heard of again. So they are packed without
// pointers, and only the few that saw an abort or a higher ballot get a [Contest].
type instances struct {
	entries  []entry
	index    map[Digest]int32
	contests map[Digest]*Contest

	services []string          // those with a part in an accepted commit
	numbers  map[string]uint32 // positions in services
	rosters  []uint32          // each entry's services, end to end

	highest Ballot // the highest promised for any one transaction
	seal    Ballot // the closing ballot promised; zero if none
	listed  Ballot // the closing ballot in which list was accepted; zero if none
	list    List
}

// newInstances returns the state of an epoch in which nothing has happened. It makes room for a
// little more than like has, if that is not nil, because growing costs more than filling.
func newInstances(like *instances) instances {
	var size, rosters, services int
	if like != nil {
		size, rosters, services = len(like.entries)*9/8, len(like.rosters)*9/8, len(like.services)
	}
	return instances{
		entries:  make([]entry, 0, size),
		index:    make(map[Digest]int32, size),
		rosters:  make([]uint32, 0, rosters),
		contests: map[Digest]*Contest{},
		numbers:  make(map[string]uint32, services),
	}
}

// size is how many transactions have any state.
func (in *instances) size() int { return len(in.entries) }

// knows reports whether a transaction has any state.
func (in *instances) knows(d Digest) bool { return in.find(d) != entry{} }

// closingBallot is the closing ballot that was promised, or zero if none was.
func (in *instances) closingBallot() Ballot { return in.seal }

// contestSizes counts the transactions that did not simply commit, and the bytes of their details.
func (in *instances) contestSizes() (contests, bytes int) {
	for _, c := range in.contests {
		bytes += detailBytes(c)
	}
	return len(in.contests), bytes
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
	var like *instances // an epoch is much like the one before
	if before := a.epochs[Epoch{name.Series, name.Number - 1}]; before != nil {
		like = &before.instances
	}
	e := &epoch{
		instances: newInstances(like), name: name, series: s, logFrom: a.written, usedAt: a.now,
		coordinations: map[Digest]*coordination{},
	}
	a.epochs[name] = e
	s.open = append(s.open, e)
	return e
}

// sealed reports whether somebody has begun to close the epoch.
func (in *instances) sealed() bool { return !in.seal.IsZero() }

func (in *instances) find(d Digest) entry {
	if i, ok := in.index[d]; ok {
		return in.entries[i]
	}
	return entry{}
}

func (in *instances) entry(d Digest) *entry {
	i, ok := in.index[d]
	if !ok {
		i = int32(len(in.entries))
		in.index[d] = i
		in.entries = append(in.entries, entry{digest: d})
	}
	return &in.entries[i]
}

func (in *instances) contest(d Digest) *Contest {
	if en := in.entry(d); !en.contested {
		en.contested = true
		in.contests[d] = &Contest{}
	}
	return in.contests[d]
}

// promised is the highest ballot promised for a transaction, on its own or with its whole epoch.
func (in *instances) promised(d Digest) Ballot {
	if c := in.contests[d]; c != nil {
		return higher(in.seal, c.Promised)
	}
	return in.seal
}

// promisedForAny is the ballot that a closing must reach, since it is a ballot in every instance.
func (in *instances) promisedForAny() Ballot { return higher(in.seal, in.highest) }

// promise records a promise to accept nothing below a ballot.
func (in *instances) promise(d Digest, b Ballot) {
	c := in.contest(d)
	c.Promised, in.highest = higher(c.Promised, b), higher(in.highest, b)
}

// contestedProposal is what was accepted for a transaction on its own, unless that is a commit in
// ballot 0.
func (in *instances) contestedProposal(d Digest) *Proposal {
	if c := in.contests[d]; c != nil {
		return c.Accepted
	}
	return nil
}

// acceptedIn is the value that was accepted for a transaction on its own, if that was in a given ballot.
func (in *instances) acceptedIn(d Digest, b Ballot) Outcome {
	switch p := in.contestedProposal(d); {
	case p != nil && p.Ballot == b:
		return p.Votes.Outcome()
	case p == nil && b.IsZero() && in.find(d).rosterSize > 0:
		return Committed
	}
	return Undecided
}

// accepted returns the proposal accepted in the highest ballot, on its own or in a list, or nil.
func (in *instances) accepted(d Digest) *Proposal {
	p := in.contestedProposal(d)
	if en := in.find(d); en.rosterSize > 0 && (p == nil || len(p.Votes.Services) == 0) {
		p = new(*cmp.Or(p, &Proposal{})) // with no other, a commit in ballot 0
		p.Votes.Services = make([]string, en.rosterSize)
		for i := range p.Votes.Services {
			p.Votes.Services[i] = in.services[in.rosters[int(en.rosterFrom)+i]]
		}
	}
	if in.listed.IsZero() || p != nil && !p.Ballot.Less(in.listed) {
		return p
	}
	listed := &Proposal{Ballot: in.listed}
	if p != nil {
		listed.Votes = p.Votes
	}
	listed.Votes = listed.Votes.with(in.list.outcome(d))
	return listed
}

// accept records a proposal that [instances.judge] has allowed.
func (in *instances) accept(d Digest, p Proposal) {
	assert(!p.Ballot.Less(in.promised(d)), "nothing is accepted below a promise")
	if en := in.entry(d); p.Votes.Outcome() == Committed && en.rosterSize == 0 {
		en.rosterFrom, en.rosterSize = uint32(len(in.rosters)), uint8(len(p.Votes.Services))
		for _, name := range p.Votes.Services {
			in.rosters = append(in.rosters, in.number(name))
		}
	}
	if !p.Ballot.IsZero() || p.Votes.Outcome() == Aborted {
		in.promise(d, p.Ballot)
		accepted := p
		in.contests[d].Accepted = &accepted
	}
}

func (in *instances) number(service string) uint32 {
	n, ok := in.numbers[service]
	if !ok {
		n = uint32(len(in.services))
		in.numbers[service] = n
		in.services = append(in.services, service)
	}
	return n
}

// outcome is what we have learned to be chosen, and Undecided otherwise.
func (in *instances) outcome(d Digest) (Outcome, Why) {
	en := in.find(d)
	if en.outcome == Aborted {
		return Aborted, in.contests[d].Why
	}
	return en.outcome, Why{}
}

// learn notes a chosen outcome. It need not be durable, since a ballot would find it again.
func (in *instances) learn(d Digest, outcome Outcome, why Why) {
	assert(outcome == Committed || outcome == Aborted, "only a commit or an abort is chosen")
	in.entry(d).outcome = outcome
	if outcome == Aborted {
		in.contest(d).Why = why
	}
}

// outcome is what a sorted list says of a transaction.
func (l List) outcome(d Digest) Outcome {
	if _, found := slices.BinarySearchFunc(l.Committed, d, Digest.compare); found {
		return Committed
	}
	return Aborted
}

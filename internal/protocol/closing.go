package protocol

import (
	"maps"
	"slices"
	"time"
)

// Closing an epoch is one Paxos ballot over all its instances at once, including those that
// nobody has used. It chooses a list: these transactions committed, and all others aborted. The
// list then replaces the epoch's records.
//
// No participant can be asked about a transaction that nobody has heard of, so closing takes a wide
// quorum, and may have to wait for one. Its ballots are in the same order as a transaction's own, so
// a transaction that holds locks can outbid a closing that waits.

// onClose1a and onClose2a are the acceptor's two rules again, for a whole epoch. They ignore
// requests while the disk hangs, since each would leave a list waiting in memory.
func (a *Acceptor) onClose1a(from Member, m Close1a) {
	e := a.openEpoch(m.Epoch)
	switch {
	case e == nil:
		a.sendList(from, m.Epoch)
	case a.group[a.cfg.Self].Stalled:
	default:
		if e.mayPromiseClosing(m.Ballot) {
			a.write(m)
		}
		a.reply(from, e.close1b(e.name))
	}
}

func (a *Acceptor) onClose2a(from Member, m Close2a) {
	e := a.openEpoch(m.Epoch)
	switch {
	case e == nil:
		a.sendList(from, m.Epoch)
	case a.group[a.cfg.Self].Stalled:
	case e.judgeList(m.Ballot) == Refuse:
		a.reply(from, e.close1b(e.name))
	default:
		if e.judgeList(m.Ballot) == Accept {
			a.write(m)
		}
		a.reply(from, Close2b{m.Epoch, m.Ballot})
	}
}

// close1b reports all that was promised and accepted in the epoch.
func (in *instances) close1b(name Epoch) Close1b {
	m := Close1b{Epoch: name, Promised: in.promisedForAny(), Accepted: in.listed, List: in.list}
	if in.listed.IsZero() {
		m.List.Committed = make([]Digest, 0, len(in.entries))
	}
	m.List.Services = union(in.list.Services, in.services)
	for _, en := range in.entries {
		switch p := in.contestedProposal(en.digest); {
		case p != nil && !p.Ballot.Less(in.listed):
			m.Contested = append(m.Contested, Contested{en.digest, p.Ballot, p.Votes.Outcome()})
		case p == nil && en.rosterSize > 0 && in.listed.IsZero():
			m.List.Committed = append(m.List.Committed, en.digest)
		}
	}
	return m
}

func union(a, b []string) []string {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// safeList picks what a closing ballot may propose, given a quorum's promises: for each transaction
// the value from the highest ballot, or an abort if there is none. An accepted list gives a value to
// every transaction, so lists are never merged, and only a higher ballot can change the highest.
func safeList(promises []Close1b) List {
	assert(len(promises) > 0, "a list is chosen from a quorum's promises")
	var latest Ballot // in which a list was accepted
	var list List
	for _, p := range promises {
		latest, list.Services = higher(latest, p.Accepted), union(list.Services, p.List.Services)
	}
	values := make(map[Digest]Contested, len(promises[0].List.Committed))
	for _, p := range promises {
		if p.Accepted == latest {
			for _, d := range p.List.Committed {
				values[d] = Contested{Ballot: latest, Outcome: Committed}
			}
		}
	}
	for _, p := range promises {
		for _, c := range p.Contested {
			if higher(latest, values[c.Digest].Ballot).Less(c.Ballot) {
				values[c.Digest] = c
			}
		}
	}
	list.Committed = make([]Digest, 0, len(values))
	for d, value := range values {
		if value.Outcome == Committed {
			list.Committed = append(list.Committed, d)
		}
	}
	slices.SortFunc(list.Committed, Digest.compare)
	return list
}

// A closing is our attempt to close one epoch. It lasts until the epoch is closed here.
type closing struct {
	timer
	epoch    *epoch
	phase    phase // yielding, promising or accepting
	ballot   Ballot
	highest  Ballot
	tally    tally
	promises []Close1b
	list     List
}

const (
	// Of the closings that no transaction is waiting for, this many may be under way in a series,
	// and this many in all may be waiting for an answer.
	maxClosings, maxUnanswered = 4, 8

	// closerWait is how long each rank lets those before it make no progress on a series.
	closerWait = 2 * time.Second

	// windowAfterRestart replaces the submit window in a series that is older than some member's
	// last start; see [Acceptor.mayHaveForgotten]. It lets the transactions under way finish.
	windowAfterRestart = time.Second

	// maxEpochGrowth is how many times its intended size an epoch may reach before it is closed
	// early, so that its list still fits in a message. No one credential can add that much.
	maxEpochGrowth = 64
)

// closeOld starts closing the oldest epoch of a series that is due, if that falls to us.
func (a *Acceptor) closeOld(s *series) {
	if !s.changing() || !a.hasMajority() || a.hung(stalledWait) {
		return
	}
	a.endIfAbandoned(s)
	if !a.canGoWide(s) {
		return
	}
	if a.majorityRestarted(s) && a.now < a.reconnectedBy(s) {
		return // a closing asks no participant; see unrecorded.go
	}
	busy := 0
	for _, e := range s.open {
		if e.size() > maxEpochGrowth*a.cfg.Epochs.Transactions {
			a.hasten(e)
		}
		if e.closing != nil {
			busy++
		}
	}
	window, skip := a.cfg.Epochs.SubmitWindow, s.Closed
	if a.mayHaveForgotten(s) {
		window = min(window, windowAfterRestart)
	}
	for i := range Member(a.cfg.Size) {
		if want := a.wanted(s, i); len(want) > 0 {
			skip = skip.plus(want)
		}
	}
	wait := time.Duration(a.rank(s.ID)) * closerWait
	if busy >= maxClosings || a.unansweredClosings() >= maxUnanswered || a.now-s.copiedAt < wait {
		return
	}
	due := min(reached(s.stoppedAt, a.uptime()-window-wait), s.Reach)
	for n := skip.nextGap(0); n < due; n = skip.nextGap(n + 1) {
		if e := a.openEpoch(Epoch{s.ID, n}); e != nil && e.closing == nil {
			a.hasten(e)
			return
		}
	}
}

// unansweredClosings counts the closings that wait for a reachable member. One that they have all
// answered may be stuck for good, and must not hold up others.
func (a *Acceptor) unansweredClosings() (n int) {
	for _, c := range a.closings.scheduled() {
		if c.phase == promising && a.reachableMembers()&^c.tally.heardFrom() != 0 || c.phase == accepting {
			n++
		}
	}
	return n
}

// hasten sees to it that an epoch gets closed, whether or not whoever sealed it is still alive.
func (a *Acceptor) hasten(e *epoch) {
	if e.closing == nil {
		e.closing = &closing{epoch: e, phase: yielding}
		a.closings.set(e.closing, a.now)
	}
}

func (a *Acceptor) wakeClosing(c *closing) {
	e := c.epoch
	a.closings.set(c, a.now+maxBackOff)
	skip := c.tally.heardFrom() | ^a.reachableMembers()
	switch {
	case c.phase == yielding && !a.canGoWide(e.series):
		a.closings.cancel(c) // it begins again when it can, and meanwhile the epoch can be shelved
		e.closing = nil
	case !a.hasMajority():
	case c.phase == yielding:
		// A rival that sealed or proposed a moment ago is making progress. Each rank waits longer.
		// So do all as the ballots climb, for lists may be slow to travel; but not for the dead.
		waits := 1 + a.rank(e.name.Series)
		if a.isAlive(e.closingBallot().Owner) {
			waits += 1 << min(e.closingBallot().Round/closingStride, 5)
		}
		patience := time.Duration(waits) * retryInterval
		if e.sealed() && a.now < e.sealedAt+patience {
			a.closings.set(c, min(e.sealedAt+patience, c.dueAt()))
			return
		}
		a.beginClosingBallot(c)
	case a.advanceClosing(c):
	case c.tally.void(&e.series.Series) != 0:
		c.phase = yielding // only a new ballot can count that member
		a.closings.set(c, a.now+choreInterval)
	default:
		a.broadcast(c.request(), skip)
	}
}

// beginClosingBallot begins phase 1.
func (a *Acceptor) beginClosingBallot(c *closing) {
	c.ballot = c.epoch.nextClosingBallot(c.highest, a.disk.currentBoot())
	c.phase, c.highest, c.tally, c.promises = promising, c.ballot, a.newTally(), nil
	a.write(c.request()) // so that we never use this ballot again
	a.broadcast(c.request(), 0)
}

// request is the message that the current phase sends to the acceptors.
func (c *closing) request() Message {
	if c.phase == promising {
		return Close1a{c.epoch.name, c.ballot}
	}
	assert(c.phase == accepting, "a list is proposed only after phase 1")
	return Close2a{c.epoch.name, c.ballot, c.list}
}

func (a *Acceptor) closing(name Epoch) *closing {
	if e := a.epoch(name); e != nil && e.closing != nil && e.closing.phase != yielding {
		return e.closing
	}
	return nil
}

func (a *Acceptor) onClose1b(from Member, m Close1b) {
	switch c := a.closing(m.Epoch); {
	case c == nil:
	case c.ballot.Less(m.Promised):
		a.stats.ClosingsPreempted++
		c.phase, c.highest = yielding, m.Promised
		a.closings.set(c, a.now+a.jitter(maxBackOff))
	case c.phase == promising && m.Promised == c.ballot:
		c.promises = append(c.promises, m)
		a.count(&c.tally, c.epoch.series, from)
		a.advanceClosing(c)
	}
}

func (a *Acceptor) onClose2b(from Member, m Close2b) {
	if c := a.closing(m.Epoch); c != nil && c.phase == accepting && m.Ballot == c.ballot {
		a.count(&c.tally, c.epoch.series, from)
		a.advanceClosing(c)
	}
}

// advanceClosing moves on if a quorum has answered, and reports whether it did.
func (a *Acceptor) advanceClosing(c *closing) bool {
	e := c.epoch
	switch {
	case !a.answers(c.tally, e.series).Wide():
		return false
	case c.phase == promising:
		c.phase, c.tally, c.list, c.promises = accepting, a.newTally(), safeList(c.promises), nil
		a.broadcast(c.request(), 0)
	default:
		a.stats.EpochsClosed++
		a.write(Closed{e.name, c.list})
		a.gossip(e.series) // the others fetch the list
	}
	return true
}

// free forgets an epoch that has closed, and answers whoever was still waiting in it.
func (a *Acceptor) free(e *epoch, outcome func(Digest) Outcome) {
	for _, d := range slices.SortedFunc(maps.Keys(e.coordinations), Digest.compare) {
		a.stats.DecidedByClosing++
		c := e.coordinations[d]
		c.unrecorded = len(c.knownServices()) > 0 && !c.hasEvidence() && a.majorityRestarted(e.series)
		a.decide(c, outcome(d), Why{})
	}
	if e.closing != nil {
		a.closings.cancel(e.closing)
	}
	a.forget(e)
}

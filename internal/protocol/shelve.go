package protocol

import (
	"slices"
	"time"
)

// An epoch cannot close unless all acceptors can talk, and one of them may be away for
// hours. So an epoch that is overdue is shelved: its state moves from memory and the log to the
// archive, and comes back when somebody asks. No other party can tell the difference.

const (
	// shelveAfter is how long an overdue epoch stays in memory after it was last used.
	shelveAfter = time.Second

	// closingBacklog is how much longer it stays if it could be closed. After a long cut the newest
	// epochs wait their turn for minutes.
	closingBacklog = 20 * time.Second
)

// shelveOld shelves one epoch of a series, if one is overdue and unlikely to close soon.
func (a *Acceptor) shelveOld(s *series) {
	due, stuck := a.overdueBelow(s), !a.canGoWide(s)
	if i := slices.IndexFunc(s.open, func(e *epoch) bool {
		backlogged := a.now-e.usedAt >= a.cfg.Epochs.SubmitWindow+closingBacklog
		return e.name.Number < due && (stuck || backlogged || e.wasShelved) && a.idle(e)
	}); i >= 0 {
		a.shelve(s.open[i])
	}
}

// overdueBelow is the first epoch of a series whose submit window has yet to end.
func (a *Acceptor) overdueBelow(s *series) uint32 {
	return reached(s.stoppedAt, a.uptime()-a.cfg.Epochs.SubmitWindow)
}

func (a *Acceptor) idle(e *epoch) bool {
	return len(e.coordinations) == 0 && e.closing == nil && a.now-e.usedAt >= shelveAfter && !a.own().Stalled
}

func (a *Acceptor) shelve(e *epoch) {
	a.stats.EpochsShelved++
	r := e.record(e.name)
	r.Shelved = true
	a.write(r)
}

// unshelve returns nil if the archive has lost the epoch. The boot then ends; see [Storage].
func (a *Acceptor) unshelve(name Epoch) *epoch {
	r, ok := a.storage.Shelved(name)
	if !ok {
		return nil
	}
	a.stats.EpochsUnshelved++
	r.Shelved = false
	a.write(r)
	e := a.epoch(name)
	e.wasShelved = true
	return e
}

// peekAtEpoch returns an open epoch's state, or a copy of it if it is shelved, or nil.
func (a *Acceptor) peekAtEpoch(name Epoch) *epoch {
	if s := a.series[name.Series]; s != nil && s.shelved.has(name.Number) {
		if r, ok := a.storage.Shelved(name); ok {
			e := &epoch{instances: newInstances(nil)}
			e.restore(r)
			return e
		}
	}
	return a.epoch(name)
}

// applyEpochRecord replaces an epoch's state. The record of a shelving holds all of it too, since
// the archive is not durable until the log is trimmed.
func (a *Acceptor) applyEpochRecord(r EpochRecord) {
	s := a.seriesNamed(r.Epoch.Series)
	if e := a.epoch(r.Epoch); e != nil {
		a.forget(e)
	}
	if r.Shelved {
		a.storage.Shelve(r)
		s.shelved, s.reshelved = s.shelved.plus(only(r.Epoch.Number)), s.reshelved.plus(only(r.Epoch.Number))
		return
	}
	s.shelved = s.shelved.minus(only(r.Epoch.Number))
	a.newEpoch(s, r.Epoch).restore(r)
}

// record returns all of the state, for the log or the archive.
func (in *instances) record(name Epoch) EpochRecord {
	r := EpochRecord{
		Epoch: name, Seal: in.seal, Listed: in.listed, List: in.list,
		Services: slices.Clip(in.services), Transactions: make([]TransactionRecord, len(in.entries)),
	}
	var contests []*Contest
	for i, en := range in.entries {
		t := &r.Transactions[i]
		t.Digest, t.Outcome = en.digest, en.outcome
		if en.rosterSize > 0 {
			t.Roster = in.rosters[en.rosterFrom:][:en.rosterSize]
		}
		if en.contested {
			t.Contest = new(*in.contests[en.digest])
			contests = append(contests, t.Contest)
		}
	}
	limitDetail(contests)
	return r
}

// maxDetailBytes keeps one credential from making an epoch costly for everybody to read back. The
// detail of an abort is its reason and its services' names, which a client or a service chooses, and no
// outcome depends on. That of a commit is its services' names, which the transaction's roster gives again.
const maxDetailBytes = 256 << 10

// limitDetail drops the longest details first, so that ordinary transactions keep theirs.
func limitDetail(contests []*Contest) {
	slices.SortStableFunc(contests, func(x, y *Contest) int { return detailBytes(x) - detailBytes(y) })
	total := 0
	for _, c := range contests {
		if total += detailBytes(c); total > maxDetailBytes {
			dropDetail(c)
		}
	}
}

func detailBytes(c *Contest) int {
	n := len(c.Why.Service) + len(c.Why.Reason)
	if p := c.Accepted; p != nil {
		n += len(p.Votes.Why.Service) + len(p.Votes.Why.Reason)
		for _, name := range p.Votes.Services {
			n += 1 + len(name)
		}
	}
	return n
}

func dropDetail(c *Contest) {
	c.Why = Why{Cause: c.Why.Cause}
	if p := c.Accepted; p != nil {
		c.Accepted = &Proposal{p.Ballot, Votes{Aborted: p.Votes.Aborted, Why: Why{Cause: p.Votes.Why.Cause}}}
	}
}

// restore fills an empty epoch.
func (in *instances) restore(r EpochRecord) {
	assert(len(in.entries) == 0 && !in.sealed(), "a record replaces an epoch's state, and is never merged with it")
	in.seal, in.listed, in.list = r.Seal, r.Listed, r.List
	for _, name := range r.Services {
		in.number(name)
	}
	for _, t := range r.Transactions {
		en := in.entry(t.Digest)
		en.outcome, en.rosterFrom, en.rosterSize = t.Outcome, uint32(len(in.rosters)), uint8(len(t.Roster))
		in.rosters = append(in.rosters, t.Roster...)
		if t.Contest != nil {
			*in.contest(t.Digest) = *t.Contest
			in.promise(t.Digest, t.Contest.Promised)
		}
	}
}

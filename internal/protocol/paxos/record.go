package paxos

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Record returns all of the state, for the log or the archive.
func (in *Instances) Record(name protocol.Epoch) protocol.EpochRecord {
	r := protocol.EpochRecord{
		Epoch: name, Promised: in.closingPromised, Accepted: in.closingAccepted, List: in.list,
		Services: slices.Clip(in.services), Transactions: make([]protocol.TransactionRecord, len(in.entries)),
	}
	var contests []*protocol.Contest
	for i, en := range in.entries {
		t := &r.Transactions[i]
		t.Digest, t.Outcome = en.digest, en.outcome
		if en.rosterSize > 0 {
			t.Roster = in.rosters[en.from:][:en.rosterSize]
		}
		if c := in.contestOf(en); c != nil {
			t.Contest = new(*c)
			contests = append(contests, t.Contest)
		}
	}
	limitDetail(contests)
	return r
}

// Restore fills an empty epoch.
func (in *Instances) Restore(r protocol.EpochRecord) {
	protocol.Assert(len(in.entries) == 0 && !in.ClosingBegun(), "a record replaces an epoch's state, and is never merged with it")
	in.closingPromised, in.closingAccepted, in.list = r.Promised, r.Accepted, r.List
	for _, name := range r.Services {
		in.number(name)
	}
	for _, t := range r.Transactions {
		en := in.entry(t.Digest)
		en.outcome, en.from, en.rosterSize = t.Outcome, uint32(len(in.rosters)), uint8(len(t.Roster))
		in.rosters = append(in.rosters, t.Roster...)
		if t.Contest != nil {
			*in.contest(t.Digest) = *t.Contest
			in.Promise(t.Digest, t.Contest.Promised)
		}
	}
}

// ContestSizes counts the transactions that did not simply commit, and the bytes of their details.
func (in *Instances) ContestSizes() (contests, bytes int) {
	for _, en := range in.entries {
		if c := in.contestOf(en); c != nil {
			contests, bytes = contests+1, bytes+detailBytes(c)
		}
	}
	return contests, bytes
}

// maxDetailBytes keeps one credential from making an epoch costly for everybody to read back. The
// detail of an abort is its reason and its services' names, which a client or a service chooses, and no
// outcome depends on. That of a commit is its services' names, which the transaction's roster gives again.
const maxDetailBytes = 256 << 10

// limitDetail drops the longest details first, so that ordinary transactions keep theirs.
func limitDetail(contests []*protocol.Contest) {
	slices.SortStableFunc(contests, func(x, y *protocol.Contest) int { return detailBytes(x) - detailBytes(y) })
	total := 0
	for _, c := range contests {
		if total += detailBytes(c); total > maxDetailBytes {
			dropDetail(c)
		}
	}
}

func detailBytes(c *protocol.Contest) int {
	n := len(c.Why.Service) + len(c.Why.Reason)
	if p := c.Accepted; p != nil {
		n += len(p.Votes.Why.Service) + len(p.Votes.Why.Reason)
		for _, name := range p.Votes.Services {
			n += 1 + len(name)
		}
	}
	return n
}

func dropDetail(c *protocol.Contest) {
	c.Why = protocol.Why{Cause: c.Why.Cause, Presumed: c.Why.Presumed}
	if p := c.Accepted; p != nil {
		c.Accepted = &protocol.Proposal{Ballot: p.Ballot, Votes: protocol.Votes{Aborted: p.Votes.Aborted, Why: protocol.Why{Cause: p.Votes.Why.Cause, Presumed: p.Votes.Why.Presumed}}}
	}
}

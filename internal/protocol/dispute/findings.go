package dispute

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Share bounds the disputes that are saved on one credential's word, and the told aborts that are saved at its asking,
// since anybody can invent an id. It is as many transactions as a coordinator or a participant can have under way.
const Share = 1 << 16

// Findings is all that one acceptor has found or been told of. Findings only add up, so they travel with no ballot.
type Findings struct {
	Self    protocol.AcceptorID
	SizeOf  func(protocol.GroupID) int
	Revoked func(key string) bool

	all    []Numbered // oldest first
	latest uint64
	byID   map[protocol.ID][]protocol.Finding
	used   map[share]int
	lowest map[protocol.SeriesID]uint32 // the first epoch with a dispute that is open; nil when out of date
}

// A Numbered is a finding, with its place in the order in which we had them.
type Numbered struct {
	protocol.Finding
	Number uint64
}

type share struct {
	kind protocol.FindingKind
	key  string
}

// Case sums up the findings about a transaction.
func (fs *Findings) Case(id protocol.ID) (c Case) {
	for _, f := range fs.byID[id] {
		switch f.Kind {
		case protocol.AbortDisputed:
			c.Disputed = c.Disputed || !fs.Revoked(f.Key)
		case protocol.AbortTold:
			c.Told = true
		case protocol.CommitAgreed:
			c.Agreed = c.Agreed || f.By == fs.Self || len(fs.Lacking(f.By.Group(), f)) == 0
		case protocol.ForcedCommit:
			c.Order = protocol.Committed
		case protocol.ForcedAbort:
			c.Order = protocol.Aborted
		}
	}
	c.AnyTold = slices.ContainsFunc(fs.byID[protocol.ID{Epoch: id.Epoch}], func(f protocol.Finding) bool { return f.Kind == protocol.AnyAbortTold })
	return c
}

// Has reports whether we have a finding.
func (fs *Findings) Has(f protocol.Finding) bool { return slices.Contains(fs.byID[f.ID], f) }

// Lacking lists the members of a group that have not made a finding.
func (fs *Findings) Lacking(g protocol.GroupID, f protocol.Finding) (members []protocol.AcceptorID) {
	for i := range protocol.Member(fs.SizeOf(g)) {
		if f.By = g.Acceptor(i); !fs.Has(f) {
			members = append(members, f.By)
		}
	}
	return members
}

// HasRoomFor reports whether a dispute or a told abort is within the share of its key.
func (fs *Findings) HasRoomFor(f protocol.Finding) bool { return fs.used[share{f.Kind, f.Key}] < Share }

// Add reports whether a finding is new. Of two opposite orders, the first stands.
func (fs *Findings) Add(f protocol.Finding) bool {
	switch c := fs.Case(f.ID); f.Kind {
	case protocol.ForcedCommit, protocol.ForcedAbort:
		if c.Order != protocol.Undecided {
			return false
		}
	case protocol.AbortDisputed, protocol.CommitAgreed, protocol.AbortTold:
		if c.Told { // so whoever has had a dispute or an agreement from us is sure to be sent its end too; see Prune
			return false
		}
	}
	if fs.Has(f) {
		return false
	}
	fs.latest++
	fs.all = append(fs.all, Numbered{f, fs.latest})
	fs.index(f)
	return true
}

func (fs *Findings) index(f protocol.Finding) {
	if fs.byID == nil {
		fs.byID, fs.used = map[protocol.ID][]protocol.Finding{}, map[share]int{}
	}
	fs.byID[f.ID], fs.lowest = append(fs.byID[f.ID], f), nil
	fs.used[share{f.Kind, f.Key}]++
}

// Latest is the number of the last finding that was added.
func (fs *Findings) Latest() uint64 { return fs.latest }

// After is the findings that we still keep, from beyond a number.
func (fs *Findings) After(number uint64) []Numbered {
	i, _ := slices.BinarySearchFunc(fs.all, number+1, func(f Numbered, n uint64) int { return cmp.Compare(f.Number, n) })
	return fs.all[i:]
}

// FirstDisputed is a series' first epoch with a dispute that waits for an operator.
func (fs *Findings) FirstDisputed(s protocol.SeriesID) (n uint32, ok bool) {
	if fs.lowest == nil {
		fs.lowest = map[protocol.SeriesID]uint32{}
		for _, f := range fs.all {
			e := f.ID.Epoch
			if n, ok := fs.lowest[e.Series]; f.Kind != protocol.AbortDisputed || ok && n <= e.Number {
				continue
			}
			if c := fs.Case(f.ID); c.InDispute() && c.Order == protocol.Undecided {
				fs.lowest[e.Series] = e.Number
			}
		}
	}
	n, ok = fs.lowest[s]
	return n, ok
}

// Prune forgets the disputes that have ended, and what was told of the epochs that nobody asks about any more. Orders are
// kept for good. What was told waits until every member has saved it, or one that was away could bring back a dispute
// that has ended.
func (fs *Findings) Prune(savedByAll uint64, gone func(protocol.Epoch) bool) {
	before := len(fs.all)
	fs.all = slices.DeleteFunc(fs.all, func(f Numbered) bool {
		switch f.Kind {
		case protocol.AbortDisputed, protocol.CommitAgreed:
			c := fs.Case(f.ID)
			return f.Kind == protocol.AbortDisputed && fs.Revoked(f.Key) || c.Told || c.Order != protocol.Undecided
		case protocol.AbortTold:
			return f.Number <= savedByAll && gone(f.ID.Epoch)
		}
		return false
	})
	if len(fs.all) < before {
		fs.byID, fs.used, fs.lowest = nil, nil, nil
		for _, f := range fs.all {
			fs.index(f.Finding)
		}
	}
}

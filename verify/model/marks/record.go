package marks

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Record is a model of one commit of a service that is down, in the second of two groups. A majority saves it. Disks are then
// emptied, go back, or return to a seat that a spare has held, and the members hand each other what they have. A backup that
// lacks the commit may start at any moment. The first group has nothing against it, and the layout may come late.
type Record struct {
	Size   int
	Faults int // the first hits member 0, the next member 1, and so on

	NoLayout        bool // a list counts before its sender's layout has come
	PartialCounts   bool // so does one from a partial disk
	SeatIsKept      bool // a disk that regains its seat is only one that was away
	NamesSuffice    bool // a new disk counts once it has the names, which come before the commits
	OldDisksGetNone bool // a disk that looks whole is handed no commits
}

type recorder struct {
	has, partial bool
	bad          bool // it has had a fault, and has yet to catch up
	handed       identity.Handed
}

type recorders struct {
	members          [6]recorder
	faults           int
	saved, hasLayout bool
	wentBack         bool // a disk has, unnoticed, since the whole group last caught up
}

// mayHarm keeps to the faults that a group survives: a minority of partial disks, and in an even group one more that is
// silently old. In an odd group none may be, beside a store that has gone back.
func (r Record) mayHarm(s *recorders, silently bool) bool {
	partial := 0
	for _, m := range s.members {
		if m.partial {
			partial++
		}
	}
	if silently {
		return s.faults < r.Faults && !s.wentBack && quorum.Even(r.Size)
	}
	return s.faults < r.Faults && partial < r.Size-quorum.Majority(r.Size)
}

func (r Record) steps(s *recorders, offer func(string, func(*recorders) bool)) {
	offer("the layout comes", func(s *recorders) bool { s.hasLayout = true; return true })
	for by := protocol.Members(0); !s.saved && by < 1<<r.Size; by++ {
		if by.Count() != quorum.Majority(r.Size) {
			continue
		}
		offer("a majority saves the commit", func(s *recorders) bool {
			for i := range protocol.Member(r.Size) {
				s.members[i].has = by.Has(i)
			}
			s.saved = true
			return true
		})
	}
	harm := func(what string, silently, partial bool) {
		offer(string(rune('A'+s.faults))+" "+what, func(s *recorders) bool {
			if !r.mayHarm(s, silently) {
				return false
			}
			s.members[s.faults] = recorder{partial: partial, bad: true}
			s.faults, s.wentBack = s.faults+1, s.wentBack || silently
			return true
		})
	}
	harm("is emptied, or found to be old", false, true)
	harm("regains its seat", false, !r.SeatIsKept)
	harm("goes back unnoticed", true, false)
	for to := range s.faults {
		for from := range r.Size {
			if from != to && s.members[to].bad {
				offer(string(rune('A'+from))+" hands over to "+string(rune('A'+to)), func(s *recorders) bool {
					r.hand(&s.members[to], s.members[from], protocol.Member(from))
					s.wentBack = s.wentBack && slices.ContainsFunc(s.members[:], func(m recorder) bool { return m.bad })
					return true
				})
			}
		}
	}
}

func (r Record) hand(to *recorder, from recorder, number protocol.Member) {
	if to.partial && !r.NamesSuffice || !to.partial && !r.OldDisksGetNone {
		to.has = to.has || from.has
	}
	to.handed.Add(number, to.partial && !from.partial)
	if to.handed.Suffices(r.Size) {
		*to = recorder{has: to.has}
	}
}

// Check explores every state.
func (r Record) Check() search.Result {
	return search.BreadthFirst(recorders{}, r.steps, func(s *recorders) string {
		silent := 0
		for _, m := range s.members[:r.Size] {
			if !m.has && (!m.partial || r.PartialCounts) {
				silent++
			}
		}
		if s.saved && (!s.hasLayout && r.NoLayout || s.hasLayout && silent >= quorum.Majority(r.Size)) {
			return "a store that lacks a commit takes new work"
		}
		return ""
	})
}

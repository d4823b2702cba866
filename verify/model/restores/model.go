// Package restores models one keyed commit, a store that is restored to before or after it, and the list of what that lacks.
// It takes Paxos Commit and the store's check as given. The key has no copy, and is never old enough to expire.
package restores

import (
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/verify/model/search"
)

// A Model has every rule unless one of these weakens it.
type Model struct {
	NoDoubt          bool // a key that is on no list is free
	FloorsRise       bool // in a restored store whose list is open
	RiseUnchecked    bool // or in a backup that is yet to be refused
	ListsByReceipt   bool // a commit below the floor is listed if it has no receipt
	ListBeforeDoubt  bool // a try reads them in that order
	AnyOrigin        bool // a complete list frees the keys, though an entry lacks its own
	DroppedIsNoGap   bool
	MoveKeepsTheList bool // open, so that a cluster which knows nothing may complete it
	LapseIsForgotten bool // at a second restore
}

// The violations.
const (
	Twice      = "a key commits twice"
	FalseEntry = "a part that the store has is listed"
	Incomplete = "a complete list lacks a lost part"
)

const maxRestores = 2

type store struct {
	applied, receipt, floor bool // of the first commit
	entry, entryHasKey      bool

	restored, closed, gapped, held, lapsed bool
	doubt                                  loss.Doubt
}

type state struct {
	store, backup store
	unchecked     bool // the store has been put back, and is yet to get the operator's word
	restores      int

	commits                int
	origin, dropped, moved bool // what the acceptors know of the first commit
	freed                  bool // an operator has, at some time

	searching, fromFloor bool // a search has read the floor, which was above the commit
	sifted, gap          bool

	asked            int // how many of its two reads a retry has made
	sawDoubt         loss.Doubt
	sawKeyOnTheList  bool
	listedWhatItHas  bool
	closedWithoutAll bool
}

// Check explores every state.
func (m Model) Check() search.Result {
	return search.BreadthFirst(state{store: store{doubt: loss.Over}, backup: store{doubt: loss.Over}}, m.steps, func(s *state) string {
		switch {
		case s.commits > 1 && !s.freed:
			return Twice
		case s.listedWhatItHas:
			return FalseEntry
		case s.closedWithoutAll:
			return Incomplete
		}
		return ""
	})
}

type offer = func(label string, change func(*state) bool)

func (m Model) steps(s *state, step offer) {
	if s.commits > 1 {
		return
	}
	m.time(step)
	if s.unchecked {
		step("the operator gives the word", func(s *state) bool {
			st := &s.store
			st.lapsed = st.restored && !st.closed && (st.lapsed || !st.held) && !m.LapseIsForgotten
			st.restored, st.closed, st.held, st.doubt, s.unchecked = true, false, true, loss.Open, false
			return true
		})
		return
	}
	m.operate(step)
	m.list(step)
	m.try(step)
}

// time has what happens by itself.
func (m Model) time(step offer) {
	step("the floor passes the commit", func(s *state) bool {
		st := &s.store
		may := s.commits > 0 && !s.moved && !st.floor && (!st.held || m.FloorsRise) && (!s.unchecked || m.RiseUnchecked)
		st.floor, st.receipt = true, st.applied
		return may
	})
	step("its receipt expires", func(s *state) bool { s.store.receipt = false; return true })
	step("the hold runs out", func(s *state) bool { s.store.held = false; return !s.unchecked })
	step("its coordinator restarts", func(s *state) bool { s.origin = false; return true })
	step("the acceptors drop its epoch", func(s *state) bool { s.dropped = s.commits > 0; return true })
}

func (m Model) operate(step offer) {
	interrupt := func(s *state) { s.searching, s.sifted, s.gap, s.fromFloor, s.asked = false, false, false, false, 0 }
	step("a backup is made", func(s *state) bool { s.backup = s.store; return true })
	step("the backup is put back", func(s *state) bool {
		s.store, s.unchecked, s.restores = s.backup, true, s.restores+1
		interrupt(s)
		return s.restores <= maxRestores && !s.moved
	})
	step("the store moves to another cluster", func(s *state) bool {
		s.moved, s.store.lapsed = true, s.store.lapsed || !m.MoveKeepsTheList
		interrupt(s)
		return s.commits > 0
	})
	step("the operator frees the keys", func(s *state) bool {
		was := s.store.doubt
		s.store.doubt, s.freed = loss.Freed, true
		return was == loss.Open
	})
}

func (m Model) list(step offer) {
	step("a search reads the floor", func(s *state) bool {
		may := s.store.restored && !s.store.closed && !s.searching
		s.searching, s.fromFloor = true, s.store.floor && s.store.held && !m.ListsByReceipt
		return may
	})
	step("it sifts", func(s *state) bool {
		st, may := &s.store, s.searching && !s.sifted
		switch s.sifted, s.gap = true, st.lapsed; {
		case s.commits == 0 || s.moved || s.fromFloor || st.entry:
		case s.dropped:
			s.gap = s.gap || !m.DroppedIsNoGap
		case st.floor && st.receipt, !st.floor && st.applied:
		case st.floor && !m.ListsByReceipt:
			s.gap = true
		default:
			st.entry, st.entryHasKey, s.listedWhatItHas = true, s.origin, st.applied
		}
		return may
	})
	step("it closes the list, or its gap is settled", func(s *state) bool {
		st, may := &s.store, s.sifted
		st.closed, st.held, st.gapped = true, false, st.gapped || s.gap
		s.closedWithoutAll = !st.gapped && s.commits > 0 && !st.applied && !st.entry
		s.searching, s.sifted, s.gap, s.fromFloor = false, false, false, false
		return may
	})
	step("the store finds every key listed", func(s *state) bool {
		st := &s.store
		st.doubt = loss.Listed
		return st.restored && st.closed && !st.gapped && (!st.entry || st.entryHasKey || m.AnyOrigin)
	})
}

// try has the key's reservation throughout, so only the list can change under it.
func (m Model) try(step offer) {
	step("a try makes a read", func(s *state) bool {
		if s.asked++; s.asked == 1 != m.ListBeforeDoubt {
			s.sawDoubt = s.store.doubt
		} else {
			s.sawKeyOnTheList = s.store.entryHasKey
		}
		return s.asked <= 2 && !s.store.applied
	})
	step("it commits", func(s *state) bool {
		may := s.asked == 2 && !s.sawKeyOnTheList && (s.sawDoubt != loss.Open || m.NoDoubt)
		s.commits, s.asked, s.origin, s.store.applied = s.commits+1, 0, true, true
		return may
	})
	step("it gives up", func(s *state) bool { s.asked = 0; return true })
}

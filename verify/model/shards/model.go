// Package shards is an exhaustive model of one slot that moves between two shards.
//
// The records change by the product's own rules, in package shard. Around them are two tries with one idempotency key,
// commands that may stall at any point while others run, a switch that each end applies in its own time, and one
// restore of either shard from a backup. Paxos Commit is taken as given: a transaction has one outcome.
//
// [Pasts] is a coarser model, of three shards that are restored again and again.
package shards

import (
	"fmt"

	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/verify/model/search"
)

// A Model says how much may happen, and which rule to break.
type Model struct {
	Moves   int // at most 3
	Restore bool

	NoFence          bool // 1: work does not look whether its slot is closed
	NoDrain          bool // 2
	NoKeys           bool // 3
	NoPositions      bool // 4: the ends of a switch do not check which move they are in
	SplitSwitch      bool // 4: the target takes the slot, whether or not the source gives it
	ReopenUnlocked   bool // 5
	NoDoubt          bool // 6
	RepairDuringCopy bool // 6: a repair takes a shard that is receiving for one that has nothing
}

type store struct {
	record shard.Record
	rows   uint8 // a bit for each try
	key    bool

	locked  bool // by a prepared switch
	pending shard.Record
}

// The stages of a move, each named for what it does next.
const (
	receive = iota
	closeSlot
	drain
	copyRows
	copyKeys
	prepare
	ended
)

type move struct{ stage, to uint8 }

type state struct {
	stores    [2]store
	at        [2]uint8 // one more than the shard at which each try is under way
	committed uint8    // a bit for each try
	moves     [3]move
	commits   bool // the prepared switch does

	backup   store
	backupOf uint8 // one more than its shard
	restored bool

	// A repair reads one shard at a time.
	read [2]bool
	seen [2]shard.Entry
}

func (m Model) self(s *state, n uint8) shard.Self {
	self := shard.Self{Shard: uint16(n)}
	if s.restored && s.backupOf == n+1 && !m.NoDoubt {
		self.Tenure = 1
	}
	return self
}

func (m Model) admits(s *state, n uint8) bool {
	return m.self(s, n).Admit(1, s.stores[n].record) == nil
}

// order carries out an order, and reports whether the shard took it.
func (m Model) order(s *state, n uint8, o shard.Head) bool {
	st := &s.stores[n]
	next, err := m.self(s, n).Apply(o, st.record)
	st.record = next
	return err == nil && (!st.locked || m.ReopenUnlocked && o.Op == shard.Reopen)
}

// A step offers a change, which happens if it reports true.
type step = func(label string, change func(*state) bool)

func (m Model) steps(s *state, do step) {
	for n := range uint8(2) {
		at := func(label string, change func(*state) bool) { do(fmt.Sprintf("shard %d: %s", n, label), change) }
		m.tidying(s, n, at)
		if m.Restore { // which loses rows and keys by design, so only the owners matter
			m.restores(s, n, at)
		} else {
			m.tries(s, n, at)
		}
		for i := range m.Moves {
			if mv := s.moves[i]; mv.stage == receive && (i == 0 || s.moves[i-1].stage > receive) || mv.stage > receive && mv.to == n {
				m.moving(s, i, n, do)
			}
		}
	}
}

func (m Model) tries(s *state, n uint8, do step) {
	for try := range 2 {
		bit := uint8(1) << try
		do(fmt.Sprint("try ", try, " begins"), func(s *state) bool {
			idle := s.at[try] == 0 && s.committed&bit == 0
			s.at[try] = n + 1
			return idle && (m.admits(s, n) || m.NoFence && s.stores[n].record.Phase.Owned()) && !s.stores[n].key && s.at[1-try] != n+1
		})
		if s.at[try] == n+1 {
			do(fmt.Sprint("try ", try, " aborts"), func(s *state) bool { s.at[try] = 0; return true })
			do(fmt.Sprint("try ", try, " is applied"), func(s *state) bool {
				s.at[try], s.committed, s.stores[n].rows, s.stores[n].key = 0, s.committed|bit, s.stores[n].rows|bit, true
				return true
			})
		}
	}
}

func (m Model) moving(s *state, i int, to uint8, do step) {
	from, stage := 1-to, s.moves[i].stage
	head := func(op shard.Op) shard.Head {
		previous := s.stores[from].record.Generation
		return shard.Head{Op: op, Move: uint64(i + 1), Position: uint64(max(stage, copyRows) - copyRows),
			Owner: uint16(to), Tenure: m.self(s, to).Tenure,
			Previous: previous, Generation: shard.Named(previous+1, uint32(i))}
	}
	next := func(label string, change func(*state) bool) {
		do(fmt.Sprintf("move %d to shard %d: %s", i, to, label), func(s *state) bool {
			s.moves[i] = move{stage + 1, to}
			return change(s)
		})
	}
	page := func(s *state) bool { return m.order(s, from, head(shard.Export)) && m.order(s, to, head(shard.Import)) }
	switch stage {
	case receive:
		next("receive", func(s *state) bool { return m.order(s, to, head(shard.Receive)) })
	case closeSlot:
		next("close", func(s *state) bool { return m.order(s, from, head(shard.Close)) })
	case drain:
		next("drain", func(s *state) bool {
			return m.order(s, from, head(shard.Drain)) && (m.NoDrain || s.at[0] != from+1 && s.at[1] != from+1)
		})
	case copyRows:
		next("copy the rows", func(s *state) bool { s.stores[to].rows |= s.stores[from].rows; return page(s) })
	case copyKeys:
		next("copy the keys", func(s *state) bool {
			s.stores[to].key = s.stores[to].key || s.stores[from].key && !m.NoKeys
			return page(s)
		})
	case prepare:
		for _, commits := range []bool{true, false} {
			next(fmt.Sprint("prepare the switch; commits: ", commits), func(s *state) bool {
				s.commits = commits
				return m.hold(s, to, head(shard.Take)) && (m.hold(s, from, head(shard.Give)) || m.SplitSwitch)
			})
		}
	}
}

// hold prepares one end of a switch.
func (m Model) hold(s *state, n uint8, o shard.Head) bool {
	st := &s.stores[n]
	before := st.record
	if m.NoPositions {
		o.Move, o.Position = before.Move, before.Position
	}
	ok := m.order(s, n, o)
	if ok {
		st.locked, st.pending = true, st.record
	}
	st.record = before
	return ok
}

func (m Model) tidying(s *state, n uint8, do step) {
	if s.stores[n].locked {
		do("finish the switch", func(s *state) bool {
			st := &s.stores[n]
			if s.commits {
				st.record = st.pending
			}
			st.locked, st.pending = false, shard.Record{}
			return true
		})
	}
	do("reopen", func(s *state) bool { return m.order(s, n, shard.Head{Op: shard.Reopen, Move: s.stores[n].record.Move}) })
	do("disown", func(s *state) bool { return m.order(s, n, shard.Head{Op: shard.Disown}) })
	do("drop", func(s *state) bool { s.stores[n].rows = 0; return m.order(s, n, shard.Head{Op: shard.Drop}) })
}

func (m Model) restores(s *state, n uint8, do step) {
	switch {
	case s.backupOf == 0 && !s.stores[n].locked:
		do("back up", func(s *state) bool { s.backup, s.backupOf = s.stores[n], n+1; return true })
	case s.backupOf == n+1 && !s.restored:
		do("restore", func(s *state) bool {
			s.stores[n], s.backup, s.restored = s.backup, store{}, true
			return true
		})
	case s.restored && !s.read[n]:
		do("a repair reads it", func(s *state) bool {
			s.read[n], s.seen[n] = true, m.self(s, n).Entry(s.stores[n].record)
			if m.RepairDuringCopy && s.seen[n].Phase == shard.Receiving {
				s.seen[n].Phase = shard.Absent
			}
			return true
		})
	case s.restored && s.read[1-n]:
		forget := func(s *state) bool { s.read, s.seen = [2]bool{}, [2]shard.Entry{}; return true }
		do("a repair begins again", forget)
		do("a repair mends it", func(s *state) bool {
			o := shard.Mending(s.seen[:], int(n))
			o.Tenure = m.self(s, n).Tenure
			return m.order(s, n, o) && forget(s)
		})
	}
}

func (m Model) violation(s *state) string {
	if m.admits(s, 0) && m.admits(s, 1) {
		return "two shards serve the slot"
	} else if s.committed == 3 {
		return "a key has committed twice"
	}
	for n := range uint8(2) {
		if m.admits(s, n) && s.stores[n].rows != s.committed {
			return "the owner lacks a commit"
		}
	}
	return ""
}

// A Result says what a search has found.
type Result struct {
	search.Result
	MovesBack bool // a committed row has gone to the second shard and back
	Repairs   bool // a restored shard serves again
}

// Explore visits every state, or stops at the first that breaks a promise.
func (m Model) Explore() (r Result) {
	var first state
	first.stores[0].record = shard.Self{}.Initial()
	r.Result = search.BreadthFirst(first, m.steps, func(s *state) string {
		r.MovesBack = r.MovesBack || m.admits(s, 0) && s.stores[0].record.Previous != 0 && s.stores[0].rows != 0
		r.Repairs = r.Repairs || s.restored && m.admits(s, s.backupOf-1)
		return m.violation(s)
	})
	return r
}

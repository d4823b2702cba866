// Package steps is a model of the work that comes before a transaction: the lease, the receipts and the
// binding of package internal/steps. It is small enough to explore exhaustively.
//
// A client makes two calls of a service that has two replicas, and then submits the receipts that it
// has, under up to two ids. Any call may run any number of times, at either replica and at any time,
// even after the decision. Any reply may be lost, and any work may be lost before it is prepared. The
// model does not remember ended work or recognise a repeated call, so it shows that the code does those
// only to save time.
//
// Paxos Commit is taken as given: an id gets one outcome, and commits only if its part is held. Other
// services would only be further reasons to abort.
package steps

import (
	"fmt"

	"github.com/keelwright/keelwright/verify/model/search"
)

const (
	calls    = 2
	replicas = 2
	ids      = 2
)

// A Model has the rules, of which the zero value has all.
type Model struct {
	Runs int // how many times handlers may run in all; at most 8

	NoLease          bool // work is discarded only when its client says so
	LeaseAfterVote   bool // the lease also discards work that is prepared
	NoOpenings       bool // a receipt does not tell work that was opened again from the original
	NoCount          bool // a service does not compare its calls with the receipts
	CallsAfterVote   bool // a late call may add to work that is prepared
	NoBinding        bool // a second id may prepare the same work
	KeyClaimedAtVote bool // an idempotency key is not reserved by the last call
}

// runs is a set of a handler's runs. Each has effects and a result of its own.
type runs uint8

type work struct {
	opening uint8 // 0 if there is none; otherwise one more than the number of its first run
	runs    runs
	count   uint8
	hasKey  bool
	boundTo uint8 // one more than the id; only a mutation leaves prepared work in a replica's table
}

type run struct {
	call, replica, opening uint8
}

type outcome uint8

const (
	undecided outcome = iota
	committed
	aborted
)

type transaction struct {
	submitted, voted, vetoed bool
	held                     runs
	outcome                  outcome
}

type state struct {
	ran      [8]run
	runCount uint8
	open     [replicas]work

	seen     [calls]uint8 // one more than the run whose reply the client got
	tx       [ids]transaction
	applied  runs
	twice    bool
	toldFree bool // after the submit, another try was told that the key is free
}

func (s *state) seenRuns() (set runs) {
	for _, r := range s.seen {
		if r != 0 {
			set |= 1 << (r - 1)
		}
	}
	return set
}

// violation says which promise a state breaks, if any.
func (m Model) violation(s *state) string {
	switch {
	case s.twice:
		return "a run was applied twice"
	case s.applied != 0 && s.applied != s.seenRuns():
		return "what was applied is not what the client saw"
	}
	for _, tx := range s.tx {
		switch {
		case tx.outcome == committed && tx.held == 0 && s.applied == 0:
			return "a committed part is neither held nor applied"
		case tx.outcome == committed && s.toldFree:
			return "a try committed after its key was found free"
		}
	}
	for r, w := range s.open {
		if w.opening == 0 || w.boundTo != 0 {
			continue
		}
		freed := false
		m.serviceAlone(s, func(_ string, change func(*state)) {
			next := *s
			change(&next)
			freed = freed || next.open[r].opening == 0
		})
		if !freed {
			return "locks wait for a client that may be dead"
		}
	}
	return ""
}

type stepFunc func(label string, change func(*state))

// serviceAlone has the steps that need nobody else.
func (m Model) serviceAlone(s *state, step stepFunc) {
	for r, w := range s.open {
		if w.opening != 0 && w.boundTo == 0 && !m.NoLease {
			step(fmt.Sprintf("replica %d discards its work", r), func(s *state) { s.open[r] = work{} })
		}
	}
	for i, tx := range s.tx {
		if tx.held != 0 && m.LeaseAfterVote {
			step(fmt.Sprintf("the lease discards the part of id %d", i), func(s *state) { s.tx[i].held = 0 })
		}
	}
}

func (m Model) steps(s *state, step stepFunc) {
	m.serviceAlone(s, step)
	m.callSteps(s, step)
	for i := range s.tx {
		m.transactionSteps(s, i, step)
	}
	locked := s.applied != 0 || s.open[0].hasKey || s.open[1].hasKey || s.tx[0].held|s.tx[1].held != 0
	if s.tx[0].submitted && !locked {
		step("another try finds the key free", func(s *state) { s.toldFree = true })
	}
}

func (m Model) callSteps(s *state, step stepFunc) {
	for call := range uint8(calls) {
		for r := range uint8(replicas) {
			if int(s.runCount) == m.Runs || s.open[r].boundTo != 0 && !m.CallsAfterVote {
				continue
			}
			step(fmt.Sprintf("replica %d runs call %d, as run %d", r, call, s.runCount), func(s *state) {
				w := &s.open[r]
				if w.opening == 0 {
					w.opening = s.runCount + 1
				}
				w.runs |= 1 << s.runCount
				w.hasKey = w.hasKey || call == calls-1 && !m.KeyClaimedAtVote
				if w.count++; w.boundTo != 0 && s.tx[w.boundTo-1].held != 0 {
					s.tx[w.boundTo-1].held = w.runs
				}
				s.ran[s.runCount] = run{call, r, w.opening}
				s.runCount++
			})
		}
	}
	for n, ran := range s.ran[:s.runCount] {
		if s.seen[ran.call] == 0 {
			step(fmt.Sprintf("the client gets the reply of run %d", n), func(s *state) { s.seen[ran.call] = uint8(n) + 1 })
		}
	}
}

func (m Model) transactionSteps(s *state, i int, step stepFunc) {
	if s.seen[0] == 0 || s.seen[1] == 0 {
		return
	}
	tx, first, second := s.tx[i], s.ran[s.seen[0]-1], s.ran[s.seen[1]-1]
	if !tx.submitted {
		if (i == 0 || s.tx[0].submitted) && (first.opening == second.opening || m.NoOpenings) {
			step(fmt.Sprintf("the client submits id %d", i), func(s *state) { s.tx[i].submitted = true })
		}
		return
	}
	for r, w := range s.open {
		if tx.voted || tx.vetoed {
			break // the store's fence answers a repeat
		}
		exact := w.opening != 0 && (w.opening == first.opening || m.NoOpenings) && (w.count == calls || m.NoCount) && (w.boundTo == 0 || m.NoBinding)
		if !exact {
			step(fmt.Sprintf("replica %d vetoes id %d", r, i), func(s *state) {
				if s.tx[i].vetoed = true; w.boundTo == 0 {
					s.open[r] = work{}
				}
			})
			continue
		}
		step(fmt.Sprintf("replica %d prepares id %d", r, i), func(s *state) {
			s.tx[i].voted, s.tx[i].held = true, w.runs
			if s.open[r].boundTo = uint8(i) + 1; !m.NoBinding && !m.CallsAfterVote {
				s.open[r] = work{}
			}
		})
	}
	if tx.outcome == undecided {
		step(fmt.Sprintf("id %d aborts", i), func(s *state) { s.tx[i].outcome = aborted })
		if tx.voted {
			step(fmt.Sprintf("id %d commits", i), func(s *state) { s.tx[i].outcome = committed })
		}
	} else if tx.held != 0 {
		step(fmt.Sprintf("the store finishes id %d", i), func(s *state) {
			if s.tx[i].held = 0; tx.outcome == committed {
				s.twice, s.applied = s.twice || s.applied&tx.held != 0, s.applied|tx.held
			}
		})
	}
}

// A Result is what exploring a model found.
type Result struct {
	search.Result

	// Whether these can happen at all. A model that does nothing is safe too.
	Applies, FindsKeyFree bool
}

// Explore checks every reachable state, breadth first, and stops at the first that breaks a promise.
func (m Model) Explore() (r Result) {
	steps := func(s *state, do func(string, func(*state) bool)) {
		m.steps(s, func(label string, change func(*state)) {
			do(label, func(next *state) bool { change(next); return true })
		})
	}
	r.Result = search.BreadthFirst(state{}, steps, func(s *state) string {
		r.Applies, r.FindsKeyFree = r.Applies || s.applied != 0, r.FindsKeyFree || s.toldFree
		return m.violation(s)
	})
	return r
}

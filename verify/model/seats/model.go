// Package seats is a model of how an even group gives seats to spares, while one series stays open.
//
// Any member may be suspected at any time, so every suspicion may be false, and the machine that loses its seat goes on
// answering. Any message may be late, repeated or lost. A restart changes nothing, since every answer is saved first.
// A member with an old disk answers every request, and reports any earlier proposal or none.
package seats

import (
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/verify/model/search"
)

// A Change gives a seat to a spare. Spares are numbered from 1, so the zero Change is none.
type Change struct{ Seat, Spare uint8 }

// A Ballot is one attempt at a change. Its turn is how many changes its leader knows of.
type Ballot struct {
	Turn uint8
	Want Change
}

// A Model is a group and its rules.
type Model struct {
	Size    int
	Old     int      // the last so many members have old disks
	Ballots []Ballot // in rising order
	// Decides adds a transaction in the open series, which one leader commits and another aborts.
	Decides bool

	Unordered    bool // a change needs only a majority that has saved it, and no ballot
	IgnoresValue bool // a leader proposes its own change, whatever phase 1 has found
	IgnoresLoss  bool // a member agrees although the open series would be left without a majority
	SpareVotes   bool // a spare votes in the series that names the disk before it
}

const maxSize, maxBallots = 6, 3

type vote uint8

const (
	silent vote = iota
	acceptedCommit
	promisedAbort
)

// Ballots are counted from 1 here, so that 0 is none.
type member struct {
	turn               uint8
	promised, accepted uint8
	vote, sparesVote   vote
}

type ballot struct {
	promises, accepts uint8 // sets of members
	highest           uint8 // that the promises have reported
	value             Change
	chosen            bool
}

type state struct {
	members [maxSize]member
	ballots [maxBallots]ballot
}

func (m Model) isOld(i int) bool { return i >= m.Size-m.Old }

// given returns the seats that the chosen changes below a turn have given away.
func (m Model) given(s *state, below uint8) (seats uint8) {
	for b, x := range m.Ballots {
		if s.ballots[b].chosen && x.Turn < below {
			seats |= 1 << s.ballots[b].value.Seat
		}
	}
	return seats
}

func (m Model) count(in func(i int) bool) (n int) {
	for i := range m.Size {
		if in(i) {
			n++
		}
	}
	return n
}

// isQuorum leaves out the seat that is to be given, and those given before. Their spares lack the open series.
func (m Model) isQuorum(s *state, b int, answers uint8, c Change) bool {
	out := m.given(s, m.Ballots[b].Turn) | 1<<c.Seat
	if m.IgnoresLoss {
		answers, out = answers|m.given(s, m.Ballots[b].Turn), 1<<c.Seat
	}
	return m.count(func(i int) bool { return out&(1<<i) == 0 && (answers&(1<<i) != 0 || m.isOld(i)) }) >= quorum.Majority(m.Size)
}

func (m Model) steps(_ *state, step func(string, func(*state) bool)) {
	for b, x := range m.Ballots {
		number := uint8(b + 1)
		hears := func(s *state, i int) bool {
			return s.members[i].turn == x.Turn && (m.Unordered || s.members[i].promised <= number)
		}
		for i := range m.Size - m.Old {
			step(fmt.Sprint(i, " promises ballot ", number), func(s *state) bool {
				at := &s.ballots[b]
				if m.Unordered || at.value.Spare != 0 || !hears(s, i) {
					return false
				}
				s.members[i].promised, at.promises, at.highest = number, at.promises|1<<i, max(at.highest, s.members[i].accepted)
				return true
			})
			step(fmt.Sprint(i, " accepts ballot ", number), func(s *state) bool {
				at := &s.ballots[b]
				if at.value.Spare == 0 || !hears(s, i) {
					return false
				}
				s.members[i].promised, s.members[i].accepted, at.accepts = number, number, at.accepts|1<<i
				return true
			})
			step(fmt.Sprint(i, " hears that ballot ", number, " has chosen"), func(s *state) bool {
				if !s.ballots[b].chosen || s.members[i].turn > x.Turn {
					return false
				}
				s.members[i].turn, s.members[i].promised, s.members[i].accepted = x.Turn+1, 0, 0
				return true
			})
		}
		step(fmt.Sprint("ballot ", number, " proposes"), func(s *state) bool {
			at := &s.ballots[b]
			if at.value.Spare != 0 || !m.Unordered && !m.isQuorum(s, b, at.promises, x.Want) {
				return false
			}
			if at.value = x.Want; at.highest > 0 && !m.IgnoresValue {
				at.value = s.ballots[at.highest-1].value
			}
			at.promises, at.highest = 0, 0
			return true
		})
		step(fmt.Sprint("ballot ", number, " chooses"), func(s *state) bool {
			at := &s.ballots[b]
			at.chosen = at.value.Spare != 0 && m.isQuorum(s, b, at.accepts, at.value)
			return at.chosen
		})
	}
	if m.Decides {
		m.transactionSteps(step)
	}
}

func (m Model) transactionSteps(step func(string, func(*state) bool)) {
	for i := range m.Size {
		for v, what := range []string{acceptedCommit: " accepts the commit", promisedAbort: " promises the abort's ballot"}[1:] {
			cast := func(own *vote) bool {
				fresh := *own == silent
				*own = vote(v + 1)
				return fresh
			}
			step(fmt.Sprint(i, what), func(s *state) bool { return !m.isOld(i) && cast(&s.members[i].vote) })
			step(fmt.Sprint("the spare in seat ", i, what), func(s *state) bool {
				return m.SpareVotes && m.given(s, maxBallots)&(1<<i) != 0 && cast(&s.members[i].sparesVote)
			})
		}
	}
}

func (m Model) carries(s *state, v vote) bool {
	return m.count(func(i int) bool { return m.isOld(i) || s.members[i].vote == v || s.members[i].sparesVote == v }) >= quorum.Majority(m.Size)
}

// The ways in which a search can fail.
const (
	TwoOutcomes    = "two outcomes"
	SeriesLost     = "the open series has lost its majority"
	TwoChanges     = "two changes in one turn"
	NothingIsGiven = "no seat is ever given"
)

func (m Model) violation(s *state) string {
	given := m.given(s, maxBallots)
	switch {
	case m.carries(s, acceptedCommit) && m.carries(s, promisedAbort):
		return TwoOutcomes
	case m.Decides:
		return "" // so that the search goes on when the seats are in disorder
	case m.count(func(i int) bool { return given&(1<<i) == 0 }) < quorum.Majority(m.Size):
		return SeriesLost
	}
	for b, x := range m.Ballots {
		for c, y := range m.Ballots[:b] {
			if p, q := s.ballots[b], s.ballots[c]; x.Turn == y.Turn && p.chosen && q.chosen && p.value != q.value {
				return TwoChanges
			}
		}
	}
	return ""
}

// Check visits every state, and stops at the first violation.
func (m Model) Check() search.Result {
	gives := false
	r := search.BreadthFirst(state{}, m.steps, func(s *state) string {
		gives = gives || m.given(s, maxBallots) != 0
		return m.violation(s)
	})
	if !gives {
		r.Violation = NothingIsGiven
	}
	return r
}

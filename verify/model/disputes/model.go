// Package disputes is an exhaustive check of what follows a restart of every acceptor: presumed aborts, the services that
// dispute them, and an operator's orders. It calls the rules of package dispute, and takes Paxos Commit as given.
//
// It has one transaction, two services and three acceptors. The operator commits whatever may be forced, and never asks the client.
package disputes

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/dispute"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// A Model is one configuration to explore.
type Model struct {
	LosesWrites bool // the restart may lose every record of the transaction
	Lies        bool // the first service may say that it has applied its part, or vetoed it, whatever its store has
	Away        bool // a service may be out of reach for any time
	Mutation    Mutation
}

// A Mutation changes one rule.
type Mutation uint8

// The mutations. model_test.go describes each.
const (
	None Mutation = iota
	ListNamesNoAborts
	TellingNotSaved
	OneMembersWord
	AgreementIgnored
	NobodyIsAsked
	OnlyTheFirstIsAsked
	SilenceIsAnAbort
	TombstoneHasNoDoubt
	ExpiredDenialCounts
	SuccessorAgreesAlone
	RetiredGroupTells
	SuccessorTellsEarly
	RetiringGroupAgrees
	AgreementNotInherited
	RegisterIsNoWitness
	ClientNeedsNoWitness
	LookupSavesTelling
)

type part uint8

const (
	absent part = iota
	held
	applied
	vetoed
	forgotten // it was applied, and the floor has passed it
)

// A value is what the acceptors have chosen.
type value uint8

const (
	nothing value = iota
	commit
	abort
	presumedAbort
)

type state struct {
	parts     [2]part
	chosen    value
	restarted bool
	expired   bool // the retention has passed, and the services may forget
	dropped   bool // so has the list gone
	acceptors [3]dispute.Case

	committed, aborted bool // somebody has been told so
	split              bool // a service has discarded what another applied, or a lookup has denied it
}

// The ways in which a model can fail.
const (
	BothTold = "both outcomes were told"
	Split    = "an abort was told of what a service had applied"
)

// A Result is what exploring a model found.
type Result struct {
	States    int
	Violation string
	Trace     []string // a shortest way to it
	Forces    bool     // an operator's order can be carried out at all
}

type stepFunc func(what string, change func(*state))

// Explore checks every reachable state. With whole disks no two outcomes may be told. After lost
// writes that cannot be had, and no abort may be told of what a service has applied.
func (m Model) Explore() (r Result) {
	traces := map[state][]string{{}: nil}
	for queue := []state{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		r.States, r.Forces = len(traces), r.Forces || s.acceptors[0].Order == protocol.Committed
		switch {
		case s.split && m.LosesWrites:
			return Result{r.States, Split, traces[s], r.Forces}
		case s.committed && s.aborted && !m.LosesWrites:
			return Result{r.States, BothTold, traces[s], r.Forces}
		}
		step := func(what string, change func(*state)) {
			next := s
			change(&next)
			if _, seen := traces[next]; !seen {
				traces[next], queue = append(slices.Clip(traces[s]), what), append(queue, next)
			}
		}
		m.paxosSteps(s, step)
		if s.chosen == presumedAbort {
			for i := range s.acceptors {
				m.doubtSteps(s, i, step)
				m.operatorSteps(s, i, step)
			}
		}
	}
	return r
}

func (m Model) paxosSteps(s state, step stepFunc) {
	for i, p := range s.parts {
		name := "PQ"[i : i+1]
		if p == absent && s.chosen == nothing {
			step(name+" prepares", func(n *state) { n.parts[i] = held })
		}
		if p == held && s.chosen == commit {
			step(name+" applies its part", func(n *state) { n.parts[i], n.committed = applied, true })
		}
		if p == applied && s.expired {
			step(name+" forgets", func(n *state) { n.parts[i] = forgotten })
		}
	}
	switch {
	case s.chosen == nothing && s.restarted:
		step("an abort is presumed", func(n *state) { n.chosen = presumedAbort })
	case s.chosen == nothing:
		step("an abort is saved", func(n *state) { n.chosen = abort })
		if s.parts == [2]part{held, held} {
			step("a commit is saved", func(n *state) { n.chosen = commit })
		}
	case s.chosen == abort:
		step("aborted is told", (*state).tellAborted)
		if s.restarted && m.Mutation == ListNamesNoAborts {
			step("the epoch closes", func(n *state) { n.chosen = presumedAbort })
		}
	case !s.expired && s.chosen == presumedAbort:
		step("the retention passes", func(n *state) { n.expired = true })
	case s.chosen == presumedAbort:
		step("the list is dropped", func(n *state) { n.dropped = true })
	}
	if !s.restarted {
		step("every acceptor restarts", func(n *state) { n.restarted = true })
	}
	if !s.restarted && m.LosesWrites {
		step("every disk loses its last writes", func(n *state) { n.restarted, n.chosen = true, nothing })
	}
}

func (s *state) tellAborted() {
	s.aborted = true
	s.split = s.split || slices.Contains(s.parts[:], applied) || slices.Contains(s.parts[:], forgotten)
}

// doubtSteps offers each way in which acceptor i may answer whoever asks it, and what it may hear from the others.
func (m Model) doubtSteps(s state, i int, step stepFunc) {
	name, c := "ABC"[i:i+1], m.caseAt(s, i)
	for j, theirs := range s.acceptors {
		step(name+" has the findings of "+"ABC"[j:j+1], func(n *state) {
			ours := &n.acceptors[i]
			ours.Disputed, ours.Told, ours.Order = ours.Disputed || theirs.Disputed, ours.Told || theirs.Told, max(ours.Order, theirs.Order)
		})
	}
	if s.dropped {
		tombstone := retention.InDoubt(1)
		if m.Mutation == TombstoneHasNoDoubt {
			tombstone = nil
		}
		if !c.InDispute() && !c.Overruled() && !retention.MayHaveCommitted(tombstone, 0, []string{"Q"}) {
			step(name+" says that no list named the holder", (*state).tellAborted)
		}
		return
	}
	cause := dispute.LostWrites
	if m.Mutation == SilenceIsAnAbort {
		cause = dispute.Replacement
	}
	for _, round := range m.rounds(s) {
		if c.MayTell(round.Verdict(cause, round.Silent()), true) {
			step(name+" hears no dispute, and tells the abort", func(n *state) {
				n.acceptors[i].Told = m.Mutation != TellingNotSaved
				n.tellAborted()
			})
		} else if round.Applied() != 0 {
			step(name+" hears that a part was applied", func(n *state) { n.acceptors[i].Disputed = true })
		}
	}
}

func (m Model) caseAt(s state, i int) dispute.Case {
	c := s.acceptors[i]
	c.Agreed = c.Agreed && m.Mutation != AgreementIgnored
	return c
}

// rounds lists all that the services may answer, whether the acceptor has the roster or only the id.
func (m Model) rounds(s state) []dispute.Round {
	switch m.Mutation {
	case NobodyIsAsked:
		return m.answers(state{}, 0, dispute.NewRound(1, true))
	case OnlyTheFirstIsAsked:
		return m.answers(s, 0, dispute.NewRound(1, true))
	}
	rounds := m.answers(s, 0, dispute.NewRound(1, false))
	for _, first := range m.answers(s, 0, dispute.NewRound(2, true)) {
		rounds = append(rounds, m.answers(s, 1, first)...)
	}
	return rounds
}

// answers lists what a round may become by the i-th service's answer, to an inquiry or to a question.
func (m Model) answers(s state, i int, before dispute.Round) (after []dispute.Round) {
	if m.Away {
		after = append(after, before)
	}
	states := [...]protocol.PartState{
		absent: protocol.PartVetoed, held: protocol.PartHeld, applied: protocol.PartCommitted, vetoed: protocol.PartVetoed, forgotten: protocol.PartForgotten,
	}
	for p, state := range states {
		if part(p) != s.parts[i] && !(m.Lies && i == 0) {
			continue
		}
		reported := before
		reported.OnReport(i, protocol.Report{State: state})
		after = append(after, reported)
		for _, r := range []dispute.Round{before, reported} {
			r.OnTestimony(i, part(p) == applied, s.expired && m.Mutation != ExpiredDenialCounts)
			after = append(after, r)
		}
	}
	return after
}

func (m Model) operatorSteps(s state, i int, step stepFunc) {
	name, c := "ABC"[i:i+1], s.acceptors[i]
	if !c.MayForce() || !c.Allows(protocol.Committed) {
		return
	}
	step(name+" agrees to commit", func(n *state) { n.acceptors[i].Agreed = true })
	if !slices.ContainsFunc(s.acceptors[:], func(c dispute.Case) bool { return !c.Agreed }) || m.Mutation == OneMembersWord {
		step(name+" carries out an order to commit", func(n *state) { n.acceptors[i].Order, n.committed = protocol.Committed, true })
	}
}

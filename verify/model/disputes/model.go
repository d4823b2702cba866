// Package disputes is an exhaustive check of what follows a restart of every acceptor: presumed aborts, the services that
// dispute them, and an operator's orders. It follows acceptor/doubt.go and acceptor/findings.go, and takes Paxos Commit as given.
//
// It has one transaction, two services and three acceptors. The operator commits whatever is disputed, and never asks the client.
package disputes

import "slices"

// A Model is one configuration to explore.
type Model struct {
	LosesWrites bool // the restart may lose every record of the transaction
	Lies        bool // the first service may say that it has applied its part, or vetoed it, whatever its store has
	Away        bool // a service may be out of reach, and is then passed over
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
	DisputeNotSaved
	DisputeNotShared
	OrderIgnored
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

type findings struct{ disputed, told, ordered bool }

type state struct {
	parts     [2]part
	chosen    value
	restarted bool
	expired   bool
	acceptors [3]findings
	agreed    [3]bool // to an operator's commit
	heard     bool    // some acceptor has heard a service say that it applied its part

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
		r.States, r.Forces = len(traces), r.Forces || s.acceptors[0].ordered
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
	case s.chosen == presumedAbort && (s.heard || m.Away):
		// If nobody asks within the retention, the witness forgets, and is as good as away.
		step("the list is dropped", func(n *state) { n.expired = true })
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
	name, f := "ABC"[i:i+1], s.acceptors[i]
	tell := func(n *state) {
		n.acceptors[i].told = m.Mutation != TellingNotSaved
		n.tellAborted()
	}
	witnesses := s.parts[:]
	switch m.Mutation {
	case NobodyIsAsked:
		witnesses = nil
	case OnlyTheFirstIsAsked:
		witnesses = witnesses[:1]
	}
	witness := slices.Contains(witnesses, applied)
	switch {
	case (f.ordered || s.agreed[i] && m.Mutation != AgreementIgnored) && m.Mutation != OrderIgnored:
	case s.expired && !f.disputed:
		step(name+" says that no list named the holder", (*state).tellAborted)
	case !s.expired && (f.told || !f.disputed && (!witness || m.Away)):
		step(name+" hears no dispute, and tells the abort", tell)
	case !s.expired && (m.Lies || slices.Contains(s.parts[:], absent)):
		step(name+" hears a veto, and tells the abort", tell)
	}
	if !s.expired && (witness || m.Lies) {
		step(name+" hears that a part was applied", func(n *state) {
			// Its peers hear of that long before the retention ends.
			for j := range n.acceptors {
				n.acceptors[j].disputed = n.acceptors[j].disputed || j == i || m.Mutation != DisputeNotShared && !m.Lies
			}
			n.heard = true
		})
	}
	if m.Mutation == DisputeNotSaved {
		step(name+" restarts", func(n *state) { n.acceptors[i].disputed = false })
	}
	if f.ordered && !slices.ContainsFunc(s.acceptors[:], func(f findings) bool { return !f.ordered }) {
		step(name+" forgets the dispute that has been settled", func(n *state) { n.acceptors[i].disputed = false })
	}
}

func (m Model) operatorSteps(s state, i int, step stepFunc) {
	name, f := "ABC"[i:i+1], s.acceptors[i]
	if !f.ordered && (!f.disputed || f.told) {
		return
	}
	step(name+" agrees to commit", func(n *state) { n.agreed[i] = true })
	if !slices.Contains(s.agreed[:], false) || m.Mutation == OneMembersWord {
		step(name+" carries out an order to commit", func(n *state) { n.acceptors[i].ordered, n.committed = true, true })
	}
}

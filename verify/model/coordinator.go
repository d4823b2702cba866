package model

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// coordinatorSteps ends each phase that has its quorum. Nothing says who coordinates: answers in
// phase 2 are pooled, so any acceptor may repeat a proposal and count them. A lookup that knows
// no roster is a round in which no participant answers.
func (m Model) coordinatorSteps(s *state, step stepFunc) {
	for p := commitIn0; p <= m.lastSlot(); p++ {
		t, value := m.tally(s, p), s.value(p)
		if value == 0 && p >= ballot1 {
			m.proposalSteps(s, p, t, step)
		}
		if value != 0 && m.isQuorum(t, conclusive(value, s.evidence)) {
			step(label{value.String() + " is told", nobody, p}, func(n *state) { n.told |= value })
		}
		if value != 0 && p < ballot1 && m.learns(s, p) {
			step(label{value.String() + " is learned directly", nobody, p}, func(n *state) { n.told |= value })
		}
		if value != 0 && m.isClosing(p.ballot()) && m.closes(t) {
			step(label{"the epoch closes", nobody, p}, func(n *state) {
				n.told, n.list, n.named = n.told|value, value, s.rounds[p].named
			})
		}
		if value != 0 && m.Disks >= Moving {
			step(label{"a helper counts afresh", nobody, p}, func(n *state) { n.clearAnswers(p) })
		}
	}
}

// knowledge is what a coordinator has heard from the participants, in this ballot or before it.
type knowledge struct {
	evidence    outcome
	forgotten   bool
	allPrepared bool
}

// proposalSteps ends phase 1 in every way that the coordinator's knowledge might allow.
func (m Model) proposalSteps(s *state, p slot, t tally, step stepFunc) {
	if !t.Majority() && m.Mutation == None {
		return // this only saves time
	}
	if m.Lies == WhileAllAnswer && !t.Wide() {
		return
	}
	forgot := s.parts[0].part == forgotten || s.parts[1].part == forgotten
	forgot = forgot || m.Lies == AtAnyTime
	for choice := range 32 {
		if choice&16 != 0 && s.evidence != committed|aborted {
			break // this only saves time
		}
		k := knowledge{
			evidence:    s.evidence * outcome(choice&1),
			forgotten:   forgot && choice&2 != 0 && !m.isClosing(p.ballot()),
			allPrepared: t.held == participants || choice&4 != 0 && (s.allVoted() || m.Mutation == CommitWithoutVotes),
		}
		if choice&16 != 0 {
			k.evidence = committed << (choice & 1) // it has heard only one of the two
		}
		t.UnknownSeries = choice&8 != 0
		if m.Lies == WhileAllAnswer && (k.evidence != 0 || k.forgotten || t.UnknownSeries) {
			continue // no participant has been asked
		}
		v := m.proposal(s, p, t, k)
		if v == 0 {
			continue
		}
		closing := m.isClosing(p.ballot())
		named := v == committed && m.names(s, commitIn0) && (!closing || s.rounds[p].named)
		step(label{v.String() + " is proposed", nobody, p}, func(n *state) { n.propose(p, v, named) })
		// A lookup may have found a commit at an acceptor, and still not know who takes part in it.
		if named && !closing && m.highestAccepted(s, p) == committed && (k.evidence != 0 || k.forgotten || m.Mutation == CommitNeedNotName) {
			step(label{"committed is proposed without names", nobody, p}, func(n *state) { n.propose(p, v, false) })
		}
	}
}

// conclusive reports whether the participants' final states speak for all of them. A veto or an
// applied commit does, for the value that it proves. A participant that has forgotten proves no value.
func conclusive(value, evidence outcome) bool { return evidence&value != 0 }

// proposal is the value that ends phase 1, or none if that takes more answers.
func (m Model) proposal(s *state, p slot, t tally, k knowledge) outcome {
	if m.isClosing(p.ballot()) {
		if !m.closes(t) {
			return 0
		}
		return cmp.Or(m.highestAccepted(s, p), aborted)
	}
	proof := k.evidence
	if proof == committed|aborted {
		proof = committed // a restored store can make a false veto, but no false commit
	}
	if m.Mutation != RegisterOverrules {
		t.Participants -= m.dissenters(s, p)
	}
	if m.Mutation == DissentStopsAll && !t.Wide() && k.evidence == committed|aborted {
		return 0
	}
	if v := m.safeValue(s, p, t, k); m.isQuorum(t, conclusive(v, proof)) {
		return v
	}
	return 0
}

// dissenters counts the participants whose registers have another value than the acceptors, from a higher ballot.
func (m Model) dissenters(s *state, p slot) (n quorum.Participants) {
	best := s.rounds[p].best
	for _, part := range s.parts {
		if r := part.said[p]; best != noSlot && r.ballot() > best.ballot() && r.value() != m.highestAccepted(s, p) {
			n++
		}
	}
	return n
}

// splitInZero reports whether ballot 0 is the highest reported, with both its values, and no majority for the abort.
func (m Model) splitInZero(s *state, p slot) bool {
	saidNo := slices.ContainsFunc(s.acceptors[:m.Acceptors], func(a acceptor) bool { return a.saidNo>>p&1 != 0 })
	return saidNo && s.rounds[p].best == commitIn0 && m.highestAccepted(s, p) == committed
}

// highestAccepted is the value of the highest proposal that the acceptors have reported. Of ballot 0's
// two that is the commit, unless a majority has reported the abort.
func (m Model) highestAccepted(s *state, p slot) outcome {
	best, saidNo := s.rounds[p].best, 0
	for _, a := range s.acceptors[:m.Acceptors] {
		saidNo += int(a.saidNo >> p & 1)
	}
	if best == commitIn0 && (saidNo >= m.majority() && m.Mutation != CommitWinsBallot0 || saidNo > 0 && m.Mutation == AbortWinsBallot0) {
		return aborted
	}
	return s.value(best)
}

// safeValue follows the function of the same name in package paxos.
func (m Model) safeValue(s *state, p slot, t tally, k knowledge) outcome {
	accepted, reported := m.highestAccepted(s, p), max(s.parts[0].said[p], s.parts[1].said[p])
	value := accepted
	switch {
	case t.Wide(): // the acceptors know enough
	case m.Mutation == VetoOverrules && k.evidence&aborted != 0:
		value = aborted
	case m.Mutation == RegisterOverrules && reported.ballot() > s.rounds[p].best.ballot():
		value = reported.value()
	case m.splitInZero(s, p) && m.Mutation != SplitBallot0Commits:
		return 0
	case k.forgotten && k.evidence == 0 && m.Mutation != ForgottenCounts:
		return 0
	case accepted != 0:
	case k.evidence&aborted != 0:
		value = aborted
	case k.evidence != 0:
		value = committed
	default:
		value = reported.value()
	}
	switch {
	case value == 0 && k.allPrepared && m.Mutation != AbortThoughAllHold:
		return committed // ballot 0 may have chosen it, with the help of a disk that has forgotten
	case value == 0:
		return aborted
	case value == committed && accepted != committed && !k.allPrepared:
		return 0 // no service's word is enough to commit the others
	}
	return value
}

// hear takes note of the proposal that member i reports in phase 1.
func (m Model) hear(s *state, i int, p, report slot, named bool) {
	if report == abortIn0 {
		s.acceptors[i].saidNo |= 1 << p
	}
	r := &s.rounds[p]
	r.named = r.named || named && m.isClosing(p.ballot())
	switch {
	case m.Mutation == PreferCommit && s.value(r.best) == committed:
	case r.best == noSlot, r.best.ballot() < report.ballot(), r.best == abortIn0 && report == commitIn0:
		r.best = report
	}
}

// propose begins phase 2.
func (s *state) propose(p slot, v outcome, named bool) {
	s.rounds[p] = round{value: v, named: named}
	s.clearAnswers(p)
}

func (s *state) clearAnswers(p slot) {
	for i := range s.acceptors {
		s.acceptors[i].answers[p] = silent
		s.acceptors[i].saidNo &^= 1 << p
	}
	for i := range s.parts {
		s.parts[i].answers[p], s.parts[i].said[p] = absent, 0
	}
}

func (o outcome) String() string {
	return [...]string{"nothing", "committed", "aborted", "both"}[o]
}

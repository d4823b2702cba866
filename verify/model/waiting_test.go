package model

import (
	"fmt"
	"slices"
	"testing"
)

// These tests show that the cases in which Keelwright waits cannot be decided by a better recovery
// rule. Each finds histories in which different things were told, and which leave exactly the same
// on the disks of everybody who can be reached. Any answer would be wrong in one of them.

// looksUntouched reports whether some majority has no record of the transaction, with one of its
// members restarted, and whether that many participants hold their parts and know nothing more.
func (m Model) looksUntouched(s *state, holding int) bool {
	var unrestartedAndBlank, restartedAndBlank int
	for _, a := range s.acceptors[:m.Acceptors] {
		blank := !a.hasList && a.promised == 0 && a.accepted == noSlot
		switch {
		case blank && a.boot == originalBoot:
			unrestartedAndBlank++
		case blank && (a.boot == restartedBoot || a.boot == oldBoot):
			restartedAndBlank++
		}
	}
	for _, p := range s.parts {
		if p.part == held && p.promised == 0 {
			holding--
		}
	}
	return unrestartedAndBlank >= m.majority()-1 && restartedAndBlank > 0 && holding <= 0
}

// history looks for a way to tell an outcome and end up looking untouched. Where nothing is told,
// it uses no bad disk.
func (m Model) history(told outcome, holding int) Result {
	if told == 0 {
		m.Disks, m.Restarts = Whole, true
	}
	return m.search(func(s *state) string {
		if s.told == told && m.looksUntouched(s, holding) {
			return fmt.Sprintf("%v was told", told)
		}
		return ""
	})
}

func wantAllThreeHistories(t *testing.T, m Model, holding int) {
	t.Helper()
	for _, told := range []outcome{0, committed, aborted} {
		r := m.history(told, holding)
		if r.Violation == "" {
			t.Errorf("no history in which %v was told, in %d states", told, r.States)
		}
		t.Log(story(r))
	}
}

func forEachSize(t *testing.T, test func(*testing.T, Model)) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { test(t, Model{Acceptors: size, Ballots: "T", Disks: Old}) })
	}
}

func TestABareRestartedMajorityMustWaitForEveryParticipant(t *testing.T) {
	forEachSize(t, func(t *testing.T, m Model) { wantAllThreeHistories(t, m, participants-1) })
}

func TestABareRestartedMajorityCannotAnswerALookupThatReachesNoParticipant(t *testing.T) {
	forEachSize(t, func(t *testing.T, m Model) { wantAllThreeHistories(t, m, 0) })
}

// With one acceptor resumed from a snapshot, a majority that has never restarted knows no more than one that has.
func TestAnUnrestartedMajorityMustWaitForEveryParticipantToo(t *testing.T) {
	forEachSize(t, func(t *testing.T, m Model) {
		m.Disks = Resumed
		wantAllThreeHistories(t, m, participants-1)
	})
}

// A majority that has no record could answer a lookup with "aborted", and ask no participant. But one of its disks might
// then go back in time, and leave every part held, which the guarantee P4 requires to be decided.
func TestAnsweringALookupWithAnUnrestartedMajorityWouldCostP4(t *testing.T) {
	forEachSize(t, func(t *testing.T, m Model) {
		if r := m.history(aborted, participants); r.Violation != "" {
			t.Fatalf("under the real rules, parts that are all held must rule out an abort: %s", story(r))
		}
		m.Mutation = UnrestartedAlone
		wantAllThreeHistories(t, m, participants)
	})
}

// A majority reports ballot 0's commit, one of them after a restart, and a participant has vetoed. Its store was
// restored, since no bad disk could leave the same after an abort. So the commit stands, and need not wait.
func TestAMajorityForTheCommitInBallot0OutweighsAVeto(t *testing.T) {
	t.Parallel()
	for _, disks := range []Disks{Old, Resumed} {
		m := Model{Acceptors: 3, Ballots: "T", Disks: disks, Restarts: true}
		r := m.search(func(s *state) string {
			reports := 0
			for _, a := range s.acceptors[:m.Acceptors] {
				reports += int(bit(a.isBad() && s.allVoted() || a.accepted == commitIn0))
			}
			if s.told == aborted && reports >= m.majority() {
				return "aborted was told"
			}
			return ""
		})
		if r.Violation != "" {
			t.Error(story(r))
		}
	}
}

// One acceptor has ballot 0's commit and one the abort of a restored store's veto. No disk is bad, and nobody lies.
// Either may have been told, with the help of the third, which is away.
func TestARestoredStoresVetoInBallot0CannotBeResolvedWhileAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	m := Model{Acceptors: 3, Ballots: "T", Restores: true}
	for _, told := range []outcome{committed, aborted} {
		r := m.search(func(s *state) string {
			accepted := func(p slot) bool {
				return slices.ContainsFunc(s.acceptors[:m.Acceptors], func(a acceptor) bool { return a.accepted == p && a.promised == 0 })
			}
			if s.told == told && accepted(commitIn0) && accepted(abortIn0) && s.hasUnasked(vetoed) && s.hasUnasked(held) {
				return told.String() + " was told"
			}
			return ""
		})
		if r.Violation == "" {
			t.Errorf("no history in which %v was told, in %d states", told, r.States)
		}
		t.Log(story(r))
	}
}

// hasUnasked reports whether some participant is in a state, and has promised nothing.
func (s *state) hasUnasked(part partState) bool {
	return slices.ContainsFunc(s.parts[:], func(p participant) bool { return p.part == part && p.promised == 0 })
}

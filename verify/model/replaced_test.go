package model

import "testing"

// An emptied member meets a machine that was replaced after the transaction began. Neither has a record, and both
// participants hold their parts and know nothing more. That is also all that is left of a commit after one lost
// disk, where P4 demands an answer. So no rule of recovery can help, and a client must not be told
// "aborted" before a store has it.
func TestAMachineThatWasReplacedSinceLooksLikeOneThatMissedACommit(t *testing.T) {
	t.Parallel()
	for _, x := range []struct {
		told  outcome
		disks Disks
		other boot
	}{{committed, Empty, restartedBoot}, {aborted, ReplacedSince, oldBoot}} {
		m := Model{Acceptors: 3, Ballots: "T", Disks: x.disks, Restarts: true}
		r := m.search(func(s *state) string {
			blank := map[boot]bool{}
			for _, a := range s.acceptors[:m.Acceptors] {
				blank[a.boot] = blank[a.boot] || a.promised == 0 && a.accepted == noSlot
			}
			untouched := func(p participant) bool { return p.part == held && p.promised == 0 }
			if s.told == x.told && blank[emptyBoot] && blank[x.other] && untouched(s.parts[0]) && untouched(s.parts[1]) {
				return x.told.String() + " was told"
			}
			return ""
		})
		if r.Violation == "" {
			t.Errorf("no history in which %v was told, in %d states", x.told, r.States)
		}
		t.Log(story(r))
	}
}

// That is the witness for which a client waits; see acceptor/witnesses.go.
func TestAReplacedMachineCannotCommitWhatAServiceHasDiscarded(t *testing.T) {
	t.Parallel()
	for witness, want := range map[string]string{"P answers in ballot 2": bothTold, "P aborts; P vetoes": ""} {
		m := three("TT", ReplacedSince, bothPrepare, abortProposedIn1, abortToldIn1, witness)
		if r := m.search(m.violation); r.Violation != want {
			t.Errorf("after %q, want %q, and got %q", witness, want, story(r))
		}
	}
}

// A list with the commit is proposed, and one without it is chosen. P discards its part and raises its floor. The replaced
// machine may then report the first list, or ballot 0's commit.
func TestAFloorDoesNotVouchForAReplacedMachinesList(t *testing.T) {
	t.Parallel()
	m := three("CCT", ReplacedSince, bothPrepare,
		"A accepts commit in ballot 0; A promises in closing ballot 1; B promises in closing ballot 1; C promises in closing ballot 1",
		"committed is proposed in closing ballot 1; A restarts with an empty disk",
		"A reports nothing from its bad disk, and promises in closing ballot 2; B promises in closing ballot 2; C promises in closing ballot 2",
		"aborted is proposed in closing ballot 2; A uses its bad disk to accept in closing ballot 2; B accepts in closing ballot 2",
		"C accepts in closing ballot 2; the epoch closes in closing ballot 2; B gets the list; C gets the list",
		"P aborts; P raises its floor and forgets")
	for mutation, want := range map[Mutation]string{None: "", ForgottenCounts: bothTold} {
		m.Mutation = mutation
		if r := m.search(m.violation); r.Violation != want {
			t.Errorf("want %q; after %d states got %q", want, r.States, story(r))
		}
	}
}

// A register with a commit disputes a presumed abort, which then takes an operator; see acceptor/doubt.go.
// A machine that stays away once it is replaced is only an empty disk, and that must not lead there. A third ballot can; see core-181.
func TestNoRegisterHasACommitThatIsAborted(t *testing.T) {
	t.Parallel()
	const accepted = "A accepts commit in ballot 0"
	for _, m := range []Model{three("TC", Empty, bothPrepare, accepted), three("TT", ReplacedSince, bothPrepare, abortProposedIn1, abortToldIn1)} {
		r := m.search(func(s *state) string {
			for _, p := range s.parts {
				if (s.told|s.list)&aborted != 0 && p.part == held && p.accepted != noSlot && s.rounds[p.accepted].value == committed {
					return "a register disputes the abort"
				}
			}
			return ""
		})
		if (r.Violation != "") != (m.Disks == ReplacedSince) {
			t.Errorf("%v: after %d states got %q", m, r.States, story(r))
		}
	}
}

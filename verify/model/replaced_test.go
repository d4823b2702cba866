package model

import "testing"

// An emptied member meets a machine that was replaced after the transaction began. Neither has a record, and both
// participants hold their parts and know nothing more. That is also all that is left of a commit after one lost
// disk, where P4 demands an answer. So no rule of recovery can close core-9, as long as a client can be told
// "aborted" before any store has it.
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

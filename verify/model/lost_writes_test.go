package model

import (
	"slices"
	"testing"
)

// This is why silence is not an abort. Every acceptor has restarted and has no record, one participant holds its part and knows
// nothing more, and the other is away. That one may have applied its part, or may never have prepared.
//
// In the second history no disk is bad, and the acceptors cannot commit, since a vote is missing. In the first they must not
// abort. So they wait in both; see package dispute.
func TestAllTheAcceptorsCannotTellLostWritesFromAServiceThatNeverPrepared(t *testing.T) {
	t.Parallel()
	for away, m := range map[partState]Model{
		applied: {Acceptors: 3, Ballots: "T", Disks: AllOld},
		absent:  {Acceptors: 3, Ballots: "T", Restarts: true},
	} {
		r := m.search(func(s *state) string {
			knowsMore := func(a acceptor) bool {
				return a.boot == originalBoot || a.hasList || a.promised != 0 || a.accepted != noSlot
			}
			if !slices.ContainsFunc(s.acceptors[:m.Acceptors], knowsMore) && s.hasUnasked(held) && s.hasUnasked(away) {
				return "the acceptors are blank, and one participant holds its part"
			}
			return ""
		})
		if r.Violation == "" {
			t.Errorf("no such history in %d states", r.States)
		}
		t.Log(story(r))
	}
}

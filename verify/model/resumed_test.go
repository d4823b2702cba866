package model

import "testing"

// An acceptor that is resumed from a snapshot of its memory can change an outcome, which is the open bug core-5.
// It could not if only ballot 0 had an unrestarted quorum, and P4 would still hold.
func TestAResumedAcceptorIsHarmlessIfOnlyBallot0TrustsTheUnrestarted(t *testing.T) {
	t.Parallel()
	all := []Model{{Acceptors: 3, Ballots: "T", Restarts: true}, {Acceptors: 3, Ballots: "C"}, {Acceptors: 5, Ballots: "T"}}
	if *large {
		all = append(all, Model{Acceptors: 3, Ballots: "TT"}, Model{Acceptors: 3, Ballots: "TC"}, Model{Acceptors: 3, Ballots: "CT"})
	}
	for _, m := range all {
		m.Disks = Resumed
		t.Run(name(m), func(t *testing.T) {
			t.Parallel()
			if r := m.find(bothTold); r.Violation == "" && m.Ballots != "C" {
				t.Error("today's rule is safe too, so core-5 is fixed")
			}
			m.Mutation = UnrestartedOnlyInBallot0
			r := m.Explore()
			if r.Violation != "" || !r.Commits || !r.Aborts {
				t.Fatal(story(r))
			}
			t.Logf("%d states", r.States)
		})
	}
}

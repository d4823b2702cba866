package model

import "testing"

// A participant's credential that claims a veto, and also votes prepared, puts both values in
// ballot 0. These tests show when that is harmless, and that no recovery rule could do better.

func TestALieIsHarmlessWhileAllAcceptorsAnswer(t *testing.T) {
	t.Parallel()
	for _, m := range []Model{
		{Acceptors: 3, Ballots: "TT"}, {Acceptors: 3, Ballots: "TC"}, {Acceptors: 3, Ballots: "CT"},
		{Acceptors: 3, Ballots: "T", Restarts: true}, {Acceptors: 5, Ballots: "T"}, {Acceptors: 5, Ballots: "C"},
	} {
		m.Lies = WhileAllAnswer
		t.Run(name(m), func(t *testing.T) {
			t.Parallel()
			r := m.Explore()
			if r.Violation != "" || !r.Commits || !r.Aborts {
				t.Fatalf("%+v", r)
			}
			t.Logf("%d states", r.States)
			for _, m.Mutation = range []Mutation{CommitWinsBallot0, AbortWinsBallot0} {
				if r := m.find(bothTold); r.Violation == "" {
					t.Errorf("mutation %d is safe too", m.Mutation)
				}
			}
		})
	}
}

// One acceptor has ballot 0's commit and one its abort, and the third is away. Both participants hold
// their parts. Either outcome may have been told, with the third's help, so the transaction must wait for it.
func TestALieCannotBeResolvedWhileAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	m := Model{Acceptors: 3, Ballots: "T", Lies: AtAnyTime}
	for _, told := range []outcome{committed, aborted} {
		r := m.search(func(s *state) string {
			var accepted [slots]bool
			for _, a := range s.acceptors[:m.Acceptors] {
				if a.promised != 0 {
					return ""
				}
				accepted[a.accepted] = true
			}
			for _, p := range s.parts {
				if p.part != held || p.promised != 0 {
					return ""
				}
			}
			if s.told == told && accepted[commitIn0] && accepted[abortIn0] {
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

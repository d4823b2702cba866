package paxos

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestSafeList(t *testing.T) {
	// Each letter stands for a transaction, or a service.
	list := func(committed string, services ...string) (l protocol.List) {
		for _, letter := range []byte(committed) {
			l.Committed = append(l.Committed, protocol.Digest{letter})
		}
		l.Services = services
		return l
	}
	contested := func(round uint32, outcome protocol.Outcome) []protocol.Contested {
		return []protocol.Contested{{Digest: protocol.Digest{'a'}, Ballot: protocol.Ballot{Round: round, Owner: 1}, Outcome: outcome}}
	}
	for _, tc := range []struct {
		name     string
		promises []protocol.Close1b
		want     protocol.List
	}{
		{"nothing accepted", []protocol.Close1b{{}, {}}, protocol.List{}},
		{"whatever anybody accepted in ballot 0, sorted, with all its services",
			[]protocol.Close1b{{List: list("ca", "y")}, {List: list("bc", "x", "y")}}, list("abc", "x", "y")},
		{"an abort outranks ballot 0",
			[]protocol.Close1b{{List: list("ab", "x")}, {Contested: contested(1, protocol.Aborted)}}, list("b", "x")},
		{"a later commit outranks an abort",
			[]protocol.Close1b{{Contested: contested(1, protocol.Aborted)}, {List: list("", "x"), Contested: contested(2, protocol.Committed)}}, list("a", "x")},
		{"a later abort outranks a commit",
			[]protocol.Close1b{{Contested: contested(1, protocol.Committed)}, {Contested: contested(2, protocol.Aborted)}}, protocol.List{}},
		{"an accepted list outranks lower ballots, and is not added to",
			[]protocol.Close1b{{Accepted: protocol.Ballot{Round: 5, Owner: 1}, List: list("b", "x")}, {List: list("c", "x"), Contested: contested(4, protocol.Committed)}}, list("b", "x")},
		{"a transaction's higher ballot adds it to an accepted list",
			[]protocol.Close1b{{Accepted: protocol.Ballot{Round: 5, Owner: 1}, List: list("b", "x")}, {List: list("c", "y"), Contested: contested(6, protocol.Committed)}}, list("ab", "x", "y")},
		{"or takes it out",
			[]protocol.Close1b{{Accepted: protocol.Ballot{Round: 5, Owner: 1}, List: list("ab", "x")}, {Contested: contested(6, protocol.Aborted)}}, list("b", "x")},
		{"the highest list wins, even an empty one",
			[]protocol.Close1b{{Accepted: protocol.Ballot{Round: 1, Owner: 2}, List: list("a", "x")}, {Accepted: protocol.Ballot{Round: 2, Owner: 1}}}, list("", "x")},
		{"owners break ties between rounds",
			[]protocol.Close1b{{Accepted: protocol.Ballot{Round: 1, Owner: 1}, List: list("a", "x")}, {Accepted: protocol.Ballot{Round: 1, Owner: 2}, List: list("b", "y")}}, list("b", "x", "y")},
	} {
		for range 2 {
			var promises []ClosingPromise
			for i, m := range tc.promises {
				promises = append(promises, ClosingPromise{protocol.Member(i), m})
			}
			got := SafeList(promises, len(promises), false)
			if !slices.Equal(got.Committed, tc.want.Committed) || !slices.Equal(got.Services, tc.want.Services) {
				t.Errorf("%s: got %v, want %v", tc.name, got, tc.want)
			}
			slices.Reverse(tc.promises)
		}
	}
}

// A service that lies has put both values in ballot 0, and the one that a majority accepted may have been told.
func TestSafeListKeepsWhatAMajorityAcceptedInBallotZero(t *testing.T) {
	commit := protocol.Close1b{List: protocol.List{Committed: []protocol.Digest{{'a'}}}}
	abort := protocol.Close1b{Contested: []protocol.Contested{{Digest: protocol.Digest{'a'}, Outcome: protocol.Aborted}}}
	for _, tc := range []struct {
		name     string
		promises []ClosingPromise
		want     protocol.Outcome
	}{
		{"two aborts", []ClosingPromise{{0, commit}, {1, abort}, {2, abort}}, protocol.Aborted},
		{"two commits", []ClosingPromise{{0, commit}, {1, abort}, {2, commit}}, protocol.Committed},
		{"one abort, reported twice", []ClosingPromise{{0, commit}, {1, abort}, {1, abort}, {2, commit}}, protocol.Committed},
	} {
		if got := SafeList(tc.promises, 3, false).Outcome(protocol.Digest{'a'}); got != tc.want {
			t.Errorf("%s: %v, want %v", tc.name, got, tc.want)
		}
	}
}

package protocol

import (
	"slices"
	"testing"
)

func TestSafeList(t *testing.T) {
	// Each letter stands for a transaction, or a service.
	list := func(committed string, services ...string) (l List) {
		for _, letter := range []byte(committed) {
			l.Committed = append(l.Committed, Digest{letter})
		}
		l.Services = services
		return l
	}
	contested := func(round uint32, outcome Outcome) []Contested {
		return []Contested{{Digest{'a'}, Ballot{round, 1}, outcome}}
	}
	for _, tc := range []struct {
		name     string
		promises []Close1b
		want     List
	}{
		{"nothing accepted", []Close1b{{}, {}}, List{}},
		{"whatever anybody accepted in ballot 0, sorted, with all its services",
			[]Close1b{{List: list("ca", "y")}, {List: list("bc", "x", "y")}}, list("abc", "x", "y")},
		{"an abort outranks ballot 0",
			[]Close1b{{List: list("ab", "x")}, {Contested: contested(1, Aborted)}}, list("b", "x")},
		{"a later commit outranks an abort",
			[]Close1b{{Contested: contested(1, Aborted)}, {List: list("", "x"), Contested: contested(2, Committed)}}, list("a", "x")},
		{"a later abort outranks a commit",
			[]Close1b{{Contested: contested(1, Committed)}, {Contested: contested(2, Aborted)}}, List{}},
		{"an accepted list outranks lower ballots, and is not added to",
			[]Close1b{{Accepted: Ballot{5, 1}, List: list("b", "x")}, {List: list("c", "x"), Contested: contested(4, Committed)}}, list("b", "x")},
		{"a transaction's higher ballot adds it to an accepted list",
			[]Close1b{{Accepted: Ballot{5, 1}, List: list("b", "x")}, {List: list("c", "y"), Contested: contested(6, Committed)}}, list("ab", "x", "y")},
		{"or takes it out",
			[]Close1b{{Accepted: Ballot{5, 1}, List: list("ab", "x")}, {Contested: contested(6, Aborted)}}, list("b", "x")},
		{"the highest list wins, even an empty one",
			[]Close1b{{Accepted: Ballot{1, 2}, List: list("a", "x")}, {Accepted: Ballot{2, 1}}}, list("", "x")},
		{"owners break ties between rounds",
			[]Close1b{{Accepted: Ballot{1, 1}, List: list("a", "x")}, {Accepted: Ballot{1, 2}, List: list("b", "y")}}, list("b", "x", "y")},
	} {
		for range 2 {
			got := safeList(tc.promises)
			if !slices.Equal(got.Committed, tc.want.Committed) || !slices.Equal(got.Services, tc.want.Services) {
				t.Errorf("%s: got %v, want %v", tc.name, got, tc.want)
			}
			slices.Reverse(tc.promises)
		}
	}
}

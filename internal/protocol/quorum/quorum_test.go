package quorum_test

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// answers reads a letter for each member: i for one that seems intact, l for one that is known to have lost
// writes, and - for no answer.
func answers(members string, p quorum.Participants) quorum.Answers {
	return quorum.Answers{
		Size: len(members), Participants: p,
		Intact: strings.Count(members, "i"), Lost: strings.Count(members, "l"),
	}
}

func TestHowManyParticipantsAQuorumNeeds(t *testing.T) {
	const never = quorum.All + 1
	for needed, groups := range map[quorum.Participants][]string{
		quorum.None: {"i", "iii", "iil", "iiiii", "iiiil", "iiill", "iii-", "iiil", "iiii--", "iiiill"},
		quorum.All:  {"ii-", "il-", "ill", "iii--", "iiii-", "iiil-", "iill-", "ill--", "iilll", "illll"},
		never:       {"l", "i--", "ll-", "lll", "ii---", "lll--", "lllll", "ii--", "iill", "iii---", "iiil--", "iiilll"},
	} {
		for _, members := range groups {
			for p := quorum.None; p <= quorum.All; p++ {
				a := answers(members, p)
				if got, want := a.InHigherBallot(), p >= needed; got != want {
					t.Errorf("%+v: InHigherBallot = %v", a, got)
				}
				if got, want := a.InBallotZero(), p >= needed || a.Intact > a.Size/2; got != want {
					t.Errorf("%+v: InBallotZero = %v", a, got)
				}
				if got, want := a.Wide(), needed == quorum.None; got != want {
					t.Errorf("%+v: Wide = %v", a, got)
				}
			}
		}
	}
}

func TestAnUnknownSeriesNeedsEveryParticipant(t *testing.T) {
	for p := quorum.None; p <= quorum.All; p++ {
		a := answers("iii", p)
		if a.UnknownSeries = true; a.InHigherBallot() != (p == quorum.All) || a.InBallotZero() != (p == quorum.All) {
			t.Errorf("%+v: InHigherBallot = %v, InBallotZero = %v", a, a.InHigherBallot(), a.InBallotZero())
		}
	}
}

func TestAnUnknownSeriesHasNoQuorumInAnEvenGroup(t *testing.T) {
	a := answers("iiiiii", quorum.All)
	if a.UnknownSeries = true; a.InHigherBallot() || a.InBallotZero() {
		t.Errorf("%+v is a quorum, though nobody knows whose disks those are", a)
	}
}

// Here r is a member that has restarted, on a disk that seems intact.
func TestAnEvenGroupWithTwoRestartsNeedsAnotherMemberOrEveryParticipant(t *testing.T) {
	for needed, groups := range map[quorum.Participants][]string{
		quorum.None:    {"iir-", "iirr", "rrrr", "irrl", "iiir--", "iiirr-", "iirrr-", "rrrrr-", "iirrl-"},
		quorum.All:     {"irr-", "rrr-", "iirr--", "rrrr--"},
		quorum.All + 1: {"rr--", "irl-", "iir---", "iirl--", "rrrlll"},
	} {
		for _, members := range groups {
			for p := quorum.None; p <= quorum.All; p++ {
				a := answers(strings.ReplaceAll(members, "r", "i"), p)
				a.Restarted = strings.Count(members, "r")
				got := [...]bool{a.InHigherBallot(), a.InBallotZero(), a.Wide()}
				if got != [...]bool{p >= needed, p >= needed, needed == quorum.None} {
					t.Errorf("%s with %v: InHigherBallot, InBallotZero and Wide are %v", members, p, got)
				}
			}
		}
	}
}

func TestASeriesThatLeavesMembersOutNeedsAllTheOthersAndOneParticipant(t *testing.T) {
	for _, size := range []int{3, 5} {
		a := quorum.Answers{Size: size, Intact: size - 1, AllIncluded: true}
		if a.InHigherBallot() || a.Wide() || !a.InBallotZero() {
			t.Errorf("%+v should be a quorum only in ballot 0", a)
		}
		if a.Participants = quorum.Some; !a.InHigherBallot() {
			t.Errorf("%+v is no quorum", a)
		}
		a = quorum.Answers{Size: size, Intact: quorum.Majority(size), LeftOut: 1, Participants: quorum.Some}
		if a.InBallotZero() || a.InHigherBallot() {
			t.Errorf("%+v is a quorum, though it rests on a member that is left out", a)
		}
		if a.Participants = quorum.All; !a.InHigherBallot() {
			t.Errorf("%+v is no quorum, though P4 promises that", a)
		}
	}
}

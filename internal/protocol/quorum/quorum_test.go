package quorum_test

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// answers reads a letter for each member: s for the incarnation that the series names, u for another, l for
// one that is known to have lost writes, and - for no answer.
func answers(members string, p quorum.Participants) quorum.Answers {
	return quorum.Answers{
		Size: len(members), Participants: p,
		Unrestarted: strings.Count(members, "s"), Restarted: strings.Count(members, "u"), Lost: strings.Count(members, "l"),
	}
}

func TestHowManyParticipantsAQuorumNeeds(t *testing.T) {
	const never = quorum.All + 1
	for needed, groups := range map[quorum.Participants][]string{
		quorum.None: {"s", "u", "sss", "uuu", "sul", "uuuuu", "ssuul", "ssull"},
		quorum.Some: {"ss-", "sss--", "sssu-"},
		quorum.All:  {"su-", "uu-", "sl-", "sll", "ssu--", "ssuu-", "ssul-", "ssll-", "sll--", "sslll", "sllll"},
		never:       {"l", "s--", "ll-", "lll", "ss---", "lll--", "lllll"},
	} {
		for _, members := range groups {
			for p := quorum.None; p <= quorum.All; p++ {
				a := answers(members, p)
				if got, want := a.InHigherBallot(), p >= needed; got != want {
					t.Errorf("%+v: InHigherBallot = %v", a, got)
				}
				if got, want := a.InBallotZero(), p >= needed || needed == quorum.Some; got != want {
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
		a := answers("uuu", p)
		if a.UnknownSeries = true; a.InHigherBallot() != (p == quorum.All) {
			t.Errorf("%+v: InHigherBallot = %v", a, a.InHigherBallot())
		}
	}
}

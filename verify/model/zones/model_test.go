package zones

import (
	"fmt"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// even is a group under the real rule, with one old disk. Some more are empty, and answer as they like too.
func even(size, empty int, ballots string) Model {
	lost := Set(1<<empty-1) << (size - empty)
	answers := func(s Set) quorum.Answers {
		return quorum.Answers{Size: size, Intact: (s &^ lost).Count(), Lost: (s & lost).Count()}
	}
	return Model{
		Size: size, Forgetful: 1 + empty, Ballots: ballots, Alike: true, VetoInZero: paxos.IsFor(protocol.Ballot{}, protocol.Aborted),
		First: func(s Set) bool { return answers(s).InBallotZero() }, Higher: func(s Set) bool { return answers(s).InHigherBallot() },
	}
}

func counted(size, forgetful, first, higher int, ballots string) Model {
	return Model{
		Size: size, Forgetful: forgetful, Ballots: ballots, Alike: true,
		First: func(s Set) bool { return s.Count() >= first }, Higher: func(s Set) bool { return s.Count() >= higher },
	}
}

// zoned asks for as much as it can: every member in ballot 0, and later all but one zone. The last zone has the old disk.
func zoned(ballots string, zones ...Set) Model {
	var all Set
	for _, zone := range zones {
		all |= zone
	}
	return Model{
		Size: all.Count(), Forgetful: 1, Ballots: ballots, First: func(s Set) bool { return s == all },
		Higher: func(s Set) bool { return slices.ContainsFunc(zones, func(zone Set) bool { return s|zone == all }) },
	}
}

func with(m Model, change func(*Model)) Model {
	change(&m)
	return m
}

func TestTheseGroupsNeedNoService(t *testing.T) {
	t.Parallel()
	models := map[string]Model{
		"five, four of them, two old disks": counted(5, 2, 4, 4, "acac"),
		"five, three and then four":         counted(5, 1, 3, 4, "aca"),
		"nine, six of them, two old disks":  counted(9, 2, 6, 6, "ac"),
		"two in each of three zones":        zoned("ac", 0b000011, 0b001100, 0b110000),
		"four, one of them empty":           even(4, 1, "aca"),
		"six, one of them empty":            even(6, 1, "aca"),
		"six, two of them empty":            even(6, 2, "cac"),
		"four, acac":                        even(4, 0, "acac"),
		"four, caca":                        even(4, 0, "caca"),
	}
	for _, ballots := range []string{"aac", "aca", "caa", "cac"} {
		models["six, "+ballots] = even(6, 0, ballots)
	}
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, violation := m.Check()
			if t.Log(states, "states"); violation != "" {
				t.Error(violation)
			}
		})
	}
}

func TestTheseChooseTwoOutcomes(t *testing.T) {
	for name, m := range map[string]Model{
		"three zones of one, though a commit needs all three": zoned("ac", 0b001, 0b010, 0b100),
		"four in three zones":                            zoned("ac", 0b0011, 0b0100, 0b1000),
		"five in three zones, or three and two services": zoned("ac", 0b00011, 0b01100, 0b10000),
		"three, and an empty spare votes for one":        counted(3, 2, 2, 3, "a"),
		"six, and an empty disk votes beside an old one": counted(6, 2, 4, 4, "a"),
		"six, with an open ballot":                       even(6, 0, "oc"),
		"six, with a veto in ballot 0":                   with(even(6, 0, "c"), func(m *Model) { m.VetoInZero = true }),
		"six, and three commit":                          counted(6, 1, 3, 4, "a"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, violation := m.Check()
			if t.Log(states, "states:", violation); violation == "" {
				t.Error("it is safe")
			}
		})
	}
}

func TestTheSurvivorsOfAZoneAreAQuorum(t *testing.T) {
	for size, zone := range map[int]int{4: 1, 6: 2} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			if m, left := even(size, 0, ""), Set(1<<(size-zone)-1); !m.First(left) || !m.Higher(left) {
				t.Error("they are not")
			}
		})
	}
}

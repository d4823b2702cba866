package seats

import (
	"strings"
	"testing"
)

var (
	oneSeat    = []Ballot{{0, Change{0, 1}}, {0, Change{0, 2}}}
	oneSpare   = []Ballot{{0, Change{0, 1}}, {0, Change{1, 1}}}
	twoSeats   = []Ballot{{0, Change{0, 1}}, {0, Change{1, 2}}}
	threeSeats = []Ballot{{0, Change{0, 1}}, {0, Change{1, 2}}, {0, Change{2, 3}}}
	inTurn     = []Ballot{{0, Change{0, 1}}, {1, Change{1, 2}}, {2, Change{2, 3}}}
	raceAndOn  = []Ballot{{0, Change{0, 1}}, {0, Change{1, 2}}, {1, Change{2, 3}}}
)

func TestSeats(t *testing.T) {
	for name, c := range map[string]struct {
		Model
		want string
	}{
		"four, three rivals and an old disk":          {Model{Size: 4, Old: 1, Ballots: threeSeats}, ""},
		"four, a race and a later turn":               {Model{Size: 4, Old: 1, Ballots: raceAndOn}, ""},
		"six, two spares for one seat":                {Model{Size: 6, Old: 1, Ballots: oneSeat}, ""},
		"six, one spare for two seats":                {Model{Size: 6, Old: 1, Ballots: oneSpare}, ""},
		"six, three turns":                            {Model{Size: 6, Old: 1, Ballots: inTurn}, ""},
		"four, false suspicions and a transaction":    {Model{Size: 4, Old: 1, Ballots: twoSeats, Decides: true}, ""},
		"six, a false suspicion and a transaction":    {Model{Size: 6, Old: 1, Ballots: oneSeat[:1], Decides: true}, ""},
		"four, one outcome with the seats disordered": {Model{Size: 4, Old: 1, Ballots: twoSeats, Decides: true, Unordered: true}, ""},

		"a majority only saves the change":     {Model{Size: 4, Ballots: twoSeats, Unordered: true}, SeriesLost},
		"and two spares race":                  {Model{Size: 6, Ballots: oneSeat, Unordered: true}, TwoChanges},
		"a leader ignores phase 1":             {Model{Size: 4, Ballots: twoSeats, IgnoresValue: true}, SeriesLost},
		"nobody looks at the open series":      {Model{Size: 6, Old: 1, Ballots: inTurn, IgnoresLoss: true}, SeriesLost},
		"a spare votes in the old series":      {Model{Size: 4, Old: 1, Ballots: oneSeat[:1], Decides: true, SpareVotes: true}, TwoOutcomes},
		"limit: two old disks allow two turns": {Model{Size: 6, Old: 2, Ballots: twoSeats}, TwoChanges},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := c.Check()
			t.Log(r.States, "states;", strings.Join(r.Trace, "; "))
			if r.Violation != c.want {
				t.Errorf("the search ended with %q, and should have with %q", r.Violation, c.want)
			}
		})
	}
}

package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A SeatNote is one sentence about a group's seats or its spares.
type SeatNote struct {
	Text    string `json:"text"`
	Trouble bool   `json:"trouble,omitempty"` // the group has less slack than it should
}

// DescribeSeats says which seats of the even groups are empty or being filled, and which spares wait.
func DescribeSeats(answers []Answer[Status]) (notes []SeatNote) {
	groups := map[protocol.GroupID]*Seats{}
	for _, a := range answers {
		if a.View == nil || a.View.Seats == nil {
			continue
		}
		all, seen := cmp.Or(groups[a.Group()], new(Seats)), a.View.Seats
		all.Empty, all.Obstacle, all.After = append(all.Empty, seen.Empty...), cmp.Or(all.Obstacle, seen.Obstacle), max(all.After, seen.After)
		for _, spare := range seen.Spares {
			if !slices.Contains(all.Spares, spare) {
				all.Spares = append(all.Spares, spare)
			}
		}
		groups[a.Group()] = all
	}
	note := func(trouble bool, format string, args ...any) {
		notes = append(notes, SeatNote{fmt.Sprintf(format, args...), trouble})
	}
	for i, a := range answers {
		all := groups[a.Group()]
		if all == nil {
			continue
		}
		switch s, empty := a.View, slices.Contains(all.Empty, a.Acceptor); {
		case empty && s != nil && s.Serving: // only some members have lost touch with it
		case empty && len(all.Spares) == 0:
			note(true, "The seat of acceptor %d is empty, and no spare waits: bring it back, or add one with `keelwright issue spare`.", a.Acceptor)
		case empty:
			note(true, "The seat of acceptor %d is empty. A spare takes it once a majority of the others agree and have caught up.", a.Acceptor)
		case s == nil && len(all.Spares) > 0:
			note(true, "A spare takes the seat of acceptor %d once that has been silent for %v.", a.Acceptor, all.After)
		case s == nil || s.Seats == nil || s.Seats.Holder == "":
		case s.Recovering || !s.Serving:
			note(true, "The seat of acceptor %d is being filled by %s, which lacks %d lists.", a.Acceptor, s.Seats.Holder, s.MissingLists)
		default:
			note(false, "The seat of acceptor %d has been given to %s.", a.Acceptor, s.Seats.Holder)
		}
		if last := i+1 == len(answers) || answers[i+1].Group() != a.Group(); !last {
			continue
		}
		for _, spare := range all.Spares {
			note(false, "%s waits for a seat in group %d, at %s.", spare.Name, a.Group(), strings.TrimSuffix(spare.Address+"@"+spare.Zone, "@"))
		}
		if all.Obstacle != "" {
			note(true, "Group %d can use no spare: %s.", a.Group(), all.Obstacle)
		}
	}
	return notes
}

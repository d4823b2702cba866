package admin

import (
	"strings"
	"testing"
	"time"
)

func TestSeatsAreDescribedAsEmptyBeingFilledOrGiven(t *testing.T) {
	spare := []Spare{{Name: "spare-0-0", Address: "e:1", Zone: "east"}}
	for want, c := range map[string]struct {
		first   Seats
		second  *Status
		trouble bool
	}{
		"is empty, and no spare waits":             {Seats{Empty: []uint16{1}}, nil, true},
		"is empty. A spare takes it":               {Seats{Empty: []uint16{1}, Spares: spare}, nil, true},
		"once that has been silent for 1m0s":       {Seats{Spares: spare, After: time.Minute}, nil, true},
		"filled by spare-0-0, which lacks 7":       {Seats{}, &Status{Serving: true, Recovering: true, MissingLists: 7, Seats: &Seats{Holder: "spare-0-0"}}, true},
		"has been given to spare-0-0":              {Seats{}, &Status{Serving: true, Seats: &Seats{Holder: "spare-0-0"}}, false},
		"waits for a seat in group 0, at e:1@east": {Seats{Empty: []uint16{1}, Spares: spare}, &Status{Serving: true}, false},
		"can use no spare: it is old":              {Seats{Obstacle: "it is old"}, &Status{Serving: true}, true},
	} {
		notes := DescribeSeats([]Answer[Status]{{Acceptor: 0, View: &Status{Serving: true, Seats: &c.first}}, {Acceptor: 1, View: c.second}})
		if len(notes) == 0 || !strings.Contains(notes[0].Text, want) || notes[0].Trouble != c.trouble {
			t.Errorf("the notes are %+v, want first one that says %q, with trouble %v", notes, want, c.trouble)
		}
	}
}

package main

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

func TestThePhasesFollowTheServiceThatVotedLast(t *testing.T) {
	p := pathOf([]history.Event{
		{At: 10, Kind: history.Submit, Services: []history.Service{1, 2}},
		{At: 11, Kind: history.Lock, Service: 1},
		{At: 13, Kind: history.Lock, Service: 2},
		{At: 14, Kind: history.Vote, Service: 1},
		{At: 16, Kind: history.Vote, Service: 2},
		{At: 17, Kind: history.Vote, Service: 1}, // a repeat
		{At: 20, Kind: history.Told},
	})
	for i, want := range []time.Duration{1, 2, 3, 4} {
		if got := phases[i].took(p); got != want {
			t.Errorf("%s took %v, want %v", phases[i].name, got, want)
		}
	}
	if whole.took(p) != 10 || p.last != 2 || p.parts != 2 {
		t.Errorf("its path is %+v", p)
	}
}

func TestATailThatOneServiceCausesIsToldFromAnEvenOne(t *testing.T) {
	last := func(p path) history.Service { return p.last }
	even, skewed := []path{{last: 1}, {last: 2}, {last: 3}, {last: 4}}, []path{{last: 1}, {last: 2}, {last: 2}, {last: 3}}
	if a, b := holdHalf(even, last), holdHalf(skewed, last); a != 2 || b != 1 {
		t.Errorf("half are held by %d and %d services, want 2 and 1", a, b)
	}
}

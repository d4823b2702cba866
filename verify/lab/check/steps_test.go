package check

import (
	"cmp"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/history"
)

func TestSteps(t *testing.T) {
	life := &history.Recording{Process: "s0", Until: history.Never}
	step := func(seconds float64, what history.Sighting, number uint64) history.Event {
		return history.Event{Kind: history.Step, At: at(seconds), Sighting: what, Number: number, Recording: life}
	}
	commit := func(more ...history.Event) []history.Event { return append(parse(t, committed), more...) }
	for _, c := range []struct {
		name   string
		events []history.Event
		faults []history.Fault
		broken Rule
	}{
		{"the result of the run that was applied", commit(step(1, history.Saw, 7), step(100, history.Kept, 7)), nil, Rule{}},
		{"the result of another run", commit(step(1, history.Saw, 7), step(100, history.Kept, 8)), nil, Results},
		{"a read after the services have the outcome", commit(step(1.45, history.Applied, 0)), nil, Rule{}},
		{"a read before", commit(step(1.35, history.Applied, 0)), nil, ReadYourWrites},
		{"one transaction under a key", []history.Event{step(1, history.Keyed, 7), step(2, history.Keyed, 7)}, nil, Rule{}},
		{"two", []history.Event{step(1, history.Keyed, 7), step(2, history.Keyed, 7), step(3, history.Keyed, 8)}, nil, OncePerKey},
		{"a lease that runs out", []history.Event{step(1, history.Opened, 0), step(3.9, history.Closed, 0)}, nil, Rule{}},
		{"one that runs out late", []history.Event{step(1, history.Opened, 0), step(4.1, history.Closed, 0)}, nil, Lease},
		{"though no majority is left", []history.Event{step(1, history.Opened, 0), step(4.1, history.Closed, 0)}, []history.Fault{fault("pause", 2, 8, "a0", "a1")}, Lease},
		{"or never", []history.Event{step(1, history.Opened, 0)}, nil, Lease},
		{"or late in a paused service", []history.Event{step(1, history.Opened, 0), step(9, history.Closed, 0)}, []history.Fault{fault("pause", 2, 8, "s0")}, Rule{}},
	} {
		conditions, err := NewConditions(testRun(c.faults))
		if err != nil {
			t.Fatal(err)
		}
		slices.SortStableFunc(c.events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
		got := append(New(conditions).Transaction(c.events).Violations, Violation{})
		if got[0].Rule != c.broken || len(got) > 2 {
			t.Errorf("%s: %v, want %v", c.name, got, c.broken)
		}
	}
}

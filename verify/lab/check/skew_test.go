package check

import (
	"slices"
	"testing"
	"time"
)

func TestSkewExcusesOnlyOrderAcrossClocks(t *testing.T) {
	const s1Done = voted + "; 1.3 c told aborted; 1.4 s1 learn aborted; 1.5 s1 release"
	for _, c := range []struct {
		name, events string
		together     bool // c and s1 read one clock
		broken       []Rule
	}{
		{"told just before a vote", voted + "; 1.101 c told committed" + learned + applied, false, nil},
		{"told too long before it", voted + "; 1.099 c told committed" + learned + applied, false, []Rule{AllPrepared}},
		{"told before a vote on its own clock", voted + "; 1.199 c told committed" + learned + applied, true, []Rule{AllPrepared}},
		{"learned before its own vote", voted + "; 1.15 c told committed; 1.199 s0 learn committed" + learned + applied, false, []Rule{AllPrepared}},
		{"committed over a no", "1 c submit; 1.2 s0 prepared; 1.2 s1 no; 1.19 c told committed" + learned + applied, false, []Rule{AllPrepared}},
		{"a vote just before the submit", "0.901 s1 no;" + aborted, false, nil},
		{"a vote too long before it", "0.899 s1 no;" + aborted, false, []Rule{Membership}},
		{"a vote before a submit on its own clock", "0.999 s1 no;" + aborted, true, []Rule{Membership}},
		{"settled within the skew of the limit", s1Done + "; 6.1 s0 release", false, nil},
		{"settled beyond it", s1Done + "; 6.101 s0 release", false, []Rule{Settles}},
	} {
		t.Run(c.name, func(t *testing.T) {
			run := testRun(nil)
			run.Skew = 100 * time.Millisecond
			for i, p := range run.Processes {
				if run.Processes[i].Clock = p.Name; c.together && p.Name == "s1" {
					run.Processes[i].Clock = "c"
				}
			}
			conditions, err := NewConditions(run)
			if err != nil {
				t.Fatal(err)
			}
			var broken []Rule
			for _, v := range New(conditions).Transaction(parse(t, c.events)).Violations {
				broken = append(broken, v.Rule)
			}
			if !slices.Equal(broken, c.broken) {
				t.Errorf("found %v; want %v", broken, c.broken)
			}
		})
	}
}

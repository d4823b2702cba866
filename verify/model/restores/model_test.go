package restores

import (
	"strings"
	"testing"
)

func TestNoKeyCommitsTwiceAndNoListIsFalseUnlessARuleIsWeakened(t *testing.T) {
	for name, c := range map[string]struct {
		Model
		want string
	}{
		"every rule":                         {},
		"no doubt":                           {Model{NoDoubt: true}, Twice},
		"floors rise":                        {Model{FloorsRise: true}, Incomplete},
		"floors rise before the check":       {Model{RiseUnchecked: true}, Incomplete},
		"a missing receipt is a loss":        {Model{ListsByReceipt: true}, FalseEntry},
		"the list is read first":             {Model{ListBeforeDoubt: true}, Twice},
		"an entry needs no key":              {Model{AnyOrigin: true}, Twice},
		"a dropped epoch is no gap":          {Model{DroppedIsNoGap: true}, Incomplete},
		"another cluster completes the list": {Model{MoveKeepsTheList: true}, Incomplete},
		"a second restore forgets the lapse": {Model{LapseIsForgotten: true}, Incomplete},
	} {
		t.Run(name, func(t *testing.T) {
			r := c.Check()
			t.Log(r.States, "states;", strings.Join(r.Trace, "; "))
			if r.Violation != c.want {
				t.Errorf("the search ended with %q, and should have with %q", r.Violation, c.want)
			}
		})
	}
}

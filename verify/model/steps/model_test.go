package steps

import (
	"flag"
	"strings"
	"testing"
)

var runsFlag = flag.Int("runs", 4, "how many times handlers may run in all")

func TestTheRulesKeepThePromises(t *testing.T) {
	r := Model{Runs: *runsFlag}.Explore()
	if t.Logf("%d states", r.States); r.Violation != "" {
		t.Fatalf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n"))
	}
	if !r.Applies || !r.FindsKeyFree {
		t.Errorf("the model does too little: %+v", r)
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		model Model
		want  string
	}{
		"no lease":                   {Model{NoLease: true}, "locks wait for a client that may be dead"},
		"a lease after the vote":     {Model{LeaseAfterVote: true}, "a committed part is neither held nor applied"},
		"receipts without openings":  {Model{NoOpenings: true}, "what was applied is not what the client saw"},
		"receipts that go uncounted": {Model{NoCount: true}, "what was applied is not what the client saw"},
		"a call after the vote":      {Model{CallsAfterVote: true}, "what was applied is not what the client saw"},
		"a second id":                {Model{NoBinding: true}, "a run was applied twice"},
		"a key that is not reserved": {Model{KeyClaimedAtVote: true}, "a try committed after its key was found free"},
	} {
		t.Run(name, func(t *testing.T) {
			c.model.Runs = 4
			r := c.model.Explore()
			if t.Logf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n")); r.Violation != c.want {
				t.Errorf("want %q", c.want)
			}
		})
	}
}

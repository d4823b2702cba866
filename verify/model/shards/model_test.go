package shards

import (
	"flag"
	"strings"
	"testing"
)

var movesFlag = flag.Int("moves", 2, "how many moves there may be beside a restore, up to 3")
var restoresFlag = flag.Int("restores", 3, "how many restores there may be from any past")

func TestTheRulesKeepThePromises(t *testing.T) {
	for _, m := range []Model{{Moves: 2}, {Moves: *movesFlag, Restore: true}} {
		r := m.Explore()
		if t.Logf("%d states", r.States); r.Violation != "" {
			t.Fatalf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n"))
		}
		if !m.Restore && !r.MovesBack || m.Restore && !r.Repairs {
			t.Errorf("the model does too little: %+v", r)
		}
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		model Model
		want  string
	}{
		"no fence":                      {Model{Moves: 1, NoFence: true}, "the owner lacks a commit"},
		"no drain":                      {Model{Moves: 1, NoDrain: true}, "the owner lacks a commit"},
		"keys that stay behind":         {Model{Moves: 1, NoKeys: true}, "a key has committed twice"},
		"a switch without positions":    {Model{Moves: 2, NoPositions: true}, "the owner lacks a commit"},
		"a switch in two transactions":  {Model{Moves: 1, SplitSwitch: true}, "two shards serve the slot"},
		"a reopening past the lock":     {Model{Moves: 1, ReopenUnlocked: true}, "two shards serve the slot"},
		"a restored shard that is sure": {Model{Moves: 1, Restore: true, NoDoubt: true}, "two shards serve the slot"},
		"a repair during a copy":        {Model{Moves: 1, Restore: true, RepairDuringCopy: true}, "two shards serve the slot"},
	} {
		t.Run(name, func(t *testing.T) {
			r := c.model.Explore()
			if t.Logf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n")); r.Violation != c.want {
				t.Errorf("want %q", c.want)
			}
		})
	}
}

func TestAMoveThatOneEndHasLostIsSeenWhateverPastTheShardsComeFrom(t *testing.T) {
	r := Pasts{Moves: 4, Restores: *restoresFlag}.Explore()
	if t.Logf("%d states", r.States); r.Violation != "" {
		t.Errorf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n"))
	}
	for _, broken := range []Pasts{
		{Moves: 3, Restores: 3, SameNames: true},
		{Moves: 4, Restores: 4, MoveBeforeRepair: true},
	} {
		if r := broken.Explore(); r.Violation != "Await confirms a part that the heir lacks" {
			t.Errorf("%+v finds %q", broken, r.Violation)
		}
	}
}

func TestALostMoveIsSeenThoughItLeftNoLink(t *testing.T) {
	for _, unlinked := range []int{2, 4} {
		r := Pasts{Moves: 4, Restores: *restoresFlag, Unlinked: unlinked}.Explore()
		if t.Logf("%d states with %d unlinked", r.States, unlinked); r.Violation != "" {
			t.Errorf("%s:\n%s", r.Violation, strings.Join(r.Trace, "\n"))
		}
	}
}

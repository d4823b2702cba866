package check

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// Both services have voted. The first keeps its lock for twenty seconds, during which the second is away.
func TestALockThatWaitsForAnotherServiceIsFrozen(t *testing.T) {
	const late = voted + "; 1.25 c restart; 21.4 s0 learn committed; 21.5 s0 release; 21.4 s1 learn committed; 21.5 s1 release" + applied
	for _, c := range []struct {
		name   string
		even   bool
		away   []string
		frozen int
		broken []Rule
	}{
		{"in a group of three", false, []string{"s1", "a0"}, 1, nil},
		{"in a group of four", true, []string{"s1", "a0"}, 1, []Rule{NoFreeze}},
		{"control, no majority of three", false, []string{"s1", "a0", "a1"}, 0, nil},
		{"control, half of four", true, []string{"s1", "a0", "a1"}, 0, nil},
		{"control, it is away itself", true, []string{"s0", "s1", "a0"}, 0, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			run := testRun([]history.Fault{fault("pause", 1.3, 21, c.away...)})
			if c.even {
				run.Processes = append(run.Processes, history.Process{Name: "a3", Role: history.RoleAcceptor})
			}
			if verdict, broken := judgeIn(t, run, late); verdict.Frozen != c.frozen || !slices.Equal(broken, c.broken) {
				t.Errorf("%d locks are frozen and the broken rules are %v, want %d and %v", verdict.Frozen, broken, c.frozen, c.broken)
			}
		})
	}
}

// Half of a group of four is away, as in the control above. But a spare has had the seat of one of those.
func TestASpareCountsTowardsTheMajorityForWhatBeganAfterItsSeating(t *testing.T) {
	const late = voted + "; 1.25 c restart; 21.4 s0 learn committed; 21.5 s0 release; 21.4 s1 learn committed; 21.5 s1 release" + applied
	away := fault("pause", 1.3, 21, "s1", "a0", "a1")
	for seated, want := range map[history.Time]int{1: 1, away.Start: 0} {
		run := testRun([]history.Fault{away})
		run.Processes = append(run.Processes, history.Process{Name: "a3", Role: history.RoleAcceptor}, history.Process{Name: "spare", Role: history.RoleAcceptor, Spare: true})
		run.Seatings = []history.Seating{{Process: "spare", At: seated}}
		if verdict, _ := judgeIn(t, run, late); verdict.Frozen != want {
			t.Errorf("with the spare seated at %d, %d locks are frozen, want %d", seated, verdict.Frozen, want)
		}
	}
}

package check

import (
	"testing"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// Here r0 is a second replica of s0.
func TestSettleWithReplicas(t *testing.T) {
	const (
		locked   = "1 c submit; 1.1 s0 lock; 1.3 c told aborted"
		prepared = locked + "; 1.2 s0 prepared"
		late     = "; 20 s0 learn aborted; 20 s0 release"
	)
	paused := fault("pause", 2, 19, "s0")
	for _, c := range []struct {
		name, events string
		fault        history.Fault
		settle       float64
	}{
		{"the other replica takes over", prepared + "; 3 r0 recover; 3.1 r0 learn aborted; 3.2 r0 release" + late, paused, 2.2},
		{"it leaves the part to a paused one", prepared + late, paused, 19},
		{"it leaves the part to one that is cut off", prepared + late, cut(2, 19, "s0"), 19},
		{"it leaves the part to a dead one", prepared + "; 100 s0 held", fault("kill", 2, 0, "s0"), 99},
		{"it finds the part and cannot finish it", prepared + "; 3 r0 recover; 3.1 r0 learn aborted" + late, paused, 19},
		{"a paused one cannot report what it never prepared", locked + "; 20 s0 release", paused, 1},
		{"nor a release that was under way", prepared + "; 1.9 s0 learn aborted; 20 s0 release", paused, 1},
		{"unless the other still sees the part", prepared + "; 1.9 s0 learn aborted; 3 r0 recover; 20 s0 release", paused, 19},
		{"a late learner does not restart the clock", prepared + "; 5.2 r0 recover; 5.5 r0 learn aborted; 9 r0 release", fault("pause", 2, 5, "r0"), 8},
		{"a second attempt ends the first", locked + "; 5 r0 lock; 5.5 r0 release; 20 s0 release", paused, 1},
		{"a running one has no excuse", locked + "; 20 s0 release", fault("pause", 2, 19, "r0"), 19},
		{"their database is down", prepared + late, fault("kill-database", 2, 19, "s0", "r0"), 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			run := testRun([]history.Fault{c.fault})
			run.Processes = append(run.Processes, history.Process{Name: "r0", Role: history.RoleService, Services: []history.Service{0}})
			verdict, broken := judgeIn(t, run, c.events)
			if verdict.Settle != at(c.settle).Sub(0) || (len(broken) > 0) != (c.settle > 5) {
				t.Errorf("settled in %v with %v; want %v s", verdict.Settle, verdict.Violations, c.settle)
			}
		})
	}
}

package check

import (
	"fmt"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// Acceptors a0 to a2 are group 0, and b0 to b2 group 1. A lock is held from 1 s to 20 s.
func TestOnlyATransactionsOwnGroupExcusesIt(t *testing.T) {
	const late = voted + "; 1.3 c told aborted; 1.4 s1 learn aborted; 1.5 s1 release; 20 s0 learn aborted; 20 s0 release"
	retired := []history.Group{{Retired: at(3), Successor: 1}, {}}
	for _, c := range []struct {
		name   string
		group  byte
		down   history.Fault
		groups []history.Group
		settle float64
	}{
		{"its group has no majority", 1, fault("kill", 2, 18, "b0", "b1"), nil, 2},
		{"another group has none", 0, fault("kill", 2, 18, "b0", "b1"), nil, 19},
		{"each group has lost one", 1, fault("kill", 2, 18, "a0", "b1"), nil, 19},
		{"its group has retired and is off", 0, fault("kill", 3, 0, "a0", "a1", "a2"), retired, 19},
		{"the successor has no majority", 0, fault("kill", 2, 18, "b0", "b1"), retired, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			run := testRun([]history.Fault{c.down})
			run.Groups = c.groups
			for i := range 3 {
				run.Processes = append(run.Processes, history.Process{Name: fmt.Sprint("b", i), Role: history.RoleAcceptor, Group: 1})
			}
			conditions, err := NewConditions(run)
			if err != nil {
				t.Fatal(err)
			}
			events := parse(t, late)
			for i := range events {
				events[i].Tx[1] = c.group << 4
			}
			if got := New(conditions).Transaction(events).Settle; got != at(c.settle).Sub(0) {
				t.Errorf("settled in %v; want %v s", got, c.settle)
			}
		})
	}
}

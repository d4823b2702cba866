package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAServiceThatDiesWhileMembersStayAwayKeepsNoOthersLocks(t *testing.T) {
	for _, group := range []struct{ size, away int }{{3, 1}, {5, 1}, {5, 2}} {
		t.Run(fmt.Sprintf("%d of %d", group.away, group.size), func(t *testing.T) {
			playAsDeployed(t, func(p *plan) { p.size = group.size }, func(w *world) {
				w.marked = nil
				broken := w.attempt(func() {
					w.timeWaits()
					w.runFor(reconnectTime)
					w.killFor(time.Hour, w.acceptors[:group.away]...)
					w.runFor(2 * time.Second)
					strandBehindADeadService(w)
					w.runFor(2 * settleTime)
				})
				if broken != nil || w.counters[seriesWithoutAMember] == 0 {
					t.Errorf("the run ended with %v, and counted %v", broken, w.counters)
				}
			})
		})
	}
}

package sim

import (
	"fmt"
	"testing"
	"time"
)

// On slow disks and long links a recovery has no time to wait for a part to be shown, so that is done at once.
func TestACoordinatorListsPartsOnlyWhereThereIsTimeToSpare(t *testing.T) {
	for _, c := range []struct {
		syncTime, delay time.Duration
		lists           bool
	}{{ms, ms, true}, {400 * ms, ms, false}, {ms, 150 * ms, false}} {
		t.Run(fmt.Sprint("sync=", c.syncTime, ",delay=", c.delay), func(t *testing.T) {
			playAsDeployed(t, func(p *plan) { p.claims, p.link.Delay = true, c.delay }, func(w *world) {
				w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: c.syncTime}, time.Hour)
				book := func() {
					for range 40 {
						w.burst(1)
						w.runFor(100 * ms)
					}
				}
				book()
				listed, committed := w.counters[listedForCoordinator], w.counters[toldCommitted]
				book()
				listed, committed = w.counters[listedForCoordinator]-listed, w.counters[toldCommitted]-committed
				if listed > 0 != c.lists || committed == 0 {
					t.Errorf("members listed parts for a coordinator %d times, and %d transactions committed", listed, committed)
				}
			})
		})
	}
}

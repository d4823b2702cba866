package sdk

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestStepsGatherOnlyWhileCPUIsShortAndAtMembersThatAreFit(t *testing.T) {
	const spread = -1
	for name, tc := range map[string]struct {
		shortFor           time.Duration
		change             func([]Candidate)
		coordinator, relay int
	}{
		"with CPU to spare": {0, func([]Candidate) {}, spread, spread},
		"short of CPU":      {time.Hour, func([]Candidate) {}, 0, 1},
		"the first stalls":  {time.Hour, func(all []Candidate) { all[0].sinceCommit.Store(stalledAfter) }, 1, 2},
		"the second is far": {time.Hour, func(all []Candidate) { all[1].distance = 10 * time.Millisecond }, 0, 2},
		"only one is near":  {time.Hour, func(all []Candidate) { all[0].distance, all[1].distance = time.Second, time.Second }, 2, 2},
	} {
		c, candidates := &Client{origin: time.Now()}, make([]Candidate, 3)
		for i := range candidates {
			candidates[i] = Candidate{Epoch: candidatesOf(1)[i].Epoch, WaitStats: new(WaitStats)}
			candidates[i].observe(time.Millisecond)
		}
		tc.change(candidates)
		c.coordinators.Store(&coordinators{candidates: candidates})
		c.gathersUntil.Store(int64(tc.shortFor))
		favourite := func(choose func() protocol.AcceptorID) int {
			var counts [3]int
			for range 1000 {
				id := choose()
				if counts[id]++; counts[id] > 950 {
					return int(id)
				}
			}
			return spread
		}
		coordinator, relay := favourite(func() protocol.AcceptorID { return c.AfterSteps(pick(candidates)).id() }), favourite(c.ChooseRelay)
		if coordinator != tc.coordinator || relay != tc.relay {
			t.Errorf("%s: member %d coordinates and %d relays, and they should be %d and %d", name, coordinator, relay, tc.coordinator, tc.relay)
		}
	}
}

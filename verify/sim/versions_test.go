package sim

import (
	"fmt"
	"testing"
)

// A process that speaks version 6 runs today's rules, but is sent only what release aeb32630 would be.
func TestSeedsInWhichProcessesAreUpgradedAsTheyRestart(t *testing.T) {
	for _, first := range []uint64{1, FirstStepsSeed, FirstRestoreSeed, FirstRivalSeed, FirstEvenSeed + 1} {
		for seed := first; seed < first+4; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, nil, func(p *plan) { p.upgrades = true })
				if broken := w.attempt(w.run); broken != nil {
					t.Error(broken)
				}
				if w.counters[handshakesIn6] == 0 {
					t.Error("nobody spoke version 6")
				}
			})
		}
	}
}

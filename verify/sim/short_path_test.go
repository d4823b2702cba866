package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWhoseServicesSyncAhead(t *testing.T) {
	for _, first := range []uint64{1, FirstStepsSeed, FirstRestoreSeed, FirstRivalSeed} {
		for seed := first; seed < first+8; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, nil, func(p *plan) { p.syncsAhead = true })
				if broken := w.attempt(w.run); broken != nil {
					t.Error(broken)
				}
			})
		}
	}
}

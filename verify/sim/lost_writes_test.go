package sim

import (
	"runtime"
	"testing"
	"time"
)

func TestSeedsWithLostWrites(t *testing.T) {
	sum := Sweep(t.Context(), FirstLostWritesSeed, FirstLostWritesSeed+19, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	for _, name := range []string{commitsLostEverywhere, witnessesAway, commitsForced, forcedPastRetention, abortsPresumed} {
		if sum.Counters[name] == 0 {
			t.Errorf("%s never happened, so nothing is known of it", name)
		}
	}
}

func TestASlowWitnessOfLostWritesIsHeard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(FirstLostWritesSeed+seed, nil, func(p *plan) { p.answerTime = 2 * time.Second })
		if broken := w.attempt(w.run); broken != nil {
			t.Errorf("seed %d: %v", seed, broken)
		}
	}
}

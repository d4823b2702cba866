package sim

import (
	"maps"
	"runtime"
	"testing"
)

func TestSeedsWithSteps(t *testing.T) {
	sum := Sweep(t.Context(), FirstStepsSeed, FirstStepsSeed+59, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	if missing := sum.Counters.MissingWithSteps(); len(missing) > 0 {
		t.Errorf("these never happened, so nothing is known of them: %v", missing)
	}
	for seed := range uint64(2) {
		first, second := Run(FirstStepsSeed+seed, nil), Run(FirstStepsSeed+seed, nil)
		if first.Fingerprint != second.Fingerprint || !maps.Equal(first.Counters, second.Counters) {
			t.Errorf("seed %d ran in two ways", first.Seed)
		}
	}
}

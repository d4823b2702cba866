package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithSpares(t *testing.T) {
	sum := Sweep(t.Context(), FirstSpareSeed, FirstSpareSeed+15, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	if given, healed := sum.Counters[seatsGiven], sum.Counters[seatsHealed]; healed == 0 || given <= healed {
		t.Errorf("%d seats were given, and %d of those after a death, so little is known of true or of false suspicions", given, healed)
	}
}

package sim

import (
	"runtime"
	"testing"
)

func TestSeedsThatRestoreAStoreBesideAThinRecord(t *testing.T) {
	sum := Sweep(t.Context(), FirstRecordSeed, FirstRecordSeed+11, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	for _, name := range []string{recordsThinned, layoutsDelayed, disksWiped, commitsLost} {
		if sum.Counters[name] == 0 {
			t.Errorf("%s never happened, so nothing is known of it", name)
		}
	}
}

package sim

import (
	"hash/crc32"
	"maps"
	"runtime"
	"sync"
	"testing"
)

// TestSeeds is the fixed slice. `keelwright-lab sim` runs any other.
func TestSeeds(t *testing.T) {
	sum := Sweep(t.Context(), 1, 200, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	if missing := sum.Counters.Missing(); len(missing) > 0 {
		t.Errorf("these never happened, so nothing is known of them: %v", missing)
	}
}

func TestSeedsOnEmptyVolumes(t *testing.T) {
	for _, r := range Sweep(t.Context(), FirstEmptyVolumesSeed, FirstEmptyVolumesSeed+29, runtime.GOMAXPROCS(0), nil).Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
}

func TestSeedsThatResumeAnAcceptor(t *testing.T) {
	for _, r := range Sweep(t.Context(), FirstResumeSeed, FirstResumeSeed+19, runtime.GOMAXPROCS(0), nil).Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	seen := map[uint32]bool{}
	for seed := range uint64(8) {
		first, second := crc32.NewIEEE(), crc32.NewIEEE()
		var quiet, traced Result
		var wg sync.WaitGroup
		wg.Go(func() { quiet = Run(seed, nil) })
		wg.Go(func() { traced = Run(seed, first) })
		wg.Go(func() { Run(seed, second) })
		wg.Wait()
		if quiet.Fingerprint != traced.Fingerprint || !maps.Equal(quiet.Counters, traced.Counters) {
			t.Fatalf("seed %d ran in two ways:\n%+v\n%+v", seed, quiet, traced)
		}
		if first.Sum32() != second.Sum32() {
			t.Fatalf("seed %d left two different traces", seed)
		}
		if seen[quiet.Fingerprint] {
			t.Fatalf("seed %d has an earlier seed's fingerprint", seed)
		}
		seen[quiet.Fingerprint] = true
	}
}

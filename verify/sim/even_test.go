package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithEvenGroups(t *testing.T) { playEveryRange(t, FirstEvenSeed, 1) }

func TestSeedsThatMoveToGroupsOfOtherSizes(t *testing.T) { playEveryRange(t, FirstResizedSeed, 3) }

func playEveryRange(t *testing.T, from, thinning uint64) {
	for first, n := range map[uint64]uint64{
		1: 40, FirstStepsSeed: 5, FirstRestoreSeed: 10, FirstRivalSeed: 5, FirstEmptyVolumesSeed: 5, FirstResumeSeed: 10, FirstLostWritesSeed: 3,
	} {
		for _, r := range Sweep(t.Context(), from+first, from+first+n/thinning-1, runtime.GOMAXPROCS(0), nil).Failed {
			t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
		}
	}
}

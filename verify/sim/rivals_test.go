package sim

import (
	"runtime"
	"testing"
)

func TestSeedsWithRivalStores(t *testing.T) {
	sum := Sweep(t.Context(), FirstRivalSeed, FirstRivalSeed+89, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	for _, name := range []string{rivalsTurnedAway, copiesTurnedAway, namesStolen, lackedAMark, lackedACommit, failovers, keysReplaced, disksWiped, disksRolledBack, groupsRetired} {
		if sum.Counters[name] == 0 {
			t.Errorf("%s never happened, so nothing is known of it", name)
		}
	}
}

package sim

import (
	"runtime"
	"testing"
	"time"
)

func TestSeedsWithRivalStores(t *testing.T) {
	sum := Sweep(t.Context(), FirstRivalSeed, FirstRivalSeed+89, runtime.GOMAXPROCS(0), nil)
	for _, r := range sum.Failed {
		t.Errorf("%v\nreplay it with: go run ./cmd/keelwright-lab sim --seed %d -v", r.Violation, r.Seed)
	}
	sum.Counters[lackedACommit] += loseACommitBetweenMarks(t)
	for _, name := range []string{rivalsTurnedAway, copiesTurnedAway, namesStolen, lackedAMark, lackedACommit, failovers, listedForCoordinator, listingsRefused, keysReplaced, disksWiped, disksRolledBack, groupsRetired} {
		if sum.Counters[name] == 0 {
			t.Errorf("%s never happened, so nothing is known of it", name)
		}
	}
}

// loseACommitBetweenMarks has a store fail over to a standby that has every mark and lacks a commit, under the same oracle.
// Only about one seed in thirty does that, so any change to what is sent can leave the sweep with none. It returns how
// often a process has found that lack.
func loseACommitBetweenMarks(t *testing.T) uint64 {
	w := calmWorld(t, func(p *plan) { p.claims, p.restores, p.keys = true, true, 250 })
	w.play(t, func() {
		w.demandNames()
		s := w.stores[0]
		standby := s.backUp()
		w.loading = true
		w.burst(4)
		for end := w.now + settleTime; len(s.applied) == 0 && w.now < end; {
			w.runFor(ms)
		}
		standby.floors = s.backUp().floors
		s.failOverTo(standby)
		w.runFor(settleTime + time.Second)
		w.demandNames()
		w.checkStores()
	})
	if w.counters[lackedACommit] == 0 {
		t.Error("the store has lost a commit, and its process has not found that")
	}
	return w.counters[lackedACommit]
}

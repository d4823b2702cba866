package sim

import (
	"testing"
	"time"
)

func TestAStoreThatWasAwayLearnsItsCommitsPastTheRetention(t *testing.T) {
	w := calmWorld(t, func(p *plan) { p.keys = 256 })
	w.play(t, func() {
		w.loading = true
		for range 30 {
			w.burst(2)
			w.runFor(ms)
		}
		w.loading = false
		for _, p := range w.stores[0].processes {
			p.spared = false
		}
		w.inflict(fault{name: "kill", processes: w.stores[0].processes, kill: true}, 15*time.Second)
		w.runFor(15*time.Second + settleTime)
		w.checkStores()
	})
	if w.counters[commitsLearnedPastRetention] == 0 || len(w.stores[0].held) > 0 {
		t.Errorf("%d commits were learned late, and %d parts are held", w.counters[commitsLearnedPastRetention], len(w.stores[0].held))
	}
}

// A floor rises only once every member has the list, so little but the search for a witness asks a store below one.
func TestAStoreThatHasForgottenAnAbortIsItsWitnessAfterAReplacement(t *testing.T) {
	w := seededCalmWorld(replacesEvery, func(p *plan) { p.declines, p.retention, p.chaosTime = 1, time.Hour, time.Hour })
	w.play(t, func() {
		w.loading = true
		w.burst(1)
		w.runFor(15 * time.Second)
		w.loading, w.healing = false, false
		for _, p := range w.processes {
			if spare, ok := p.program.(*acceptor); ok && spare.replaces != nil {
				w.replace(spare.replaces, spare)
			}
		}
		w.healEverything()
		w.runFor(10 * time.Second)
		c := w.clients[0]
		c.do(func() { c.lookUp(w.transactions[0]) })
		w.runFor(settleTime)
	})
	if w.counters[recoveriesBelowFloor] == 0 || w.counters[toldAborted] != 2 {
		t.Errorf("the store was asked %d times below its floor, and the client was told %d aborts", w.counters[recoveriesBelowFloor], w.counters[toldAborted])
	}
}

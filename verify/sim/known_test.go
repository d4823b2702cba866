package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAKnownBugIsCountedAndEndsTheRunOnceItsMarkIsGone(t *testing.T) {
	for bug, arrange := range map[*knownBug]func(*world){
		waitsBehindALostDisk: func(w *world) { lookUpBehindALostDisk(w, w.clients[0].epochs[0]) },
		waitsWithAMemberAway: func(w *world) {
			strandBehindADeadService(w)
			w.killFor(time.Hour, w.acceptors[0])
		},
		waitsAfterRestarts: func(w *world) {
			strandBehindADeadService(w)
			w.killFor(ms, w.acceptors...)
		},
	} {
		play := func(w *world) *Violation {
			return w.attempt(func() {
				w.timeWaits()
				arrange(w)
				w.runFor(2 * settleTime)
			})
		}
		t.Run(bug.id+", marked", func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				if broken := play(w); broken != nil || w.counters[bug.counter()] != 1 {
					t.Errorf("the run ended with %v, and counted %v", broken, w.counters)
				}
			})
		})
		t.Run(bug.id+", with only the other marks", func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				w.marked = slices.DeleteFunc(slices.Clone(w.marked), func(b *knownBug) bool { return b == bug })
				if broken := play(w); broken == nil || broken.Promise != bug.rule {
					t.Errorf("the run ended with %v, and should have broken %s", broken, bug.rule)
				}
			})
		})
	}
}

func strandBehindADeadService(w *world) {
	w.submitNow(w.mint(w.clients[0].epochs[0], w.services)).stuck = w.services[2]
	w.runFor(100 * ms)
	w.inflict(fault{name: "kill", processes: w.stores[2].processes, kill: true}, time.Hour)
}

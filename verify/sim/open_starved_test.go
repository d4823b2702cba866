//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// withAndWithout plays a script as a control, and then with the trigger of an open bug.
func withAndWithout(t *testing.T, bug string, adjust func(*plan), script func(t *testing.T, w *world, triggered bool)) {
	t.Parallel()
	t.Run("control", func(t *testing.T) { playAsDeployed(t, adjust, func(w *world) { script(t, w, false) }) })
	t.Run("fault", func(t *testing.T) {
		knownbug.Fails(t, bug)
		playAsDeployed(t, adjust, func(w *world) { script(t, w, true) })
	})
}

// One client submits 200 transactions a second to acceptors that are short of CPU. Another looks up 4,000 invented ids a second.
func TestOneClientsLookupsDoNotHaveAnothersWorkRefused(t *testing.T) {
	withAndWithout(t, "check-4204", func(p *plan) { p.clientCount, p.link.Loss = 2, 0.05 }, func(t *testing.T, w *world, flooded bool) {
		starve(w.acceptors, 80)
		honest, vandal := w.clients[0], w.clients[1]
		epochs := vandal.epochs
		for end := w.now + 6*time.Second; w.now < end; w.runFor(5 * ms) {
			honest.later(us, honest.transact)
			if len(vandal.epochs) > 0 {
				epochs = vandal.epochs
			}
			for i := 0; flooded && i < 20; i++ {
				invented := w.mint(pick(w.dice, epochs...), w.services)
				vandal.do(func() { vandal.lookUp(invented) })
				vandal.later(3*time.Second, func() { vandal.giveUp(invented) })
			}
		}
		if refused, committed := w.counters[toldRefused], w.counters[toldCommitted]; refused > 0 || committed == 0 {
			t.Errorf("%d transactions were refused, and %d committed", refused, committed)
		}
	})
}

// A process with 24 services does 500 jobs a second, which is an eighth of what it is offered. Every acceptor is down for two seconds.
func TestASaturatedProcessSettlesInTimeAfterABlackout(t *testing.T) {
	saturated := func(p *plan) { p.storeCount, p.moreServices, p.jobTime, p.clientCount = 1, 23, 2*ms, 12 }
	withAndWithout(t, "time-4201", saturated, func(t *testing.T, w *world, blackout bool) {
		from := w.now
		if blackout {
			w.after(2*time.Second, func() { w.killFor(2*time.Second, w.acceptors...) })
			from += 4 * time.Second
		}
		demandP4(t, w, from, w.now+12*time.Second, func() { w.burst(10) })
	})
}

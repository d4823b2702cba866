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

package sim

import (
	"testing"
	"time"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// Every disk is slow and then quick, by turns. That is no overload, for a slow sync covers any number of records.
func TestErraticDisksRefuseNothingAtALightLoad(t *testing.T) {
	w := calmWorld(t, func(p *plan) {
		p.keys, p.sharedLocks = 256, 1
		p.epochs, p.voteDeadline, p.retention = coreacceptor.DefaultEpochs, 3*time.Second, time.Hour
	})
	w.play(t, func() {
		for _, p := range w.processes {
			p.spared = false
		}
		w.loading = true
		for range 5 {
			w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: 350 * ms}, 3*time.Second)
			for range 400 {
				w.burst(2)
				w.runFor(10 * ms)
			}
		}
	})
	if refused := w.counters[toldRefused]; refused > 0 {
		t.Errorf("%d were refused, and %d committed", refused, w.counters[toldCommitted])
	}
}

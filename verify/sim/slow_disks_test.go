package sim

import (
	"fmt"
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

// After a blackout the epochs are closed while their transactions are still being recovered. On slow disks the
// two kinds of ballot could outbid each other for as long as we watched. The oracle does not time P4 on such disks.
func TestABlackoutOnSlowDisksHoldsNoLockForFiveSeconds(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, perSecond := range []int{100, 300, 1000} {
			for _, loss := range []float64{0, 0.05} {
				t.Run(fmt.Sprint(size, "-", perSecond, "-", loss), func(t *testing.T) {
					t.Parallel()
					w := calmWorld(t, func(p *plan) {
						p.size, p.link.Loss, p.storeCount, p.keys = size, loss, 3, 1<<20
						p.epochs, p.retention = coreacceptor.DefaultEpochs, time.Hour
					})
					w.play(t, func() { blackOutOnSlowDisks(t, w, perSecond) })
				})
			}
		}
	}
}

func blackOutOnSlowDisks(t *testing.T, w *world, perSecond int) {
	for _, p := range w.processes {
		p.spared = false
	}
	w.loading = true
	w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: 400 * ms}, time.Hour)
	const outageAt, back = 2500 * ms, 3500 * ms
	w.after(outageAt, func() { w.inflict(fault{name: "kill", processes: w.processes, kill: true}, back-outageAt) })
	for began := w.now; w.now < began+back+settleTime+time.Second; w.runFor(10 * ms) {
		w.burst(perSecond / 100)
		if since := max(began+back, w.oldestWait()); w.now > since+settleTime {
			t.Fatalf("a lock or a call has waited since %v, and it is %v", since, w.now)
		}
	}
}

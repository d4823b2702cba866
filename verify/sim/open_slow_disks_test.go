//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// TestASlowServiceCommitsOnLongLinksAndOnSlowDisks is the control.
func TestASlowServiceCommitsOnVerySlowDisks(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "time-17")
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			playSeedAsDeployed(t, seed, unadjusted, func(w *world) {
				w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: 200 * ms}, time.Hour)
				demandSlowCommits(t, w)
			})
		})
	}
}

// Two of five acceptors restart without their disks, under load.
func TestP4HoldsWhenTwoAcceptorsStartEmptyOnVerySlowDisks(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, syncTime time.Duration, seeds uint64) {
		for seed := range seeds {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				playSeedAsDeployed(t, seed, func(p *plan) { p.size, p.manyWipes = 5, true }, func(w *world) {
					w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: syncTime}, time.Hour)
					back := w.now + 4*time.Second
					w.after(3*time.Second, func() {
						for _, a := range w.acceptors[:2] {
							w.inflict(fault{name: "bad disk", processes: []*process{a.process}, kill: true, then: func() { a.markBad(); a.wipe() }}, time.Second)
						}
					})
					demandP4(t, w, back, back+12*time.Second, func() { w.burst(2) })
				})
			})
		}
	}
	t.Run("control, with syncs of up to 20 ms", func(t *testing.T) { play(t, 20*ms, 1) })
	t.Run("with syncs of up to 470 ms", func(t *testing.T) {
		knownbug.MayFail(t, "open-25") // any change to what is sent gives each seed another course
		play(t, 470*ms, 8)
	})
}

// TestP4HoldsWhenACoordinatorDiesAndTheNextIsCutOffFromTheServices has the controls. These are the seeds below 100 that have missed.
func TestP4HoldsWhenAnAcceptorIsCutOffFromStoresWhoseSyncsVaryWidely(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "time-35")
	for _, seed := range []uint64{60, 80, 87} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { loseCoordinatorAndCutOffTheNext(t, seed, 80*ms, 600*ms, false) })
	}
}

// TestASlowServiceCommitsOnLongLinksAndOnSlowDisks is the control.
func TestASlowServiceCommitsOnLongLinksThoughItsPartsAreShown(t *testing.T) {
	knownbug.Fails(t, "part-4201")
	playAsDeployed(t, func(p *plan) { p.link.Delay, p.claims = 150*ms, true }, func(w *world) { demandSlowCommits(t, w) })
}

// TestP4HoldsOnVeryLongLinksWhenACoordinatorDies and TestP4HoldsOnSlowDisksWhenAHandlerHangs are the controls.
// Any change to the protocol moves which seeds miss.
func TestP4HoldsThoughPartsAreShown(t *testing.T) {
	knownbug.MayFail(t, "part-4201")
	for _, seed := range []uint64{2, 16, 49, 92} {
		t.Run(fmt.Sprint("at 600 ms, seed=", seed), func(t *testing.T) {
			playSeedAsDeployed(t, seed, func(p *plan) { p.link.Delay, p.link.Loss, p.claims = 300*ms, 0.05, true }, func(w *world) {
				w.restartCoordinatorAmongHungHandlers(t, 5*time.Second, time.Hour, settleTime)
			})
		})
	}
	for _, seed := range []uint64{11, 17} {
		t.Run(fmt.Sprint("with syncs of about 200 ms, seed=", seed), func(t *testing.T) {
			playSeedAsDeployed(t, seed, func(p *plan) { p.claims = true }, func(w *world) {
				w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: 400 * ms}, time.Hour)
				w.slowPrepares = 0.05
				demandP4(t, w, w.now, w.now+16*time.Second, func() { w.burst(1) })
			})
		})
	}
}

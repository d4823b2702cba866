//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"
)

func twoClientsWithLoss(p *plan) { p.clientCount, p.link.Loss = 2, 0.05 }

// One client submits 200 transactions a second to acceptors that are short of CPU. Another looks up 4,000 invented ids
// a second.
func TestOneClientsLookupsDoNotHaveAnothersWorkRefused(t *testing.T) {
	playAsDeployed(t, twoClientsWithLoss, func(w *world) {
		starve(w.acceptors, 80)
		honest, vandal := w.clients[0], w.clients[1]
		epochs := vandal.epochs
		for end := w.now + 6*time.Second; w.now < end; w.runFor(5 * ms) {
			honest.later(us, honest.transact)
			if len(vandal.epochs) > 0 {
				epochs = vandal.epochs
			}
			for i := 0; i < 20; i++ {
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

// Beside the same load, the other client looks up ids that it had saved and never sent. They look invented.
func TestHonestLookupsAreAnsweredInTimeBesideAnothersWork(t *testing.T) {
	playAsDeployed(t, twoClientsWithLoss, func(w *world) {
		starve(w.acceptors, 80)
		busy, curious := w.clients[0], w.clients[1]
		w.after(time.Second, func() {
			for range 1000 {
				unsent := w.mint(curious.epochs[0], w.services)
				curious.later(us, func() { curious.lookUp(unsent) })
			}
		})
		demandP4(t, w, w.now, w.now+7*time.Second, func() {
			busy.later(us, busy.transact)
			busy.later(5*ms, busy.transact)
		})
	})
}

// A service has prepared as much as one coordinator lets it, for transactions that have no other service. That
// coordinator and their client then die, so only the service asks about them. Another client carries on.
func TestAServicesOwnPartsAreReleasedInTimeBesideAnothersWork(t *testing.T) {
	t.Parallel()
	const parts = 500
	for _, slowdown := range []int{40, 80} {
		t.Run(fmt.Sprint("slowdown=", slowdown), func(t *testing.T) {
			playAsDeployed(t, twoClientsWithLoss, func(w *world) {
				busy, doomed := w.clients[0], w.clients[1]
				for range 200 { // which opens its window
					doomed.later(us, doomed.transact)
					w.runFor(10 * ms)
				}
				epoch, store := doomed.epochs[0], w.stores[0]
				w.inflict(fault{name: "slow disk", processes: store.processes, syncTime: time.Hour}, 400*ms)
				for range parts {
					tx := w.mint(epoch, w.services[:1])
					doomed.later(us, func() { doomed.submit(tx) })
				}
				w.runFor(390 * ms)
				dead := []*process{w.acceptors[epoch.Series.Opener()].process, doomed.process}
				w.inflict(fault{name: "kill", processes: dead, kill: true}, time.Hour)
				if len(store.held) < parts {
					t.Fatalf("the service holds only %d parts", len(store.held))
				}
				for _, a := range w.acceptors {
					if a.up() {
						starve([]*acceptor{a}, slowdown)
					}
				}
				demandP4(t, w, w.now, w.now+7*time.Second, func() {
					busy.later(us, busy.transact)
					busy.later(5*ms, busy.transact)
				})
			})
		})
	}
}

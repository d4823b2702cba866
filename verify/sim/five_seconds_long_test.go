//go:build !race

package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// These take minutes of CPU, and would take an hour under the race detector. A world has only one goroutine.

// A handler that ignores its context has its locks taken away, and is otherwise left to run.
func TestOneHandlerThatNeverReturnsDoesNotShutItsServiceOut(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint("returns=", returns), func(t *testing.T) {
			// With such short epochs and retention, eleven minutes stand for the hours that it takes in production.
			playAsDeployed(t, func(p *plan) {
				p.storeCount, p.retention, p.epochs.Length, p.epochs.SubmitWindow = 1, time.Second, 10*ms, 200*ms
			}, func(w *world) {
				submit := func() *transaction { return w.submitNow(w.mint(w.clients[0].epochs[0], w.services[:1])) }
				submit().stuck = w.services[0]
				if w.runFor(100 * ms); !returns {
					w.stores[0].replicas[0].hung = nil // so that no Interrupt ends it
				}
				w.runFor(settleTime)
				for began := w.now; w.now < began+12*time.Minute && w.counters[toldRefused] < 1000; w.runFor(5 * ms) {
					submit()
				}
				if w.now-w.lastCommit > time.Second {
					t.Errorf("nothing is down, yet after %d commits the last %d transactions were all refused", w.counters[toldCommitted], w.counters[toldRefused])
				}
			})
		})
	}
}

// While an acceptor is away, old epochs are spilled to the archive. 500 of their transactions a second are submitted again.
func TestOldTransactionsAreAnsweredInTimeWhileAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away=", away), func(t *testing.T) {
			// With such short epochs, 36 s makes as many as four minutes do at Harborline's peak.
			playAsDeployed(t, func(p *plan) { p.epochs.Length = 20 * ms }, func(w *world) {
				if away {
					w.killFor(time.Hour, w.acceptors[0])
				}
				w.runFor(time.Second)
				var old []*transaction
				for range 3600 {
					old = append(old, w.submitNow(w.mint(pick(w.dice, w.clients[0].epochs...), w.services[:2])))
					w.runFor(10 * ms)
				}
				w.runFor(40 * time.Second)
				old = shuffled(w.dice, old)
				demandP4(t, w, w.now, w.now+30*time.Second, func() {
					for i := 0; i < 5 && len(old) > 0; i, old = i+1, old[1:] {
						w.submitNow(old[0])
					}
				})
			})
		})
	}
}

// After an outage an application looks up the ids that it had saved, as the guarantees advise. None had been sent.
func TestLookupsAfterAnOutageAreAnsweredInTimeWhileAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away=", away), func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				if away {
					w.killFor(time.Hour, w.acceptors[0])
				}
				w.runFor(time.Second)
				c, left := w.clients[0], 30_000 // one second of Harborline's peak
				demandP4(t, w, w.now, w.now+time.Minute, func() {
					for i := 0; i < 50 && left > 0; i, left = i+1, left-1 {
						tx := w.mint(pick(w.dice, c.epochs...), w.services[:2])
						c.do(func() { c.lookUp(tx) })
					}
				})
			})
		})
	}
}

// A service restarts with a lock, 10,000 times. Its link to the one acceptor that answers loses 20% in runs of four.
func TestARestartedServiceReachesItsGroupInTimeWhileDozensOfAcceptorsAreSilent(t *testing.T) {
	t.Parallel()
	for _, silent := range []uint16{0, 58} {
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			playAsDeployed(t, func(p *plan) { p.size, p.storeCount, p.voteDeadline, p.retention = 1, 2, 20*ms, time.Second }, func(w *world) {
				p, a := w.stores[0].replicas[0], w.acceptors[0]
				var worst time.Duration
				misses := 0
				for range 10_000 {
					w.links[p.index][a.index].Conditions, w.links[a.index][p.index].Conditions = w.link, w.link
					for len(w.stores[0].held) == 0 {
						w.runFor(100 * ms)
						w.submitNow(w.mint(w.clients[0].epochs[0], w.services)).stuck = w.services[1]
						w.runFor(15 * ms)
					}
					p.end()
					w.runFor(50 * ms)
					for _, l := range []*netfault.Link{w.links[p.index][a.index], w.links[a.index][p.index]} {
						l.Loss, l.LossBurst = 0.2, 4
					}
					p.start()
					for port := range silent {
						p.node.Endpoint.Dial(netip.AddrPortFrom(w.clients[0].address.Addr(), 50_000+port), "another")
					}
					began := w.now
					for ; len(w.stores[0].held) > 0; w.runFor(10 * ms) {
						w.talkingSince[p.index][a.index] = w.now // or the oracle would stop at the first miss
					}
					if worst = max(worst, w.now-began); w.now-began > settleTime {
						misses++
					}
				}
				say := t.Logf
				if misses > 0 {
					say = t.Errorf
				}
				say("%d starts took over five seconds, and the slowest %v", misses, worst)
			})
		})
	}
}

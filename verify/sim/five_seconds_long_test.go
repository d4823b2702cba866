//go:build !race

package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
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

// A client has 8,000 lookups that can have no answer, and then makes one that can.
func TestLookupsThatCannotBeAnsweredLeaveRoomForOneThatCan(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*world){
		"every disk is lost": func(w *world) {
			for _, a := range w.acceptors {
				w.inflict(fault{name: "bad disk", processes: []*process{a.process}, kill: true, then: func() { a.markBad(); a.wipe() }}, ms)
			}
		},
		"an acceptor and their first service are down": func(w *world) {
			w.killFor(time.Hour, w.acceptors[2])
			w.inflict(fault{name: "kill", processes: w.stores[0].processes, kill: true}, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) { lookUpBehindStuckOnes(t, harm) })
	}
}

// An acceptor is away, and the first service of 8,000 lookups answers pings but finishes no sync. The client then makes
// one that needs only other services. TestLookupsThatCannotBeAnsweredLeaveRoomForOneThatCan is the control.
func TestLookupsThatWaitForAStalledDiskLeaveRoomForOneThatDoesNot(t *testing.T) {
	lookUpBehindStuckOnes(t, func(w *world) {
		w.killFor(time.Hour, w.acceptors[2])
		w.inflict(fault{name: "slow disk", processes: w.stores[0].processes, syncTime: 1000 * time.Hour}, time.Hour)
	})
}

func lookUpBehindStuckOnes(t *testing.T, harm func(*world)) {
	playAsDeployed(t, func(p *plan) { p.manyWipes = true }, func(w *world) {
		c := w.clients[0]
		lookUp := func(epoch protocol.Epoch, services []string) {
			tx := w.mint(epoch, services)
			c.do(func() { c.lookUp(tx) })
		}
		old := c.epochs[0]
		w.submitNow(w.mint(old, w.services)).stuck = w.services[2] // so that somebody vouches for the epoch
		w.runFor(50 * ms)
		harm(w)
		w.runFor(settleTime)
		for range 8000 {
			lookUp(old, w.services)
			w.runFor(ms)
		}
		stuck := len(c.calls)
		lookUp(c.epochs[0], w.services[1:])
		if w.runFor(settleTime); stuck < 8000 || len(c.calls) != stuck {
			t.Errorf("%d calls waited before the last lookup, and %d five seconds after it", stuck, len(c.calls))
		}
	})
}

// A slow service takes two seconds. A phase that waited for a majority to return says nothing of how long an abort takes.
func TestASlowServiceCommitsAgainAsSoonAsAnOutageEnds(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(*world){
		"a majority restarts": func(w *world) { w.killFor(time.Second, w.acceptors[1:]...) },
		"the network fails":   func(w *world) { w.inflict(w.cut("partition", w.processes, w.processes), time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				for range 100 {
					w.submitNow(w.mint(pick(w.dice, w.clients[0].epochs...), w.services[:2]))
					w.runFor(ms)
				}
				outage(w)
				w.runFor(2 * time.Second)
				demandSlowCommits(t, w)
			})
		})
	}
}

func demandSlowCommits(t *testing.T, w *world) {
	var slow []*transaction
	for range 100 {
		slow = append(slow, w.submitNow(w.mint(pick(w.dice, w.clients[0].epochs...), w.services[:2])))
		slow[len(slow)-1].takes = 2 * time.Second
		w.runFor(100 * ms)
	}
	w.runFor(settleTime)
	if left := slices.DeleteFunc(slow, func(tx *transaction) bool { return tx.saved == protocol.Committed }); len(left) > 0 {
		t.Errorf("with nothing down, %d of 100 did not commit", len(left))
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

func starve(acceptors []*acceptor, slowdown int) {
	for _, a := range acceptors {
		if !a.up() { // its start was interrupted
			a.w.after(ms, func() { starve([]*acceptor{a}, slowdown) })
			continue
		}
		a.processor = &processor{slowdown: slowdown}
	}
}

// Each service probes and pings the acceptors that it waits for. Hundreds of them fill the acceptors' sockets.
func TestP4HoldsWhenHundredsOfServicesWaitForAcceptorsThatAreShortOfCPU(t *testing.T) {
	t.Parallel()
	for _, services := range []int{3, 240} {
		for _, slowdown := range []int{40, 80} {
			t.Run(fmt.Sprintf("services=%d,slowdown=%d", services, slowdown), func(t *testing.T) {
				if testing.Short() && services > 3 {
					t.Skip("it takes most of a minute of CPU")
				}
				playAsDeployed(t, func(p *plan) { p.storeCount, p.clientCount, p.link.Loss, p.link.Delay = services, 4, 0.05, 100*us }, func(w *world) {
					starve(w.acceptors, slowdown)
					burstAt := w.now + 2*time.Second
					demandP4(t, w, w.now, burstAt+9*time.Second, func() {
						if w.now < burstAt {
							w.burst(1)
						} else if w.now < burstAt+2*time.Second {
							w.burst(100)
						}
					})
				})
			})
		}
	}
}

// Every acceptor is asked about every transaction that the restart has stranded, and recovers them all at once.
func TestP4HoldsAfterARestartOfAcceptorsThatAreShortOfCPU(t *testing.T) {
	t.Parallel()
	for _, slowdown := range []int{30, 35, 40, 45, 50, 60, 70, 80, 90, 100} {
		for _, restarted := range []int{2, 3, 5} {
			for _, loss := range []float64{0, 0.1} {
				t.Run(fmt.Sprintf("slowdown=%d,restarted=%d,loss=%v", slowdown, restarted, loss), func(t *testing.T) {
					if testing.Short() && slowdown != 80 {
						t.Skip("all sixty cases take some minutes of CPU")
					}
					restartStarved(t, 1, slowdown, restarted, loss)
				})
			}
		}
	}
}

// The same, with seeds that have missed. Any change to what is sent gives each another course.
func TestP4HoldsAfterEveryRestartOfAcceptorsThatAreShortOfCPU(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ seed, slowdown, restarted int }{{9, 50, 5}, {203, 100, 3}, {206, 100, 5}, {210, 60, 5}} {
		t.Run(fmt.Sprint("seed=", c.seed), func(t *testing.T) { restartStarved(t, uint64(c.seed), c.slowdown, c.restarted, 0.1) })
	}
}

func restartStarved(t *testing.T, seed uint64, slowdown, restarted int, loss float64) {
	playSeedAsDeployed(t, seed, func(p *plan) { p.size, p.link.Loss = 5, loss }, func(w *world) {
		starve(w.acceptors, slowdown)
		back, victims := w.now+4*time.Second, w.acceptors[:restarted]
		w.after(3*time.Second, func() {
			for _, a := range victims {
				a.processor.socket, a.processor = nil, nil
			}
			w.killFor(time.Second, victims...)
			w.after(time.Second+us, func() { starve(victims, slowdown) })
		})
		demandP4(t, w, back, back+6*time.Second, func() { w.burst(40) })
	})
}

// A few prepares hang, and the coordinator dies at every age of such a transaction in turn. The round trips are
// well under a second, and the vote deadlines are ones that a profile may have.
func TestP4HoldsOnLongLinksWhenACoordinatorDies(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * ms, 80 * ms, 150 * ms, 300 * ms} {
		for _, voteDeadline := range []time.Duration{3 * time.Second, 4 * time.Second} {
			t.Run(fmt.Sprintf("roundTrip=%v,voteDeadline=%v", roundTrip, voteDeadline), func(t *testing.T) {
				loseCoordinatorAmongHungHandlers(t, roundTrip, voteDeadline, settleTime)
			})
		}
	}
}

// The test above is the control.
func TestP4HoldsOnVeryLongLinksWhenACoordinatorDies(t *testing.T) {
	t.Run("at 500 ms", func(t *testing.T) { loseCoordinatorAmongHungHandlers(t, 500*ms, 3*time.Second, settleTime) })
	t.Run("at 600 ms", func(t *testing.T) {
		for seed := uint64(1); seed <= 30; seed++ {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				restartCoordinatorAmongHungHandlers(t, seed, 600*ms, 3*time.Second, 5*time.Second, time.Hour, settleTime)
			})
		}
	})
	t.Run("at 700 ms", func(t *testing.T) { loseCoordinatorAmongHungHandlers(t, 700*ms, 3*time.Second, settleTime) })
	t.Run("at 900 ms", func(t *testing.T) {
		knownbug.Fails(t, "time-18")
		for seed := uint64(1); seed <= 8; seed++ {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				restartCoordinatorAmongHungHandlers(t, seed, 900*ms, 3*time.Second, 5*time.Second, time.Hour, settleTime)
			})
		}
	})
}

// It takes over three seconds to suspect the dead coordinator here. A ballot that needs its answer adds three more.
func TestNoBallotWaitsForAnAcceptorThatMissedItsProbe(t *testing.T) {
	loseCoordinatorAmongHungHandlers(t, 600*ms, 3*time.Second, 7*time.Second)
}

// It comes back while the others are recovering its transactions, and begins to close their epoch.
func TestP4HoldsOnLongLinksWhenACoordinatorRestarts(t *testing.T) {
	t.Run("control, at 80 ms", func(t *testing.T) {
		restartCoordinatorAmongHungHandlers(t, 1, 80*ms, 3*time.Second, 3*time.Second, 700*ms, settleTime)
	})
	t.Run("at 300 ms", func(t *testing.T) {
		restartCoordinatorAmongHungHandlers(t, 1, 300*ms, 3*time.Second, 3*time.Second, 700*ms, settleTime)
	})
	for seed, roundTrip := range map[uint64]time.Duration{3: 300 * ms, 7: 400 * ms} { // these have missed too
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			restartCoordinatorAmongHungHandlers(t, seed, roundTrip, 3*time.Second, 3*time.Second, 700*ms, settleTime)
		})
	}
}

// Of five acceptors, the coordinator dies, and the next in order loses its links to the services. A few prepares hang.
func TestP4HoldsWhenACoordinatorDiesAndTheNextIsCutOffFromTheServices(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, roundTrip, syncTime time.Duration, steady bool) {
		for seed := uint64(1); seed <= 6; seed++ {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { loseCoordinatorAndCutOffTheNext(t, seed, roundTrip, syncTime, steady) })
		}
	}
	t.Run("control, at 80 ms", func(t *testing.T) { play(t, 80*ms, ms, false) })
	t.Run("at 300 ms", func(t *testing.T) { play(t, 300*ms, ms, false) })
	t.Run("at 80 ms, with syncs that all take 600 ms", func(t *testing.T) { play(t, 80*ms, 1200*ms, true) })
	t.Run("at 80 ms, with slow stores", func(t *testing.T) {
		knownbug.MayFail(t, "check-40") // in a few seeds of a hundred, one answer of a store takes over two seconds
		play(t, 80*ms, 600*ms, false)
	})
}

func loseCoordinatorAndCutOffTheNext(t *testing.T, seed uint64, roundTrip, syncTime time.Duration, steady bool) {
	playSeedAsDeployed(t, seed, func(p *plan) { p.size, p.link.Delay, p.link.Loss, p.steadySyncs = 5, roundTrip/2, 0.05, steady }, func(w *world) {
		epoch, diesAt := w.clients[0].epochs[0], w.now+5*time.Second
		var services []*process
		for _, s := range w.stores {
			services = append(services, s.processes...)
		}
		w.inflict(fault{name: "slow disk", processes: services, syncTime: syncTime}, time.Hour)
		w.after(diesAt-w.now, func() {
			w.killFor(time.Hour, w.acceptors[epoch.Series.Opener()])
			w.inflict(w.cut("cut", []*process{w.acceptors[epoch.Series.Nth(1, 5)].process}, services), time.Hour)
		})
		demandP4(t, w, w.now, diesAt+settleTime+2*time.Second, func() {
			if w.now < diesAt {
				if tx := w.submitNow(w.mint(epoch, w.services[:2])); w.chance(0.1) {
					tx.stuck = w.services[1]
				}
			}
		})
	})
}

// One of three acceptors is away, so the services stand in for it. A few prepares hang, and nobody is cut off.
func TestP4HoldsWhenAHandlerHangsAndSlowStoresStandIn(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, size int, syncTime time.Duration, steady bool, seeds uint64) {
		for seed := uint64(1); seed <= seeds; seed++ {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				playSeedAsDeployed(t, seed, func(p *plan) { p.size, p.link.Delay, p.link.Loss, p.steadySyncs = size, ms, 0.05, steady }, func(w *world) {
					epoch, until := w.clients[0].epochs[0], w.now+5*time.Second
					var services []*process
					for _, s := range w.stores {
						services = append(services, s.processes...)
					}
					w.inflict(fault{name: "slow disk", processes: services, syncTime: syncTime}, time.Hour)
					w.killFor(time.Hour, w.acceptors[epoch.Series.Nth(2, size)])
					demandP4(t, w, w.now, until+settleTime+2*time.Second, func() {
						if w.now < until {
							if tx := w.submitNow(w.mint(epoch, w.services[:2])); w.chance(0.1) {
								tx.stuck = w.services[1]
							}
						}
					})
				})
			})
		}
	}
	t.Run("control, with quick stores", func(t *testing.T) { play(t, 3, ms, false, 4) })
	t.Run("with syncs that all take 1200 ms", func(t *testing.T) { play(t, 3, 2400*ms, true, 4) })
	t.Run("in a group of four, with syncs that vary widely about 600 ms", func(t *testing.T) { play(t, 4, 1200*ms, false, 16) })
	t.Run("with a sync time of 600 ms", func(t *testing.T) {
		knownbug.MayFail(t, "check-40")
		play(t, 3, 600*ms, false, 4)
	})
	t.Run("with a sync time of 1200 ms", func(t *testing.T) {
		knownbug.Fails(t, "check-40")
		play(t, 3, 1200*ms, false, 16)
	})
}

// A few handlers take two seconds. The coordinator and the client die at every age of such a transaction in turn.
func TestP4HoldsWhenASlowServiceOnSlowStoresLosesItsCoordinatorAndClient(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, sync time.Duration) {
		playAsDeployed(t, func(p *plan) { p.link.Loss, p.steadySyncs = 0.05, true }, func(w *world) {
			epoch, diesAt := w.clients[0].epochs[0], w.now+5*time.Second
			var services []*process
			for _, s := range w.stores {
				services = append(services, s.processes...)
			}
			w.inflict(fault{name: "slow disk", processes: services, syncTime: 2 * sync}, time.Hour)
			w.after(diesAt-w.now, func() {
				w.killFor(time.Hour, w.acceptors[epoch.Series.Opener()])
				w.inflict(fault{name: "kill", processes: []*process{w.clients[0].process}, kill: true}, time.Hour)
			})
			demandP4(t, w, w.now, diesAt+settleTime+2*time.Second, func() {
				if w.now < diesAt {
					if tx := w.submitNow(w.mint(epoch, w.services[:2])); w.chance(0.1) {
						tx.takes = 2 * time.Second
					}
				}
			})
		})
	}
	t.Run("control, with syncs of 300 ms", func(t *testing.T) { play(t, 300*ms) })
	t.Run("with syncs of 900 ms", func(t *testing.T) { play(t, 900*ms) })
}

func loseCoordinatorAmongHungHandlers(t *testing.T, roundTrip, voteDeadline, limit time.Duration) {
	restartCoordinatorAmongHungHandlers(t, 1, roundTrip, voteDeadline, 5*time.Second, time.Hour, limit)
}

func restartCoordinatorAmongHungHandlers(t *testing.T, seed uint64, roundTrip, voteDeadline, after, away, limit time.Duration) {
	playSeedAsDeployed(t, seed, func(p *plan) { p.link.Delay, p.link.Loss, p.voteDeadline = roundTrip/2, 0.05, voteDeadline }, func(w *world) {
		w.restartCoordinatorAmongHungHandlers(t, after, away, limit)
	})
}

func (w *world) restartCoordinatorAmongHungHandlers(t *testing.T, after, away, limit time.Duration) {
	epoch, diesAt := w.clients[0].epochs[0], w.now+after
	w.after(diesAt-w.now, func() { w.killFor(away, w.acceptors[epoch.Series.Opener()]) })
	demandWaitsWithin(t, w, limit, w.now, diesAt+limit+2*time.Second, func() {
		if w.now < diesAt {
			if tx := w.submitNow(w.mint(epoch, w.services[:2])); w.chance(0.1) {
				tx.stuck = w.services[1]
			}
		}
	})
}

// A slow service takes two seconds, and nothing is down.
func TestASlowServiceCommitsOnLongLinksAndOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ roundTrip, syncTime time.Duration }{{2 * ms, ms}, {300 * ms, ms}, {2 * ms, 50 * ms}} {
		t.Run(fmt.Sprintf("roundTrip=%v,syncTime=%v", c.roundTrip, c.syncTime), func(t *testing.T) {
			playAsDeployed(t, func(p *plan) { p.link.Delay = c.roundTrip / 2 }, func(w *world) {
				w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: c.syncTime}, time.Hour)
				demandSlowCommits(t, w)
			})
		})
	}
}

// Nothing restarts here. Some prepares hang until the vote deadline. Syncs vary widely about their mean.
func TestP4HoldsOnSlowDisksWhenAHandlerHangs(t *testing.T) {
	t.Parallel()
	for _, meanSync := range []time.Duration{100 * ms, 150 * ms, 200 * ms} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprintf("meanSync=%v,seed=%d", meanSync, seed), func(t *testing.T) {
				playSeedAsDeployed(t, seed, unadjusted, func(w *world) {
					w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: 2 * meanSync}, time.Hour)
					w.slowPrepares = 0.05
					demandP4(t, w, w.now, w.now+16*time.Second, func() { w.burst(1) })
				})
			})
		}
	}
}

// "After a restart of a few seconds, that takes at most 5 s from when all the members are in touch."
func TestAGroupOnSlowDisksCatchesUpInFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{20 * ms, 80 * ms, 150 * ms} {
		t.Run(fmt.Sprint("syncTime=", syncTime), func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				w.inflict(fault{name: "slow disk", processes: w.processes, syncTime: syncTime}, time.Hour)
				for until := w.now + 25*time.Second; w.now < until; w.runFor(10 * ms) {
					w.burst(1)
				}
				w.killFor(time.Second, w.acceptors...)
				inTouch := w.now
				for limit := w.now + 30*time.Second; w.now < limit; w.runFor(10 * ms) {
					w.burst(1)
					if away, behind := w.groups[0].survey(); away != "" {
						inTouch = w.now
					} else if behind == "" && w.now > inTouch+steadyTime {
						break
					}
				}
				say := t.Logf
				if w.now > inTouch+settleTime {
					say = t.Errorf
				}
				say("catching up took %v", w.now-inTouch)
			})
		})
	}
}

// For eight seconds, three times as many are submitted as the acceptors can decide.
func TestSavedTransactionsAreAnsweredInTimeUnderOverload(t *testing.T) {
	t.Parallel()
	t.Run("saved, within five seconds", func(t *testing.T) {
		knownbug.Fails(t, "time-14")
		playAsDeployed(t, func(p *plan) { p.savedFirst = true }, func(w *world) {
			starve(w.acceptors, 150)
			stop := w.now + 8*time.Second
			demandP4(t, w, w.now, stop+15*time.Second, func() {
				if w.now < stop {
					w.burst(20)
				}
			})
		})
	})
	for _, saved := range []bool{false, true} {
		t.Run(fmt.Sprint("saved=", saved), func(t *testing.T) {
			limit := settleTime
			if saved { // which cannot be refused, so they wait in the client for as long as the backlog takes
				limit = 3 * 8 * time.Second
			}
			playAsDeployed(t, func(p *plan) { p.savedFirst = saved }, func(w *world) {
				starve(w.acceptors, 150)
				stop := w.now + 8*time.Second
				demandWaitsWithin(t, w, limit, w.now, stop+max(limit, 15*time.Second), func() {
					if w.now < stop {
						w.burst(20)
					}
					for _, s := range w.stores {
						if len(s.held) > 0 && w.now-s.held[0].since > settleTime {
							t.Fatalf("a lock has been held since %v", s.held[0].since)
						}
					}
				})
			})
		})
	}
}

// The same, where each is begun just before it is saved. The SDK's Begin refuses while its client is backlogged.
func TestAClientThatSavesWhatItBeginsIsAnsweredInTimeUnderOverload(t *testing.T) {
	t.Parallel()
	for _, clients := range []int{1, 4} {
		for _, perSecond := range []int{2000, 7000} {
			t.Run(fmt.Sprintf("clients=%d,perSecond=%d", clients, perSecond), func(t *testing.T) {
				playAsDeployed(t, func(p *plan) { p.savedFirst, p.clientCount = true, clients }, func(w *world) {
					starve(w.acceptors, 150)
					stop := w.now + 8*time.Second
					demandP4(t, w, w.now, stop+2*settleTime, func() {
						for range perSecond / 100 {
							if c := pick(w.dice, w.clients...); w.now < stop && !c.machine.Backlogged() {
								c.later(w.between(us, 2*ms), c.transact)
							}
						}
					})
				})
			})
		}
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// These replay what sweeps found, by script: a seed stops meaning the same thing as soon as the
// protocol sends one packet more.

// calmWorld is one group, connected, with no faults and no load.
func calmWorld(t *testing.T, adjust func(*plan)) *world {
	t.Helper()
	return seededCalmWorld(1, adjust)
}

func seededCalmWorld(seed uint64, adjust func(*plan)) *world {
	w := newCalmWorld(seed, adjust)
	w.healEverything()
	w.runFor(2 * time.Second)
	return w
}

// newCalmWorld is such a world before anything has started.
func newCalmWorld(seed uint64, adjust func(*plan)) *world {
	return newWorld(seed, nil, func(p *plan) {
		*p = plan{
			size: 3, groupCount: 1, storeCount: 1, clientCount: 1,
			voteDeadline: 3 * time.Second, retention: 3 * time.Second, checkpointInterval: 500 * ms,
			epochs: coreacceptor.EpochConfig{Length: 450 * ms, Transactions: 64, SubmitWindow: 4 * time.Second, LogRecords: 128},
			log:    wal.Options{SegmentBytes: 4 << 10, BlockBytes: 128},
			keys:   4, link: netfault.Conditions{Delay: ms}, syncTime: ms,
		}
		adjust(p)
	})
}

func TestBlackoutBeforeTheFirstCheckpointLosesNoList(t *testing.T) {
	w := calmWorld(t, func(p *plan) {
		p.checkpointInterval, p.retention, p.epochs.Length, p.epochs.SubmitWindow = time.Hour, time.Hour, 100*ms, 100*ms
	})
	for _, a := range w.acceptors {
		if len(a.archive.lists) < 2 {
			t.Fatalf("%s has closed nothing", a.name)
		}
		a.end()
		a.archive = newMemArchive() // it was never flushed
	}
	w.enforce()
	for _, a := range w.acceptors {
		if n := a.boot.Acceptor.Status().MissingLists; n > 0 {
			t.Errorf("%s has given up %d lists that its log holds", a.name, n)
		}
	}
}

func TestLateHandshakeOfADeadBootDoesNotShutOutTheLiveOne(t *testing.T) {
	w := calmWorld(t, func(*plan) {})
	const ghost = 1 << 30
	a := w.acceptors[1]
	a.do(func() { a.node.Connected(a.clock(), ghost, w.acceptors[0].certificate) })
	a.later(50*ms, func() { a.node.Disconnected(a.clock(), ghost) })
	w.runFor(time.Second)
	if apart := w.estranged(); apart != "" {
		t.Error(apart)
	}
}

// Acceptors that are starved of CPU look to each other like this: round trips grow a hundredfold,
// so the links' windows shrink to their floor, and each phase waits in a queue.
func TestSlowLinksBetweenAcceptorsSetOffNoDuels(t *testing.T) {
	t.Run("aborts in ballot 0", func(t *testing.T) { abortOverSlowLinks(t, 1, false) })
	t.Run("aborts in higher ballots", func(t *testing.T) { abortOverSlowLinks(t, 1, true) })
}

func TestASavedTransactionThatIsSentBackAgainAndAgainIsAnsweredInTime(t *testing.T) {
	for seed := range uint64(10) {
		abortOverSlowLinks(t, 2+seed, true)
	}
}

func abortOverSlowLinks(t *testing.T, seed uint64, recoveriesFail bool) {
	const transactions, perBurst = 1500, 5
	w := seededCalmWorld(seed, func(p *plan) {
		p.declines, p.meddling, p.slowPrepares, p.storeErrors = 1, 0, 0, 0
		p.recoveriesFail = recoveriesFail
		p.savedFirst = true // or many would be refused
		p.epochs, p.voteDeadline, p.retention = coreacceptor.DefaultEpochs, 3*time.Second, time.Hour
	})
	for _, from := range w.acceptors {
		for _, to := range w.acceptors {
			w.links[from.index][to.index].Conditions = netfault.Conditions{Delay: 200 * ms, Loss: 0.05}
		}
	}
	w.runFor(2 * time.Second)
	w.loading = true
	for begun := 0; w.counters[toldAborted] < transactions; begun += perBurst {
		if begun < transactions {
			w.burst(perBurst)
		}
		w.runFor(10 * ms)
		if late := w.waits(w.now - settleTime); len(late) > 0 {
			t.Fatalf("%v, and it is %v", late[0], w.now)
		}
		if w.now > time.Minute {
			t.Fatalf("only %d of %d transactions were decided", w.counters[toldAborted], transactions)
		}
	}
}

// With a member away, the others have to believe a roster that names an epoch unknown to them.
func TestAnInventedEpochDoesNotStayInMemoryOrTheLog(t *testing.T) {
	w := calmWorld(t, func(p *plan) {
		steadyLoad(p)
		p.epochs.LogRecords = coreacceptor.DefaultEpochs.LogRecords
	})
	w.play(t, func() {
		away, old, c := w.acceptors[0], w.acceptors[1], w.clients[0]
		away.spared, old.spared = false, false
		w.inflict(fault{name: "kill", processes: []*process{away.process}, kill: true}, time.Hour)
		old.group.victim = old
		w.inflict(old.suffer((*acceptor).rollBack), ms)
		w.runFor(time.Second)

		invented := w.mint(protocol.Epoch{Series: 1}, w.services)
		invented.custody = shared
		c.do(func() { c.submit(invented) })
		for range 1000 { // the status has to cope with a series that has no incarnations
			if w.runFor(ms); !old.boot.Acceptor.Status().Old {
				t.Fatal("the old disk does not show")
			}
		}
		if invented.saved != protocol.Aborted {
			t.Fatalf("the transaction is %v", invented.saved)
		}
		w.demandDraining()
	})
}

// The coordinator seems well to the client, but with a hung disk and one peer it cannot decide. The services have their outcome
// from another acceptor, and the client has to ask one too.
func TestAClientThatKeepsGivingUpStillAsksOtherAcceptors(t *testing.T) {
	w := calmWorld(t, func(*plan) {})
	w.play(t, func() {
		w.timeWaits()
		c := w.clients[0]
		tx := w.mint(c.epochs[0], w.services)
		coordinator := w.acceptors[tx.ID.Epoch.Series.Opener()]
		coordinator.spared = false
		w.inflict(fault{name: "slow disk", processes: []*process{coordinator.process}, syncTime: time.Hour}, time.Hour)
		w.inflict(fault{name: "cut", links: [][2]*process{{w.acceptors[(coordinator.member+1)%3].process, coordinator.process}}, conditions: netfault.Conditions{Cut: true}}, time.Hour)
		c.do(func() { c.insist(tx, c.submit(tx), 300*ms) })
		w.runFor(settleTime)
		if len(c.calls) > 0 || w.counters[callsRepeated] < 3 {
			t.Errorf("%d calls wait, after %d were repeated", len(c.calls), w.counters[callsRepeated])
		}
	})
}

// A client asks about a transaction for the first time after its group has retired.
func TestASuccessorOwesWhateverItsPredecessorDidNotLose(t *testing.T) {
	for _, wiped := range []int{0, 1, 2, 3} {
		w := calmWorld(t, func(p *plan) { p.groupCount, p.retirements, p.manyWipes = 2, 1, true })
		w.play(t, func() {
			g, c := w.groups[0], w.clients[0]
			tx := w.mint(c.epochs[0], w.services)
			tx.custody = shared
			for _, a := range g.members[:wiped] {
				a.end()
				a.markBad()
				a.wipe()
			}
			w.enforce()
			w.timeWaits()
			w.operate()
			if w.runFor(2 * settleTime); !g.switchedOff {
				t.Fatalf("with %d disks wiped, the group did not retire", wiped)
			}
			c.do(func() { c.submit(tx) })
			owed := w.owedSince(wait{t: tx, since: w.now, waiters: []*process{c.process}}) != protocol.Never
			w.runFor(2 * settleTime)
			if answered, want := len(c.calls) == 0, wiped <= 1; owed != want || answered != want {
				t.Errorf("with %d disks wiped, an answer is owed: %v, and was given: %v", wiped, owed, answered)
			}
		})
	}
}

func TestWhatAPausedProcessMissedEndsWithItsLife(t *testing.T) {
	w := calmWorld(t, func(*plan) {})
	p := w.acceptors[0].process
	p.paused = true
	p.do(func() {
		p.end()
		w.enforce()
	})
	p.do(func() { t.Error("the next life was given an input of the last") })
	p.resume()
}

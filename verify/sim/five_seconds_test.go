package sim

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// These hold P4 to its five seconds where the seeds do not reach. The heavy ones are in five_seconds_long_test.go.

// playAsDeployed plays a script in a connected group that has the settings of production.
func playAsDeployed(t *testing.T, adjust func(*plan), script func(*world)) {
	t.Helper()
	playSeedAsDeployed(t, 1, adjust, script)
}

func playSeedAsDeployed(t *testing.T, seed uint64, adjust func(*plan), script func(*world)) {
	t.Helper()
	t.Parallel()
	w := newWorld(seed, nil, func(p *plan) {
		*p = plan{
			size: 3, groupCount: 1, storeCount: 3, clientCount: 1,
			voteDeadline: 3 * time.Second, retention: time.Hour, checkpointInterval: 5 * time.Second,
			epochs: coreacceptor.DefaultEpochs,
			log:    wal.Options{SegmentBytes: 256 << 10, BlockBytes: 128},
			keys:   256, sharedLocks: 1, link: netfault.Conditions{Delay: ms}, syncTime: ms,
		}
		adjust(p)
	})
	w.healEverything()
	w.runFor(2*time.Second + 20*w.link.Delay)
	for _, p := range w.processes {
		p.spared = false
	}
	w.loading = true
	w.play(t, func() { script(w) })
}

func unadjusted(*plan) {}

func (w *world) killFor(lasts time.Duration, acceptors ...*acceptor) {
	f := fault{name: "kill", kill: true}
	for _, a := range acceptors {
		f.processes = append(f.processes, a.process)
	}
	w.inflict(f, lasts)
}

func (w *world) submitNow(tx *transaction) *transaction {
	c := w.clients[0]
	c.do(func() { c.submit(tx) })
	return tx
}

// demandP4 calls a function every 10 ms until a time. It fails the test if a lock or a call waits for more
// than five seconds after the time from, since when a majority and all the participants can talk. It stands in
// for the oracle's clock, which leaves out slow disks, and would stop the run before the worst wait was known.
func demandP4(t *testing.T, w *world, from, until time.Duration, each func()) {
	t.Helper()
	demandWaitsWithin(t, w, settleTime, from, until, each)
}

func demandWaitsWithin(t *testing.T, w *world, limit, from, until time.Duration, each func()) {
	t.Helper()
	var lock, call time.Duration
	for w.now < until {
		each()
		for _, row := range w.talkingSince {
			for i := range w.acceptors {
				row[w.acceptors[i].index] = w.now
			}
		}
		w.runFor(10 * ms)
		for _, s := range w.stores {
			if len(s.held) > 0 {
				lock = max(lock, w.now-max(s.held[0].since, from))
			}
		}
		for _, c := range w.clients {
			if len(c.calls) > 0 {
				call = max(call, w.now-max(c.calls[0].since, from))
			}
		}
	}
	say := t.Logf
	if max(lock, call) > limit {
		say = t.Errorf
	}
	say("a lock was held for %v, and a call waited for %v", lock.Round(10*ms), call.Round(10*ms))
}

// The service runs, can talk, and has been told of the abort. Only its disk is stalled.
func TestAnAbortFreesItsLocksWhileTheServicesDiskIsStalled(t *testing.T) {
	playAsDeployed(t, unadjusted, func(w *world) {
		w.inflict(fault{name: "slow disk", processes: w.stores[0].processes, syncTime: 1000 * time.Hour}, 20*time.Second)
		w.submitNow(w.mint(w.clients[0].epochs[0], w.services[:2]))
		demandP4(t, w, w.now, w.now+25*time.Second, func() {})
	})
}

// This plays each row of "When it waits" in the guarantees, and shows what it takes.
func TestTheListedWaitsEndWhenTheAcceptorReturns(t *testing.T) {
	t.Parallel()
	stop := func(w *world, s *store) {
		w.inflict(fault{name: "kill", processes: s.processes, kill: true}, time.Hour)
	}
	lookUp := func(w *world, tx *transaction) {
		c := w.clients[0]
		c.do(func() { c.lookUp(tx) })
	}
	// strand leaves two services with locks, one acceptor away and another restarted.
	strand := func(w *world, epoch protocol.Epoch, killed bool) {
		w.submitNow(w.mint(epoch, w.services)).stuck = w.services[2]
		w.runFor(100 * ms)
		w.inflict(fault{name: "away", processes: []*process{w.acceptors[0].process}, kill: killed, pause: !killed}, 20*time.Second)
		w.killFor(ms, w.acceptors[1])
	}
	for name, c := range map[string]struct {
		arrange func(*world, protocol.Epoch)
		locks   bool
	}{
		"a participant is down": {func(w *world, epoch protocol.Epoch) {
			strand(w, epoch, false)
			stop(w, w.stores[2])
		}, true},
		"and the acceptor has restarted too, so it takes the participant's return": {func(w *world, epoch protocol.Epoch) {
			strand(w, epoch, true)
			w.inflict(fault{name: "kill", processes: w.stores[2].processes, kill: true}, 40*time.Second)
			w.runFor(20 * time.Second)
		}, true},
		"a participant runs, and its disk is stalled": {func(w *world, epoch protocol.Epoch) {
			strand(w, epoch, true)
			w.inflict(fault{name: "slow disk", processes: w.stores[2].processes, syncTime: 1000 * time.Hour}, time.Hour)
		}, true},
		"the first service of a lookup is down": {func(w *world, epoch protocol.Epoch) {
			w.killFor(20*time.Second, w.acceptors[0])
			stop(w, w.stores[0])
			lookUp(w, w.mint(epoch, w.services))
		}, false},
		"the only disk in reach that knew of a commit is lost": {lookUpBehindALostDisk, false},
	} {
		t.Run(name, func(t *testing.T) {
			playAsDeployed(t, unadjusted, func(w *world) {
				c.arrange(w, w.clients[0].epochs[0])
				w.runFor(15 * time.Second)
				if calls, locks := len(w.clients[0].calls), len(w.stores[1].held); calls != 1 || (locks > 0) != c.locks {
					t.Fatalf("after 15 s, %d calls wait and %d locks are held", calls, locks)
				}
				w.runFor(10 * time.Second)
				if calls, locks := len(w.clients[0].calls), len(w.stores[1].held); calls+locks > 0 {
					t.Errorf("5 s after the acceptor's return, %d calls wait and %d locks are held", calls, locks)
				}
			})
		})
	}
}

func lookUpBehindALostDisk(w *world, epoch protocol.Epoch) {
	back := w.inflict(w.cut("isolate", []*process{w.acceptors[2].process}, w.processes), time.Hour)
	tx := w.submitNow(w.mint(epoch, w.services))
	w.runFor(500 * ms)
	w.killFor(20*time.Second, w.acceptors[0])
	w.groups[0].victim = w.acceptors[1]
	w.inflict(w.acceptors[1].suffer((*acceptor).wipe), ms)
	back()
	c := w.clients[0]
	c.do(func() { c.lookUp(tx) })
}

// TestTheListedWaitsEndWhenTheAcceptorReturns is the control.
func TestALookupIsAnsweredInTimeThoughTheOnlyDiskInReachThatKnewOfItIsLost(t *testing.T) {
	knownbug.Fails(t, "record-8")
	playAsDeployed(t, unadjusted, func(w *world) {
		lookUpBehindALostDisk(w, w.clients[0].epochs[0])
		if w.runFor(6 * time.Second); len(w.clients[0].calls) > 0 {
			t.Error("a majority and every service have talked for five seconds, and the lookup still waits")
		}
	})
}

// A vote that is shown first takes two round trips, and here the deadline alone would allow it less. A ballot for every
// transaction would leave no time for a coordinator's death.
func TestAShownPartIsGivenTimeForItsVote(t *testing.T) {
	playAsDeployed(t, func(p *plan) { p.link.Delay, p.claims = 300*ms, true }, func(w *world) {
		tx := w.submitNow(w.mint(w.clients[0].epochs[0], w.services[:2]))
		w.runFor(settleTime)
		var ballots uint64
		for _, a := range w.acceptors {
			ballots += a.boot.Acceptor.Status().Stats.Ballots
		}
		if tx.saved != protocol.Committed || ballots > 0 {
			t.Errorf("with nothing down, it is %v after %d higher ballots", tx.saved, ballots)
		}
	})
}

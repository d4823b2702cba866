package sim

import (
	"testing"
	"time"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// One process with 24 services does a job at a time, and is offered four times what it can do. The oracle checks P4.
func TestASaturatedProcessWithManyServicesStillSettlesInTime(t *testing.T) {
	t.Parallel()
	const (
		perSecond = 1000
		capacity  = 250 // a transaction has two parts on average, and each takes two jobs
	)
	w := calmWorld(t, func(p *plan) {
		p.moreServices, p.jobTime, p.clientCount, p.sharedLocks = 23, ms, 12, 1
		p.epochs, p.retention = coreacceptor.DefaultEpochs, time.Hour
	})
	w.loading = true
	offerFor := func(d time.Duration) (commits uint64, backlog time.Duration) {
		before := w.counters[toldCommitted]
		for end := w.now + d; w.now < end; {
			w.burst(perSecond / 100)
			w.runFor(10 * ms)
			backlog = max(backlog, w.stores[0].replicas[0].freeAt-w.now)
		}
		commits = w.counters[toldCommitted] - before
		t.Logf("%d committed in %v, and the backlog reached %v", commits, d, backlog)
		return commits, backlog
	}
	offerFor(8 * time.Second) // the limits at rest let in a first burst
	commits, backlog := offerFor(4 * time.Second)
	if commits < 4*capacity*3/4 || backlog > w.voteDeadline/2 {
		t.Error("want three quarters of its capacity, and a backlog within half of the vote deadline")
	}
	if w.counters[toldRefused] == 0 {
		t.Error("nothing was refused, so the load was too light to show anything")
	}
}

// The process is five times as slow, so the first burst alone is more than it can finish in time.
func TestASlowProcessIsNotGivenMoreThanItCanSettleInTime(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, func(p *plan) {
		p.moreServices, p.jobTime, p.clientCount, p.sharedLocks = 23, 5*ms, 12, 1
		p.epochs, p.retention = coreacceptor.DefaultEpochs, time.Hour
	})
	w.loading = true
	for end := w.now + 8*time.Second; w.now < end; w.runFor(10 * ms) {
		w.burst(10)
	}
	if backlog := w.stores[0].replicas[0].freeAt - w.now; backlog > settleTime {
		t.Errorf("its backlog is %v", backlog)
	}
}

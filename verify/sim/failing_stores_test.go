//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// needItPerSecond is the quarter of the load that needs the first store.
const needItPerSecond = 150

// playOutage has an acceptor away and four clients at work, and calls script as the first store begins to fail.
func playOutage(t *testing.T, kind outage, lasts time.Duration, script func(*world)) {
	adjust := func(p *plan) { p.storeCount, p.clientCount, p.link.Loss, p.claims = 6, 4, 0.05, true }
	playAsDeployed(t, adjust, func(w *world) {
		w.killFor(time.Minute, w.acceptors[2])
		w.runFor(time.Second)
		w.offerMixedLoad(time.Second)
		w.stores[0].outage, w.stores[0].outageEnds = kind, w.now+lasts
		script(w)
	})
}

// offerMixedLoad submits transactions of three services. Their callers wait for as long as a client allows.
func (w *world) offerMixedLoad(lasts time.Duration) (needIt, bystanders []*transaction) {
	for end := w.now + lasts; w.now < end; w.runFor(time.Second / needItPerSecond / 4) {
		c, services, list := pick(w.dice, w.clients...), shuffled(w.dice, w.services[1:])[:3], &bystanders
		if w.chance(0.25) {
			services[w.rand.IntN(3)], list = w.services[0], &needIt
		}
		tx := w.mint(pick(w.dice, c.epochs...), services)
		*list = append(*list, tx)
		c.do(func() { c.submitWithin(tx, time.Second) })
	}
	return needIt, bystanders
}

func countFailed(all []*transaction) int {
	committed := func(tx *transaction) bool { return tx.saved == protocol.Committed }
	return len(slices.DeleteFunc(slices.Clone(all), committed))
}

func TestAFailingStoreCostsOnlyTheTransactionsThatNeedIt(t *testing.T) {
	t.Parallel()
	// What is let in before the failure shows must wait for the store. A refusal shows with the first vote, which here
	// takes about 15 ms. A hang shows once the service has been silent for four times that, and one more is on its way.
	showsIn := map[outage]time.Duration{refusesCalls: 30 * ms, refusesWrites: 30 * ms, hangs: 80 * ms}
	// It is sent work until it is known to be down. One that hangs must first miss a vote deadline.
	kinds := map[outage]time.Duration{refusesCalls: time.Second, refusesWrites: time.Second, hangs: 4 * time.Second}
	for kind, noticedIn := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			playOutage(t, kind, 8*time.Second, func(w *world) {
				began := w.now
				needIt, bystanders := w.offerMixedLoad(7 * time.Second)
				w.runFor(time.Second - 10*ms)
				for _, s := range w.stores[1:] {
					if n := len(s.held); n > 0 && s.held[n-1].since > began+showsIn[kind] {
						t.Errorf("a lock that was taken %v into the outage is frozen", s.held[n-1].since-began)
					}
				}
				letIn := len(slices.DeleteFunc(needIt, func(tx *transaction) bool { return tx.custody == refused }))
				if most := int(noticedIn.Seconds() * needItPerSecond); letIn > most {
					t.Errorf("%d transactions were let in, want at most %d", letIn, most)
				}
				w.runFor(200 * ms)
				later, _ := w.offerMixedLoad(time.Second)
				if w.runFor(time.Second); countFailed(bystanders)+countFailed(later) > 0 {
					t.Errorf("%d bystanders failed, and %d of its own transactions once it was back",
						countFailed(bystanders), countFailed(later))
				}
			})
		})
	}
}

func TestAFailingStoreIsRefusedNoWorkThatItCouldDo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind       outage
		lasts      time.Duration
		mostFailed int
	}{
		"only its reviews fail": {failsReviews, 3 * time.Second, 0},
		"it stalls":             {hangs, 2 * time.Second, 0},
		// All that it was sent meanwhile would fail. What is refused waits in its client, and commits.
		"it fails over": {refusesCalls, 800 * ms, needItPerSecond / 2},
	} {
		t.Run(name, func(t *testing.T) {
			playOutage(t, c.kind, c.lasts, func(w *world) {
				needIt, _ := w.offerMixedLoad(c.lasts + time.Second)
				w.runFor(2 * time.Second)
				t.Logf("%d of its %d transactions failed", countFailed(needIt), len(needIt))
				if countFailed(needIt) > c.mostFailed {
					t.Errorf("want at most %d", c.mostFailed)
				}
			})
		})
	}
}

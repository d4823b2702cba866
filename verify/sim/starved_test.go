package sim

import (
	"testing"
	"time"

	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// Some processes get a small fraction of a core, and are offered several times what they can do.
func TestProcessesShortOfCPUShedNewWorkAndDecideTheRest(t *testing.T) {
	const (
		perSecond = 2000
		loadTime  = 8 * time.Second
	)
	for name, slowdown := range map[string]struct {
		acceptors, participants, clients int
		savedFirst, longLinks            bool
	}{
		"acceptors":    {acceptors: 150},
		"participants": {participants: 300},
		"clients":      {clients: 300},
		"everybody":    {acceptors: 100, participants: 100, clients: 100},

		// These cannot be refused, so they wait at the client until their callers give up.
		"acceptors, with saved transactions": {acceptors: 150, savedFirst: true},

		// The direct path would send them four messages for each outcome.
		"clients, on long links": {clients: 300, longLinks: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := calmWorld(t, func(p *plan) {
				p.declines, p.meddling, p.slowPrepares, p.storeErrors, p.keys = 0, 0, 0, 0, 256
				p.savedFirst = slowdown.savedFirst
				if slowdown.longLinks {
					p.link.Delay = 5 * ms
				}
				p.epochs, p.voteDeadline, p.retention = coreacceptor.DefaultEpochs, 3*time.Second, time.Hour
			})
			for _, p := range w.processes {
				by := slowdown.participants
				switch p.program.(type) {
				case *acceptor:
					by = slowdown.acceptors
				case *client:
					by = slowdown.clients
				}
				if by > 0 {
					p.processor = &processor{slowdown: by}
				}
			}
			w.loading = true
			end, firstHalf := w.now+loadTime, uint64(0)
			var longest time.Duration
			w.after(loadTime/2, func() { firstHalf = w.counters[toldCommitted] })
			for w.now < end || w.oldestWait() < w.now {
				if w.now < end {
					w.burst(perSecond / 100)
				}
				for _, c := range w.clients {
					for w.savedFirst && len(c.calls) > 0 && w.now > c.calls[0].since+2*time.Second {
						c.do(func() { c.giveUp(w.byID[c.calls[0].Submit.ID]) })
					}
				}
				if w.runFor(10 * ms); w.now > w.oldestWait()+settleTime {
					t.Fatalf("a lock or a call has waited since %v, and it is %v", w.oldestWait(), w.now)
				}
				longest = max(longest, w.now-w.oldestWait())
			}
			t.Logf("%d committed (%d in the first half), %d aborted and %d refused; the longest wait was %v", w.counters[toldCommitted], firstHalf, w.counters[toldAborted], w.counters[toldRefused], longest)
			if w.counters[toldRefused] == 0 && !w.savedFirst {
				t.Error("nothing was refused, so the load was too light to show anything")
			}
			// One turn of the slowest participant takes most of a second.
			if silence := end - w.lastCommit; silence > 2*time.Second || silence > time.Second && name != "participants" {
				t.Errorf("nothing committed in the last %v of the load", silence)
			}
			if later := w.counters[toldCommitted] - firstHalf; later == 0 || later < firstHalf/2 {
				t.Errorf("%d committed in the first half of the load, and only %d after that", firstHalf, later)
			}
		})
	}
}

// oldestWait is when the oldest lock or call began, or now if there is none.
func (w *world) oldestWait() time.Duration {
	since := w.now
	for _, s := range w.stores {
		if len(s.held) > 0 {
			since = min(since, s.held[0].since)
		}
	}
	for _, c := range w.clients {
		if len(c.calls) > 0 {
			since = min(since, c.calls[0].since)
		}
	}
	return since
}

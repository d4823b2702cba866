package sim

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Some processes get a small fraction of a core, and are offered several times what they can do.
func TestProcessesShortOfCPUShedNewWorkAndDecideTheRest(t *testing.T) {
	const (
		perSecond = 2000
		loadTime  = 8 * time.Second
	)
	for name, slowdown := range map[string]struct{ acceptors, participants, clients int }{
		"acceptors":    {acceptors: 150},
		"participants": {participants: 300},
		"clients":      {clients: 300},
		"everybody":    {100, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := calmWorld(t, func(p *plan) {
				p.declines, p.meddling, p.slowPrepares, p.storeErrors, p.keys = 0, 0, 0, 0, 256
				p.epochs, p.voteDeadline, p.retention = protocol.DefaultEpochs, 3*time.Second, time.Hour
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
			end := w.now + loadTime
			for w.now < end || w.oldestWait() < w.now {
				if w.now < end {
					w.burst(perSecond / 100)
				}
				if w.runFor(10 * ms); w.now > w.oldestWait()+settleTime {
					t.Fatalf("a lock or a call has waited since %v, and it is %v", w.oldestWait(), w.now)
				}
			}
			if w.counters[toldRefused] == 0 || w.lastCommit < end-time.Second {
				t.Errorf("%d were refused, and the last commit was at %v of %v", w.counters[toldRefused], w.lastCommit, end)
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

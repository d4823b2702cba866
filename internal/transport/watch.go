package transport

import (
	"slices"
	"time"
)

// A goroutine that wakes to look at something, and asks for a turn to do so, wakes three threads. In a process whose caches
// are cold that costs as much as a batch of transactions. So the turns do the looking; see journal/a-shorter-path.md.

// watches is the conditions that a Loop tests now and then.
type watches struct {
	list []*watch
	due  time.Duration // the earliest of theirs
}

type watch struct {
	period, due time.Duration
	condition   func() bool
	held        chan struct{}
}

// When tests a condition in a turn, once in each period, and closes the channel as soon as it holds. The times are multiples
// of the period on the Loop's clock, so that an idle process wakes once for all such work, and for its keepalives.
func (l *Loop) When(period time.Duration, condition func() bool) <-chan struct{} {
	w := &watch{period: period, condition: condition, held: make(chan struct{})}
	w.postpone(l.now())
	l.Do(func(time.Duration) { l.watches = watches{append(l.watches.list, w), min(l.watches.due, w.due)} })
	return w.held
}

func (w *watch) postpone(now time.Duration) { w.due = (now + w.period).Round(w.period) }

// run tests those that are due, and returns when the next is.
func (ws *watches) run(now time.Duration) time.Duration {
	if now < ws.due {
		return ws.due
	}
	ws.due = Never
	ws.list = slices.DeleteFunc(ws.list, func(w *watch) bool {
		if now >= w.due {
			if w.postpone(now); w.condition() {
				close(w.held)
				return true
			}
		}
		ws.due = min(ws.due, w.due)
		return false
	})
	return ws.due
}

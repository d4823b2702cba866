package steps

import (
	"container/list"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/knob"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const restingTries = 1024

// A Gate is where a client's tries wait under overload. A try holds locks from its first call, so it must
// wait before that, and not in the client's line for submitting. The gate is a [flow.Line] of its own,
// because its limit times whole tries, and so that a try can enter without waiting for the client's next
// turn. It is safe for concurrent use.
type Gate struct {
	mu    sync.Mutex
	line  flow.Line // of *Waiter
	usual median    // of the tries that commit
}

// A Waiter is a try in line.
type Waiter struct {
	Admitted chan struct{} // closed once it is
	MaxWait  time.Duration // the longest that it should wait for that
	since    protocol.Time
	place    *list.Element // nil once it is admitted
}

// NewGate returns a gate with nobody inside.
func NewGate() *Gate { return &Gate{line: flow.Line{Limit: flow.NewLimit(knob.Int("REST", restingTries))}} }

// Enter admits a try, or returns its place in line, or with false refuses it.
func (g *Gate) Enter(now protocol.Time) (w *Waiter, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maxWait := g.line.Arrive(now)
	switch {
	case g.line.Waiting.Len() == 0 && g.admit(now):
		return nil, true
	case g.line.Room(now) <= 0:
		knob.Count("gate", 1)
		return nil, false
	}
	w = &Waiter{Admitted: make(chan struct{}), MaxWait: maxWait, since: now}
	w.place = g.line.Waiting.PushBack(w)
	return w, true
}

func (g *Gate) admit(now protocol.Time) bool {
	ok := g.line.Admits(now, g.line.InFlight, 0)
	if ok {
		g.line.Add(&g.line.InFlight, 1)
	}
	return ok
}

// GiveUp takes a try out of line. It reports whether the try has been admitted after all.
func (g *Gate) GiveUp(now protocol.Time, w *Waiter) (admitted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.place == nil {
		return true
	}
	g.line.Waiting.Remove(w.place)
	knob.Count("gate", 1)
	g.line.Refused(now, now-w.since)
	return false
}

// Leave ends a try that was admitted. It is timed if it committed, or was late: it failed for want of time
// or room. Any other failure may be quick where a commit would not be.
func (g *Gate) Leave(now, began protocol.Time, committed, late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.line.Add(&g.line.InFlight, -1)
	g.time(now, began, committed, late)
	g.admitWaiting(now)
}

// Exempt takes the place of a try that goes on. It is then ended by [Gate.EndExempt].
func (g *Gate) Exempt(now protocol.Time) { g.Leave(now, now, false, false) }

// EndExempt is [Gate.Leave] for a try that has no place.
func (g *Gate) EndExempt(now, began protocol.Time, committed, late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.time(now, began, committed, late)
	g.admitWaiting(now)
}

func (g *Gate) time(now, began protocol.Time, committed, late bool) {
	if l := &g.line; committed {
		// A limit rises while any answer is prompt. But a try of two steps stays prompt while one of eight
		// takes most of its lease, so none counts as quicker than the usual.
		g.usual.observe(now - began)
		l.Answered(now, began, max(now-began, time.Duration(g.usual)))
	} else if late && now-began >= flow.MaxQueueTime {
		knob.Count("late", 1)
		l.TimedOut(now, began)
	}
}

func (g *Gate) admitWaiting(now protocol.Time) {
	for l := &g.line; l.Waiting.Len() > 0 && g.admit(now); {
		w := l.Waiting.Remove(l.Waiting.Front()).(*Waiter)
		w.place = nil
		close(w.Admitted)
	}
}

// A median moves a little towards each sample, and so settles where half of them are longer (Ma,
// Muthukrishnan and Sandler, 2013). A minority that are slow do not move it, however slow they are.
type median time.Duration

func (m *median) observe(sample time.Duration) {
	switch s, step := median(sample), *m/32+1; {
	case *m == 0:
		*m = s
	case s > *m:
		*m = min(*m+step, s)
	default:
		*m = max(*m-step, s)
	}
}

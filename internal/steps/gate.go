package steps

import (
	"container/list"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	restingTries = 1024
	maxWaiting   = 2 * flow.RestingPerClient
	standingLine = 50 * time.Millisecond
)

// A Gate is where a client's tries wait under overload. A try holds locks from its first call, so it must
// wait before that, and not in the client's line for submitting. The gate follows the same rules as that
// line, with a [flow.Limit] that times whole tries. It is safe for concurrent use.
type Gate struct {
	mu            sync.Mutex
	limit         flow.Limit
	inside        int
	line          list.List // of *Waiter
	sheddingUntil protocol.Time
}

// A Waiter is a try in line.
type Waiter struct {
	Admitted chan struct{} // closed once it is
	since    protocol.Time
	place    *list.Element // nil from then on
}

// NewGate returns a gate with nobody inside.
func NewGate() *Gate { return &Gate{limit: flow.NewLimit(restingTries)} }

// Enter admits a try, or returns its place in line, or with false refuses it.
func (g *Gate) Enter(now protocol.Time) (w *Waiter, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch first := g.line.Front(); {
	case first == nil && g.admit(now):
		return nil, true
	case g.line.Len() >= maxWaiting, first != nil && now < g.sheddingUntil && now-first.Value.(*Waiter).since >= standingLine:
		g.sheddingUntil = now + flow.OutageAfter
		return nil, false
	}
	w = &Waiter{Admitted: make(chan struct{}), since: now}
	w.place = g.line.PushBack(w)
	return w, true
}

func (g *Gate) admit(now protocol.Time) bool {
	ok := g.limit.Admits(now, g.inside, 0)
	if ok {
		g.limit.Add(&g.inside, 1)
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
	if g.line.Remove(w.place); now-w.since >= flow.OutageAfter { // a caller in a hurry is no sign that the overload will last
		g.sheddingUntil = now + flow.OutageAfter
	}
	return false
}

// Leave ends a try that was admitted. It is timed if it committed, or was late: it failed for want of time
// or room. Any other failure may be quick where a commit would not be.
func (g *Gate) Leave(now, began protocol.Time, committed, late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limit.Add(&g.inside, -1); committed {
		g.limit.Answered(now, began, now-began)
	} else if late && now-began >= flow.MaxQueueTime {
		g.limit.TimedOut(now, began)
	}
	for g.line.Len() > 0 && g.admit(now) {
		w := g.line.Remove(g.line.Front()).(*Waiter)
		w.place = nil
		close(w.Admitted)
	}
}

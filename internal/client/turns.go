package client

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Turns is where a client's tries queue for hot rows, since here they hold no lock. Those that go to a service which has lately
// had a conflict share a [flow.Contention]. The others pass, and while there are no conflicts it only counts them. The zero value is ready.
type Turns struct {
	inFlight atomic.Int32 // whether or not they had to queue
	engaged  atomic.Bool  // some service has lately had a conflict

	lingering, outwaiting atomic.Int32 // see lingering.go

	mu         sync.Mutex
	limit      flow.Contention
	contended  map[string]bool
	conflictAt time.Time
	shedAt     time.Time // when a store last said that a key was contended
	taken      int
	waiting    list.List // of *waiter, with the retries first
}

// A Turn is one try's.
type Turn struct {
	ops     []protocol.Op // nil for Run, whose services are not known beforehand. All its tries count as going to one, which has no name
	retries uint8
	began   time.Time
	cuts    int
	expiry  *time.Timer // nil if it takes no room
}

type waiter struct {
	since    time.Time
	admitted chan struct{}
}

// Take waits for a try's turn, and reports whether it has come. If so, End must follow.
func (q *Turns) Take(ctx context.Context, ops []protocol.Op, retries uint8) (_ Turn, ok bool) {
	t := Turn{ops: ops, retries: retries}
	if q.engaged.Load() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.waiting.Len() == 0 && time.Since(q.conflictAt) > flow.OutageAfter {
			q.contended = nil
			q.engaged.Store(false)
		}
		if q.concerns(ops) && q.limit.Covers(retries) {
			if !q.await(ctx, retries > 0) {
				return t, false
			}
			// A try that is slow for reasons of its own must not hold up the rest, which may even be what it waits for.
			t.expiry = time.AfterFunc(flow.MaxQueueTime, q.vacate)
		}
		t.cuts = q.limit.Cuts
	}
	return q.enter(t), true
}

// takeAtOnce is Take for a first try, unless tries may have to queue.
func (q *Turns) takeAtOnce(ops []protocol.Op) (_ Turn, ok bool) {
	if q.engaged.Load() {
		return Turn{}, false
	}
	return q.enter(Turn{ops: ops}), true
}

func (q *Turns) enter(t Turn) Turn {
	q.inFlight.Add(1)
	t.began = time.Now()
	return t
}

func (q *Turns) concerns(ops []protocol.Op) bool {
	return ops == nil && q.contended[""] || slices.ContainsFunc(ops, func(op protocol.Op) bool { return q.contended[op.Service] })
}

// await takes room. It is called with the lock, which it releases while it waits.
func (q *Turns) await(ctx context.Context, isRetry bool) bool {
	if q.waiting.Len() == 0 && q.taken < q.limit.Max() {
		q.taken++
		return true
	}
	join := q.waiting.PushBack
	if isRetry {
		join = q.waiting.PushFront
	} else if n := q.waiting.Len(); n >= flow.MaxHeld || n >= shortQueue && time.Since(q.oldest()) > flow.RetryAfterPause {
		return false
	}
	w := &waiter{since: time.Now(), admitted: make(chan struct{})}
	if isRetry && q.waiting.Len() > 0 {
		w.since = q.oldest() // so that the first in line always shows that
	}
	place := join(w)
	q.mu.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	case <-time.After(longestForATurn):
	}
	q.mu.Lock()
	// The bound rises only by rounds of commits. If tries are slow, it would go on refusing work long after the last conflict.
	if time.Since(w.since) >= longestForATurn && time.Since(q.conflictAt) >= longestForATurn {
		q.limit = flow.NewContention(int(q.inFlight.Load()) + q.waiting.Len()/2)
		q.admit()
	}
	select {
	case <-w.admitted:
		return true
	default:
		q.waiting.Remove(place)
		return false
	}
}

func (q *Turns) oldest() time.Time { return q.waiting.Front().Value.(*waiter).since }

func (q *Turns) vacate() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken--
	q.admit()
}

func (q *Turns) admit() {
	for ; q.waiting.Len() > 0 && q.taken < q.limit.Max(); q.taken++ {
		close(q.waiting.Remove(q.waiting.Front()).(*waiter).admitted)
	}
}

// An Ending is what became of a try. It is the zero value after any other failure than a conflict.
type Ending struct {
	Finished            bool // it committed, or the application turned it down
	Conflict, Contended bool
	Service             string // that had the conflict
}

// End ends a turn.
func (q *Turns) End(t Turn, e Ending) {
	defer q.inFlight.Add(-1)
	if t.expiry != nil && t.expiry.Stop() {
		defer q.vacate()
	}
	if !e.Conflict && !e.Contended && !(e.Finished && q.engaged.Load()) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	// Such a store knows which key is hot, and sheds only the work that wants it. Turns would hold up all the rest too.
	if e.Contended {
		q.shedAt = time.Now()
		clear(q.contended)
	}
	if e.Conflict && time.Since(q.shedAt) > flow.OutageAfter {
		if q.conflictAt = time.Now(); !q.engaged.Swap(true) {
			q.limit, q.contended = flow.NewContention(int(q.inFlight.Load())/2), map[string]bool{} // those in flight take no room
		}
		if t.ops == nil {
			e.Service = ""
		}
		q.contended[e.Service] = true
	}
	if t.retries == 0 && q.concerns(t.ops) {
		q.limit.Ended(t.cuts, time.Since(t.began), e.Conflict, int(q.inFlight.Load()))
		q.admit()
	} else if e.Conflict {
		q.limit.Retried(t.retries)
	}
}

// Few reports whether the client has so little in flight that a retry cannot overload anything.
func (q *Turns) Few() bool { return q.inFlight.Load() < fewTries }

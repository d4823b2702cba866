package sqlstore

import (
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	// LongestWait is the default for [Waits]. It is a few times as long as a row is usually held.
	LongestWait = 20 * time.Millisecond
	// WorkWait is the default wait in steps and joined calls, which hold their rows for longer.
	WorkWait = 50 * time.Millisecond

	shortestWait = time.Millisecond     // the least that PostgreSQL takes
	waitingAfter = 2 * time.Millisecond // a handler that has run for so long counts as a waiter
	alertFor     = time.Second          // after a conflict
)

// Waits decides how long a part may wait for a row. A waiter holds rows in other services, so each
// makes more, and a long fixed time-out lets a queue feed itself long after its cause has gone. A short
// one aborts transactions that had only a moment to wait. So the wait halves for each part that is
// waiting already, unless that has a lower priority. When many are waiting, new parts then fail at once,
// while a retry, which outranks them, can outlast a holder whose coordinator has died. Any deadlock between
// services ends within the longest wait. journal/row-locks.md compares the alternatives.
//
// The database does not say who waits, short of a costly query. So a handler that takes long is taken
// for a waiter, but only if there has lately been a conflict: otherwise it is just slow.
type Waits struct {
	Longest time.Duration

	mu           sync.Mutex
	began        map[*time.Time]uint64 // the priority of each running handler, by when it began
	lastConflict time.Time
	contention   contention
	surge        surge
}

// Arrive counts a part that is about to be prepared, unless it is a retry.
func (w *Waits) Arrive(priority uint64) {
	if retries := priority >> 56; retries == 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.surge.arrive(time.Now())
	}
}

// Begin returns how long a handler that is about to run may wait. Call end when it has returned.
func (w *Waits) Begin(priority uint64) (wait time.Duration, end func()) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	wait = w.Longest
	if now.Sub(w.lastConflict) < alertFor {
		for began, other := range w.began {
			if now.Sub(*began) >= waitingAfter && other >= priority {
				wait /= 2
			}
		}
	}
	if w.began == nil {
		w.began = map[*time.Time]uint64{}
	}
	w.began[&now] = priority
	return max(wait, shortestWait), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.began, &now)
	}
}

// Note takes whether a prepare ended in a conflict. If so, it returns the error to vote with.
func (w *Waits) Note(conflict bool) error {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.contention.note(now, conflict, conflict && w.surge.on()); !conflict {
		return nil
	}
	if w.lastConflict = now; w.contention.on {
		return keelwright.ErrContended
	}
	return keelwright.ErrConflict
}

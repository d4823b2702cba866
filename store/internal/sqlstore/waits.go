package sqlstore

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	// LongestWait is the default for [Waits]. It is a few times as long as a row is usually held.
	LongestWait = 20 * time.Millisecond
	// WorkWait is the default wait in steps and joined calls, which hold their rows for longer.
	WorkWait = 50 * time.Millisecond

	// A part whose transaction takes its locks in order is in no deadlock that another will not end, and may wait so many times longer.
	orderedFactor = 20

	shortestWait = time.Millisecond     // the least that PostgreSQL takes
	waitingAfter = 2 * time.Millisecond // a handler that has run for so long counts as a waiter
	alertFor     = time.Second          // after a conflict
	freeWaiters  = 8                    // half of a PostgreSQL store's connections

	// Rows are scarce if so many prepares have met conflicts, and at least one in scarceShare.
	scarceConflicts, scarceShare = 3, 20
)

// Waits decides how long a part may wait for a row. No database sees a deadlock between services, so a time-out must end it.
// Waiters for a row whose holder is stuck must not take every connection. So beyond the first few, the wait halves for each part
// that is waiting already, unless that has a lower priority. journal/hot-rows.md compares the alternatives.
//
// The database does not say who waits, short of a costly query. So a handler that takes long is taken
// for a waiter, but only if there has lately been a conflict: otherwise it is just slow.
type Waits struct {
	Longest time.Duration

	mu           sync.Mutex
	began        map[*time.Time]uint64 // the priority of each running handler, by when it began
	lastConflict time.Time

	ended, conflicts atomic.Int64 // prepares
}

// Ranked lengthens a wait by a half for each retry, and by up to a half more for the random part of a priority. That is the same
// in every service, so of two transactions in a deadlock one gives up first, and the other goes on.
func Ranked(wait time.Duration, priority uint64) time.Duration {
	return wait + time.Duration(float64(min(wait, WorkWait))*min(float64(priority)/(1<<57), 4))
}

func (w *Waits) limit(priority uint64) time.Duration {
	if priority>>56 >= flow.RetriesBeforeOrder {
		return max(Ranked(w.Longest, priority), min(orderedFactor*w.Longest, orderedFactor*LongestWait))
	}
	return Ranked(w.Longest, priority)
}

var errBehindWaiters = fmt.Errorf("%w: it waited too long for a connection, behind parts that were waiting for rows", keelwright.ErrConflict)

// Queue is called before a part waits for a connection, and its result once it has one. Meanwhile the transaction's other parts hold their rows.
// If rows are scarce, that makes more waiters and a longer queue. So such a wait is a conflict too, which tells every client at once to send less.
func (w *Waits) Queue(priority uint64) (check func() error) {
	began, ended, conflicts := time.Now(), w.ended.Load(), w.conflicts.Load()
	return func() error {
		if n := w.conflicts.Load() - conflicts; n >= scarceConflicts && n*scarceShare >= w.ended.Load()-ended && time.Since(began) > 2*w.limit(priority) {
			return errBehindWaiters
		}
		return nil
	}
}

// Begin returns how long a handler that is about to run may wait. Call end when it has returned.
func (w *Waits) Begin(priority uint64) (wait time.Duration, end func()) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	ahead := 0
	if now.Sub(w.lastConflict) < alertFor {
		for began, other := range w.began {
			if now.Sub(*began) >= waitingAfter && other >= priority {
				ahead++
			}
		}
	}
	wait = w.limit(priority) >> max(ahead-freeWaiters, 0)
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
	if w.ended.Add(1); !conflict {
		return nil
	}
	w.conflicts.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastConflict = time.Now()
	return keelwright.ErrConflict
}

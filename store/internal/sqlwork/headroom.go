package sqlwork

import (
	"context"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

// Headroom decides which work may take one of a pool's connections. Work keeps its connection while its
// client calls other services, or merely says that it does, so there are two limits.
//
// A transaction's first call waits, where it holds nothing, while half of the pool is in use. If new
// transactions could take every connection, each pool would fill with work that waits for another pool, and
// almost nothing would commit.
//
// Any call waits while work has three quarters of the pool. The rest is for transactions that are submitted
// whole, and for other credentials.
//
// For a credential that has less than an equal share of a limit, what others have beyond their shares does not
// count. So one that floods makes only itself wait, and its excess goes to the others as its leases end.
//
// First calls go in the order of their coming. A short line of them waits for as long as it moves, as callers do who queue for one row.
//
// A wait helps with a burst. Under overload it only makes every transaction keep its caller's thread, and its connections at other
// services, for that much longer, so that those pools fill too. So once calls wait in vain, in a crowd or for long, those of their credential hardly wait for a while.
// New transactions are then turned away by their priority, which is the same at every service. If each service turned away
// different ones, most of the work that was let in would be for transactions that abort.
type Headroom struct {
	size    int
	maxWait time.Duration // of a call that is not the first
	inUse   func() int

	mu       sync.Mutex
	open     int
	waiting  int
	moved    time.Time           // when a first call last got room
	accounts map[string]*account // of the credentials that have work, or are waiting
}

type account struct {
	open, waiting int
	first, later  chan struct{} // each kind of call goes through one at a time, in order
	since         time.Time     // when the first call came whose turn it is, if there is one
	wake          chan struct{} // has that call look for room

	firstVain, lastVain time.Time // of the latest run of waits in vain

	overloaded time.Time     // until when its calls wait only briefly
	spell      time.Duration // for how long that was last so
	wanted     float64       // the share of first calls that are let try meanwhile
	turnAway   chan struct{} // closed when such a spell begins, for those that are waiting
}

const (
	// headroomWait is how long a first call waits in a line that is long or stands still, and longestWait in any. They come out of the work's lease.
	headroomWait = 500 * time.Millisecond
	longestWait  = keelwright.Lease * 2 / 3
	headroomPoll = time.Millisecond

	// briefWait is how long any call waits under overload.
	briefWait = 20 * time.Millisecond

	// Fewer callers than crowd, who have waited in vain for less than lasting, have more likely met a stall than an overload.
	crowd, lasting = 24, 2 * time.Second

	// Refusals do not prolong a spell of overload, or callers who ask again at once would never let it end.
	// But one that soon follows another is twice as long.
	minSpell, maxSpell = time.Second, 8 * time.Second

	// The wanted share falls by wantedStep for each call that finds no room. It rises by as much for each that finds
	// plenty, and by a tenth of that for any other, so it settles where about one call in ten finds none.
	wantedStep, leastWanted = 0.05, 0.01
)

// NewHeadroom returns the headroom of a pool of the given size.
func NewHeadroom(size int, maxWait time.Duration, inUse func() int) *Headroom {
	return &Headroom{size: size, maxWait: maxWait, inUse: inUse, accounts: map[string]*account{}}
}

// Await reports whether there is room for some work. If there is, the caller must call taken once it has a
// connection or has given up, and leave once the work is no longer open. It may repeat leave.
func (h *Headroom) Await(ctx context.Context, info keelwright.WorkInfo) (taken, leave func(), ok bool) {
	a := h.change(info.Client, 0, 1)
	defer h.change(info.Client, 0, -1)
	turn, maxWait := a.later, h.maxWait
	if info.First {
		turn, maxWait = a.first, headroomWait
	}
	maxWait, turnAway := h.patience(a, info, maxWait)
	if maxWait == 0 {
		return nil, nil, false
	}
	came, timeout := time.Now(), time.NewTimer(maxWait)
	defer timeout.Stop()
	taken = func() {}
	var poll <-chan time.Time
	var wake <-chan struct{}
	for line := turn; line != nil || !h.admit(a, info.First); {
		if line == nil {
			poll = time.After(headroomPoll)
		}
		select {
		case line <- struct{}{}:
			if line, taken = nil, func() { <-turn }; info.First {
				h.setSince(a, came)
				wake, taken = a.wake, func() { h.setSince(a, time.Time{}); <-turn }
			}
			continue
		case <-poll:
			continue
		case <-wake:
			continue
		case <-timeout.C:
			if more := h.furtherWait(came); info.First && turnAway != nil && more > 0 {
				timeout.Reset(more)
				continue
			}
			h.noteNoRoom(a, turnAway != nil)
		case <-turnAway:
		case <-ctx.Done():
		}
		taken()
		return nil, nil, false
	}
	if !info.First { // it is counted already, whereas a first call's limit is on connections
		taken()
		taken = func() {}
	}
	return taken, sync.OnceFunc(func() { h.change(info.Client, -1, 0) }), true
}

func (h *Headroom) furtherWait(came time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting >= crowd {
		return 0
	}
	return min(headroomWait-time.Since(h.moved), longestWait-time.Since(came))
}

func (h *Headroom) setSince(a *account, since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	a.since = since
	if next := h.next(); next != nil {
		select {
		case next.wake <- struct{}{}:
		default:
		}
	}
}

// next returns the account of the oldest first call for which there is room.
func (h *Headroom) next() (oldest *account) {
	inUse := -1
	for _, a := range h.accounts {
		if a.since.IsZero() || oldest != nil && !a.since.Before(oldest.since) || !h.fits(a, h.open, h.size-h.size/4) {
			continue
		}
		if inUse < 0 {
			inUse = h.inUse()
		}
		if h.fits(a, inUse, h.size-h.size/2) {
			oldest = a
		}
	}
	return oldest
}

// patience returns how long a call may wait, or 0 if it is turned away. With the usual time comes a channel that ends the wait early.
func (h *Headroom) patience(a *account, info keelwright.WorkInfo, usual time.Duration) (time.Duration, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	const firstRetry = 1 << 56 // the priorities of first tries are random, and below this
	switch {
	case !time.Now().Before(a.overloaded):
		return usual, a.turnAway
	case !info.First:
	case h.fits(a, h.inUse(), max(h.size/4, 1)):
		a.wanted = min(a.wanted*(1+wantedStep), 1)
	case float64(info.Priority)/firstRetry < 1-a.wanted:
		return 0, nil
	default:
		a.wanted = min(a.wanted*(1+wantedStep/10), 1)
	}
	return briefWait, nil
}

func (h *Headroom) noteNoRoom(a *account, waitedLong bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch since := time.Since(a.overloaded); {
	case since < 0 || !waitedLong:
		a.wanted = max(a.wanted*(1-wantedStep), leastWanted)
		return
	case !a.noteVain() && h.waiting < crowd:
		return
	case since < 2*minSpell:
		a.spell = min(2*a.spell, maxSpell)
	default:
		a.spell, a.wanted = minSpell, 1
	}
	close(a.turnAway)
	a.overloaded, a.turnAway = time.Now().Add(a.spell), make(chan struct{})
}

// noteVain reports whether waits have been in vain for a lasting time.
func (a *account) noteVain() bool {
	if time.Since(a.lastVain) > minSpell {
		a.firstVain = time.Now()
	}
	a.lastVain = time.Now()
	return time.Since(a.firstVain) >= lasting
}

// admit counts new work as open, if it fits.
func (h *Headroom) admit(a *account, first bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.fits(a, h.open, h.size-h.size/4) {
		return false
	}
	if first {
		if next := h.next(); next == nil || !next.since.Equal(a.since) || next != a && !h.fits(a, h.inUse(), h.size-h.size/2) {
			return false
		}
		a.since, h.moved = time.Time{}, time.Now()
	}
	a.open++
	h.open++
	return true
}

func (h *Headroom) fits(a *account, total, limit int) bool {
	if share := max(limit/len(h.accounts), 1); total >= limit && a.open < share {
		for _, other := range h.accounts {
			total -= max(other.open-share, 0)
		}
	}
	return total < limit
}

func (h *Headroom) change(client string, open, waiting int) *account {
	h.mu.Lock()
	defer h.mu.Unlock()
	a := h.accounts[client]
	if a == nil {
		a = &account{first: make(chan struct{}, 1), later: make(chan struct{}, 1), turnAway: make(chan struct{})}
		h.accounts[client] = a
	}
	h.open, h.waiting = h.open+open, h.waiting+waiting
	if a.open, a.waiting = a.open+open, a.waiting+waiting; a.open+a.waiting == 0 {
		delete(h.accounts, client)
	}
	return a
}

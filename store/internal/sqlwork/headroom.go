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
type Headroom struct {
	size    int
	maxWait time.Duration // of a call that is not the first
	inUse   func() int

	mu       sync.Mutex
	open     int
	accounts map[string]*account // of the credentials that have work, or are waiting
}

type account struct {
	open, waiting int
	first, later  chan struct{} // each kind of call goes through one at a time, in order
}

const (
	// headroomWait is how long a first call waits. It comes out of the work's lease.
	headroomWait = 500 * time.Millisecond
	headroomPoll = time.Millisecond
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
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, false
	}
	taken = func() { <-turn }
	for !h.admit(a, info.First) {
		select {
		case <-time.After(headroomPoll):
		case <-ctx.Done():
			taken()
			return nil, nil, false
		}
	}
	if !info.First { // it is counted already, whereas a first call's limit is on connections
		taken()
		taken = func() {}
	}
	return taken, sync.OnceFunc(func() { h.change(info.Client, -1, 0) }), true
}

// admit counts new work as open, if it fits.
func (h *Headroom) admit(a *account, first bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.fits(a, h.open, h.size-h.size/4) || first && !h.fits(a, h.inUse(), h.size-h.size/2) {
		return false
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
		a = &account{first: make(chan struct{}, 1), later: make(chan struct{}, 1)}
		h.accounts[client] = a
	}
	h.open += open
	if a.open, a.waiting = a.open+open, a.waiting+waiting; a.open+a.waiting == 0 {
		delete(h.accounts, client)
	}
	return a
}

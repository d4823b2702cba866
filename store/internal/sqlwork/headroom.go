package sqlwork

import (
	"context"
	"time"

	"github.com/keelwright/keelwright"
)

// Headroom keeps half of a pool's connections for transactions that are under way.
//
// Work keeps its connection while its client calls other services. If new transactions could take every
// connection, each pool would fill with work that waits for another pool, and almost nothing would commit.
// So a transaction's first call waits here, where it holds nothing, while half of the pool is in use.
type Headroom struct {
	size  int
	inUse func() int
	turn  chan struct{} // first calls go through one at a time, in order
}

const (
	// headroomWait is how long a first call waits. It comes out of the work's lease.
	headroomWait = 500 * time.Millisecond
	headroomPoll = time.Millisecond
)

// NewHeadroom returns the headroom of a pool of the given size.
func NewHeadroom(size int, inUse func() int) *Headroom {
	return &Headroom{size, inUse, make(chan struct{}, 1)}
}

// Await reports whether there is room for some work. If there is, the caller must call taken once it has
// a connection, or has given up.
func (h *Headroom) Await(ctx context.Context, info keelwright.WorkInfo) (taken func(), ok bool) {
	if !info.First {
		return func() {}, true
	}
	ctx, cancel := context.WithTimeout(ctx, headroomWait)
	defer cancel()
	select {
	case h.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	taken = func() { <-h.turn }
	for 2*h.inUse() >= h.size {
		select {
		case <-time.After(headroomPoll):
		case <-ctx.Done():
			taken()
			return nil, false
		}
	}
	return taken, true
}

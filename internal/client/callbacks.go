package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
)

// Go is described at the root package's. It is Commit, cut in two where the first try waits for its outcome. The
// second half runs once that wait would end. If the try cannot be sent at once, a goroutine does the whole.
func (c *Client) Go(ctx context.Context, ops []api.Op, done func(api.ID, error), opts ...TxOption) {
	if done == nil {
		panic("keelwright: Client.Go needs a function to tell the outcome to")
	}
	if len(opts) > 0 {
		p, own := planExec(ctx, ops), slices.Clone(opts)
		go func() {
			result, err := c.carryOut(ctx, p, own)
			done(result.ID, err)
		}()
		return
	}
	b := &callback{client: c, ctx: ctx, done: done}
	if err := c.planCommit(ctx, &b.plan, ops); err != nil {
		go done(api.ID{}, err)
		return
	}
	b.sending.Lock()
	defer b.sending.Unlock()
	if !c.conn.callbacks.add(b) || !c.sendAtOnce(ctx, &b.plan, b) {
		go b.run()
	} else if ctx.Done() != nil {
		b.unwatch = context.AfterFunc(ctx, b.run)
	}
}

// A callback is the second half of a call of Go.
type callback struct {
	client *Client
	ctx    context.Context
	plan   plan
	done   func(api.ID, error)

	sending sync.Mutex  // held by the first half
	unwatch func() bool // stops the context from calling run
	begun   atomic.Bool

	next *callback     // in its batch
	due  time.Duration // when it no longer waits for those before it
}

// run is called when the try has its result, the context ends, or the client is closed. The first to call it finishes
// the work as Commit would, and so it decides nothing by which of those it was.
func (b *callback) run() {
	if b.begun.Swap(true) {
		return
	}
	b.sending.Lock()
	unwatch := b.unwatch
	b.sending.Unlock()
	if unwatch != nil {
		unwatch()
	}
	b.client.conn.callbacks.remove(b)
	b.done(b.client.commit(b.ctx, &b.plan))
}

// callbacks are a client's that have yet to begin. Those whose commits came in one turn are a batch, and share a
// goroutine. None runs in a turn or on the goroutine that called Go, so they may take locks and call the client.
type callbacks struct {
	mu      sync.Mutex
	pending map[*callback]struct{}
	closed  bool

	// Touched only in the runner's turns.
	first, last *callback   // of this turn's batch
	behind      []*callback // those that were given a place behind another, oldest first
}

// add reports false if the client has been closed.
func (q *callbacks) add(b *callback) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.pending == nil {
		q.pending = map[*callback]struct{}{}
	}
	q.pending[b] = struct{}{}
	return !q.closed
}

func (q *callbacks) remove(b *callback) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.pending, b)
}

// close runs them all.
func (q *callbacks) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	for b := range q.pending {
		go b.run()
	}
}

// enqueue takes a callback whose try has its result.
func (q *callbacks) enqueue(b *callback, committed bool) {
	switch {
	case !committed: // it may go on to further tries
		go b.run()
	case q.first == nil:
		q.first, q.last = b, b
	default:
		q.last.next, q.last = b, b
		q.behind = append(q.behind, b)
	}
}

// tick gives a goroutine to each callback that has waited too long for those before it. It returns when to call again.
func (q *callbacks) tick(now time.Duration) (next time.Duration) {
	for i := len(q.behind) - 1; i >= 0 && q.behind[i].due == 0; i-- {
		q.behind[i].due = now + callbackPatience
	}
	gone := 0
	for ; gone < len(q.behind) && (q.behind[gone].due <= now || q.behind[gone].begun.Load()); gone++ {
		if b := q.behind[gone]; !b.begun.Load() {
			go b.run()
		}
	}
	if q.behind = slices.Delete(q.behind, 0, gone); len(q.behind) == 0 {
		return protocol.Never
	}
	return q.behind[0].due
}

// start runs the batch of the turn that has just ended.
func (q *callbacks) start() {
	if q.first != nil {
		go runBatch(q.first)
		q.first, q.last = nil, nil
	}
}

func runBatch(first *callback) {
	for b := first; b != nil; b = b.next {
		b.run()
	}
}

package reserve

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
)

const (
	// These bound a batch, so that it takes far less than its time limit. On a slow server the bound on ops falls,
	// as far as leastOps, to what it can do in slowBatch. Outcomes would otherwise wait too long behind new parts.
	maxOps    = 1024
	leastOps  = 32
	slowBatch = batchLimit / 4
	maxBytes  = 1 << 20
)

var errClosed = errors.New("reserve: the store is closed")

// A batcher sends each batch with all the ops that came while the last was under way. So a quiet store adds no
// wait, and a busy one does less work for each op. Its queues are bounded by the participant's limit on parts in progress.
type batcher struct {
	janitor *janitor
	stop    context.CancelFunc
	sender  sync.WaitGroup

	// Only the sender uses these.
	session *session
	bound   int                          // on the ops in a batch
	parts   map[keelwright.Part]struct{} // in the latest batch

	mu      sync.Mutex
	changed sync.Cond // the sender may have work
	// Ops that finish what has begun go before those that begin more, so an overloaded server still releases what it holds.
	// They can overtake only a prepare that has been given up, or one that Recover is free to veto.
	finishing, beginning []*op
	closed               bool
}

func startBatcher(config *pgx.ConnConfig, p *program, j *janitor) *batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{janitor: j, stop: stop, session: newSession(config, p), bound: maxOps, parts: map[keelwright.Part]struct{}{}}
	b.changed.L = &b.mu
	b.sender.Go(func() { b.run(ctx) })
	return b
}

// start queues an op. If its context ends before it is sent, it is dropped.
func (b *batcher) start(o *op) {
	b.mu.Lock()
	if b.closed {
		b.mu.Unlock()
		o.done(errClosed)
		return
	}
	switch o.kind {
	case commitOp, abortOp, recoverOp, listOp, forgetOp:
		b.finishing = append(b.finishing, o)
	default:
		b.beginning = append(b.beginning, o)
	}
	b.changed.Signal()
	b.mu.Unlock()
}

func (b *batcher) run(ctx context.Context) {
	defer b.session.close()
	for b.wait() {
		batch, dropped := b.take()
		for _, o := range dropped {
			o.done(o.ctx.Err())
		}
		size := len(batch)
		b.janitor.noteWrites(size)
		if worked := send(ctx, b.session, batch); worked > slowBatch {
			b.bound = max(min(b.bound, int(float64(size)*float64(slowBatch)/float64(worked))), leastOps)
		} else if size >= b.bound/2 {
			b.bound = min(b.bound+b.bound/4, maxOps)
		}
	}
}

// wait returns true once an op is queued, or false once the batcher is closed.
func (b *batcher) wait() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.closed && len(b.finishing)+len(b.beginning) == 0 {
		b.changed.Wait()
	}
	return !b.closed
}

// take makes a batch of the oldest ops, with only one for a part. A prepare costs the server more than an
// outcome, so ops that begin work may fill only half of the bound. It also removes the ops whose contexts have ended.
func (b *batcher) take() (batch, dropped []*op) {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch, size := make([]*op, 0, min(len(b.finishing)+len(b.beginning), b.bound)), 0
	clear(b.parts)
	upTo := func(bound int) func(*op) bool {
		return func(o *op) bool {
			if o.ctx.Err() != nil {
				dropped = append(dropped, o)
				return true
			}
			if len(batch) >= bound || size >= maxBytes {
				return false
			}
			if _, again := b.parts[o.part]; again && o.kind != listOp {
				return false
			}
			if r := cmp.Or(o.reservation, b.session.mirror.held[o.part]); r != nil {
				size += len(r.effects)
			}
			b.parts[o.part], batch = struct{}{}, append(batch, o)
			return true
		}
	}
	b.finishing = slices.DeleteFunc(b.finishing, upTo(b.bound))
	b.beginning = slices.DeleteFunc(b.beginning, upTo(min(b.bound, len(batch)+b.bound/2)))
	return batch, dropped
}

// send answers every op of a batch. If one part's statement hangs, the rest are sent again without it.
// It returns how long the server worked on the batch, if that was slow.
func send(ctx context.Context, s *session, batch []*op) (worked time.Duration) {
	for len(batch) > 0 {
		var err error
		worked, err = s.run(ctx, batch)
		slow, blamed := errors.AsType[*slowPartError](err)
		blamed = blamed && slices.ContainsFunc(batch, func(o *op) bool { return o.part == slow.part })
		batch = slices.DeleteFunc(batch, func(o *op) bool {
			switch {
			case blamed && o.part != slow.part:
				return false
			case err != nil:
				o.done(err)
			default:
				o.done(o.result())
			}
			return true
		})
	}
	return worked
}

func (b *batcher) close() {
	b.mu.Lock()
	unsent := slices.Concat(b.finishing, b.beginning)
	b.finishing, b.beginning, b.closed = nil, nil, true
	b.changed.Broadcast()
	b.mu.Unlock()
	for _, o := range unsent {
		o.done(errClosed)
	}
	b.stop()
	b.sender.Wait()
}

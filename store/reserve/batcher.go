package reserve

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
)

const (
	// Services are divided into this many shards, each with a lock in the database. Replicas must agree on it.
	shardCount = 8

	// A batch costs the server as much as about twenty ops, so one session is best until it is the bottleneck.
	// A second then takes some of the shards, if a batch would have more than splitAbove ops, but never for fewer
	// than worthASession.
	sessionCount  = 2
	splitAbove    = 128
	worthASession = 32

	// These bound a batch, so that it takes far less than its time limit. On a slow server the bound on ops falls,
	// as far as leastOps, to what it can do in slowBatch. Outcomes would otherwise wait too long behind new parts.
	maxOps    = 1024
	leastOps  = 32
	slowBatch = batchLimit / 4
	maxBytes  = 1 << 20
)

func shardOf(service string) int { return int(crc32.ChecksumIEEE([]byte(service)) % shardCount) }

var errClosed = errors.New("reserve: the store is closed")

// A batcher sends each batch with all the ops that came while the last was under way. So a quiet store adds no
// wait, and a busy one does less work for each op. Its queues are bounded by the participant's limit on parts in progress.
type batcher struct {
	janitor *janitor
	stop    context.CancelFunc
	senders sync.WaitGroup

	mu      sync.Mutex
	changed sync.Cond // a sender may have work
	// Ops that finish what has begun go before those that begin more, so an overloaded server still releases what it holds.
	// They can overtake only a prepare that has been given up, or one that Recover is free to veto.
	finishing, beginning []*op
	shards               [shardCount]shard
	sending              int                          // batches under way
	bound                int                          // on the ops in a batch
	parts                map[keelwright.Part]struct{} // in the latest batch
	closed               bool
}

// A shard is in at most one batch at a time.
type shard struct {
	waiting int // ops
	busy    bool
}

func startBatcher(config *pgx.ConnConfig, p *program, j *janitor) *batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{janitor: j, stop: stop, bound: maxOps, parts: map[keelwright.Part]struct{}{}}
	b.changed.L = &b.mu
	for range sessionCount {
		b.senders.Go(func() { b.run(ctx, newSession(config, p, batchLimit)) })
	}
	return b
}

// start queues an op. If its context ends before it is sent, it is dropped.
func (b *batcher) start(o *op) {
	o.shard = shardOf(o.part.Service)
	b.mu.Lock()
	if b.closed {
		b.mu.Unlock()
		o.done(errClosed)
		return
	}
	if o.kind == commitOp || o.kind == abortOp || o.kind == recoverOp {
		b.finishing = append(b.finishing, o)
	} else {
		b.beginning = append(b.beginning, o)
	}
	if b.shards[o.shard].waiting++; b.ready() {
		b.changed.Signal()
	}
	b.mu.Unlock()
}

// ready reports whether another batch should begin.
func (b *batcher) ready() bool {
	waiting := 0
	for _, s := range b.shards {
		if !s.busy {
			waiting += s.waiting
		}
	}
	return b.sending == 0 && waiting > 0 || waiting >= worthASession
}

func (b *batcher) run(ctx context.Context, s *session) {
	defer s.close()
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.closed {
		if !b.ready() {
			b.changed.Wait()
			continue
		}
		taken := b.pickShards()
		batch, dropped := b.take(taken)
		if b.sending++; b.ready() {
			b.changed.Signal()
		}
		b.mu.Unlock()
		for _, o := range dropped {
			o.done(o.ctx.Err())
		}
		size := len(batch)
		b.janitor.noteWrites(size)
		worked := send(ctx, s, batch)
		b.mu.Lock()
		b.sending--
		for i := range b.shards {
			b.shards[i].busy = b.shards[i].busy && !taken[i]
		}
		if worked > slowBatch {
			b.bound = max(min(b.bound, int(float64(size)*float64(slowBatch)/float64(worked))), leastOps)
		} else if size >= b.bound/2 {
			b.bound = min(b.bound+b.bound/4, maxOps)
		}
	}
}

// pickShards marks the shards of the next batch as busy, beginning with the one whose op is first in line.
func (b *batcher) pickShards() (taken [shardCount]bool) {
	spare, waiting := b.sending+1 < sessionCount, 0
	for _, queue := range [][]*op{b.finishing, b.beginning} {
		for _, o := range queue {
			if s := &b.shards[o.shard]; !s.busy && (!spare || waiting == 0 || waiting+s.waiting <= splitAbove) {
				taken[o.shard], s.busy, waiting = true, true, waiting+s.waiting
			}
		}
	}
	return taken
}

// take makes a batch of the oldest ops of some shards, with only one for a part. A prepare costs the server more than an
// outcome, so ops that begin work may fill only half of the bound. It also removes the ops whose contexts have ended.
func (b *batcher) take(shards [shardCount]bool) (batch, dropped []*op) {
	batch, size := make([]*op, 0, min(len(b.finishing)+len(b.beginning), b.bound)), 0
	clear(b.parts)
	upTo := func(bound int) func(*op) bool {
		return func(o *op) bool {
			if !shards[o.shard] {
				return false
			}
			if o.ctx.Err() != nil {
				dropped = append(dropped, o)
			} else if _, again := b.parts[o.part]; again || len(batch) >= bound || size >= maxBytes {
				return false
			} else {
				b.parts[o.part], batch, size = struct{}{}, append(batch, o), size+len(o.effects)
			}
			b.shards[o.shard].waiting--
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
	b.senders.Wait()
}

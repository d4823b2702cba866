package reserve

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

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

	// These bound a batch, so that it takes far less than its time limit. On a server that is too slow for that, the
	// bound on ops falls as far as leastOps. Otherwise the same batch would run out of time again and again.
	maxOps   = 1024
	leastOps = 16
	maxBytes = 1 << 20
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
	changed sync.Cond                    // a sender may have work
	shards  []*shard                     // by number
	turns   []*shard                     // the same, beginning with the one that was sent longest ago
	sending int                          // batches under way
	parts   map[keelwright.Part]struct{} // in the latest batch
	bound   int                          // on the ops in a batch
	closed  bool
}

// A shard is in at most one batch at a time. Ops that finish what has begun go before those that begin more, so an
// overloaded server still releases what it holds. It is safe for them to overtake a prepare: see [keelwright.Store].
type shard struct {
	finishing, beginning []*op
	busy                 bool
}

func startBatcher(config *pgx.ConnConfig, p *program, j *janitor) *batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{janitor: j, stop: stop, bound: maxOps, parts: map[keelwright.Part]struct{}{}}
	b.changed.L = &b.mu
	for range shardCount {
		b.shards = append(b.shards, &shard{})
	}
	b.turns = slices.Clone(b.shards)
	for range sessionCount {
		b.senders.Go(func() { b.run(ctx, newSession(config, p, batchLimit)) })
	}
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
	s := b.shards[shardOf(o.part.Service)]
	if o.kind == commitOp || o.kind == abortOp || o.kind == recoverOp {
		s.finishing = append(s.finishing, o)
	} else {
		s.beginning = append(s.beginning, o)
	}
	if b.ready() {
		b.changed.Signal()
	}
	b.mu.Unlock()
}

// ready reports whether another batch should begin.
func (b *batcher) ready() bool {
	waiting := 0
	for _, s := range b.shards {
		if !s.busy {
			waiting += s.waiting()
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
		batch, taken := b.next()
		if b.sending++; b.ready() {
			b.changed.Signal()
		}
		b.mu.Unlock()
		b.janitor.noteWrites(len(batch))
		size := len(batch)
		late := send(ctx, s, batch)
		b.mu.Lock()
		if late {
			b.bound = max(min(b.bound, size)/4, leastOps)
		} else if size >= b.bound {
			b.bound = min(b.bound+b.bound/4, maxOps)
		}
		b.sending--
		for _, s := range taken {
			s.busy = false
		}
	}
}

// next takes a batch from the shards that are free.
func (b *batcher) next() (batch []*op, taken []*shard) {
	spare, waiting := b.sending+1 < sessionCount, 0
	b.turns = slices.DeleteFunc(b.turns, func(s *shard) bool {
		if s.busy || s.waiting() == 0 || waiting >= b.bound || spare && waiting > 0 && waiting+s.waiting() > splitAbove {
			return false
		}
		taken, waiting, s.busy = append(taken, s), waiting+s.waiting(), true
		return true
	})
	b.turns = append(b.turns, taken...)

	// A batch has only one op for a part.
	size := 0
	batch = make([]*op, 0, min(waiting, b.bound))
	clear(b.parts)
	take := func(o *op) bool {
		if _, again := b.parts[o.part]; again || len(batch) == b.bound || size >= maxBytes {
			return false
		}
		b.parts[o.part], batch, size = struct{}{}, append(batch, o), size+len(o.effects)
		return true
	}
	for _, s := range taken {
		s.finishing = slices.DeleteFunc(s.finishing, take)
	}
	for _, s := range taken {
		s.beginning = slices.DeleteFunc(s.beginning, take)
	}
	return batch, taken
}

func (s *shard) waiting() int { return len(s.finishing) + len(s.beginning) }

// send answers every op of a batch. If one part's statement runs out of time, the rest are sent again without it.
// It reports whether the batch ran out of time.
func send(ctx context.Context, s *session, batch []*op) (late bool) {
	batch = slices.DeleteFunc(batch, func(o *op) bool {
		err := o.ctx.Err()
		if err != nil {
			o.done(err)
		}
		return err != nil
	})
	for len(batch) > 0 {
		err := s.run(ctx, batch)
		late = late || ranOutOfTime(err)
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
	return late
}

func (b *batcher) close() {
	b.mu.Lock()
	var unsent []*op
	for _, s := range b.shards {
		unsent, s.finishing, s.beginning = slices.Concat(unsent, s.finishing, s.beginning), nil, nil
	}
	b.closed = true
	b.changed.Broadcast()
	b.mu.Unlock()
	for _, o := range unsent {
		o.done(errClosed)
	}
	b.stop()
	b.senders.Wait()
}

package reserve

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
)

// These bound a batch, so that it takes far less than its time limit.
const (
	maxBatchOps   = 1024
	maxBatchBytes = 1 << 20
)

var errClosed = errors.New("reserve: the store is closed")

type opKind uint8

const (
	prepareOp opKind = iota
	commitOp
	abortOp
	recoverOp
	lookOp
	listOp   // these last two
	forgetOp // have no part
)

// An op is one call of the store, waiting for its answer.
type op struct {
	kind            opKind
	part            keelwright.Part
	roster, effects []byte
	raise           keelwright.Register
	floors          []keelwright.Epoch

	abandoned bool // the caller has stopped waiting; guarded by the batcher's mutex
	done      chan struct{}
	answer    answer
	err       error
}

// A batcher sends one batch at a time, each with all the calls that came while the last was under way. So a
// quiet store adds no wait, and a busy one does less work for each call. Its queue is bounded by the callers,
// who each wait for their answer.
type batcher struct {
	session *session
	janitor *janitor
	stop    context.CancelFunc
	stopped chan struct{}
	wake    chan struct{}

	mu    sync.Mutex
	queue []*op
}

func startBatcher(config *pgx.ConnConfig, p *program, j *janitor) *batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{session: newSession(config, p), janitor: j, stop: stop, stopped: make(chan struct{}), wake: make(chan struct{}, 1)}
	go b.run(ctx)
	return b
}

// do waits for an op's answer. If the context ends first, the op may or may not take effect, but it
// is sent before any later op for its part.
func (b *batcher) do(ctx context.Context, o *op) (answer, error) {
	o.done = make(chan struct{})
	b.mu.Lock()
	b.queue = append(b.queue, o)
	b.mu.Unlock()
	select {
	case b.wake <- struct{}{}:
	default:
	}
	select {
	case <-o.done:
		return o.answer, o.err
	case <-b.stopped:
		return answer{}, errClosed
	case <-ctx.Done():
		b.mu.Lock()
		defer b.mu.Unlock()
		o.abandoned = true
		return answer{}, ctx.Err()
	}
}

func (b *batcher) run(ctx context.Context) {
	defer close(b.stopped)
	defer b.session.close()
	for ctx.Err() == nil {
		batch := b.next()
		if len(batch) == 0 {
			select {
			case <-b.wake:
			case <-ctx.Done():
			}
			continue
		}
		b.janitor.noteWrites(len(batch))
		b.send(ctx, batch)
	}
}

// next takes the oldest ops from the queue, and only the first for each part.
func (b *batcher) next() (batch []*op) {
	b.mu.Lock()
	defer b.mu.Unlock()
	size, taken := 0, make(map[keelwright.Part]bool, min(len(b.queue), maxBatchOps))
	b.queue = slices.DeleteFunc(b.queue, func(o *op) bool {
		if o.abandoned {
			return true
		}
		if len(batch) == maxBatchOps || size >= maxBatchBytes || o.kind < listOp && taken[o.part] {
			return false
		}
		taken[o.part], batch, size = true, append(batch, o), size+len(o.effects)
		return true
	})
	return batch
}

// send answers every op of a batch. If one part's statement runs out of time, the rest are sent again without it.
func (b *batcher) send(ctx context.Context, batch []*op) {
	for len(batch) > 0 {
		err := b.session.run(ctx, batch)
		slow, blamed := errors.AsType[*slowPartError](err)
		blamed = blamed && slices.ContainsFunc(batch, func(o *op) bool { return o.part == slow.part })
		batch = slices.DeleteFunc(batch, func(o *op) bool {
			if blamed && o.part != slow.part {
				return false
			}
			if o.err = err; err != nil {
				o.answer = answer{}
			}
			close(o.done)
			return true
		})
	}
}

func (b *batcher) close() {
	b.stop()
	<-b.stopped
}

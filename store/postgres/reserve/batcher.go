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

	// A batch costs the server about as much as enoughCompany further ops do. See journal/postgres-background.md.
	enoughCompany      = 16
	longestCompanyWait = 4 * time.Millisecond
)

var (
	errClosed = errors.New("reserve: the store is closed")
	errBehind = errors.New("reserve: the server is too slow to take this part in time, so look for a long transaction or a shortage of CPU")
)

// A batcher sends each batch with all the ops that came while the last was under way. So a quiet store adds no
// wait to a vote, and a busy one does less work for each op. Its queues are bounded by the participant's limit on parts in progress.
type batcher struct {
	janitor *janitor
	stop    context.CancelFunc
	sender  sync.WaitGroup

	// Only the sender uses these.
	session *session
	bound   int                          // on the ops in a batch
	parts   map[keelwright.Part]struct{} // in the latest batch

	// beginBound is a bound on the ops that begin work, which can fall to one. A part is tried before its vote, so its outcome
	// costs no more than its prepare did. The store thus holds only what it can soon finish, however slow a row has become.
	beginBound int

	// finishBound is another bound, on the ops that finish. It falls to one when outcomes run out of time, and doubles after each quick batch.
	finishBound int
	laggards    laggards

	mu      sync.Mutex
	changed sync.Cond // the sender may have work
	// Ops that finish what has begun go before those that begin more, so an overloaded server still releases what it holds.
	// They can overtake only a prepare that has been given up, or one that Recover is free to veto.
	finishing, beginning []*op
	lagging              []*op // the outcomes of laggards
	closed               bool
}

func startBatcher(config *pgx.ConnConfig, p *program, j *janitor) *batcher {
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{janitor: j, stop: stop, session: newSession(config, p), bound: maxOps, beginBound: maxOps / 2, finishBound: maxOps, parts: map[keelwright.Part]struct{}{}}
	b.changed.L = &b.mu
	b.sender.Go(func() { b.run(ctx) })
	return b
}

// start queues an op. If its context ends before it is sent, it is dropped.
func (b *batcher) start(o *op) {
	o.queued = time.Now()
	b.mu.Lock()
	if b.closed {
		b.mu.Unlock()
		o.done(errClosed)
		return
	}
	if o.finishes() {
		b.finishing = append(b.finishing, o)
	} else {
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
			o.done(cmp.Or(o.ctx.Err(), errBehind))
		}
		if len(batch) > 0 {
			b.janitor.noteWrites(len(batch))
			b.send(ctx, batch)
		}
		b.sendLaggard(ctx)
	}
}

// wait returns true once an op is queued, or false once the batcher is closed.
func (b *batcher) wait() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.closed && len(b.finishing)+len(b.beginning)+len(b.lagging) == 0 {
		b.changed.Wait()
	}
	if rest := b.companyWait(); rest > 0 {
		defer time.AfterFunc(rest, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.changed.Signal()
		}).Stop()
		for !b.closed && b.companyWait() > 0 {
			b.changed.Wait()
		}
	}
	return !b.closed
}

// companyWait is how much longer a batch of nothing but commits waits for others to share its cost. It does so only while
// another part is held, whose outcome is then on its way. Any other op ends the wait, and so overtakes no commit.
func (b *batcher) companyWait() time.Duration {
	n := len(b.finishing)
	if n == 0 || n >= min(len(b.session.mirror.held), enoughCompany) || len(b.beginning)+len(b.lagging) > 0 ||
		slices.ContainsFunc(b.finishing, func(o *op) bool { return o.kind != commitOp }) {
		return 0
	}
	return longestCompanyWait - time.Since(b.finishing[0].queued)
}

// take makes a batch of the oldest ops, with only one for a part. A prepare costs the server more than an
// outcome, so ops that begin work may fill only half of the bound. It also removes the ops whose contexts have ended.
// And while the server is slow it removes prepares that have waited long, which would leave their outcomes too little time.
func (b *batcher) take() (batch, dropped []*op) {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch, size := make([]*op, 0, min(len(b.finishing)+len(b.beginning), b.bound)), 0
	clear(b.parts)
	var tooOld time.Time
	if b.beginBound < leastOps/2 {
		tooOld = time.Now().Add(-batchLimit)
	} else if b.beginBound < maxOps/2 {
		tooOld = time.Now().Add(-2 * batchLimit)
	}
	upTo := func(bound int) func(*op) bool {
		return func(o *op) bool {
			if o.ctx.Err() != nil || (o.kind == prepareOp || o.kind == prepareWorkOp) && o.queued.Before(tooOld) {
				dropped = append(dropped, o)
				return true
			}
			if o.isOutcome() && b.laggards.has(o.part) {
				b.lagging = append(b.lagging, o)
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
	b.finishing = slices.DeleteFunc(b.finishing, upTo(min(b.bound, b.finishBound)))
	// New parts must not use up the time of outcomes that are short of it.
	if len(batch) >= b.finishBound && len(b.finishing) > 0 || slices.ContainsFunc(batch, func(o *op) bool { return o.late }) {
		return batch, dropped
	}
	b.beginning = slices.DeleteFunc(b.beginning, upTo(min(b.bound, len(batch)+min(b.beginBound, b.bound/2))))
	return batch, dropped
}

// send answers the ops of a batch, and sizes the next. If the batch runs out of time, the ops that may be blameless go back in their queues.
func (b *batcher) send(ctx context.Context, batch []*op) {
	worked, err := b.session.run(ctx, batch, batchLimit)
	if size := len(batch); worked > slowBatch {
		b.bound = max(min(b.bound, int(float64(size)*float64(slowBatch)/float64(worked))), leastOps)
	} else if size >= b.bound/2 {
		b.bound = min(b.bound+b.bound/4, maxOps)
	}

	b.sizeBeginnings(batch, worked, err)

	again := func(*op) bool { return false }
	switch culprit := blame(batch, err); {
	case culprit != nil && culprit.isOutcome():
		b.laggards.add(culprit.part, b.session.mirror)
		b.finishBound, again = 1, func(*op) bool { return true }
	case culprit != nil:
		again = func(o *op) bool { return o != culprit }
	case errors.Is(err, errSlowOutcomes) && len(batch) > 1:
		b.finishBound, again = 1, func(*op) bool { return true }
	case errors.Is(err, errOutOfTime): // the new parts may have taken it, so the rest get one try without them
		again = func(o *op) bool { return o.finishes() && !o.late && !batch[len(batch)-1].finishes() }
	case err == nil && worked == 0:
		b.finishBound = min(2*b.finishBound, maxOps)
	}
	var unanswered []*op
	for _, o := range batch {
		if again(o) {
			o.late, unanswered = o.finishes() && !errors.As(err, new(*slowPartError)), append(unanswered, o)
		} else {
			o.conclude(err)
		}
	}
	b.putBack(unanswered)
}

// sizeBeginnings takes the bound on new parts below half of leastOps, if even so few are too slow.
func (b *batcher) sizeBeginnings(batch []*op, worked time.Duration, err error) {
	begun := 0
	for _, o := range batch {
		if !o.finishes() {
			begun++
		}
	}
	switch {
	case begun > 0 && worked > slowBatch:
		b.beginBound = max(int(float64(begun)*float64(slowBatch)/float64(worked)), 1)
	case begun > 0 && err == nil:
		b.beginBound = min(b.beginBound+b.beginBound/4+1, maxOps/2)
	}
}

// blame returns the op that made a batch run out of time, if that is known.
func blame(batch []*op, err error) *op {
	if slow, ok := errors.AsType[*slowPartError](err); ok {
		if i := slices.IndexFunc(batch, func(o *op) bool { return o.part == slow.part }); i >= 0 {
			return batch[i]
		}
	}
	if errors.Is(err, errSlowOutcomes) && len(batch) == 1 {
		return batch[0]
	}
	return nil
}

// putBack returns the ops of a batch to the fronts of their queues.
func (b *batcher) putBack(ops []*op) {
	if len(ops) == 0 {
		return
	}
	finishing := len(ops) // they come first in a batch
	if i := slices.IndexFunc(ops, func(o *op) bool { return !o.finishes() }); i >= 0 {
		finishing = i
	}
	b.mu.Lock()
	closed := b.closed
	if !closed {
		b.finishing, b.beginning = slices.Concat(ops[:finishing], b.finishing), slices.Concat(ops[finishing:], b.beginning)
	}
	b.mu.Unlock()
	if closed {
		for _, o := range ops {
			o.done(errClosed)
		}
	}
}

// sendLaggard tries the first outcome that is waiting to go alone, if there is one.
func (b *batcher) sendLaggard(ctx context.Context) {
	b.mu.Lock()
	if len(b.lagging) == 0 {
		b.mu.Unlock()
		return
	}
	o := b.lagging[0]
	b.lagging = b.lagging[1:]
	b.mu.Unlock()

	err := o.ctx.Err()
	if err == nil {
		err = b.laggards.try(ctx, b.session, o)
	}
	o.conclude(err)
}

func (b *batcher) close() {
	b.mu.Lock()
	unsent := slices.Concat(b.finishing, b.beginning, b.lagging)
	b.finishing, b.beginning, b.lagging, b.closed = nil, nil, nil, true
	b.changed.Broadcast()
	b.mu.Unlock()
	for _, o := range unsent {
		o.done(errClosed)
	}
	b.stop()
	b.sender.Wait()
	b.laggards.rehearsing.Wait()
}

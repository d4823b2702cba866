package outbox

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// maxBatches bounds all that is being sent at once. Each topic may have one batch of new events under way, and one of retries.
const maxBatches = 16

// A sender publishes each line's events one after another, and has no line wait for another.
// Only the relay's own goroutine calls its methods.
type sender struct {
	publish  Publisher
	running  sync.WaitGroup
	finished chan *queue // has room for all that are under way
	anySent  atomic.Bool // by those
	progress progress

	busy    map[line]bool
	failed  map[line][2]string // the topic and the key of each
	loads   map[lane]load
	total   load
	retryAt time.Time
}

// A queue is some events of one line that are being sent.
type queue struct {
	lane
	rows []*row
	sent int
	err  error
}

type lane struct {
	topic   string
	isRetry bool
}

type load struct{ events, bytes int }

func (l load) isBelow(batches int) bool {
	return l.events < batches*batchSize && l.bytes < batches*batchBytes
}

func newSender(publish Publisher) *sender {
	return &sender{publish: publish, finished: make(chan *queue, (maxBatches+2)*batchSize),
		busy: map[line]bool{}, failed: map[line][2]string{}, loads: map[lane]load{}}
}

// chooser returns a function that is shown events in order, and picks a batch of those after some number.
// Once it has passed an event over, it takes no later one of that line. A retry has only a line's first.
func (s *sender) chooser(isRetry bool, after int64) func(*row) bool {
	closed, taken := map[line]bool{}, map[string]int{}
	return func(e *row) bool {
		if _, failed := s.failed[e.line]; closed[e.line] || s.busy[e.line] || failed != isRetry {
			return false
		}
		l := s.loads[lane{e.Topic, isRetry}]
		if l.events += taken[e.Topic]; !l.isBelow(1) || !s.total.isBelow(maxBatches) {
			return false
		}
		if isRetry {
			closed[e.line] = true
		}
		if e.seq > after {
			taken[e.Topic]++
		}
		return e.seq > after
	}
}

// start begins to send a batch, and returns a channel that is closed after it, or nil if it is empty.
func (s *sender) start(ctx context.Context, batch []*row, isRetry bool) <-chan struct{} {
	if len(batch) == 0 {
		return nil
	}
	lines := map[line][]*row{}
	for _, e := range batch {
		lines[e.line] = append(lines[e.line], e)
	}
	var queues sync.WaitGroup
	for line, rows := range lines {
		q := &queue{lane: lane{rows[0].Topic, isRetry}, rows: rows}
		s.busy[line] = true
		s.weigh(q, 1)
		queues.Go(func() { s.send(ctx, q) })
	}
	done := make(chan struct{})
	s.running.Go(func() {
		queues.Wait()
		close(done)
	})
	return done
}

// send has a goroutine of its own. It stops at the first event that fails.
func (s *sender) send(ctx context.Context, q *queue) {
	for _, e := range q.rows {
		s.progress.expect(q.isRetry)
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		err := s.publish(ctx, e.Event)
		if cancel(); err != nil {
			q.err = fmt.Errorf("publishing event %s to %s: %w", e.ID, e.Topic, err)
			break
		}
		q.sent++
		s.progress.note()
	}
	if s.finished <- q; q.sent > 0 {
		s.anySent.Store(true)
	}
}

func (s *sender) hasSent() bool { return s.anySent.Load() }

// collect frees the lines that have finished, and returns the events that the broker has stored.
func (s *sender) collect(ctx context.Context) (sent []*row) {
	s.anySent.Store(false)
	var failure error
	for range len(s.finished) {
		q := <-s.finished
		line := q.rows[0].line
		delete(s.busy, line)
		s.weigh(q, -1)
		sent = append(sent, q.rows[:q.sent]...)
		if q.err != nil {
			if len(s.failed) == 0 {
				s.retryAt = time.Now().Add(retryPause)
			}
			s.failed[line], failure = [2]string{q.topic, q.rows[0].Key}, q.err
		} else if q.isRetry { // the others may now succeed too
			delete(s.failed, line)
			s.retryAt = time.Time{}
		}
	}
	if failure != nil && ctx.Err() == nil {
		slog.WarnContext(ctx, "the outbox could not publish some events; they are kept, and will be tried again", "err", failure)
	}
	return sent
}

// weigh adds a queue to what is under way, or with a sign of -1 takes it away.
func (s *sender) weigh(q *queue, sign int) {
	l := s.loads[q.lane]
	for _, e := range q.rows {
		for _, sum := range []*load{&l, &s.total} {
			sum.events, sum.bytes = sum.events+sign, sum.bytes+sign*len(e.Payload)
		}
	}
	if s.loads[q.lane] = l; l.events == 0 {
		delete(s.loads, q.lane)
	}
}

// progress tells when a relay has tried for so long with no success at all that another should have a turn.
type progress struct {
	mu  sync.Mutex
	due time.Time
}

// expect is patient with a retry, whose event is likelier to be at fault than the relay.
func (p *progress) expect(isRetry bool) {
	due := time.Now().Add(leaseLength)
	if isRetry {
		due = time.Now().Add(callLimit)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due.IsZero() || due.Before(p.due) {
		p.due = due
	}
}

func (p *progress) note() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = time.Time{}
}

// isOverdue reports that once.
func (p *progress) isOverdue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due.IsZero() || time.Now().Before(p.due) {
		return false
	}
	p.due = time.Time{}
	return true
}

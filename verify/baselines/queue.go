package baselines

import (
	"context"
	"iter"
	"sync"
)

// A signal wakes a goroutine that then takes all the work there is.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-s:
		return true
	}
}

// A queue gathers work that is done in batches. Its users bound it, by what they have in flight.
type queue[T any] struct {
	filled signal
	mu     sync.Mutex
	items  []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{filled: newSignal()} }

func (q *queue[T]) add(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, item)
	q.filled.raise()
}

// addLazily adds an item that is not worth a batch of its own, unless limit others are waiting.
func (q *queue[T]) addLazily(item T, limit int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) < limit {
		q.items = append(q.items, item)
	}
}

// batches yields whatever has gathered, up to limit at a time, until ctx ends.
func (q *queue[T]) batches(ctx context.Context, limit int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for q.filled.wait(ctx) {
			q.mu.Lock()
			n := min(len(q.items), limit)
			batch := q.items[:n:n]
			if q.items = q.items[n:]; len(q.items) > 0 {
				q.filled.raise()
			}
			q.mu.Unlock()
			if n > 0 && !yield(batch) {
				return
			}
		}
	}
}

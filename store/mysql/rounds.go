package mysql

import (
	"context"
	"slices"
	"sync"
)

// rounds lets callers share one answer from the server, which is sought after they have all asked. One round runs at a time. So the
// busier the server is, the more callers share each, and an idle one answers at once.
type rounds[Q, A any] struct {
	answer func([]Q) (A, error)
	pace   *pace // nil if each round begins as soon as it can

	mu      sync.Mutex
	next    *round[Q, A]
	running bool
	asked   uint64
}

type round[Q, A any] struct {
	questions []numbered[Q]
	done      chan struct{}
	answer    A
	err       error
}

// A question's address would not tell it from the others, since all empty values may have the same one.
type numbered[Q any] struct {
	number   uint64
	question Q
}

// ask withdraws its question if the context ends first, so no more are queued than there are callers. A round that has begun goes on.
func (r *rounds[Q, A]) ask(ctx context.Context, question Q) (answer A, _ error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round[Q, A]{done: make(chan struct{})}
	}
	r.asked++
	ours, number := r.next, r.asked
	if ours.questions = append(ours.questions, numbered[Q]{number, question}); !r.running {
		r.running = true
		go r.run()
	} else if r.pace != nil {
		r.pace.noteCaller(len(ours.questions))
	}
	r.mu.Unlock()
	select {
	case <-ours.done:
		return ours.answer, ours.err
	case <-ctx.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		ours.questions = slices.DeleteFunc(ours.questions, func(q numbered[Q]) bool { return q.number == number })
		return answer, ctx.Err()
	}
}

func (r *rounds[Q, A]) run() {
	for now, questions := r.take(); questions != nil; now, questions = r.take() {
		now.answer, now.err = r.answer(questions)
		close(now.done)
	}
}

func (r *rounds[Q, A]) take() (now *round[Q, A], questions []Q) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next != nil && r.pace != nil {
		r.pace.gather(&r.mu, func() int { return len(r.next.questions) })
	}
	if now, r.next = r.next, nil; now != nil {
		for _, q := range now.questions {
			questions = append(questions, q.question)
		}
	}
	r.running = questions != nil
	return now, questions
}

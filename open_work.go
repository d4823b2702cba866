package keelwright

import (
	"context"
	"sync"
)

// An openWork holds a store's [Work] until it is prepared or discarded. The lease may run out at any
// moment, even while the store is beginning the work, so this sees to it that exactly one of those happens.
type openWork struct {
	ctx    context.Context // ends when the work does
	cancel context.CancelFunc

	turn  sync.Mutex // held by whoever is calling the store
	begun sync.Once
	err   error // of Begin

	mu    sync.Mutex
	work  Work
	ended bool
}

func newOpenWork() *openWork {
	w := new(openWork)
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

// begin returns the store's work, which the first caller begins.
func (w *openWork) begin(ctx context.Context, store WorkStore, service string, info WorkInfo) (Work, error) {
	w.begun.Do(func() {
		w.err = ErrWorkEnded // in case Begin panics
		work, err := store.Begin(ctx, service, info)
		if w.err = err; err != nil {
			return
		}
		w.mu.Lock()
		late := w.ended
		if !late {
			w.work = work
		}
		w.mu.Unlock()
		if late {
			work.Discard()
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && w.ended {
		return nil, ErrWorkEnded
	}
	return w.work, w.err
}

// take ends the work, and returns the store's unless somebody else has taken it.
func (w *openWork) take() (work Work) {
	w.mu.Lock()
	work, w.work, w.ended = w.work, nil, true
	w.mu.Unlock()
	w.cancel()
	return work
}

func (w *openWork) discard() {
	if work := w.take(); work != nil {
		work.Discard()
	}
}

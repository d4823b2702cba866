package embedded

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright"
)

var (
	errNoHandler = errors.New("embedded: the store was opened without a handler")
	errAnswered  = errors.New("embedded: the part has been prepared before")
)

// A work is a [Tx] that outlives its handlers. It is only in memory until it is prepared.
type work Tx

// Begin implements [keelwright.WorkStore].
func (db *DB) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if err := errors.Join(db.err(), db.awaitRoom(ctx)); err != nil {
		return nil, err
	}
	return &work{db: db, change: &change{part: keelwright.Part{Service: service}, priority: info.Priority, keyRetention: info.KeyRetention}}, nil
}

// use lets f call the methods of the Tx.
func (w *work) use(ctx context.Context, f func(*Tx) error) (err error) {
	w.db.mu.Lock()
	w.ctx = ctx
	over := w.evicted
	w.db.mu.Unlock()
	defer func() {
		w.db.mu.Lock()
		defer w.db.mu.Unlock()
		if w.ctx = nil; w.evicted {
			err = keelwright.ErrWorkEnded
		}
	}()
	if over {
		return keelwright.ErrWorkEnded
	}
	return f((*Tx)(w))
}

// Call implements [keelwright.Work].
func (w *work) Call(ctx context.Context, req keelwright.Request) error {
	if w.db.handler == nil {
		return errNoHandler
	}
	return w.use(ctx, func(tx *Tx) error { return w.db.handler(ctx, tx, req) })
}

// Prepare implements [keelwright.Work].
func (w *work) Prepare(_ context.Context, req keelwright.Request) error {
	tx, db := (*Tx)(w), w.db
	db.mu.Lock()
	defer db.mu.Unlock()
	answered, err := db.answered(req.Part)
	switch {
	case err != nil:
	case answered:
		err = errAnswered
	case tx.evicted:
		err = keelwright.ErrWorkEnded
	case req.Service != tx.part.Service:
		err = fmt.Errorf("embedded: work of service %q cannot be a part of %q", tx.part.Service, req.Service)
	default:
		tx.part = req.Part
		err = tx.encodeRecord(recordPrepare, req.Roster)
	}
	if err != nil {
		tx.evict()
		return err
	}
	db.append(tx.record)
	db.held.Set(req.Part, tx)
	return nil
}

// Discard implements [keelwright.Work].
func (w *work) Discard() {
	w.db.mu.Lock()
	defer w.db.mu.Unlock()
	if w.record == nil {
		(*Tx)(w).evict()
	}
}

// evict makes the Tx fail from now on. It releases its locks, or has a method that is running do so.
func (tx *Tx) evict() {
	if tx.evicted = true; !tx.inCall {
		tx.release()
	}
}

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
	db.mu.Lock()
	defer db.mu.Unlock()
	tx := db.txs.New(Tx{db: db, change: db.changes.Get()})
	tx.part.Service, tx.priority, tx.keyRetention = service, info.Priority, info.KeyRetention
	return (*work)(tx), nil
}

// isPrepared is called under db.mu. From then on the work must not touch its change, which a later part may be using.
func (w *work) isPrepared() bool { return w.change == nil || w.record != nil }

// use lets f call the methods of the Tx.
func (w *work) use(ctx context.Context, f func(*Tx) error) (err error) {
	w.db.mu.Lock()
	over := w.evicted || w.isPrepared()
	if !over {
		w.ctx = ctx
	}
	if w.db.mu.Unlock(); over {
		return keelwright.ErrWorkEnded
	}
	defer func() {
		w.db.mu.Lock()
		defer w.db.mu.Unlock()
		if w.ctx = nil; w.evicted {
			err = keelwright.ErrWorkEnded
		}
	}()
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
	case w.isPrepared():
		return errAnswered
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
	tx.reusable = tx.ctx == nil && !tx.inCall
	return nil
}

// Discard implements [keelwright.Work].
func (w *work) Discard() {
	w.db.mu.Lock()
	defer w.db.mu.Unlock()
	if !w.isPrepared() {
		(*Tx)(w).evict()
	}
}

// evict makes the Tx fail from now on. It releases its locks, or has a method that is running do so.
func (tx *Tx) evict() {
	if tx.evicted = true; !tx.inCall {
		tx.release()
	}
}

//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
)

// whole returns the watched store with the optional interfaces that the real one has. The driver for
// joined calls must find the store's own work, which then cannot be watched.
func (w *watched) whole(joined bool) keelwright.Store {
	works, ok := w.Store.(keelwright.WorkStore)
	if !ok {
		return w
	}
	if async, ok := works.(keelwright.AsyncStore); ok {
		return watchedAsync{watchedWorks{w, works, joined}, async}
	}
	return watchedWorks{w, works, joined}
}

type watchedWorks struct {
	*watched
	works  keelwright.WorkStore
	joined bool
}

func (w watchedWorks) ExpireClaims(ctx context.Context, retention time.Duration) error {
	return w.works.ExpireClaims(ctx, retention)
}

func (w watchedWorks) UseTicket(ctx context.Context, key [32]byte) (bool, error) {
	works := w.works
	if sql, ok := works.(sqlStore); ok {
		works = sql.WorkStore
	}
	return works.(ticket.Ledger).UseTicket(ctx, key)
}

func (w watchedWorks) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := w.works.Begin(ctx, service, info)
	if err != nil || w.joined {
		return work, err
	}
	name := fmt.Sprintf("%016x", rand.Uint64())
	w.record.add(event{Kind: opened, Work: name, Peer: w.process})
	return watchedWork{work, w.watched, name}, nil
}

// A watchedWork records how long it was open, and the part that it became.
type watchedWork struct {
	keelwright.Work
	store *watched
	name  string
}

func (w watchedWork) Prepare(ctx context.Context, req keelwright.Request) error {
	w.store.record.add(event{Kind: closed, Work: w.name})
	w.store.record.add(event{Kind: asked, Tx: req.Tx.String(), Text: stepped})
	err := w.Work.Prepare(ctx, req)
	if err == nil {
		w.store.noteLock(event{Kind: locked, Tx: req.Tx.String()})
	}
	return err
}

func (w watchedWork) Discard() {
	w.Work.Discard()
	w.store.record.add(event{Kind: closed, Work: w.name})
}

type watchedAsync struct {
	watchedWorks
	async keelwright.AsyncStore
}

func (w watchedAsync) StartPrepare(ctx context.Context, req keelwright.Request, done func(error)) {
	w.record.add(event{Kind: asked, Tx: req.Tx.String(), Text: string(req.Payload)})
	w.async.StartPrepare(ctx, req, done)
}

func (w watchedAsync) StartCommit(ctx context.Context, part keelwright.Part, done func(error)) {
	since := now()
	w.async.StartCommit(ctx, part, func(err error) { done(w.finished(part, committed, since, err)) })
}

func (w watchedAsync) StartAbort(ctx context.Context, part keelwright.Part, done func(error)) {
	since := now()
	w.async.StartAbort(ctx, part, func(err error) { done(w.finished(part, aborted, since, err)) })
}

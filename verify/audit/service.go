//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelwright/keelwright"
)

// An order is a payload: the key to lock, what the service is to do then, and the work it is for.
type order struct{ key, then, work string }

const (
	agree   = "agree"
	decline = "decline"
	fail    = "fail"
	crash   = "panic"
	dawdle  = "dawdle" // agree, but about when the vote is due
	hang    = "hang"   // agree, but only after hangTime, whatever the context says
	mute    = "mute"   // the same, but before it takes a lock
	book    = "book"   // agree, and return a result
	take    = "take"   // agree, but in the reservation store only if a slot is left

	keyless      = "keyless"       // agree, but the caller gives no By
	commitItself = "commit-itself" // agree, but in SQL only after a COMMIT whose error is ignored

	// These agree if they are asked again, so that only a saved abort keeps them from committing.
	declineOnce = "decline-once"
	lateOnce    = "late-once" // agree, but after the vote was due
)

// askedFolder has a file for each part that has had its "once", which so outlasts a crash.
const askedFolder = "asked"

func firstAsk(o order) bool {
	f, err := os.OpenFile(filepath.Join(askedFolder, o.work+"-"+o.key), os.O_CREATE|os.O_EXCL, 0o666)
	return err == nil && f.Close() == nil
}

const (
	hangTime = 2 * goodSpell
	slowness = 500 * time.Millisecond

	slowRecovery = 600 * time.Millisecond
)

func (o order) String() string { return o.key + " " + o.then + " " + o.work }

func parseOrder(payload string) (o order) {
	fmt.Sscan(payload, &o.key, &o.then, &o.work) // what is missing stays empty
	return o
}

func declineReason(work string) string { return "no room for " + work }

// lockedKey finds, in a Prepare's context, the function to call once its key is locked.
type lockedKey struct{}

// obey is the application's part of every store's Prepare, run once the key is locked. It hangs in stall.
func obey(ctx context.Context, o order, stall func(time.Duration)) error {
	if report, ok := ctx.Value(lockedKey{}).(func()); ok {
		report()
	}
	switch o.then {
	case decline:
		return keelwright.Decline("%s", declineReason(o.work))
	case declineOnce:
		if firstAsk(o) {
			return keelwright.Decline("%s", declineReason(o.work))
		}
	case fail:
		return errors.New("failed on purpose")
	case crash:
		panic("panicked on purpose")
	case hang:
		stall(hangTime)
	}
	return nil
}

// A watched store records what the SDK asks of the real one, and adds faults that a Store may have.
type watched struct {
	keelwright.Store
	record *recorder
	jammed atomic.Bool

	noBroker atomic.Bool
	dawdles  bool // over some of its commits
	slow     bool // over every Prepare

	slowToRecover bool

	process string // which is not the service's name if it has replicas
	outside bool   // the rig watches its locks
}

// noteLock records that a lock was taken or freed, unless the rig does.
func (w *watched) noteLock(e event) {
	if !w.outside {
		w.record.add(e)
	}
}

func (w *watched) Prepare(ctx context.Context, req keelwright.Request) error {
	w.record.add(event{Kind: asked, Node: req.Service, Tx: req.Tx.String(), Text: string(req.Payload)})
	for w.jammed.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	if w.slow {
		time.Sleep(slowness)
	}
	o := parseOrder(string(req.Payload))
	switch {
	case o.then == dawdle:
		time.Sleep(2900*time.Millisecond + rand.N(200*time.Millisecond))
	case o.then == lateOnce && firstAsk(o):
		time.Sleep(3100*time.Millisecond + rand.N(time.Second))
	case o.then == mute:
		time.Sleep(hangTime)
	}
	ran := false // a Prepare that the fence answers takes no lock
	err := w.Store.Prepare(context.WithValue(ctx, lockedKey{}, func() {
		if ran = true; o.then == hang {
			w.record.add(event{Kind: hung, Tx: req.Tx.String()})
		}
	}), req)
	if err == nil && ran {
		w.noteLock(event{Kind: locked, Tx: req.Tx.String()})
	}
	return err
}

// Evict records nothing. The checker believes that a lock has gone when somebody else takes it.
func (w *watched) Evict(part keelwright.Part) bool { return evict(w.Store, part) }

func evict(s keelwright.Store, part keelwright.Part) bool {
	e, ok := s.(keelwright.Evictor)
	return ok && e.Evict(part)
}

func (w *watched) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (_ keelwright.Record, err error) {
	defer func() {
		if err != nil {
			w.record.add(event{Kind: unvetoed, Tx: part.Tx.String()})
		}
	}()
	if rand.N(500) == 0 {
		return keelwright.Record{}, keelwright.ErrConflict // as if a Prepare were running
	}
	if w.slowToRecover {
		time.Sleep(slowRecovery)
	}
	record, err := w.Store.Recover(ctx, part, raise)
	if err == nil && record.State == keelwright.PartHeld {
		w.record.add(event{Kind: found, Tx: part.Tx.String()})
	} else if err == nil && record.State == keelwright.PartVetoed {
		w.record.add(event{Kind: vetoed, Tx: part.Tx.String()})
	}
	return record, err
}

func (w *watched) Commit(ctx context.Context, part keelwright.Part) error {
	return w.finish(ctx, part, committed, w.Store.Commit)
}

func (w *watched) Abort(ctx context.Context, part keelwright.Part) error {
	return w.finish(ctx, part, aborted, w.Store.Abort)
}

func (w *watched) finish(ctx context.Context, part keelwright.Part, outcome string, call func(context.Context, keelwright.Part) error) error {
	if rand.N(500) == 0 {
		return errors.New("failed on purpose, to be called again")
	}
	if w.dawdles && rand.N(20) == 0 {
		time.Sleep(200 * time.Millisecond)
	}
	since := now()
	return w.finished(part, outcome, since, call(ctx, part))
}

func (w *watched) finished(part keelwright.Part, outcome string, since time.Duration, err error) error {
	if err != nil {
		if errors.Is(err, keelwright.ErrLost) && !isTwin(w.process) { // a copy does lack its original's later parts
			w.record.add(event{Kind: lostPart, Tx: part.Tx.String()})
		}
		return err
	}
	w.noteLock(event{Kind: released, Since: since, Tx: part.Tx.String(), Result: outcome})
	return nil
}

func (w *watched) Sync(ctx context.Context) error {
	since := now()
	if err := w.Store.Sync(ctx); err != nil {
		return err
	}
	w.record.add(event{Kind: synced, Since: since})
	return nil
}

func serviceProfile(service string) string { return "cluster/services/" + service + ".toml" }

// serviceOptions have a service record its votes, and the outcomes that it learns.
func (s settings) serviceOptions(record *recorder) []keelwright.Option {
	options := []keelwright.Option{keelwright.WithTrace(keelwright.Trace{
		Vote: func(part keelwright.Part, yes bool) {
			if !yes && s.replicated(record.node) {
				return // such a no is not final, since the other replica may hold the part
			}
			if yes && s.isShard(record.node) {
				record.add(event{Kind: asked, Tx: part.Tx.String(), Text: unseen})
			}
			record.add(event{Kind: voted, Tx: part.Tx.String(), Result: map[bool]string{true: prepared, false: aborted}[yes]})
		},
		Learn: func(part keelwright.Part, outcome keelwright.Outcome) {
			record.add(event{Kind: learned, Tx: part.Tx.String(), Result: outcomes[outcome]})
		},
	})}
	if s.KeyRetention != 0 {
		options = append(options, keelwright.WithKeyRetention(s.KeyRetention))
	}
	return options
}

// unseen stands for the payload with which a shard was asked. Its ledger shows the real one.
const unseen = "unseen"

// serve is a participant's process.
func serve(ctx context.Context, s settings, process string, record *recorder) error {
	service := record.node
	dir := "."
	if isTwin(process) || s.Linked && s.replicated(service) {
		dir = process
	}
	st, err := stores[s.Stores[service]](dir, service)
	if err != nil {
		return err
	}
	w := &watched{Store: st, record: record, process: process, outside: s.watchedFromOutside(service) || isTwin(process), dawdles: s.Habits.Events}
	w.slow = s.Habits.Slow && service == s.services()[0]
	w.slowToRecover = s.Habits.SlowToRecover && service == s.services()[0]
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, loseBroker)
	go func() {
		for s := range signals {
			w.jammed.Store(s == syscall.SIGUSR1)
			w.noBroker.Store(s == loseBroker)
		}
	}()

	held, err := st.Held(ctx)
	if err != nil {
		return err
	}
	for _, part := range held {
		w.noteLock(event{Kind: restored, Tx: part.Tx.String()})
	}
	record.add(event{Kind: up, Node: process, Since: now()})
	if slices.Contains(s.Agents, service) {
		return errors.Join(serveHTTP(ctx, service, w), st.Close())
	}
	running, err := keelwright.Start(ctx, serviceProfile(service), w.whole(s.joins(service)), s.serviceOptions(record)...)
	if err == nil && s.joins(service) {
		err = serveJoined(ctx, s.Habits, w, running, st)
	}
	if err == nil {
		err = running.Wait()
	}
	return errors.Join(err, st.Close())
}

package service

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/setup"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/spare"
	"github.com/keelwright/keelwright/internal/steps"
)

// A Host is a participant's side of package steps: it runs the requests that clients send, and the
// instructions that stand in for payloads.
type Host struct {
	Services []string // those in the credential
	Keyring  *config.Keyring
	Routes   routes.Routes // for the calls that its handlers make

	p       *Participant
	store   api.WorkStore // nil if the participant's store is not one
	machine *steps.Host   // touched only in the runner's turns
	table   *steps.Table[*openWork]
	rooms   steps.Rooms
	barring bool // some clients from them; touched only in the runner's turns
	origin  time.Time

	crowding crowding

	stepJobs spare.Block[stepJob] // touched only in the runner's turns

	storeSilent atomic.Bool // as the protocol last said

	leaseTimer *time.Timer
	leaseArmed atomic.Bool
	arming     sync.Mutex // or new work could set the timer for its whole lease, just after a search had set it for less

	handling sync.Map // from Part to *openWork, while a prepare is running the handler
	queries  steps.Queries
}

// An OpenCall is a call that has joined some work, and has not ended.
type OpenCall = steps.Call[*openWork]

// An openWork is the holder of one of the store's works.
type openWork = steps.Holder[api.Work]

// errStoreSilent ends a call at once, since its try would hold locks elsewhere for as long as it waited. One at a time
// is let through, in case the store works after all.
const errStoreSilent = api.UncheckedError(protocol.StoreIsDown)

// begin returns the work in a holder, which the first caller begins.
func (h *Host) begin(ctx context.Context, w *openWork, service string, info api.WorkInfo) (api.Work, error) {
	if err := h.p.refusal(); err != nil {
		return nil, err
	}
	if err := h.p.failovers.awaitCheck(ctx); err != nil {
		return nil, err
	}
	info.KeyRetention = max(h.p.cfg.KeyRetention, time.Millisecond)
	h.p.sharding.NoteBegun(w)
	work, err := w.Begin(func() (api.Work, error) {
		if h.storeSilent.Load() && h.rooms.Open(service) > 1 {
			return nil, errStoreSilent
		}
		return h.crowding.begin(ctx, h.store, service, info)
	})
	if err == steps.ErrEnded {
		err = api.ErrWorkEnded
	}
	return work, err
}

func newHost(p *Participant, s *setup.Setup) *Host {
	replica := protocol.Replica(api.RandomTag())
	h := &Host{
		Services: s.Profile.Identity.Services, Keyring: s.Keyring, p: p, store: p.cfg.Work,
		table: steps.NewTable(replica, steps.NewHolder[api.Work]), origin: time.Now(),
	}
	h.machine = steps.NewHost(p.machine, p.node, replica, h.handle)
	h.rooms.Now, h.rooms.Queueing = h.now, &h.machine.Queueing
	h.leaseTimer = time.AfterFunc(protocol.Never, h.expire)
	return h
}

func (h *Host) now() protocol.Time { return time.Since(h.origin) }

// clientName takes the role off the holder of a client's credential.
func clientName(holder string) string { return strings.TrimPrefix(holder, "client/") }

// spawn runs a query outside the protocol's turns.
func (h *Host) spawn(f func()) { h.p.pool.Go(f) }

// respond sends a reply from outside a turn.
func (h *Host) respond(route steps.Route, reply []byte) {
	h.p.runner.Do(func(time.Duration) { h.machine.Respond(route, reply) })
}

// handle is a [steps.Handler].
func (h *Host) handle(_ protocol.Time, key steps.Key, r steps.Request, span *protocol.Span, route steps.Route) {
	key.Client = clientName(key.Client)
	h.p.noteTenure()
	switch {
	case r.Kind == steps.WhatIsHeld:
		h.spawn(func() { h.tellWhatIsHeld(route) })
	case r.Kind == steps.Await || r.Kind == steps.Fetch || r.Kind == steps.Operate:
		h.query(key, r, route)
	case h.store == nil:
		h.machine.Respond(route, steps.PlainStore(key.Service, api.ErrPlainStore.Error()))
	case r.Kind == steps.Check || r.Kind == steps.FindCopy:
		h.query(key, r, route)
	case r.Kind == steps.Release:
		h.release(key, route)
	default:
		switch entered, reply, err := h.enter(key, route.Tag, r.After, route); {
		case err == nil && !h.findRoom(entered, key, r.First):
			h.machine.Respond(route, steps.Failed(steps.WhyNoRoom(key.Service)))
		case err == nil:
			j := h.p.newJob(requestJob, protocol.Part{})
			j.ctx.Context = api.WithSpan(entered.Work.Context(), span)
			info := api.WorkInfo{Name: key.Name, Client: key.Client, Priority: r.Priority, First: r.First}
			j.hosted = newStepJob(h, Step{Entered: entered, Service: key.Service, Info: info, Kind: r.Kind, Slot: r.Slot, Data: r.Data})
		case err != steps.ErrRepeated:
			h.machine.Respond(route, steps.Failed(steps.WhyNot(key.Service, err)))
		case reply != nil:
			h.machine.Respond(route, reply)
		}
	}
}

func (h *Host) enter(key steps.Key, nonce uint64, after steps.Opening, route steps.Route) (*OpenCall, []byte, error) {
	entered, reply, err := h.table.Enter(h.now(), key, nonce, after, route)
	if !h.leaseArmed.Load() {
		h.arming.Lock()
		defer h.arming.Unlock()
		if !h.leaseArmed.Swap(true) {
			h.leaseTimer.Reset(steps.Lease)
		}
	}
	return entered, reply, err
}

// findRoom reports whether a call that has entered may run. If not, it is as though it had not come.
func (h *Host) findRoom(call *OpenCall, key steps.Key, first bool) bool {
	if !call.Opens() {
		call.Work.Place.Resume()
	} else if !h.rooms.Take(&call.Work.Place, key, first) {
		if h.table.Withdraw(call) {
			h.spawn(func() { h.discard(call.Work) })
		}
		return false
	}
	return true
}

// barCrowding ends a turn.
func (h *Host) barCrowding() {
	clients := h.machine.Crowding()
	for i, holder := range clients {
		clients[i] = clientName(holder)
	}
	if h.barring || clients != nil {
		h.rooms.Bar(clients)
	}
	h.barring = clients != nil
}

// release answers only when the locks are free, since the client's next try will want them.
func (h *Host) release(key steps.Key, route steps.Route) {
	w, found := h.table.Release(h.now(), key)
	if !found {
		h.machine.Respond(route, steps.Reply{}.Encode())
		return
	}
	h.p.newJob(requestJob, protocol.Part{}).hosted = &releaseJob{w, route}
}

func (h *Host) discard(w *openWork) {
	_ = h.p.guard(func() error {
		w.Discard()
		return nil
	})
}

// expire discards the work whose lease has run out. Its timer runs only while there is work.
func (h *Host) expire() {
	h.arming.Lock()
	defer h.arming.Unlock()
	h.leaseArmed.Store(false) // first, so that work which the search misses sets the timer again
	expired, next := h.table.Expire(h.now())
	for _, w := range expired {
		go h.discard(w)
	}
	if next != protocol.Never {
		h.leaseArmed.Store(true)
		h.leaseTimer.Reset(max(next-h.now(), leaseCheckInterval))
	}
}

// maintain expires claims until the service begins to stop, and then discards all unprepared work.
func (h *Host) maintain(ctx context.Context) {
	ticker := time.NewTicker(claimExpiryInterval)
	defer ticker.Stop()
	retention := make(chan time.Duration, 1)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			h.p.runner.Do(func(time.Duration) {
				select {
				case retention <- h.machine.Retention:
				default:
				}
			})
		case r := <-retention:
			if h.store == nil || r == 0 { // no acceptor has said yet
				break
			}
			kept := steps.Retentions{Cluster: r + claimGrace, Keys: max(h.p.cfg.KeyRetention, 0)}
			if err := h.p.guard(func() error { return h.store.ExpireClaims(kept.Attach(ctx)) }); err != nil && ctx.Err() == nil {
				h.p.logger.Warn("could not drop old idempotency keys and results; trying again", "err", err)
			}
		}
	}
	var discarding sync.WaitGroup
	for _, w := range h.table.Close(h.now()) {
		discarding.Go(func() { h.discard(w) })
	}
	discarded := make(chan struct{})
	go func() {
		discarding.Wait()
		close(discarded)
	}()
	select {
	case <-discarded:
	case <-time.After(drainTimeout): // a database that does not answer rolls the work back by itself
	}
	h.leaseTimer.Stop()
}

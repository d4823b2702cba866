// Package routes is a caller's side of package shard: what a process knows of where each slot is, and how it finds out.
package routes

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

const (
	// MaxMoveWait is how long work waits for a slot that is moving. It holds no lock meanwhile.
	MaxMoveWait = 5 * time.Second
	// MovePoll is the least time between two questions about such a slot.
	MovePoll = 10 * time.Millisecond
)

// Routes are a process's maps of the services that it calls by key. The zero value is ready, and learns only from
// redirects, as a service's handlers must.
type Routes struct {
	// Request is how a client asks a shard for its table. It is set before any use.
	Request func(context.Context, steps.Outgoing) (steps.Reply, error)

	byService sync.Map
}

// A route is what a process knows of one service's shards.
type route struct {
	shard.Map

	mu       sync.Mutex
	readings map[int]*reading // the latest of each shard
	search   *reading         // the latest of them all

	asked [shard.MaxShards]atomic.Bool // by Locate, whether or not it answered
}

// A reading is one question for a table, which all who want the answer share.
type reading struct {
	done  chan struct{} // closed once the rest is set
	ended time.Time
	table *shard.Table
	err   error
}

func (rs *Routes) of(service string) *route {
	r, has := rs.byService.Load(service)
	if !has {
		r, _ = rs.byService.LoadOrStore(service, &route{readings: map[int]*reading{}})
	}
	return r.(*route)
}

// Map returns the map of a service.
func (rs *Routes) Map(service string) *shard.Map { return &rs.of(service).Map }

// Has reports whether a service has been called by key, or has said that it has shards.
func (rs *Routes) Has(service string) bool {
	_, has := rs.byService.Load(service)
	return has
}

// Why a shard gives no table.
var (
	ErrNotSharded = errors.New("it is not a shard: start it with " + shard.Variable + "=1")
	ErrNoShard    = errors.New("there is no such shard, or this client may not address it, or its release has no shards")
)

// ReadTable asks a shard about its slots.
func (rs *Routes) ReadTable(ctx context.Context, name string) (*shard.Table, error) {
	question := steps.Request{Kind: steps.Check, Slot: shard.Control, Data: []byte(shard.WithLinks)}
	reply, err := rs.Request(ctx, steps.Outgoing{Service: name, MaxWait: steps.Lease, Request: question})
	switch why := reply.Failure; {
	case err != nil:
		return nil, err
	case why != nil && why.Cause == protocol.Invalid:
		return nil, ErrNoShard
	case why != nil:
		return nil, fmt.Errorf("it did not give its slots: %v %q", why.Cause, why.Reason)
	case !reply.Found:
		return nil, ErrNotSharded
	}
	return shard.DecodeTable(reply.Value)
}

// renewed returns a reading that is in progress or ended within maxAge, which it begins if x is neither.
func (x *reading) renewed(maxAge time.Duration, read func() (*shard.Table, error)) *reading {
	if x != nil {
		select {
		case <-x.done:
		default:
			return x
		}
		if time.Since(x.ended) < maxAge {
			return x
		}
	}
	next := &reading{done: make(chan struct{})}
	go func() {
		defer close(next.done)
		next.table, next.err = read()
		next.ended = time.Now()
	}()
	return next
}

func (x *reading) wait(ctx context.Context) (*shard.Table, error) {
	select {
	case <-x.done:
		return x.table, x.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// read brings a route up to date with one shard.
func (rs *Routes) read(r *route, service string, n int, maxAge time.Duration) *reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readings[n] = r.readings[n].renewed(maxAge, func() (*shard.Table, error) {
		t, err := rs.ReadTable(context.Background(), shard.Name(service, n))
		if err == nil {
			r.LearnTable(n, t)
		}
		return t, err
	})
	return r.readings[n]
}

// search asks every shard in turn, since one that is down cannot say where its slots have gone.
func (rs *Routes) search(r *route, service string, maxAge time.Duration) *reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.search = r.search.renewed(maxAge, func() (_ *shard.Table, err error) {
		ctx, cancel := context.WithTimeout(context.Background(), MaxMoveWait)
		defer cancel()
		for n := 0; n < shard.MaxShards && ctx.Err() == nil && (err != ErrNoShard || n == 1); n++ {
			_, err = rs.read(r, service, n, flow.OutageAfter).wait(ctx)
		}
		return nil, nil
	})
	return r.search
}

// Locate returns the shard that should have a slot. It waits only for a shard that this client has never asked.
func (rs *Routes) Locate(ctx context.Context, service string, slot shard.Slot) int {
	r := rs.of(service)
	owner := r.Owner(slot)
	for ; rs.Request != nil && !r.asked[owner].Load() && ctx.Err() == nil; owner = r.Owner(slot) {
		if _, err := rs.read(r, service, owner, protocol.Never).wait(ctx); err != nil && err != ErrNotSharded {
			_, _ = rs.search(r, service, protocol.Never).wait(ctx) // a wrong shard redirects, so a failure costs only time
		}
		r.asked[owner].Store(true)
	}
	return owner
}

// Unreachable takes note that a service did not answer. If it is a shard, its slots may have moved since we last heard.
func (rs *Routes) Unreachable(name string) {
	if service := shard.Service(name); rs.Request != nil && rs.Has(service) {
		rs.search(rs.of(service), service, flow.OutageAfter)
	}
}

// Follow takes a shard's redirect, waits until the slot is open somewhere, and reports whether to try again.
func (rs *Routes) Follow(ctx context.Context, name string, redirect shard.Redirect, since time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, since.Add(MaxMoveWait))
	defer cancel()
	service, from := shard.Split(name)
	r := rs.of(service)
	r.Learn(from, redirect)
	for pause := MovePoll; ; pause = max(MovePoll, time.Since(since)/8) {
		owner := r.Owner(redirect.Slot)
		t, err := rs.read(r, service, owner, pause).wait(ctx)
		if err != nil || t.Entries[redirect.Slot].Phase == shard.Open || t.Entries[redirect.Slot].Doubt {
			return ctx.Err() == nil // if the shard cannot serve, the next try says why
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
	}
}

// ShardOf returns the name of the shard to ask.
func (rs *Routes) ShardOf(ctx context.Context, service string, slot shard.Slot) string {
	if !slot.Valid() {
		return service
	}
	service = shard.Service(service)
	return shard.Name(service, rs.Locate(ctx, service, slot))
}

// KeySlot returns the slot of an idempotency key.
func KeySlot(service, key string) shard.Slot {
	return shard.OfHash(api.NewClaimKey('k', shard.Service(service), key))
}

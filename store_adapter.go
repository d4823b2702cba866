package keelwright

import (
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/sdk"
	"github.com/keelwright/keelwright/internal/shard"
)

// This file is not part of the API. It converts between the types that a [Store] is written against and the
// protocol's own, which package sdk uses.

// participantConfig finds out once which of the optional interfaces a store has.
func participantConfig(store Store, trace Trace) sdk.ParticipantConfig {
	cfg := sdk.ParticipantConfig{Store: storeAdapter{store}, NewStep: newStepJob, OnReady: trace.Ready, OnStuck: trace.Stuck}
	if s, ok := store.(AsyncStore); ok {
		cfg.Async = asyncAdapter{s}
	}
	if s, ok := store.(Evictor); ok {
		cfg.Evictor = evictorAdapter{s}
	}
	if s, ok := store.(WorkStore); ok {
		cfg.Work = workAdapter{s}
	}
	cfg.Shards, _ = store.(shard.Store)
	cfg.Fitness, _ = store.(sdk.Fitness)
	cfg.Recorded, _ = store.(sdk.Recorded)
	if trace.Vote != nil {
		cfg.OnVote = func(part protocol.Part, prepared bool) { trace.Vote(publicPart(part), prepared) }
	}
	if trace.Learn != nil {
		cfg.OnLearn = func(part protocol.Part, outcome protocol.Outcome) { trace.Learn(publicPart(part), Outcome(outcome)) }
	}
	if trace.Lost != nil {
		cfg.OnLost = func(part protocol.Part) { trace.Lost(publicPart(part)) }
	}
	return cfg
}

func publicPart(part protocol.Part) Part { return Part{Tx: part.ID.Bytes(), Service: part.Service} }

func publicRequest(r sdk.Request) Request {
	return api.WithResultSlot(Request{Part: publicPart(r.Part), Payload: r.Payload, Priority: r.Priority, Roster: r.Roster}, r.Result)
}

type storeAdapter struct{ store Store }

func (a storeAdapter) Prepare(ctx context.Context, req sdk.Request) error {
	return a.store.Prepare(ctx, publicRequest(req))
}

func (a storeAdapter) Commit(ctx context.Context, part protocol.Part) error {
	return a.store.Commit(ctx, publicPart(part))
}

func (a storeAdapter) Abort(ctx context.Context, part protocol.Part) error {
	return a.store.Abort(ctx, publicPart(part))
}

func (a storeAdapter) Recover(ctx context.Context, part protocol.Part, raise sdk.Register) (sdk.Record, error) {
	r, err := a.store.Recover(ctx, publicPart(part), Register(raise))
	return sdk.Record{State: protocol.PartState(r.State), Roster: r.Roster, Register: sdk.Register(r.Register)}, err
}

func (a storeAdapter) Held(ctx context.Context) ([]protocol.Part, error) {
	parts, err := a.store.Held(ctx)
	held := make([]protocol.Part, len(parts))
	for i, part := range parts {
		held[i] = protocol.Part{ID: protocol.IDFromBytes(part.Tx), Service: part.Service}
	}
	return held, err
}

func (a storeAdapter) Confirm(ctx context.Context, part protocol.Part) error {
	return a.store.Confirm(ctx, publicPart(part))
}

func (a storeAdapter) Forget(ctx context.Context, floors []protocol.Epoch) error {
	public := make([]Epoch, len(floors))
	for i, e := range floors {
		public[i] = Epoch{Series: uint64(e.Series), Number: e.Number}
	}
	return a.store.Forget(ctx, public)
}

func (a storeAdapter) Sync(ctx context.Context) error { return a.store.Sync(ctx) }

func (a storeAdapter) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	return a.store.Identity(ctx, fresh)
}

type asyncAdapter struct{ store AsyncStore }

func (a asyncAdapter) StartPrepare(ctx context.Context, req sdk.Request, done func(error)) {
	a.store.StartPrepare(ctx, publicRequest(req), done)
}

func (a asyncAdapter) StartCommit(ctx context.Context, part protocol.Part, done func(error)) {
	a.store.StartCommit(ctx, publicPart(part), done)
}

func (a asyncAdapter) StartAbort(ctx context.Context, part protocol.Part, done func(error)) {
	a.store.StartAbort(ctx, publicPart(part), done)
}

type evictorAdapter struct{ store Evictor }

func (a evictorAdapter) Evict(part protocol.Part) bool { return a.store.Evict(publicPart(part)) }

// A workAdapter is given only work that its own Begin has returned.
type workAdapter struct{ store WorkStore }

func (a workAdapter) Begin(ctx context.Context, service string, info sdk.WorkInfo) (sdk.Work, error) {
	return a.store.Begin(ctx, service, WorkInfo(info))
}

func (workAdapter) Call(ctx context.Context, work sdk.Work, req sdk.Request) error {
	return work.(Work).Call(ctx, publicRequest(req))
}

func (workAdapter) Claim(ctx context.Context, work sdk.Work, key sdk.ClaimKey, value []byte) ([]byte, bool, error) {
	return work.(Work).Claim(ctx, ClaimKey(key), value)
}

func (workAdapter) PrepareWork(ctx context.Context, work sdk.Work, req sdk.Request) error {
	return work.(Work).Prepare(ctx, publicRequest(req))
}

func (a workAdapter) ExpireClaims(ctx context.Context, retention time.Duration) error {
	return a.store.ExpireClaims(ctx, retention)
}

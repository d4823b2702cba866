package keelwright

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/workerpool"
)

// The protocol never waits, and a [Store] may. So a participant implements [protocol.Store] by
// noting each call as a job, which a worker pool runs outside the protocol's turns.

type jobKind uint8

const (
	prepareJob jobKind = iota
	finishJob
	recoverJob
	syncJob
	requestJob // of a client; see hosting.go
)

// syncBegan marks a sync's start among the finished jobs: it covers all those before.
var syncBegan = &job{kind: syncJob}

// A job is one call of the store. Jobs are the larger part of what a service allocates, so what only a few
// of them need is kept behind pointers.
type job struct {
	kind     jobKind
	outcome  protocol.Outcome
	returned atomic.Bool

	ctx      workerpool.Context
	request  Request
	part     protocol.Part
	err      error
	recovery *recovery // of a recoverJob
	hosted   hostedJob // nil for a transaction that is submitted whole
}

// A recovery is the argument and the result of [Store.Recover].
type recovery struct {
	raise  protocol.Register
	record protocol.Record
}

// Context implements [workerpool.Job].
func (j *job) Context() *workerpool.Context { return &j.ctx }

func publicPart(part protocol.Part) Part { return Part{part.ID.Bytes(), part.Service} }

// guard turns a panic in the store into an error.
func (p *participant) guard(f func() error) (err error) {
	defer func() {
		if v := recover(); v != nil {
			p.logger.Error("the store panicked", "panic", v, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", v)
		}
	}()
	return f()
}

func (p *participant) newJob(kind jobKind, part protocol.Part) *job {
	j := &job{kind: kind, request: Request{Part: publicPart(part)}, part: part}
	p.pool.Bind(j, kind == syncJob)
	p.jobs = append(p.jobs, j)
	return j
}

func (p *participant) Prepare(part protocol.Part, payload []byte, roster protocol.Roster, priority uint64, span *protocol.Span, client string) {
	j := p.newJob(prepareJob, part)
	j.ctx.Context = withSpan(p.ctx, span)
	j.request.Payload, j.request.Roster, j.request.Priority = payload, roster, priority
	if p.preparing[part] = j; client != "" {
		h, name := p.hosting, clientName(client)
		j.hosted = &instructionJob{client: name}
		p.machine.SetWorkAge(part, h.table.Age(h.now(), name, part.Service, payload))
	}
}

func (p *participant) Interrupt(part protocol.Part) {
	j := p.preparing[part]
	j.ctx.Cancel()
	if j.hosted != nil {
		p.evictLater(p.hosting, j)
	} else if store, ok := p.store.(Evictor); ok {
		p.evictLater(store, j)
	}
}

// evictAfter is how long an interrupted Prepare has to return by itself.
const evictAfter = 100 * time.Millisecond

func (p *participant) evictLater(store Evictor, j *job) {
	time.AfterFunc(evictAfter, func() {
		if j.returned.Load() || p.ctx.Err() != nil {
			return
		}
		_ = p.guard(func() error {
			if !store.Evict(j.request.Part) {
				p.evictLater(store, j)
			}
			return nil
		})
	})
}

func (p *participant) Finish(part protocol.Part, outcome protocol.Outcome) {
	p.newJob(finishJob, part).outcome = outcome
}

func (p *participant) Recover(part protocol.Part, raise protocol.Register) {
	p.newJob(recoverJob, part).recovery = &recovery{raise: raise}
}

func (p *participant) Sync() { p.newJob(syncJob, protocol.Part{}) }

// run does a job, on one of the pool's workers.
func (p *participant) run(j *job) {
	if j.kind == finishJob && p.trace.Learn != nil {
		p.trace.Learn(j.request.Part, Outcome(j.outcome))
	}
	if store, ok := p.store.(AsyncStore); ok && (j.kind == finishJob || j.kind == prepareJob && j.hosted == nil) {
		p.start(store, j)
		return
	}
	p.conclude(j, p.guard(func() (err error) {
		switch {
		case j.hosted != nil:
			return j.hosted.run(p.hosting, j)
		case j.kind == recoverJob:
			j.recovery.record, err = recoverPart(&j.ctx, p.store, j.request.Part, j.recovery.raise)
			return err
		case j.kind == prepareJob:
			return p.store.Prepare(&j.ctx, j.request)
		case j.kind == syncJob:
			return p.store.Sync(&j.ctx)
		case j.outcome == protocol.Committed:
			return p.store.Commit(&j.ctx, j.request.Part)
		}
		return p.store.Abort(&j.ctx, j.request.Part)
	}))
}

// start begins a job, and leaves the worker free.
func (p *participant) start(store AsyncStore, j *job) {
	j.ctx.Detach()
	done := func(err error) {
		p.conclude(j, err)
		p.pool.Finish(j)
	}
	err := p.guard(func() error {
		switch {
		case j.kind == prepareJob:
			store.StartPrepare(&j.ctx, j.request, done)
		case j.outcome == protocol.Committed:
			store.StartCommit(&j.ctx, j.request.Part, done)
		default:
			store.StartAbort(&j.ctx, j.request.Part, done)
		}
		return nil
	})
	if err != nil {
		done(err)
	}
}

// conclude takes the store's result.
func (p *participant) conclude(j *job, err error) {
	defer j.ctx.Cancel()
	defer j.returned.Store(true)
	j.err = err
	p.reportFailure(j)
}

// reportFailure tells the operator what the protocol will not: a job's error other than a vote of no.
func (p *participant) reportFailure(j *job) {
	switch {
	case j.err == nil || p.ctx.Err() != nil:
	case j.kind == finishJob && errors.Is(j.err, ErrLost):
		p.logger.Error("DATA LOST: this service voted for a transaction that has committed, and its store no longer has the part. The other services have applied theirs, so repair this one's data by hand",
			"tx", j.part.ID, "service", j.part.Service, "err", j.err)
		if j.err = nil; p.trace.Lost != nil { // to try again would not bring it back
			p.trace.Lost(j.request.Part)
		}
	case j.kind == finishJob:
		p.warnings.warn(p.logger, "the store could not apply an outcome; trying again", "tx", j.part.ID, "service", j.part.Service, "outcome", j.outcome, "err", j.err)
	case j.kind == recoverJob && !errors.Is(j.err, ErrConflict):
		p.warnings.warn(p.logger, "the store could not take part in deciding a transaction", "tx", j.part.ID, "service", j.part.Service, "err", j.err)
	}
}

// whyNot turns the result of [Store.Prepare] into the reason for a "no", or nil for "prepared".
func whyNot(err error) *protocol.Why {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrForgotten):
		return &protocol.Why{Cause: protocol.Stale}
	case errors.Is(err, ErrVetoed):
		return &protocol.Why{Cause: protocol.Abandoned}
	case errors.Is(err, ErrNoRoom):
		return &protocol.Why{Cause: protocol.Busy, Reason: err.Error()}
	case errors.Is(err, ErrContended):
		return &protocol.Why{Cause: protocol.Contended}
	case errors.Is(err, ErrConflict):
		return &protocol.Why{Cause: protocol.Conflict, Reason: err.Error()}
	case errors.Is(err, ErrDeclined):
		return &protocol.Why{Cause: protocol.Declined, Reason: err.Error()}
	}
	return &protocol.Why{Cause: protocol.Failed, Reason: err.Error()}
}

func (p *participant) Review(floors []protocol.Epoch) {
	p.pool.Go(func() {
		var held []protocol.Part
		err := p.guard(func() (err error) {
			held, err = p.review(floors)
			return err
		})
		if err != nil && p.ctx.Err() == nil {
			p.logger.Warn("could not review the store; trying again", "err", err)
		}
		p.runner.Turn(func(now time.Duration) { p.machine.Reviewed(now, held, err == nil) })
	})
}

func (p *participant) review(floors []protocol.Epoch) ([]protocol.Part, error) {
	if len(floors) > 0 {
		public := make([]Epoch, len(floors))
		for i, e := range floors {
			public[i] = Epoch{uint64(e.Series), e.Number}
		}
		if err := p.store.Forget(p.ctx, public); err != nil {
			return nil, err
		}
	}
	parts, err := p.store.Held(p.ctx)
	held := make([]protocol.Part, len(parts))
	for i, part := range parts {
		held[i] = protocol.Part{ID: protocol.IDFromBytes(part.Tx), Service: part.Service}
	}
	return held, err
}

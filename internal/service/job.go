package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/workerpool"
)

// The protocol never waits, and a [Store] may. So a participant implements [participant.Store] by
// noting each call as a job, which a worker pool runs outside the protocol's turns.

type jobKind uint8

const (
	prepareJob jobKind = iota
	finishJob
	recoverJob
	syncJob
	requestJob // of a client; see host.go
)

// syncBegan marks a sync's start among the finished jobs: it covers all those before.
var syncBegan = &Job{kind: syncJob, shared: true}

// A Job is one call of the store. It is used again once it has been reported.
type Job struct {
	kind     jobKind
	outcome  protocol.Outcome
	unproven bool // the part may be another cluster's, since we have not seen its roster
	lacked   bool // see [participant.Participant.Lacks]
	noted    bool // the job notes the abort that it applies; see aborts.go
	lost     bool // the store no longer has the part that it was to commit
	shared   bool // with a timer or a store's callback, which may outlive the report
	returned atomic.Bool

	ctx             *workerpool.Context
	part            protocol.Part
	payload, roster []byte // of a prepareJob, as is the priority
	priority        uint64
	err             error
	recovery        *recovery      // of a recoverJob
	hosted          HostedJob      // nil for a transaction that is submitted whole
	instruction     instructionJob // room for that
}

// A recovery is the argument and the result of [Store.Recover].
type recovery struct {
	raise  protocol.Register
	record protocol.Record
}

// Context implements [workerpool.Job].
func (j *Job) Context() *workerpool.Context { return j.ctx }

// request is what a prepareJob asks of the store.
func (j *Job) request() api.Request {
	return api.Request{Part: publicPart(j.part), Payload: j.payload, Priority: j.priority, Roster: j.roster}
}

// guard turns a panic in the store into an error.
func (p *Participant) guard(f func() error) (err error) {
	defer func() {
		if v := recover(); v != nil {
			p.logger.Error("the store panicked", "panic", v, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", v)
		}
	}()
	return f()
}

func (p *Participant) newJob(kind jobKind, part protocol.Part) *Job {
	j := p.spareJobs.Get()
	j.kind, j.part, j.ctx = kind, part, p.pool.NewContext(kind == syncJob)
	j.shared = p.cfg.Async != nil
	if kind == requestJob {
		j.ctx.ReportBeforeSync()
	}
	p.jobs = append(p.jobs, j)
	return j
}

// recycle takes back a job that has been reported.
func (p *Participant) recycle(j *Job) {
	if !j.shared {
		p.spareJobs.Put(j)
	}
}

// Prepare implements [participant.Store], as do Interrupt, Finish, Recover, Confirm, Sync and Review.
func (p *Participant) Prepare(part protocol.Part, payload []byte, roster protocol.Roster, priority uint64, span *protocol.Span, client string) {
	j := p.newJob(prepareJob, part)
	j.ctx.Context = p.voteContext(part, span)
	j.payload, j.roster, j.priority = payload, p.tag.Sign(p.rosters.Take(len(roster)+len(p.tag)), roster), priority
	if p.preparing.Set(part, j); client != "" || p.sharding != nil {
		h, name := p.host, clientName(client)
		j.instruction.client, j.hosted = name, &j.instruction
		p.machine.SetWorkAge(part, h.table.Age(h.now(), name, part.Service, payload))
	}
}

func (p *Participant) Interrupt(part protocol.Part) {
	j := p.preparing.Get(part)
	j.shared = true
	j.ctx.Cancel()
	if j.hosted != nil {
		p.evictLater(p.host, j)
	} else if p.cfg.Evictor != nil {
		p.evictLater(p.cfg.Evictor, j)
	}
}

func (p *Participant) evictLater(store api.Evictor, j *Job) {
	time.AfterFunc(evictAfter, func() {
		if j.returned.Load() || p.ctx.Err() != nil {
			return
		}
		_ = p.guard(func() error {
			if !store.Evict(publicPart(j.part)) {
				p.evictLater(store, j)
			}
			return nil
		})
	})
}

func (p *Participant) Finish(part protocol.Part, outcome protocol.Outcome) {
	j := p.newJob(finishJob, part)
	j.outcome, j.unproven = outcome, outcome == protocol.Aborted && !p.machine.HasRoster(part.ID)
	j.lacked = outcome == protocol.Committed && p.machine.Lacks(part)
	if outcome == protocol.Aborted && p.machine.MayBeListed(part) {
		p.noteAbort(j)
	}
}

func (p *Participant) Recover(part protocol.Part, raise protocol.Register) {
	j := p.newJob(recoverJob, part)
	j.recovery, j.unproven = &recovery{raise: raise}, !p.machine.HasRoster(part.ID)
}

func (p *Participant) Confirm(part protocol.Part) {
	p.pool.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, steps.Lease) // one call that hangs must not hold up every later one
		defer cancel()
		err := p.guard(func() error { return p.cfg.Store.Confirm(ctx, publicPart(part)) })
		sure := err == nil || errors.Is(err, api.ErrLost) || errors.Is(err, api.ErrForgotten)
		p.runner.Turn(func(now time.Duration) { p.machine.Confirmed(now, part, err == nil, sure) })
	})
}

func (p *Participant) Sync() { p.newJob(syncJob, protocol.Part{}) }

// run does a job, on one of the pool's workers.
func (p *Participant) run(j *Job) {
	if j.kind == prepareJob || j.kind == requestJob {
		defer scope.EnterHandler()()
	}
	if j.kind == finishJob && p.cfg.Trace.Learn != nil {
		p.cfg.Trace.Learn(publicPart(j.part), api.Outcome(j.outcome))
	}
	if p.cfg.Async != nil && (j.kind == finishJob && !j.unproven && !j.lacked || j.kind == prepareJob && j.hosted == nil) {
		p.start(p.cfg.Async, j)
		return
	}
	p.conclude(j, p.guard(func() (err error) {
		if j.noted {
			defer p.writeAbortNote(j.ctx, j.part)
		}
		switch {
		case j.hosted != nil:
			return j.hosted.Run(p.host, j)
		case j.kind == recoverJob && j.unproven:
			j.recovery.record, err = p.recoverFound(j.ctx, j.part, j.recovery.raise)
			return err
		case j.kind == recoverJob:
			j.recovery.record, err = recoverPart(j.ctx, ownParts{p.cfg.Store, p}, j.part, j.recovery.raise)
			return err
		case j.kind == prepareJob:
			return p.cfg.Store.Prepare(j.ctx, j.request())
		case j.kind == syncJob:
			defer p.runner.Loop.Warm()
			return p.cfg.Store.Sync(j.ctx)
		case j.lacked:
			return p.commitLacked(j.ctx, j.part)
		case j.outcome == protocol.Committed:
			if err = p.cfg.Store.Commit(j.ctx, publicPart(j.part)); errors.Is(err, api.ErrLost) {
				return cmp.Or(p.checkLoss(), err)
			}
			return err
		case j.unproven:
			return p.abortFound(j.ctx, j.part)
		}
		return p.cfg.Store.Abort(j.ctx, publicPart(j.part))
	}))
}

// start begins a job, and leaves the worker free.
func (p *Participant) start(store api.AsyncStore, j *Job) {
	j.ctx.Detach()
	done := func(err error) {
		p.conclude(j, err)
		p.pool.Finish(j)
	}
	err := p.guard(func() error {
		switch {
		case j.kind == prepareJob:
			store.StartPrepare(j.ctx, j.request(), done)
		case j.outcome == protocol.Committed:
			store.StartCommit(j.ctx, publicPart(j.part), done)
		default:
			store.StartAbort(j.ctx, publicPart(j.part), done)
		}
		return nil
	})
	if err != nil {
		done(err)
	}
}

// conclude takes the store's result.
func (p *Participant) conclude(j *Job, err error) {
	defer j.ctx.Cancel()
	defer j.returned.Store(true)
	j.err = err
	p.reportFailure(j)
	p.watch(j)
}

// reportFailure tells the operator what the protocol will not: a job's error other than a vote of no.
func (p *Participant) reportFailure(j *Job) {
	switch {
	case j.err == nil || p.ctx.Err() != nil:
	case j.kind == finishJob && errors.Is(j.err, api.ErrLost):
		p.logger.Error("DATA LOST: this service voted for a transaction that has committed, and its store no longer has the part. The other services have applied theirs, so repair this one's data by hand",
			"tx", j.part.ID, "service", j.part.Service, "err", j.err)
		if j.err, j.lost = nil, true; p.cfg.Trace.Lost != nil { // to try again would not bring it back
			p.cfg.Trace.Lost(publicPart(j.part))
		}
	case j.kind == finishJob:
		p.warnings.warn(p.logger, "the store could not apply an outcome; trying again", "tx", j.part.ID, "service", j.part.Service, "outcome", j.outcome, "err", j.err)
	case j.kind == recoverJob && !errors.Is(j.err, api.ErrConflict):
		p.warnings.warn(p.logger, "the store could not take part in deciding a transaction", "tx", j.part.ID, "service", j.part.Service, "err", j.err)
	}
}

func (p *Participant) Review(floors []protocol.Epoch) {
	p.pool.Go(func() {
		var held []protocol.Part
		err := p.guard(func() (err error) {
			held, err = p.review(floors)
			return err
		})
		if err != nil && p.ctx.Err() == nil {
			p.warnings.warn(p.logger, "could not review the store; trying again", "err", err)
		} else if err == nil {
			for _, part := range p.overdue.review(time.Now(), held) {
				p.logger.Warn("the store has held a part for a long time, and keeps its locks. Ask `keelwright tx` why", "tx", part.ID, "service", part.Service)
			}
		}
		trouble := err
		if err == nil {
			trouble = p.unfitness()
		}
		p.runner.Turn(func(now time.Duration) {
			if err != nil {
				p.machine.StoreError = err.Error()
			}
			p.machine.Reviewed(now, held, err == nil)
			p.trouble.reviewError = trouble
			p.reportStuck()
		})
	})
}

func (p *Participant) reportStuck() {
	if p.cfg.Trace.Stuck == nil {
		return
	}
	if n := p.machine.Stuck(); n != p.stuck {
		p.stuck = n
		p.cfg.Trace.Stuck(n)
	}
}

func (p *Participant) review(floors []protocol.Epoch) ([]protocol.Part, error) {
	if time.Since(p.identifiedAt) >= identityInterval {
		if err := p.identify(); err != nil {
			return nil, err
		}
	}
	if len(floors) > 0 {
		p.forgetting.Lock()
		defer p.forgetting.Unlock()
		if err := p.forget(p.ctx, floors); err != nil {
			return nil, err
		}
	}
	return p.held(p.ctx)
}

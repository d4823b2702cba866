package baselines

import (
	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/workerpool"
)

type jobKind uint8

const (
	prepareJob jobKind = iota
	finishJob
	syncJob
)

// syncBegan marks a sync's start among the finished jobs: it covers all those before.
var syncBegan = &job{kind: syncJob}

// A job is one call of the store.
type job struct {
	kind    jobKind
	ctx     *workerpool.Context
	part    *part
	request keelwright.Request
	err     error
}

// Context implements [workerpool.Job].
func (j *job) Context() *workerpool.Context { return j.ctx }

func (p *participant) newJob(kind jobKind, pt *part) *job {
	j := &job{kind: kind, part: pt}
	j.ctx = p.pool.NewContext(kind == syncJob)
	p.jobs = append(p.jobs, j)
	return j
}

// run does a job, on one of the pool's workers.
func (p *participant) run(j *job) {
	if j.kind == finishJob {
		p.trace.Learn(j.part.Part, j.part.outcome)
	}
	if store, ok := p.store.(keelwright.AsyncStore); ok && j.kind != syncJob {
		p.start(store, j)
		return
	}
	defer j.ctx.Cancel()
	switch {
	case j.kind == prepareJob:
		j.err = p.store.Prepare(j.ctx, j.request)
	case j.kind == syncJob:
		j.err = p.store.Sync(j.ctx)
	case j.part.outcome == keelwright.Committed:
		j.err = p.store.Commit(j.ctx, j.part.Part)
	default:
		j.err = p.store.Abort(j.ctx, j.part.Part)
	}
}

// start begins a job, and leaves the worker free.
func (p *participant) start(store keelwright.AsyncStore, j *job) {
	j.ctx.Detach()
	done := func(err error) {
		j.err = err
		j.ctx.Cancel()
		p.pool.Finish(j)
	}
	switch {
	case j.kind == prepareJob:
		store.StartPrepare(j.ctx, j.request, done)
	case j.part.outcome == keelwright.Committed:
		store.StartCommit(j.ctx, j.part.Part, done)
	default:
		store.StartAbort(j.ctx, j.part.Part, done)
	}
}

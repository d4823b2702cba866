package service

import (
	"context"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/watch"
)

// watching is what a participant keeps for the application's spans and metrics.
type watching struct {
	watcher atomic.Pointer[watch.Service]
	lost    atomic.Uint64
}

type voteSpanKey struct{}

// voteContext returns the context in which a part is prepared, within its client's span if that has one.
func (p *Participant) voteContext(part protocol.Part, parent *protocol.Span) context.Context {
	if parent == nil {
		return p.prepareCtx
	}
	ctx, span := watch.Start(api.WithSpan(p.prepareCtx, parent), p.cfg.Tracer, "vote", part.Service)
	if !span.IsOn() {
		return ctx
	}
	span.SetID(part.ID)
	return context.WithValue(ctx, voteSpanKey{}, span)
}

// watch follows each job that has its result.
func (p *Participant) watch(j *Job) {
	if j.lost {
		p.watching.lost.Add(1)
	}
	if j.kind == prepareJob && p.cfg.Tracer != nil {
		span, _ := j.ctx.Context.Value(voteSpanKey{}).(watch.Span)
		span.End(watch.EndingOf(api.WhyNot(j.err)))
	}
	switch w := p.watching.watcher.Load(); {
	case w == nil:
	case j.kind == prepareJob:
		(*w).Voted(j.part.Service, watch.EndingOf(api.WhyNot(j.err)))
	case j.kind == finishJob && j.err == nil && !j.lost:
		(*w).Applied(j.part.Service, j.outcome)
	}
}

// watchCall follows a step or a joined call. The failure is nil if it succeeded.
func (p *Participant) watchCall(service string, failure *protocol.Why) {
	if w := p.watching.watcher.Load(); w != nil {
		(*w).Called(service, watch.EndingOf(failure))
	}
}

// Watch has the service tell of its work from now on, in place of any earlier watcher.
func (s *Service) Watch(w watch.Service) { s.participant.watching.watcher.Store(&w) }

// Measure returns how the replica is now.
func (s *Service) Measure() watch.Replica {
	p, stuck := s.participant, make(chan int, 1)
	r := watch.Replica{Ready: s.Ready() == nil, OpenWork: s.host.table.OpenBy(s.host.now()), Lost: p.watching.lost.Load()}
	if p.inTurn(func() { stuck <- p.machine.Stuck() }) == nil {
		r.Stuck = <-stuck
	}
	return r
}

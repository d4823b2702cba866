package service

import (
	"context"

	"github.com/keelwright/keelwright/internal/spare"
)

type memoryKey struct{}

// OfferMemory is for a store's Identity to call, with its context, if the store's state is in this process.
// Its ListHot is called in turns, so it must not wait.
func OfferMemory(ctx context.Context, l spare.HotLister) {
	if p, ok := ctx.Value(memoryKey{}).(*Participant); ok {
		p.storeMemory.Store(&l)
	}
}

// listHot is called in a turn.
func (p *Participant) listHot(s *spare.HotSet) {
	p.node.ListHot(s)
	spare.Hot(s, p.host.machine)
	p.machine.ListHot(s)
	spare.HotFields(s, p, &p.spareJobs)
	p.preparing.ListHot(s)
	spare.HotFields(s, &p.running, &p.stuck)
	spare.Hot(s, p.runner)
	spare.Hot(s, &p.host.machine)
	spare.HotFields(s, &p.host.barring, &p.host.arming)
	spare.HotStart(s, p.jobs)
	spare.HotStart(s, p.reusable)
	p.spareJobs.ListHot(s)
	p.rosters.ListHot(s)
	p.pool.ListHot(s)
	spare.HotContext(s, p.prepareCtx)
	spare.HotMethods(s, p.cfg.Store)
	s.AddBoxed(p.cfg.Store)
	spare.HotFunc(s, p.cfg.Trace.Vote)
	spare.HotFunc(s, p.cfg.Trace.Learn)
	if h := p.host; h.leaseArmed.Load() { // it has had work of late
		h.table.ListHot(s)
		h.rooms.ListHot(s)
		h.stepJobs.ListHot(s)
	}
	if store := p.storeMemory.Load(); store != nil {
		(*store).ListHot(s)
	}
}

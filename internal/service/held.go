package service

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// This is a service's side of package ops/pause.

// tellWhatIsHeld answers an operator with the id of one part that the store holds for a service, if it holds any.
// The value ends with how many shards the service has at least, or with 0 if the store cannot say.
func (h *Host) tellWhatIsHeld(route steps.Route) {
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	var reply steps.Reply
	err := h.p.guard(func() error {
		held, err := h.p.held(ctx)
		if i := slices.IndexFunc(held, func(p protocol.Part) bool { return p.Service == route.Service }); err == nil && i >= 0 {
			id := held[i].ID.Bytes()
			shards, _ := h.p.sharding.CheckAtRest(ctx) // the part is objection enough
			reply = steps.Reply{Found: true, Value: binary.AppendUvarint(id[:], uint64(shards))}
		} else if err == nil { // a copy of the disk must have the last commits too
			if err = h.p.cfg.Store.Sync(h.p.ctx); err != nil {
				h.p.syncFailed(err)
				return err
			}
			var shards int
			shards, err = h.p.sharding.CheckAtRest(ctx)
			reply.Value = binary.AppendUvarint(nil, uint64(shards))
		}
		return err
	})
	if err == nil {
		err = h.p.guard(func() error { return h.p.checkBooksWhole(ctx, route.Service) })
	}
	if err == nil && h.p.failovers.counted.Load() {
		err = h.p.failovers.vouch()
	}
	if err != nil {
		reply.Failure = &protocol.Why{Cause: protocol.Failed, Reason: err.Error()}
	}
	h.respond(route, reply.Encode())
}

// checkBooksWhole objects to a restore that has yet to be repaired, since the store may then lack its half of a transaction
// though it holds no part. It asks the store, because what this process reports may be a second behind.
func (p *Participant) checkBooksWhole(ctx context.Context, service string) error {
	r, err := p.restoreOf(ctx, service)
	if r.At == 0 || err != nil {
		return err
	} else if whole, err := p.hasReached(ctx, mendedRestore, service, r.At); whole || err != nil {
		return err
	}
	return loss.ErrUnrepaired
}

package service

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"errors"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// query begins to answer a [steps.Query].
func (h *Host) query(key steps.Key, r steps.Request, route steps.Route) {
	switch q := h.queries.Start(h.now(), key, r, route); {
	case q == nil:
	case r.Kind == steps.Operate:
		body := bytes.Clone(r.Data)
		h.spawn(func() { h.answerOperator(q, key.Service, body) })
	case r.Kind == steps.Check || r.Kind == steps.FindCopy:
		leave, admitted := h.admitQuestion(key, r)
		if !admitted {
			h.machine.Respond(h.queries.End(q), steps.Failed(steps.WhyNoRoom(key.Service)))
			return
		}
		h.spawn(func() {
			defer leave()
			h.check(q, key.Service, string(r.Data), r.Slot)
		})
	case h.queries.Await(q):
		h.spawn(h.poll)
	}
}

// check answers whether a key has been committed, unless a try has it reserved.
func (h *Host) check(q *steps.Query, service, key string, slot shard.Slot) {
	reply, err := h.lookUp(q, service, key, slot)
	switch route := h.queries.End(q); {
	case err == nil:
		h.respond(route, reply.Encode())
	case errors.As(err, new(*shard.Redirect)):
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Abandoned, Service: service, Reason: api.WhyNot(err).Reason}))
	case errors.As(err, new(api.UncheckedError)):
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Unreachable, Service: service, Reason: err.Error()}))
	case errors.Is(err, errAnothersKey): // which asking again would not mend
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Invalid, Service: service, Reason: err.Error()}))
	case !errors.Is(err, api.ErrConflict) && !errors.Is(err, api.ErrNoRoom): // those pass, and the client repeats a question that has no answer
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Failed, Service: service, Reason: err.Error()}))
	}
}

func (h *Host) lookUp(q *steps.Query, service, key string, slot shard.Slot) (steps.Reply, error) {
	client := q.Client
	if q.Kind == steps.FindCopy {
		return h.tellFate(q, service, []byte(key))
	} else if slot == shard.Control {
		return h.tellTable(key)
	} else if lost, is := repairOf(service, key); is {
		return h.findRepair(lost)
	}
	return h.read(client, service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
		switch slot {
		case shard.Earlier:
			return h.recall(ctx, work, service, key, client)
		case shard.List:
			return h.readShardList(ctx, work, service, key)
		}
		return h.reserve(ctx, work, service, key, client)
	})
}

// read looks at claims in work that it then discards. With the lowest priority it makes nobody fail.
func (h *Host) read(client, service string, look func(context.Context, api.Work) ([]byte, bool, error)) (r steps.Reply, err error) {
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	info := api.WorkInfo{Client: client, OnlyReadsClaims: true}
	crand.Read(info.Name[:])
	err = h.p.guard(func() error {
		work, err := h.crowding.begin(ctx, h.store, service, info)
		if err != nil {
			return err
		}
		defer work.Discard()
		r.Value, r.Found, err = look(ctx, work)
		return err
	})
	return r, err
}

func (h *Host) poll() {
	for h.p.ctx.Err() == nil {
		applied, pause, again := h.queries.Poll(h.now(), h.dropHeld)
		if !again {
			return
		}
		for _, q := range applied {
			h.spawn(func() { h.answerApplied(q) })
		}
		time.Sleep(pause)
	}
}

// dropHeld leaves only the parts that the store does not hold, or none if it cannot say.
func (h *Host) dropHeld(parts map[protocol.Part][]*steps.Query) {
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease) // one call that hangs must not hold up every later query
	defer cancel()
	var held []protocol.Part
	err := h.p.guard(func() (err error) {
		held, err = h.p.held(ctx)
		return err
	})
	for _, part := range held {
		delete(parts, part)
	}
	if err == nil && len(parts) > 0 {
		// A commit that a power loss undid would be applied again, but a read could come in between.
		err = h.sync()
	}
	if err != nil {
		clear(parts)
	}
}

// sync makes what the store has done durable, or stops the service.
func (h *Host) sync() error {
	err := h.p.guard(func() error { return h.p.cfg.Store.Sync(h.p.ctx) })
	if err != nil {
		h.p.syncFailed(err)
	}
	return err
}

// answerApplied answers a query about a part that the store does not hold. It has either applied that or lost it.
func (h *Host) answerApplied(q *steps.Query) {
	if short, ok := q.Part.ID.Short(); ok {
		h.answerShort(q, short)
		return
	}
	ctx, cancel := context.WithTimeout(h.p.ctx, steps.Lease)
	defer cancel()
	cleared := h.p.failovers.cleared.Load()
	err := h.p.guard(func() error { return h.p.cfg.Store.Confirm(ctx, publicPart(q.Part)) })
	reply := steps.Reply{Found: q.Kind == steps.Fetch} // the result of a plain store is always empty
	if missing := err; (err == nil && q.Kind == steps.Fetch || mayHaveResult(missing)) && h.store != nil {
		if reply, err = h.readResult(q); err == nil && !reply.Found {
			err = h.explainMissing(publicPart(q.Part), missing)
		}
	}
	if err == nil && !q.Fresh {
		err = h.p.sharding.CheckKept(ctx, func() ([]byte, error) { return h.readStamp(q) })
	}
	route := h.queries.End(q)
	switch {
	case err == host.ErrMovedAndLost:
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Abandoned, Service: q.Part.Service, Reason: err.Error()}))
		return
	case err == errAnothersResult:
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Invalid, Service: q.Part.Service, Reason: err.Error()}))
		return
	case errors.Is(err, api.ErrLost) && h.p.failovers.vouchAt(cleared) != nil:
		return // until its check has ended, the store may be a copy whose original has the part. The client asks again.
	case errors.Is(err, api.ErrLost):
		reply = steps.Reply{Fatal: true, Failure: &protocol.Why{Cause: protocol.Failed, Service: q.Part.Service,
			Reason: steps.NoRecord + ": it has lost it, as in a restore from a backup, or it had none in this transaction"}}
	case errors.Is(err, api.ErrForgotten):
		reply = steps.Reply{Fatal: true, Failure: &protocol.Why{Cause: protocol.Stale, Service: q.Part.Service,
			Reason: steps.NoRecord + ": it has lost it, as in a restore from a backup, or the retention has passed, or it had none in this transaction"}}
	case err != nil:
		return
	}
	if reply.Failure != nil && h.IsShard() { // a move carries a part's rows, and leaves its receipt behind
		reply.Failure.Reason = steps.NoRecord + ", as after a restore or the retention, or if it had none. " +
			"It cannot tell whether a move had taken the changes to another shard, so look at the key's owner before you make them again"
	}
	reply.Sharded = h.p.sharding.IsFirst()
	h.respond(route, reply.Encode())
}

func (h *Host) readStamp(q *steps.Query) ([]byte, error) {
	stamp, err := h.read(q.Client, q.Part.Service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
		return work.Claim(ctx, host.StampKey(publicPart(q.Part)), nil)
	})
	return stamp.Value, err
}

package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// SlotOf returns a key's slot, or none for an empty key.
func SlotOf(key string) shard.Slot {
	if key == "" {
		return shard.None
	}
	return shard.Of(key)
}

// slotsOf returns each operation's slot, or nil if none has one.
func slotsOf(ops []api.Op) (slots []shard.Slot) {
	if slices.ContainsFunc(ops, func(op api.Op) bool { return op.By != "" }) {
		for _, op := range ops {
			slots = append(slots, SlotOf(op.By))
		}
	}
	return slots
}

// place addresses operations to their shards.
func (c *Client) place(ctx context.Context, ops []protocol.Op, slots []shard.Slot) {
	for i, slot := range slots {
		ops[i].Service = c.conn.Routes.ShardOf(ctx, ops[i].Service, slot)
	}
}

// beginPlaced begins a transaction whose operations are instructions.
func (c *Client) beginPlaced(ctx context.Context, ops []protocol.Op, slots []shard.Slot, results bool) (*Transaction, error) {
	c.place(ctx, ops, slots)
	draft := steps.NewDraft(ops, steps.Name{}, nil)
	draft.Place(slots, results)
	return c.beginDraft(ctx, draft, results, 0, NoGroup)
}

// locateKey finds the shard that keeps a plan's idempotency key. A service that is not known to have shards is not asked.
func (c *Client) locateKey(ctx context.Context, p *plan) {
	if p.keyed && !p.isRepair() && c.conn.Routes.Has(shard.Service(p.keyService)) {
		p.keyService = c.conn.Routes.ShardOf(ctx, p.keyService, routes.KeySlot(p.keyService, p.key))
	}
}

// redirected reports whether a try failed only because a slot has moved, and another may now begin. Work changes
// shards only here, after an abort, and never after an unknown outcome.
func (c *Client) redirected(ctx context.Context, p *plan, err error) bool {
	aborted, ok := err.(*api.AbortedError)
	return ok && c.follow(ctx, p, protocol.Why{Cause: protocol.Cause(aborted.Cause), Service: aborted.Service, Reason: aborted.Reason})
}

func (c *Client) follow(ctx context.Context, p *plan, why protocol.Why) bool {
	redirect, ok := c.learn(why)
	if ok && p.redirectedAt.IsZero() {
		p.redirectedAt = time.Now()
	}
	return ok && c.conn.Routes.Follow(ctx, why.Service, redirect, p.redirectedAt)
}

// learn corrects the client's maps by a failure, and returns the redirect in it, if any.
func (c *Client) learn(why protocol.Why) (redirect shard.Redirect, ok bool) {
	if why.Cause == protocol.Unreachable {
		c.conn.Routes.Unreachable(why.Service)
	} else if why.Cause == protocol.Abandoned && why.Reason != "" { // a commit has that cause too
		if redirect, ok = shard.ParseRedirect(why.Reason); ok {
			service, from := shard.Split(why.Service)
			c.conn.Routes.Map(service).Learn(from, redirect)
		}
	}
	return redirect, ok
}

// recall returns the commit that is kept under a key. A shard has no record of a key from before the service had
// shards, since nothing showed which slot that record belongs to. It stays at the first shard until it expires.
func (c *Client) recall(ctx context.Context, p *plan, kept []byte) (commit, error) {
	if len(kept) > 0 {
		return p.readKept(kept)
	}
	reply, err := c.askAboutKey(ctx, shard.Service(p.keyService), p.key, shard.Earlier)
	switch {
	case err != nil:
	case reply.Failure != nil:
		err = textOf(reply.Failure)
	case !reply.Found:
		err = fmt.Errorf("it did, longer ago than the retention, and %w", api.ErrExpired)
	default:
		return p.readKept(reply.Value)
	}
	return commit{}, &api.UnknownError{Err: err}
}

// nameByService puts each shard's result under its service's name.
func nameByService(values map[string][]byte, names []string) {
	for _, name := range names {
		if service := shard.Service(name); service != name {
			if value, has := values[name]; has {
				values[service] = value
				delete(values, name)
			}
		}
	}
}

package keelwright

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/sdk"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// By returns a context whose steps and joined calls go to the shard that has a key, such as a customer's number.
// [Op.By] does the same for an operation. A service without shards has every key, so callers can give theirs
// before it is split. An empty key is none. Outside a transaction, a call with a key is refused.
// docs/guides/shards.md has the rest.
func By(ctx context.Context, key string) context.Context { return shard.With(ctx, slotOf(key)) }

// Slot returns a key's slot, from 1 to 1,024: one more than the first ten bits of its SHA-256 hash.
// Shards own whole slots, so keys with the same slot are always in one store.
func Slot(key string) int { return int(shard.Of(key)) }

// WithShards makes the store its service's first shard, which owns every key until `keelwright shard add` moves some.
// From then on the service takes only work that has [By], and stops every replica that lacks this option. The number is
// the store's next generation: 1, unless [ErrWrongStore] names another. Leave it set, and never change it.
// Without this option it comes from KEELWRIGHT_SHARDED. Further shards, named as in "billing.shard-1", need neither.
//
// It lets a service outgrow one store. It is off because each part must then read its slot's record, and every
// caller must give a key. Turn it on when one store is the limit. See journal/shards.md.
func WithShards(generation uint64) Option { return func(o *options) { o.shardedSince = generation } }

func slotOf(key string) shard.Slot {
	if key == "" {
		return shard.None
	}
	return shard.Of(key)
}

// slotsOf returns each operation's slot, or nil if none has one.
func slotsOf(ops []Op) (slots []shard.Slot) {
	if slices.ContainsFunc(ops, func(op Op) bool { return op.By != "" }) {
		for _, op := range ops {
			slots = append(slots, slotOf(op.By))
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
	return c.beginDraft(ctx, draft, results, 0, sdk.NoGroup)
}

// locateKey finds the shard that keeps a plan's idempotency key. A service that is not known to have shards is not asked.
func (c *Client) locateKey(ctx context.Context, p *plan) {
	if p.keyed && c.conn.Routes.Has(shard.Service(p.keyService)) {
		p.keyService = c.conn.Routes.ShardOf(ctx, p.keyService, sdk.KeySlot(p.keyService, p.key))
	}
}

// redirected reports whether a try failed only because a slot has moved, and another may now begin. Work changes
// shards only here, after an abort, and never after an unknown outcome.
func (c *Client) redirected(ctx context.Context, p *plan, err error) bool {
	aborted, ok := err.(*AbortedError)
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
		err = fmt.Errorf("it did, longer ago than the retention, and %w", ErrExpired)
	default:
		return p.readKept(reply.Value)
	}
	return commit{}, &UnknownError{Err: err}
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

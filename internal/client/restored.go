// Safety: a mistake in this file can give a wrong answer.

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// Repair is described at the root package's.
func Repair(service string, lost api.ID) TxOption { return Key(service, loss.RepairKey(lost)) }

// RepairKeyed is described at the root package's.
func RepairKeyed(service string, lost api.ID, keyService, key string) TxOption {
	return Key(service, loss.RepairKey(lost)+loss.Keyed+keyService+"/"+key)
}

// RepairUnkeyed is described at the root package's.
func RepairUnkeyed(service string, lost api.ID) TxOption {
	return Key(service, loss.RepairKey(lost)+loss.Unkeyed)
}

// isRepair is true of a key that belongs to one store, and to no slot or client.
func (p *plan) isRepair() bool { return p.keyed && loss.IsRepair(p.key) }

// noteReached remembers the services of a keyed try, which may have copies of its key.
func (p *plan) noteReached(tally steps.Tally) {
	note := func(service string) {
		if service != "" && !slices.Contains(p.reached, service) {
			p.reached = append(p.reached, service)
		}
	}
	note(p.keyService)
	for _, store := range p.doubt.Stores(p.keyService) { // whose list of lost parts does not move with the key's slot
		note(store)
	}
	for _, op := range p.ops {
		note(op.Service)
	}
	for _, r := range tally.Receipts {
		note(r.Service)
	}
	if why := tally.Failure; why != nil && why.Cause != protocol.Invalid {
		note(why.Service)
	}
}

// checkCopies follows a word that a key is free, if that came with a doubt. It returns nothing if no service of the tries knows better.
func (c *Client) checkCopies(ctx context.Context, p *plan) (commit, error) {
	p.noteReached(steps.Tally{})
	if done, err := c.checkFormerOwners(ctx, p); err != nil || done.Repeated {
		return done, err
	}
	restored := p.doubt.Stores(p.keyService)
	for _, service := range p.reached {
		reply, err := c.conn.Request(ctx, steps.Outgoing{
			Service: service, MaxWait: api.Lease, Request: steps.Request{Kind: steps.FindCopy, Data: steps.CopyOfKey(p.keyService, p.key)},
		})
		switch why := reply.Failure; {
		case err == nil && why != nil && why.Cause == protocol.Invalid: // its store, or its release, keeps no copies
		case err == nil && why != nil:
			err = textOf(why)
			fallthrough
		case err != nil:
			return commit{}, &api.UnknownError{Err: fmt.Errorf("%s has been restored, and %s did not say whether the key had committed before that: %w", strings.Join(restored, " or "), service, err)}
		case reply.Found && len(reply.Value) != len(api.ID{}):
			return commit{}, &api.UnknownError{Err: errors.New("a client of another name has committed under this key, so this try has applied nothing")}
		case reply.Found:
			lost := &api.UnappliedError{ID: api.ID(reply.Value), Services: restored,
				Err: fmt.Errorf("%w: its store has been restored, and has lost the key with its part. This try has applied nothing. See `keelwright lost %s`", api.ErrLost, strings.Join(restored, "` and `keelwright lost "))}
			api.MarkKeyed(lost)
			return commit{Result: api.Result{ID: lost.ID, Repeated: true}}, lost
		}
	}
	return commit{}, nil
}

// checkFormerOwners asks the shards that had the key's slot. One that kept the key itself has no copy, but a move leaves it the key.
func (c *Client) checkFormerOwners(ctx context.Context, p *plan) (commit, error) {
	if !p.doubt.Emptied {
		return commit{}, nil
	}
	stores, err := c.conn.Routes.FormerOwners(ctx, p.keyService, routes.KeySlot(p.keyService, p.key))
	if err != nil {
		return commit{}, &api.UnknownError{Err: fmt.Errorf("a restore may have lost the key, and %w", err)}
	}
	for _, store := range stores {
		reply, err := c.conn.Request(ctx, steps.Outgoing{
			Service: store, MaxWait: api.Lease, Request: steps.Request{Kind: steps.Check, Slot: shard.Earlier, Data: []byte(p.key)},
		})
		if err == nil && reply.Failure != nil {
			err = textOf(reply.Failure)
		}
		if err != nil {
			return commit{}, &api.UnknownError{Err: fmt.Errorf("a restore may have lost the key, and %s did not say whether it has it: %w", store, err)}
		} else if reply.Found {
			return p.readKept(reply.Value)
		}
	}
	return commit{}, nil
}

// isUnapplied is true of the error of checkCopies, and not of a function's own error that wraps one.
func isUnapplied(err error) bool {
	_, is := err.(*api.UnappliedError)
	return is
}

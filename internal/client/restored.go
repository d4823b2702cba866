// Safety: a mistake in this file can give a wrong answer.

package client

import (
	"bytes"
	"cmp"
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

// checkCopies follows a word that a key is free, if that came with a doubt. It returns nothing if the key may commit. That takes
// the word of every restored store, and of every service of the tries too, since acceptors that have lost their disks can leave a list short.
func (c *Client) checkCopies(ctx context.Context, p *plan) (commit, error) {
	p.noteReached(steps.Tally{})
	if done, err := c.checkFormerOwners(ctx, p); err != nil || done.Repeated {
		return done, err
	}
	restored := p.doubt.Stores(p.keyService)
	others := slices.DeleteFunc(slices.Clone(p.reached), func(name string) bool { return slices.Contains(restored, name) })
	var unknown error
	for _, store := range slices.Concat(restored, others) {
		f, err := c.askFate(ctx, store, steps.CopyOfKey(p.keyService, p.key))
		if f.Fate == steps.Copied {
			p.sawCopy = true
			f.Fate, err = c.judgeCopy(ctx, p, f.ID)
		}
		if f.Fate == steps.Lost || f.Fate == steps.Mended {
			return p.lostKey(f, restored)
		}
		unknown = cmp.Or(unknown, err)
	}
	if unknown != nil {
		return commit{}, &api.UnknownError{Err: unknown}
	}
	return commit{}, nil
}

// askFate fails unless the answer is a reason to go on, or names a commit.
func (c *Client) askFate(ctx context.Context, store string, question []byte) (steps.Finding, error) {
	reply, err := c.conn.Request(ctx, steps.Outgoing{
		Service: store, MaxWait: api.Lease, Request: steps.Request{Kind: steps.FindCopy, First: true, Data: question},
	})
	if err == nil && steps.IsPlainStore(reply, api.ErrPlainStore.Error()) {
		return steps.Finding{Fate: steps.Unlisted}, nil
	} else if err == nil && reply.Failure != nil { // even "no such service", which an acceptor that has lost its disk may say
		err = textOf(reply.Failure)
	}
	if err != nil {
		return steps.Finding{}, fmt.Errorf("a restore may have lost the key, and %s did not say whether it had committed before that: %w", store, err)
	}
	switch f := steps.FindingIn(reply); f.Fate {
	case steps.Free, steps.Unlisted, steps.Copied, steps.Lost, steps.Mended:
		return f, nil
	case 0:
		return f, errors.New("a client of another name has committed under this key, so this try has applied nothing")
	default:
		return f, errors.New(steps.WhyDoubted(store))
	}
}

// judgeCopy asks the restored stores about the commit that a copy names. It is free only if its key has rightly expired.
func (c *Client) judgeCopy(ctx context.Context, p *plan, id api.ID) (_ steps.Fate, unknown error) {
	for _, store := range p.doubt.Stores(p.keyService) {
		switch f, err := c.askFate(ctx, store, id[:]); {
		case f.Fate == steps.Lost || f.Fate == steps.Mended:
			return f.Fate, nil
		case f.Fate == steps.Unlisted || f.Fate == steps.Free && p.doubt.Emptied: // it cannot judge, or the key went with a move
			return steps.Lost, nil
		case err != nil:
			unknown = fmt.Errorf("the key has committed in %v, and nothing shows whether it has expired since or was lost: %w", id, err)
		}
	}
	return steps.Free, unknown
}

// lostKey returns what a try is told of a key that a restore has lost. Only a digest shows that it was this request's.
func (p *plan) lostKey(f steps.Finding, restored []string) (commit, error) {
	id, see := api.ID(f.ID), "This try has applied nothing. See `keelwright lost "+strings.Join(restored, "` and `keelwright lost ")+"`"
	why := fmt.Errorf("%w: its store has been restored, and has lost the key with its part. %s", api.ErrLost, see)
	if f.Fate == steps.Mended {
		why = fmt.Errorf("%w: its store has been restored, and an operator has settled the part, so its results are gone. This try has applied nothing", api.ErrExpired)
	}
	switch {
	case p.request != nil && len(f.Request) == 0:
		return commit{}, &api.UnknownError{Err: fmt.Errorf("the key has committed in %v, and nothing shows whether that was this request: %w", id, why)}
	case p.request != nil && !bytes.Equal(p.request, f.Request):
		return commit{}, &api.UnknownError{Err: fmt.Errorf("%w, in transaction %s", api.ErrKeyReused, id)}
	}
	lost := &api.UnappliedError{ID: id, Services: restored, Err: why}
	api.MarkKeyed(lost)
	return commit{Result: api.Result{ID: id, Repeated: true}}, lost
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

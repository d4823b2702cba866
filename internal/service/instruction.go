package service

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/steps"
)

// prepare carries out a [steps.Instruction], and returns the result for the vote.
func (h *Host) prepare(ctx context.Context, req api.Request, client string) (result string, err error) {
	if client == "" { // a plain payload, which comes here only at a shard
		return "", h.unlessRepeated(ctx, req.Part, shard.ErrNoKey)
	}
	in, err := steps.DecodeInstruction(req.Payload)
	if err != nil {
		return "", err
	}
	ctx, req.Payload = scope.WithClientName(ctx, client), in.Payload
	switch {
	case h.store == nil && in.Opening != 0:
		return "", api.ErrPlainStore
	case in.NoResult && !h.mindsShards(protocol.IDFromBytes(req.Tx)): // it is an instruction only because another service has shards
		return "", h.p.cfg.Store.Prepare(ctx, req)
	case h.store == nil:
		req = api.WithResultSlot(req, &api.ResultSlot{Unsupported: true})
		return api.HasResult, h.p.cfg.Store.Prepare(ctx, req)
	}
	if result, err = h.prepareWork(ctx, req, client, in); err == nil {
		return result, nil
	}
	err = h.p.sharding.ExplainVote(err)
	return "", h.unlessRepeated(ctx, req.Part, err)
}

// unlessRepeated takes a prepare's error. That may be a repeat, whose work an earlier prepare has taken, here or in a process
// that has since died. The store knows. The client must then fetch the result, since ours would not be the part's.
func (h *Host) unlessRepeated(ctx context.Context, part api.Part, err error) error {
	switch record, unsure := h.p.cfg.Store.Recover(context.WithoutCancel(ctx), part, api.Register{}); {
	case errors.Is(unsure, api.ErrForgotten):
		return unsure
	case unsure == nil && record.State != api.PartVetoed:
		return nil
	}
	return err
}

func (h *Host) prepareWork(ctx context.Context, req api.Request, client string, in steps.Instruction) (result string, err error) {
	w, found, exact := (*openWork)(nil), true, true
	if in.Opening == 0 {
		w = steps.NewHolder[api.Work]()
		crand.Read(in.Name[:])
	} else if w, found, exact = h.table.Bind(h.now(), steps.Key{Name: in.Name, Client: client, Service: req.Part.Service}, in.Opening, in.Calls); !found {
		return "", api.ErrWorkEnded
	}
	defer w.Discard() // unless it has been taken below
	if w.Place.Resume(); !exact {
		return "", errOtherCalls
	}
	shards, err := h.shardList(req)
	if err != nil {
		return "", err
	}
	lates := w.Lates()
	if stamp := h.p.sharding.StampNow(); lates != nil || in.Whole || in.Key != "" || in.KeyCopy != nil || in.Lasting || shards != nil || stamp != nil {
		h.handling.Store(req.Part, w)
		defer h.handling.Delete(req.Part)
		work, err := h.begin(ctx, w, req.Part.Service, api.WorkInfo{Name: in.Name, Client: client, Priority: req.Priority, First: true})
		if err != nil {
			return "", err
		}
		for _, late := range lates {
			if err := late(ctx, work, protocol.IDFromBytes(idFor(req.Part, in))); err != nil {
				return "", err
			}
		}
		if result, err = h.complete(ctx, work, req, client, in); err != nil {
			return "", err
		}
		if err := h.keepKeyCopy(ctx, work, req.Part, client, in.KeyCopy); err != nil {
			return "", err
		}
		if err := h.keepShardList(ctx, work, req.Part, shards); err != nil {
			return "", err
		}
		if stamp != nil {
			if err := h.claimAnew(ctx, work, host.StampKey(req.Part), stamp); err != nil {
				return "", err
			}
		}
	}
	if err := h.p.sharding.Refence(ctx, w, func() (api.Work, error) { return h.begin(ctx, w, req.Part.Service, api.WorkInfo{}) }); err != nil {
		return "", err
	}
	work, ok := w.Take()
	if !ok {
		return "", api.ErrWorkEnded
	}
	if id := idFor(req.Part, in); id != req.Tx {
		ctx = api.InRepair(ctx, id)
	}
	return result, work.Prepare(ctx, req)
}

var errOtherCalls = fmt.Errorf("the service has run a call that the client has no receipt for, as when a request is retried, so the work counts as %w", api.ErrConflict)

// complete adds to some work what had to wait for the transaction's id.
func (h *Host) complete(ctx context.Context, work api.Work, req api.Request, client string, in steps.Instruction) (result string, err error) {
	if in.Whole {
		if err := h.p.sharding.Fence(ctx, work, in.Slot); err != nil {
			return "", err
		}
		slot, call := new(api.ResultSlot), req
		call.Tx = idFor(req.Part, in)
		if err := work.Call(ctx, api.WithResultSlot(call, slot)); err != nil || in.NoResult {
			return "", err
		}
		if err := h.keepResult(ctx, work, req.Part, client, slot.Value); err != nil {
			return "", err
		}
		result = api.HasResult + string(slot.Value)
	} else if in.Lasting && in.Key == "" {
		return "", h.claimAnew(ctx, work, resultKey(req.Part), nil)
	}
	if in.Key == "" {
		return result, nil
	}
	kept := slices.Concat(req.Tx[:], in.Record)
	// If any service keeps a result then all do, so that a client can tell from the id that one has expired.
	_, first, err := steps.DecodeKept(kept)
	if err == nil && (first.Whole > 0 || in.Lasting) && !in.Whole {
		if err := h.claimAnew(ctx, work, resultKey(req.Part), nil); err != nil {
			return "", err
		}
	}
	if lost, is := repairOf(req.Part.Service, in.Key); is {
		value, _ := api.ResultInVote(result)
		if err == nil {
			err = h.completeRepair(ctx, work, lost, in.Key, client, value, first)
		}
		return result, err
	}
	_, record := h.keyClaims(req.Part.Service, in.Key)
	return result, h.claimAnew(ctx, work, record, kept)
}

func (h *Host) claimAnew(ctx context.Context, work api.Work, key api.ClaimKey, value []byte) error {
	_, taken, err := work.Claim(ctx, key, value)
	if taken {
		return api.Declined("this has been committed before")
	}
	return err
}

// Evict implements [Evictor] for a prepare that carries out an instruction.
func (h *Host) Evict(part api.Part) bool {
	if w, ok := h.handling.Load(part); ok {
		w.(*openWork).Discard()
	}
	return h.p.cfg.Evictor == nil || h.p.cfg.Evictor.Evict(part)
}

// An idempotency key takes two claims. The first is reserved before the transaction is submitted, so
// whoever finds the key free knows that no try which has been submitted can still commit. The second
// holds the record, whose id is not known until then.

// reserve claims a key in some work, or returns the record of the try that has committed it. The first claim holds
// the name of the client. A key is the same for all clients, so that it never commits twice, but its record is that client's.
func (h *Host) reserve(ctx context.Context, work api.Work, service, key, client string) (kept []byte, taken bool, err error) {
	if lost, is := repairOf(service, key); is {
		return h.reserveRepair(ctx, work, lost, key)
	}
	first, record := h.keyClaims(service, key)
	slot, err := h.p.sharding.FenceKey(ctx, work, first)
	if err != nil {
		return nil, false, err
	}
	owner, taken, err := work.Claim(ctx, first, []byte(api.OwnedBy+client))
	if err != nil {
		return nil, false, err
	} else if !taken {
		doubt, err := h.vouchForKey(ctx, service, slot)
		return doubt.Encode(), false, err
	}
	if !h.maySee(client, owner) {
		return nil, false, errAnothersKey
	}
	// If the record has expired a moment before the first claim, there is no first try to speak of yet.
	if kept, taken, err = work.Claim(ctx, record, nil); err == nil && !taken {
		if h.p.sharding != nil {
			return nil, true, nil // or the key is older than the shards, so the client asks the first
		}
		err = api.ErrConflict
	}
	return kept, taken, err
}

// maySee takes the value of a key's first claim. One that names nobody is older than this rule.
func (h *Host) maySee(client string, owner []byte) bool {
	name, named := strings.CutPrefix(string(owner), api.OwnedBy)
	return !named || name == client || h.p.cfg.SharedKeys
}

var errAnothersKey = errors.New("a client of another name has committed under this key, so this try has applied nothing and may not see the result: " +
	"use another key for other work; to retry that client's, use a credential of its name, or start the service with WithSharedKeys")

func recordKey(service, key string) api.ClaimKey { return api.NewClaimKey('o', service, key) }

// keyClaims returns the names of a key's two claims. In a shard they begin alike, and so move together.
func (h *Host) keyClaims(service, key string) (first, record api.ClaimKey) {
	service = shard.Service(service)
	first, record = api.NewClaimKey('k', service, key), recordKey(service, key)
	if h.p.sharding != nil {
		record = host.RecordBeside(first, record)
	}
	return first, record
}

// recall returns the record of a key whose slot may have left, since a move leaves both claims here until they expire. Only the
// first shard has that of a key from before the service had shards. It needs no fence, since it never calls a key free.
// But if the owner has lost the key, our denial lets it commit again, so that needs a store that has been checked.
func (h *Host) recall(ctx context.Context, work api.Work, service, key, client string) (kept []byte, found bool, err error) {
	if kept, found, err = h.readRecord(ctx, work, service, key, client); found || err != nil {
		return kept, found, err
	}
	return nil, false, h.p.failovers.vouchForDenial()
}

// readRecord looks for a key's record in both of the places that it may have.
func (h *Host) readRecord(ctx context.Context, work api.Work, service, key, client string) (kept []byte, found bool, err error) {
	first, record := h.keyClaims(service, key)
	owner, found, err := work.Claim(ctx, first, nil)
	if !found {
		return nil, false, err
	} else if !h.maySee(client, owner) {
		return nil, false, errAnothersKey
	}
	if kept, found, err = work.Claim(ctx, record, nil); found || err != nil || h.p.sharding == nil {
		return kept, found, err
	}
	return work.Claim(ctx, recordKey(service, key), nil)
}

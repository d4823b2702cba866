package keelwright

import (
	"context"
	crand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/steps"
)

// hasResult begins the result in a vote, so that an empty one can be told from none.
const hasResult = "="

// prepare carries out a [steps.Instruction], and returns the result for the vote.
func (h *hosting) prepare(ctx context.Context, req Request, client string) (result string, err error) {
	in, err := steps.DecodeInstruction(req.Payload)
	if err != nil {
		return "", err
	}
	ctx, req.Payload = context.WithValue(ctx, clientKey{}, client), in.Payload
	switch {
	case h.store == nil && in.Opening != 0:
		return "", errPlainStore
	case h.store == nil:
		req.result = &resultSlot{cannot: true}
		return hasResult, h.p.store.Prepare(ctx, req)
	}
	if result, err = h.prepareWork(ctx, req, client, in); err == nil {
		return result, nil
	}
	// This may be a repeat, whose work an earlier prepare has taken, here or in a process that has since
	// died. The store knows. The client must then fetch the result, since ours would not be the part's.
	switch record, unsure := h.store.Recover(context.WithoutCancel(ctx), req.Part, Register{}); {
	case errors.Is(unsure, ErrForgotten):
		return "", unsure
	case unsure == nil && record.State != PartVetoed:
		return "", nil
	}
	return "", err
}

func (h *hosting) prepareWork(ctx context.Context, req Request, client string, in steps.Instruction) (result string, err error) {
	w, found, exact := (*openWork)(nil), true, true
	if in.Opening == 0 {
		w = steps.NewHolder[Work]()
		crand.Read(in.Name[:])
	} else if w, found, exact = h.table.Bind(h.now(), steps.Key{Name: in.Name, Client: client, Service: req.Service}, in.Opening, in.Calls); !found {
		return "", ErrWorkEnded
	}
	defer w.Discard() // unless it has been taken below
	if !exact {
		return "", errOtherCalls
	}
	if in.Whole || in.Key != "" {
		h.handling.Store(req.Part, w)
		defer h.handling.Delete(req.Part)
		work, err := h.begin(ctx, w, req.Service, WorkInfo{Name: in.Name, Client: client, Priority: req.Priority})
		if err != nil {
			return "", err
		}
		if result, err = complete(ctx, work, req, in); err != nil {
			return "", err
		}
	}
	work, ok := w.Take()
	if !ok {
		return "", ErrWorkEnded
	}
	return result, work.Prepare(ctx, req)
}

var errOtherCalls = fmt.Errorf("the service has run a call that the client has no receipt for, as when a request is retried, so the work counts as %w", ErrConflict)

// complete adds to some work what had to wait for the transaction's id.
func complete(ctx context.Context, work Work, req Request, in steps.Instruction) (result string, err error) {
	if in.Whole {
		req.result = new(resultSlot)
		if err := work.Call(ctx, req); err != nil {
			return "", err
		}
		if err := claimAnew(ctx, work, resultKey(req.Part), req.result.value); err != nil {
			return "", err
		}
		result = hasResult + string(req.result.value)
	}
	if in.Key != "" {
		err = claimAnew(ctx, work, recordKey(req.Service, in.Key), slices.Concat(req.Tx[:], in.Record))
	}
	return result, err
}

func claimAnew(ctx context.Context, work Work, key ClaimKey, value []byte) error {
	_, taken, err := work.Claim(ctx, key, value)
	if taken {
		return Decline("this has been committed before")
	}
	return err
}

// Evict implements [Evictor] for a prepare that carries out an instruction.
func (h *hosting) Evict(part Part) bool {
	if w, ok := h.handling.Load(part); ok {
		w.(*openWork).Discard()
	}
	store, ok := h.p.store.(Evictor)
	return !ok || store.Evict(part)
}

// An idempotency key takes two claims. The first is reserved before the transaction is submitted, so
// whoever finds the key free knows that no try which has been submitted can still commit. The second
// holds the record, whose id is not known until then.

// reserve claims a key in some work, or returns the record of the try that has committed it.
func reserve(ctx context.Context, work Work, service, key string) (kept []byte, taken bool, err error) {
	if _, taken, err = work.Claim(ctx, claimKey('k', service, key), nil); !taken {
		return nil, false, err
	}
	// If the record has expired a moment before the first claim, there is no first try to speak of yet.
	if kept, taken, err = work.Claim(ctx, recordKey(service, key), nil); err == nil && !taken {
		err = ErrConflict
	}
	return kept, taken, err
}

func recordKey(service, key string) ClaimKey { return claimKey('o', service, key) }

func resultKey(part Part) ClaimKey { return claimKey('r', part.Service, string(part.Tx[:])) }

func claimKey(kind byte, service, name string) ClaimKey {
	return sha256.Sum256(append(append(append(make([]byte, 0, 128), kind, byte(len(service))), service...), name...))
}

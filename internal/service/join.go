package service

import (
	"cmp"
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/steps"
)

// These serve calls that reach a service over another protocol, such as HTTP.

// HasWorkStore reports whether the store can do work before its transaction has an id.
func (h *Host) HasWorkStore() bool { return h.store != nil }

// Join makes a call part of some work. A nonce other than 0 can be used once in the work. first says that the try has
// made no other call. Such a caller does not repeat its call, so it is here that it waits for room.
func (h *Host) Join(ctx context.Context, key steps.Key, nonce uint64, first bool) (*OpenCall, error) {
	for giveUpAt := h.now() + steps.WaitForRoom(first); ; {
		switch entered, _, err := h.enter(key, nonce, 0, steps.Route{}); {
		case err == steps.ErrEnded:
			return nil, cmp.Or(h.p.refusal(), api.ErrWorkEnded)
		case err != nil || h.findRoom(entered, key, first):
			return entered, err
		case h.now() >= giveUpAt:
			return nil, api.ErrNoRoom
		}
		select {
		case <-ctx.Done():
			return nil, api.ErrNoRoom
		case <-time.After(flow.RetryInterval):
		}
	}
}

// Begin returns the work of a call that has joined, which the first such call begins in the store.
func (h *Host) Begin(ctx context.Context, call *OpenCall, service string, info api.WorkInfo) (work api.Work, err error) {
	err = h.p.guard(func() (err error) {
		work, err = h.begin(ctx, call.Work, service, info)
		return err
	})
	if err != nil {
		err = cmp.Or(h.p.refusal(), err) // which a caller must not take for a conflict
	}
	return work, err
}

// Withdraw ends a call whose work could not be begun.
func (h *Host) Withdraw(call *OpenCall) {
	if h.table.Withdraw(call) {
		h.discard(call.Work)
	}
}

// Exit ends a call, and completes its reply. If the call has failed, its locks are free when Exit returns.
func (h *Host) Exit(call *OpenCall, reply *steps.Reply) {
	if call.Work.Place.Rest(); h.table.Exit(call, reply) {
		h.discard(call.Work)
	}
}

package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/steps"
)

// Lease is how long a service keeps work that has not been prepared, from the first call. So the
// function of [Client.Run] must return within that time of its first call, and a client that dies
// holds no lock for longer.
const Lease = steps.Lease

// WorkInfo describes one try of [Client.Run]. All but First, Joined and KeyRetention is the same at every service.
type WorkInfo struct {
	Name     [16]byte // random, and not the transaction's id, which is minted when the work is complete
	Client   string   // the name of the client's credential
	Priority uint64   // as in [Request]

	// First says that the try holds no work anywhere yet. A store that is short of room should make such
	// a call wait, and keep the room for tries that are under way.
	First bool

	// Joined says that the call came through [Service.Join], and so may have reached any replica. A store that
	// replicas share must then answer [ErrElsewhere] where it applies, or a ticket could be used once at each.
	Joined bool

	// OnlyReadsClaims says that the work looks up a key or a result, and is then discarded. It runs no handler. A try with a
	// key that is turned away needs such a lookup to learn that it has failed, so it should not wait for the same room.
	OnlyReadsClaims bool

	// KeyRetention is for [WorkStore.Begin]: the least time for which the work's claims must be kept. Services that share a store
	// may differ in that, so the store saves it with each claim. If it is 0, the retention of ExpireClaims alone applies.
	KeyRetention time.Duration
}

// A WorkStore is a [Store] that can do work before the transaction has an id. Steps, joined calls,
// results and idempotency keys all need one.
type WorkStore interface {
	Store

	// Begin opens a local transaction. The context bounds only this call.
	Begin(ctx context.Context, service string, info WorkInfo) (Work, error)

	// ExpireClaims may drop the claims that were committed longer ago than both the retention and their
	// work's [WorkInfo.KeyRetention]. It must drop none sooner, whatever the wall clock does. Each service of the store calls it
	// about once a minute. The records that Forget has left for Confirm may go after the retention.
	// The claims of one work should go together, or else in the order of their keys.
	ExpireClaims(ctx context.Context, retention time.Duration) error
}

// Work is a local transaction that holds locks and has promised nothing. None of it need survive a
// crash until it is prepared.
//
// Call, Claim and Prepare are called one at a time. If Call or Claim fails, Discard follows.
type Work interface {
	// Call runs the store's handler within the work. For a step, the request's Tx is zero.
	Call(ctx context.Context, req Request) error

	// Claim adds a key and its value to the work, to be kept once that commits. If the key has been
	// committed before, it changes nothing and returns the value that it has. If other work or a held
	// part has claimed it, it returns [ErrConflict]. A value may be empty, and has at most 65 KiB.
	Claim(ctx context.Context, key ClaimKey, value []byte) (earlier []byte, taken bool, err error)

	// Prepare makes the work the request's part, as [Store.Prepare] would, and with the same fence.
	// But it returns nil only if this very work is now held. If the part is held already, or committed,
	// vetoed or below a floor, it discards the work and returns any error.
	Prepare(ctx context.Context, req Request) error

	// Discard rolls the work back. It may be called while Call or Claim is running, and then releases
	// the locks without waiting for the handler. Every later use of the work fails. It may be
	// repeated, and is not called once Prepare has been.
	Discard()
}

// A ClaimKey names something that a store keeps until [WorkStore.ExpireClaims] drops it: an idempotency key, or a
// part's result. It is a hash, which covers the service's name.
type ClaimKey [32]byte

// MaxResultBytes is the size of the largest result.
const MaxResultBytes = 32 << 10

// SetResult gives the client a value, if the handler then succeeds: from [Step], or in the [Result] of
// [Client.Exec]. If the client has asked for none, it does nothing. A handler should return its error.
func (r Request) SetResult(value []byte) error {
	switch {
	case len(value) > MaxResultBytes:
		return fmt.Errorf("the result has %d bytes, and the limit is %d", len(value), MaxResultBytes)
	case r.result == nil:
	case r.result.Unsupported:
		return ErrPlainStore
	default:
		r.result.Value = append([]byte(nil), value...)
	}
	return nil
}

// Receipts are for middleware. A service that has joined a transaction passes them back to its caller, also
// when the call has failed. Only Keelwright reads them.
type Receipts []byte

// A ResultSlot is where a handler leaves its result.
type ResultSlot struct {
	Value       []byte
	Unsupported bool // the store has nowhere to keep one
}

// WithResultSlot returns the request with a place for its result.
func WithResultSlot(r Request, slot *ResultSlot) Request {
	r.result = slot
	return r
}

// NewClaimKey names a claim of some kind.
func NewClaimKey(kind byte, service, name string) ClaimKey {
	return sha256.Sum256(append(append(append(make([]byte, 0, 128), kind, byte(len(service))), service...), name...))
}

// OwnedBy begins the value of a key's first claim, before the name of its client.
const OwnedBy = "client/"

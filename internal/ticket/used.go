package ticket

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"maps"
	"time"
)

// A ticket is good for longer than its work lasts, so the work's own record of nonces does not stop a
// replay. usedTickets holds the hashes of those that have been admitted, by the second in which they
// were signed, for as long as they would pass the check.
type usedTickets map[int64]map[uint64]struct{}

var usedSeed = maphash.MakeSeed()

// Used reports whether a call has been given to [Checker.NoteUsed].
func (c *Checker) Used(call Call) bool {
	hash := maphash.Bytes(usedSeed, call.covered)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, used := c.used[call.issued][hash]
	return used
}

// NoteUsed remembers a call until its ticket is too old to be accepted.
func (c *Checker) NoteUsed(call Call, now time.Time) {
	hash := maphash.Bytes(usedSeed, call.covered)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.used == nil {
		c.used = usedTickets{}
	}
	if c.used[call.issued] == nil {
		maps.DeleteFunc(c.used, func(issued int64, _ map[uint64]struct{}) bool {
			return now.Sub(time.Unix(issued, 0)).Abs() > MaxSkew+time.Second // a check may be under way
		})
		c.used[call.issued] = map[uint64]struct{}{}
	}
	c.used[call.issued][hash] = struct{}{}
}

// A Ledger is a store that remembers used tickets for all of its service's replicas, and across their restarts.
type Ledger interface {
	// UseTicket records a key for at least [Memory], outside any work, and reports whether it is new.
	// The record must be durable once the store's next Sync has returned.
	UseTicket(ctx context.Context, key [32]byte) (isNew bool, err error)
}

// An Offer is in the context of a store's Begin if a ticket will be used up as soon as that succeeds. The store may
// then record the key in the same round trip, unless the work is elsewhere, and spare UseTicket its own.
type Offer struct {
	Key      [32]byte
	Recorded bool // the store has found the key new, and has made it durable
}

type offerKey struct{}

// WithOffer returns a context that has an offer, which may be nil.
func WithOffer(ctx context.Context, offer *Offer) context.Context {
	return context.WithValue(ctx, offerKey{}, offer)
}

// OfferIn returns the offer in a context, or nil.
func OfferIn(ctx context.Context) *Offer {
	offer, _ := ctx.Value(offerKey{}).(*Offer)
	return offer
}

// WasRecorded is for UseTicket. It reports whether the store's Begin has done its job.
func WasRecorded(ctx context.Context, key [32]byte) bool {
	offer := OfferIn(ctx)
	return offer != nil && offer.Recorded && offer.Key == key
}

// ErrNoLedger refuses a call at a store that is no [Ledger], where a used ticket could run its handler again.
var ErrNoLedger = errors.New("the store cannot record used tickets, so it takes no joined calls: " +
	"give it the method UseTicket, or have its wrapper pass that on, as docs/reference/store-contract.md says")

// Memory is the longest time between two uses of a ticket that could both pass the check.
const Memory = 2*MaxSkew + time.Second

// Record is the value of a claim that stands for a used ticket. An empty one would move with a shard's keys.
const Record = "t"

// Key names a call in a [Ledger].
func (c Call) Key() [32]byte { return sha256.Sum256(c.covered) }

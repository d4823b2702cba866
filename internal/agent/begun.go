package agent

import (
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	// keepFor is twice the time within which a transaction should be submitted.
	keepFor       = 30 * time.Second
	maxBegunBytes = 256 << 20
	// overheadBytes is charged for a transaction and for each op, so that empty ones are bounded too.
	overheadBytes = 256
)

// begun holds transactions from Begin until they are answered.
//
// Unless the caller has asked for one, this is the sole copy, and that is what lets the SDK answer
// "refused": it knows of every attempt to send it. Forgetting one is always safe, because a
// Submit that finds nothing here looks the id up, which settles it.
type begun struct {
	mu      sync.Mutex
	entries map[keelwright.ID]entry
	room    int // bytes
}

type entry struct {
	tx      *keelwright.Transaction
	refusal error // takes its place
	bytes   int
	expiry  *time.Timer
}

// add keeps a transaction, and reports whether there was room.
func (b *begun) add(tx *keelwright.Transaction) bool {
	bytes := overheadBytes
	for _, op := range tx.Ops() {
		bytes += overheadBytes + len(op.Payload)
	}
	if !b.borrow(bytes) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	id := tx.ID()
	b.entries[id] = entry{tx: tx, bytes: bytes, expiry: time.AfterFunc(keepFor, func() { b.forget(id) })}
	return true
}

// borrow takes room for a transaction that a call holds, and reports whether there was any. A negative number gives it back.
func (b *begun) borrow(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if bytes > b.room {
		return false
	}
	b.room -= bytes
	return true
}

func (b *begun) find(id keelwright.ID) (entry, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, ok := b.entries[id]
	return e, ok
}

// refuse keeps a refusal in a transaction's place, since the reply may be lost. The acceptors have no
// record of it, so a lookup could have to wait for the very service for want of which it was refused.
// Refusals are not kept once they could crowd out new transactions.
func (b *begun) refuse(id keelwright.ID, refusal error) {
	b.mu.Lock()
	e, ok := b.entries[id]
	keep := ok && b.room >= maxBegunBytes/2
	if keep {
		b.room += e.bytes - overheadBytes
		b.entries[id] = entry{refusal: refusal, bytes: overheadBytes, expiry: e.expiry}
	}
	b.mu.Unlock()
	if !keep {
		b.forget(id)
	}
}

func (b *begun) forget(id keelwright.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e, ok := b.entries[id]; ok {
		e.expiry.Stop()
		b.room += e.bytes
		delete(b.entries, id)
	}
}

package embedded

import (
	"context"

	"github.com/keelwright/keelwright"
)

// handle runs the handler, which is the only time at which a Tx can be evicted.
func (db *DB) handle(ctx context.Context, tx *Tx, req keelwright.Request) (err error) {
	db.mu.Lock()
	db.handling.Set(tx.part, tx)
	db.mu.Unlock()
	defer func() {
		db.mu.Lock()
		defer db.mu.Unlock()
		if db.handling.Delete(tx.part); tx.evicted {
			err = errEvicted
		}
	}()
	return db.handler(ctx, tx, req)
}

// Evict implements [keelwright.Evictor]. From then on the handler's calls of its [Tx] fail.
func (db *DB) Evict(part keelwright.Part) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	tx := db.handling.Get(part)
	if tx == nil || tx.inCall {
		return false
	}
	tx.evicted = true
	tx.release()
	return true
}

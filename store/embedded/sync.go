package embedded

import (
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/workerpool"
)

const (
	// maxHold is the longest that a sync keeps its thread before it waits in Go's poller.
	maxHold = time.Millisecond
	// After so many syncs in a row have taken longer than that, the disk is slow, and to hold would only add a wake-up.
	slowDiskSyncs = 4
)

// Sync implements [keelwright.Store].
func (db *DB) Sync(ctx context.Context) error {
	if err := db.err(); err != nil {
		return err
	}
	var hold time.Duration
	if db.slowSyncs.Load() < slowDiskSyncs && workerpool.MayHoldThread(ctx) {
		hold = maxHold
	}
	began := time.Since(db.opened)
	db.syncedAt.Store(int64(began))
	_, err := db.log.SyncHolding(hold)
	if time.Since(db.opened)-began > maxHold {
		db.slowSyncs.Add(1)
	} else {
		db.slowSyncs.Store(0)
	}
	return db.check(err)
}

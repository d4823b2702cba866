package api

import (
	"context"
	"time"
)

// A Notebook is a [WorkStore] that can keep the list of what a restore has lost. Without that, a lost part can be
// listed but not repaired by its id.
type Notebook interface {
	// KeepNotes commits some claims for good, all or none, outside any work. It leaves alone each that has been committed
	// before, and may return [ErrConflict] if some work has one. They must be durable after the next Sync.
	KeepNotes(ctx context.Context, notes map[ClaimKey][]byte) error
}

// ForGood is the retention of a claim that must never go.
const ForGood = 200 * 365 * 24 * time.Hour

// lastingMark ends the key of such a claim.
const lastingMark = "for good"

// NewLastingKey is [NewClaimKey] for a claim that is kept for good, whatever work makes it.
func NewLastingKey(kind byte, service, name string) ClaimKey {
	key := NewClaimKey(kind, service, name)
	copy(key[len(key)-len(lastingMark):], lastingMark)
	return key
}

func isLasting(key ClaimKey) bool { return string(key[len(key)-len(lastingMark):]) == lastingMark }

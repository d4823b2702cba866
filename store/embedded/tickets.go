package embedded

import (
	"context"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
)

var _ ticket.Ledger = (*DB)(nil)

// UseTicket is for [keelwright.Service.Admit]. The record is a claim, and expires like one. It does not wait for an
// Update, and is durable after the next Sync.
func (db *DB) UseTicket(ctx context.Context, key [32]byte) (isNew bool, err error) {
	begun, err := db.Begin(ctx, identityService, keelwright.WorkInfo{KeyRetention: ticket.Memory})
	if err != nil {
		return false, err
	}
	defer begun.Discard()
	if _, used, err := begun.Claim(ctx, key, []byte(ticket.Record)); used || err != nil {
		return false, err
	}
	tx := (*Tx)(begun.(*work))
	if err := tx.encodeRecord(recordUpdate, nil); err != nil {
		return false, err
	}
	if err := db.commitAlone(tx); err != nil {
		return false, err
	}
	return true, nil
}

package embedded

import (
	"context"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
)

var _ ticket.Ledger = (*DB)(nil)

// UseTicket is for [keelwright.Service.Admit]. The record is a claim, and expires like one. It does not wait for an
// Update, and is durable after the next Sync.
func (db *DB) UseTicket(ctx context.Context, key [32]byte) (isNew bool, err error) {
	err = db.claimAlone(ctx, ticket.Memory, func(w keelwright.Work) (bool, error) {
		_, used, err := w.Claim(ctx, key, []byte(ticket.Record))
		isNew = !used
		return isNew, err
	})
	return isNew && err == nil, err
}

// claimAlone commits the claims that a function makes, outside any transaction, if it says so.
func (db *DB) claimAlone(ctx context.Context, retention time.Duration, claim func(keelwright.Work) (keep bool, _ error)) error {
	begun, err := db.Begin(ctx, identityService, keelwright.WorkInfo{KeyRetention: retention})
	if err != nil {
		return err
	}
	defer begun.Discard()
	if keep, err := claim(begun); !keep || err != nil {
		return err
	}
	tx := (*Tx)(begun.(*work))
	if err := tx.encodeRecord(recordUpdate, nil); err != nil {
		return err
	}
	return db.commitAlone(tx)
}

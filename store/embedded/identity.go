package embedded

import (
	"context"
	"encoding/binary"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/sdk"
)

// The store's identity is a row of a service whose name no real one can have.
const identityService, identityKey = "\x00store", "identity"

// Identity implements [keelwright.Store].
func (db *DB) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	keelwright.CountFailovers(ctx, func() uint64 { return 0 }) // it cannot go back while it is open
	sdk.FollowVerdicts(ctx, verdicts{db})
	value, err := db.Get(identityService, identityKey)
	if value == nil && err == nil {
		err = db.Update(ctx, identityService, func(tx *Tx) (err error) {
			if value, err = tx.Get(identityKey); value != nil || err != nil {
				return err
			}
			value = binary.BigEndian.AppendUint64(nil, fresh)
			return tx.Put(identityKey, value)
		})
	}
	if err == nil {
		err = db.Sync(ctx) // whoever wrote it may not have synced yet
	}
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

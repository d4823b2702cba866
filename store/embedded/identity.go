package embedded

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/service"
)

// The store's identity is a row of a service whose name no real one can have.
const identityService, identityKey = "\x00store", "identity"

// Identity implements [keelwright.Store].
func (db *DB) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	service.OwnData(ctx)
	service.OfferMemory(ctx, memory{db})
	service.OfferVetoes(ctx, db.vetoes)
	service.FollowVerdicts(ctx, verdicts{db})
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

func (v verdicts) ServedBy(services []string, by *service.Recorder) { v.db.ServedBy(services, by) }

// ServedBy is for [keelwright.Start].
func (db *DB) ServedBy(services []string, by *service.Recorder) {
	for _, name := range services {
		db.recorders.Store(protocol.WholeService(name), by)
	}
}

// refusal comes before an update. It is nil unless the last service to serve that name was refused this store.
func (db *DB) refusal(name string) error {
	if by, served := db.recorders.Load(protocol.WholeService(name)); served {
		return by.(*service.Recorder).Refusal()
	}
	return nil
}

// putOnRecord follows an update.
func (db *DB) putOnRecord(ctx context.Context, name string) error {
	by, served := db.recorders.Load(protocol.WholeService(name))
	if !served {
		return nil
	}
	if err := by.(*service.Recorder).Record(ctx); err != nil {
		return fmt.Errorf("%w: the update is in this store, so do not repeat it, but the acceptors have yet to hear of it, "+
			"and would serve a backup that lacks it: %w", keelwright.ErrUnknown, err)
	}
	return nil
}

package embedded

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/shard"
)

func TestSlotsDoNotExpireAsClaimsDo(t *testing.T) {
	db, err := Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	err = errors.Join(db.InitSlots(ctx, "billing", shard.Self{}.Initial().Encode()),
		db.update(ctx, keptService, func(tx *Tx) error { return tx.Add(ageKey, time.Hour.Milliseconds()) }))
	_, writeErr := db.writeBehind()
	err = errors.Join(err, writeErr, db.ExpireClaims(ctx, time.Minute))
	records, readErr := db.ReadSlots(ctx)
	if err = errors.Join(err, readErr, db.Close()); err != nil || len(records) != shard.Slots {
		t.Errorf("%d slots are left, and the error is %v", len(records), err)
	}
}

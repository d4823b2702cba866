package postgres_test

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// A key's claim commits, and somebody then deletes it. The control deletes the table's witness too.
func TestAStoreIsRefusedIfATableLacksSomeRows(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, rows string) {
		db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
		store := db.Store().(keelwright.WorkStore)
		_, err := store.Identity(ctx, 7)
		sqltest.Check(t, err)
		work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
		sqltest.Check(t, err)
		_, _, err = work.Claim(ctx, keelwright.ClaimKey{1}, []byte("order-1"))
		sqltest.Check(t, errors.Join(err, work.Prepare(ctx, req), store.Commit(ctx, req.Part)))
		db.Do(`DELETE FROM keelwright_claim WHERE ` + rows)
		if _, err := db.Store().Identity(ctx, 7); !errors.Is(err, keelwright.ErrWrongStore) {
			t.Errorf("a store that lacks a committed claim gave %v", err)
		}
	}
	t.Run("control", func(t *testing.T) { play(t, `true`) })
	t.Run("one claim", func(t *testing.T) {
		knownbug.Fails(t, "small-38003")
		play(t, `value = 'order-1'`)
	})
}

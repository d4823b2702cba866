package embedded

import (
	"context"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
)

var _ api.Notebook = (*DB)(nil)

// KeepNotes is for the list of what a restore has lost. See [api.Notebook].
func (db *DB) KeepNotes(ctx context.Context, notes map[keelwright.ClaimKey][]byte) error {
	return db.claimAlone(ctx, api.ForGood, func(w keelwright.Work) (bool, error) {
		for key, value := range notes {
			if _, _, err := w.Claim(ctx, key, value); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

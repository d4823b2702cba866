package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Identity implements [keelwright.Store].
func (s *Store) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	var b pgx.Batch
	var row []byte
	queueEndStalled(&b) // one may be in the middle of this very insert
	b.Queue(`INSERT INTO keelwright_floor VALUES ($1, $2) ON CONFLICT DO NOTHING`, sqlstore.IdentitySeries, sqlstore.IdentityRow(fresh))
	b.Queue(`SELECT below FROM keelwright_floor WHERE series = $1`, sqlstore.IdentitySeries).QueryRow(func(r pgx.Row) error { return r.Scan(&row) })
	if err := s.durably(ctx, &b); err != nil {
		return 0, err
	}
	return sqlstore.ParseIdentity(row)
}

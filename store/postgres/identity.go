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
	scan := func(r pgx.Row) error { return r.Scan(&row) }
	// VACUUM FULL may have the floors, and be waiting for a part that only we can finish. So there is a copy, in a table that no part locks.
	switch _, err := s.outcomes.Exec(ctx, `SET LOCAL lock_timeout = '200ms'; LOCK keelwright_floor IN ACCESS SHARE MODE`); {
	case sqlState(err) == lockNotAvailable:
		b.Queue(`SELECT roster FROM keelwright_register WHERE part = $1`, sqlstore.IdentitySeries).QueryRow(scan)
	case err != nil:
		return 0, err
	default:
		queueEndStalled(&b) // one may be in the middle of this very insert
		b.Queue(`INSERT INTO keelwright_floor VALUES ($1, $2) ON CONFLICT DO NOTHING`, sqlstore.IdentitySeries, sqlstore.IdentityRow(fresh))
		b.Queue(`INSERT INTO keelwright_register AS r (part, roster) SELECT series, below FROM keelwright_floor WHERE series = $1
			ON CONFLICT (part) DO UPDATE SET roster = excluded.roster WHERE r.roster <> excluded.roster`, sqlstore.IdentitySeries)
		b.Queue(`SELECT below FROM keelwright_floor WHERE series = $1`, sqlstore.IdentitySeries).QueryRow(scan)
	}
	if err := s.durably(ctx, &b); err != nil {
		return 0, err
	}
	return sqlstore.ParseIdentity(row)
}

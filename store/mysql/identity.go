package mysql

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Identity implements [keelwright.Store]. It does not wait for maintenance, which may be waiting for a part that its caller is about to adopt.
func (s *Store) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	var row []byte
	err := s.durably(ctx, func(conn *sql.Conn) error {
		if err := exec(ctx, conn, impatiently+fmt.Sprintf(`INSERT IGNORE INTO keelwright_floor VALUES (X'%x', X'%x')`, sqlstore.IdentitySeries, sqlstore.IdentityRow(fresh))); err != nil {
			return err
		}
		return conn.QueryRowContext(ctx, fmt.Sprintf(`SELECT below FROM keelwright_floor WHERE series = X'%x'`, sqlstore.IdentitySeries)).Scan(&row)
	})
	if err != nil {
		return 0, err
	}
	return sqlstore.ParseIdentity(row)
}

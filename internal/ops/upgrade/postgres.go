package upgrade

import (
	"context"
	"database/sql"
	_ "embed"
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
)

var (
	//go:embed postgres.sql
	postgresTables string
	//go:embed reserve.sql
	reserveTables string
)

// Postgres upgrades a store of package postgres or reserve in one transaction, and reports whether there was anything to do.
func Postgres(ctx context.Context, db *sql.DB) (upgraded bool, err error) {
	tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	if err != nil {
		return false, err
	}
	defer tx.Rollback()
	// A second run must wait before it locks keelwright_format, which the first will alter.
	if _, err := tx.ExecContext(ctx, `SET LOCAL synchronous_commit = on; SELECT pg_advisory_xact_lock(to_regclass('keelwright_format')::oid::bigint)`); err != nil {
		return false, err
	}
	var countHeld, change string
	switch version, err := readFormat(ctx, tx); {
	case err != nil:
		return false, err
	case version < twoPhaseFormat:
		change, countHeld = postgresTables, `SELECT count(*) FROM pg_prepared_xacts x JOIN pg_database d ON d.datname = x.database
			WHERE d.datname = current_database() AND starts_with(gid, format('keelwright:%s.%s:', d.oid, 'keelwright_fence'::regclass::oid))`
	case version == reserveFormat-1:
		// A running replica takes this table for each batch, so none can reserve anything after the count.
		if _, err := tx.ExecContext(ctx, `LOCK keelwright_log`); err != nil {
			return false, err
		}
		change, countHeld = reserveTables, `SELECT count(*) FROM keelwright_held`
	case version > 100 && version < reserveFormat:
		return false, fmt.Errorf("the reservation store has format %d, which was never released and cannot be upgraded; nothing was changed", version)
	default:
		return false, nil
	}
	var held int
	if err := tx.QueryRowContext(ctx, countHeld).Scan(&held); err != nil {
		return false, err
	}
	if err := checkDrained(held); err != nil {
		return false, err
	}
	lengthen := fmt.Sprintf(`UPDATE keelwright_claim SET value = decode('%x', 'hex') || value`, protocol.ShortIDPrefix)
	if _, err := tx.ExecContext(ctx, change+lengthen); err != nil {
		return false, fmt.Errorf("changing the tables (connect as their owner); nothing was changed: %w", err)
	}
	return true, tx.Commit()
}

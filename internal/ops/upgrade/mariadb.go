package upgrade

import (
	"context"
	"crypto/sha256"
	"database/sql"
	_ "embed"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

//go:embed mariadb.sql
var mariaDBTables string

// MariaDB upgrades a store of package mysql, and reports whether there was anything to do.
// The tables change first, in steps that can be repeated, and then all their contents at once.
func MariaDB(ctx context.Context, db *sql.DB) (upgraded bool, err error) {
	if earlier, err := ifEarlier(ctx, db); !earlier {
		return false, err
	}
	for statement := range strings.SplitSeq(mariaDBTables, ";") {
		if _, err := db.ExecContext(ctx, statement); err != nil {
			return false, fmt.Errorf("changing the tables (connect as a user who may CREATE and ALTER them, and run this again): %w", err)
		}
	}
	return ifEarlier(ctx, db,
		`DELETE FROM keelwright_fence`, `DELETE FROM keelwright_floor`, `DELETE FROM keelwright_register`, `DELETE FROM keelwright_work`,
		fmt.Sprintf(`UPDATE keelwright_claim SET value = CONCAT(X'%x', value)`, protocol.ShortIDPrefix),
		fmt.Sprintf(`UPDATE keelwright_format SET version = %d`, twoPhaseFormat))
}

// ifEarlier runs statements in one transaction if the store has an earlier format and is drained, and reports whether it did.
func ifEarlier(ctx context.Context, db *sql.DB, statements ...string) (bool, error) {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return false, err
	}
	defer tx.Rollback()
	if version, err := readFormat(ctx, tx); err != nil || version >= twoPhaseFormat {
		return false, err
	}
	held, err := countXA(ctx, tx)
	if err == nil {
		err = checkDrained(held)
	}
	for i := 0; err == nil && i < len(statements); i++ {
		_, err = tx.ExecContext(ctx, "SET STATEMENT sql_safe_updates = 0 FOR "+statements[i])
	}
	if err == nil {
		err = tx.Commit()
	}
	return err == nil, err
}

// countXA counts the store's prepared transactions, whose names begin with a hash of the database's.
func countXA(ctx context.Context, tx *sql.Tx) (held int, err error) {
	var database []byte
	if err := tx.QueryRowContext(ctx, `SELECT DATABASE()`).Scan(&database); err != nil {
		return 0, err
	}
	scope := fmt.Sprintf("%x", sha256.Sum256(database))[:8]
	rows, err := tx.QueryContext(ctx, `XA RECOVER`)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for rows.Next() {
		var name string
		if err := rows.Scan(new(int), new(int), new(int), &name); err != nil {
			return 0, err
		}
		if strings.HasPrefix(name, scope) {
			held++
		}
	}
	return held, rows.Err()
}

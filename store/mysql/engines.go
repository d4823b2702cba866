package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// ErrNotUndone is the vote of a part whose handler failed after writing to a table that has no
// transactions, such as one of MyISAM, Aria or MEMORY. That write is kept, and must be repaired by hand.
// The store also logs this error, as it does when such a part is aborted later.
var ErrNotUndone = errors.New("mysql: the handler wrote to a table that has no transactions, and that write was kept although the part was rolled back: " +
	"repair the data, and convert the table with ALTER TABLE ... ENGINE = InnoDB")

// incompleteRollback is the number of the server's warning that it could not undo everything.
const incompleteRollback = 1196

// lacksTransactions picks such tables. A view has no engine, and a sequence is not meant to be rolled back.
const lacksTransactions = `engine <> 'InnoDB' AND table_type <> 'SEQUENCE'`

// checkKeys refuses a table whose rows a semi-synchronous standby could find only by a scan. The scan would wait for the
// row of another held part, whose outcome is later in the relay log, and the standby would apply nothing more.
func checkKeys(ctx context.Context, conn *sql.Conn) (unfit, err error) {
	var name string
	var names []string
	// A unique key with no NULLs counts as a primary one.
	err = read(ctx, conn, clean, impatiently+`SELECT table_name FROM information_schema.tables
		WHERE (`+isReplicated+`) AND table_schema = DATABASE() AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')
		AND table_name IN (SELECT table_name FROM information_schema.columns WHERE table_schema = DATABASE()
			GROUP BY table_name HAVING SUM(column_key = 'PRI') = 0)
		ORDER BY table_name LIMIT 20`, []any{&name}, func() { names = append(names, name) })
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return fmt.Errorf("two held parts could stop the standby for good: add a primary key to %s", strings.Join(names, ", ")), nil
}

// checkEngines refuses a database in which a handler could make a change that no abort undoes. The
// server has no setting that forbids such a write, and nothing can take it back.
func checkEngines(ctx context.Context, conn *sql.Conn) (unfit, err error) {
	var name, engine string
	var fixes []string
	err = read(ctx, conn, clean, impatiently+`SELECT table_name, engine FROM information_schema.tables
		WHERE table_schema = DATABASE() AND `+lacksTransactions+` ORDER BY table_name LIMIT 20`, []any{&name, &engine}, func() {
		fixes = append(fixes, fmt.Sprintf("ALTER TABLE %s ENGINE = InnoDB (it is %s)", quoteName(name), engine))
	})
	if err != nil || len(fixes) == 0 {
		return nil, err
	}
	return fmt.Errorf("the database has tables that are not InnoDB, so an abort might not undo a handler's writes: "+
		"move them to a database that handlers do not write to, or run %s", strings.Join(fixes, ", ")), nil
}

// checkUndone follows a rollback. It catches a write that checkReach could not see, such as one in trusted SQL.
func checkUndone(ctx context.Context, conn *sql.Conn, part keelwright.Part) error {
	kept, err := hasWarning(ctx, conn, incompleteRollback)
	if !kept {
		return err
	}
	slog.ErrorContext(ctx, "keelwright: an aborted part was not wholly undone", "tx", part.Tx, "service", part.Service, "error", ErrNotUndone)
	return ErrNotUndone
}

// readTables finds the tables that somebody has vouched for, and those that are versioned by transaction id. XA COMMIT writes no
// row in mysql.transaction_registry, without which every question about such a table's past fails.
func (found *schema) readTables(ctx context.Context, conn *sql.Conn, database string) error {
	var table string
	var vouched, versioned, anyVersioned bool
	in := fmt.Sprintf(`table_schema = _utf8mb4 X'%x'`, database)
	err := read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name), COALESCE(table_comment, '') LIKE '%`+sqlwork.Trusted+`%' AS vouched,
		table_type = 'SYSTEM VERSIONED' AS versioned FROM information_schema.tables WHERE `+in+` HAVING vouched OR versioned`,
		[]any{&table, &vouched, &versioned}, func() { found.vouched[table], anyVersioned = vouched, anyVersioned || versioned })
	if err != nil || !anyVersioned {
		return err
	}
	return read(ctx, conn, clean, impatiently+`SELECT LOWER(table_name) FROM information_schema.columns
		WHERE `+in+` AND generation_expression = 'ROW START' AND data_type = 'bigint'`, []any{&table}, func() { found.versionedByID[table] = true })
}

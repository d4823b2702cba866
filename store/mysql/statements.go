package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

func exec(ctx context.Context, conn *sql.Conn, statement string) error {
	_, err := conn.ExecContext(ctx, statement)
	return err
}

// together runs statements in order until one fails, and scans the last one's row into any columns. They share
// a round trip, as a compound statement in which each still has a snapshot of its own. The driver's multiStatements
// would do the same, but would also let SQL that is injected into a handler's query run further statements.
func together(ctx context.Context, conn *sql.Conn, prefix string, statements []string, columns ...any) error {
	compound := prefix + "BEGIN NOT ATOMIC " + strings.Join(statements, "; ") + "; END"
	if len(columns) == 0 {
		return exec(ctx, conn, compound)
	}
	return conn.QueryRowContext(ctx, compound).Scan(columns...)
}

// refuseIf is a statement for together, which fails on a condition. The reason has no quotes.
func refuseIf(condition, reason string) string {
	return `IF ` + condition + ` THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = '` + reason + `'; END IF`
}

// quoteName joins the parts of a name by dots.
func quoteName(parts ...string) string {
	quoted := make([]string, len(parts))
	for i, part := range parts {
		quoted[i] = "`" + strings.ReplaceAll(part, "`", "``") + "`"
	}
	return strings.Join(quoted, ".")
}

// retire closes a connection instead of returning it to its pool.
func retire(conn *sql.Conn) { _ = conn.Raw(func(any) error { return driver.ErrBadConn }) }

// keys returns the parts' keys as the operand of IN.
func keys(parts []keelwright.Part) string { return list(parts, sqlstore.Key) }

func list(parts []keelwright.Part, value func(keelwright.Part) []byte) string {
	literals := make([]string, len(parts))
	for i, part := range parts {
		literals[i] = fmt.Sprintf("X'%x'", value(part))
	}
	return "(" + strings.Join(literals, ",") + ")"
}

type isolation bool

const (
	clean isolation = false // READ COMMITTED
	dirty isolation = true  // READ UNCOMMITTED, which sees the rows of held parts
)

// read scans each row of a query into columns, and calls each.
func read(ctx context.Context, conn *sql.Conn, level isolation, query string, columns []any, each func()) (err error) {
	if level == dirty {
		// The level lasts until a query has used it, so after a failure the connection must not be used again.
		defer func() {
			if err != nil {
				retire(conn)
			}
		}()
		if err := exec(ctx, conn, `SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED`); err != nil {
			return err
		}
	}
	rows, err := conn.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	for err == nil && rows.Next() {
		if err = rows.Scan(columns...); err == nil {
			each()
		}
	}
	return errors.Join(err, rows.Err(), rows.Close())
}

// hasWarning reports whether the last statement gave a certain warning.
func hasWarning(ctx context.Context, conn *sql.Conn, number int) (found bool, _ error) {
	var level, message string
	var code int
	err := read(ctx, conn, clean, `SHOW WARNINGS`, []any{&level, &code, &message}, func() { found = found || code == number })
	return found, err
}

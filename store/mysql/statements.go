package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

func exec(ctx context.Context, conn *sql.Conn, statement string) error {
	_, err := conn.ExecContext(ctx, statement)
	return err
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

func literal(value []byte) string { return fmt.Sprintf("X'%x'", value) }

// keys returns the parts' keys as the operand of IN.
func keys(parts []keelwright.Part) string { return list(parts, sqlstore.Key) }

func list(parts []keelwright.Part, value func(keelwright.Part) []byte) string {
	literals := make([]string, len(parts))
	for i, part := range parts {
		literals[i] = literal(value(part))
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

// awaitLock takes a user lock, or gives up on it without an error.
func (s *Store) awaitLock(ctx context.Context, conn *sql.Conn, name string, limit time.Duration) error {
	if err := exec(ctx, conn, s.flavor.awaitLock(name, limit)); number(err) != queryTimeout {
		return err
	}
	return nil
}

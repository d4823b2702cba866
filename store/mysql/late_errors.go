package mysql

import (
	"context"
	"database/sql/driver"
)

// A query's error may come after the rows that a handler wanted, as when a procedure selects and then writes. It then comes from
// Close, where few look, and [sql.Row.Scan] drops it if there was no row. In a database of its own the query would have waited for
// its lock, and succeeded. So the store watches for such a time-out in the driver, which alone sees the rows of prepared statements.

// These are what go-sql-driver's connections, statements and rows can do.
type (
	driverConn interface {
		driver.Conn
		driver.ConnBeginTx
		driver.ConnPrepareContext
		driver.ExecerContext
		driver.QueryerContext
		driver.NamedValueChecker
		driver.Pinger
		driver.SessionResetter
		driver.Validator
	}
	driverStmt interface {
		driver.Stmt
		driver.StmtExecContext
		driver.StmtQueryContext
		driver.NamedValueChecker
	}
	driverRows interface {
		driver.RowsNextResultSet
		driver.RowsColumnTypeDatabaseTypeName
		driver.RowsColumnTypeNullable
		driver.RowsColumnTypePrecisionScale
		driver.RowsColumnTypeScanType
	}
)

// watchRows returns a function that gives the first conflict which the session's rows have met since.
func (c *session) watchRows() (conflict func() error) {
	c.conflict.Store(nil)
	return func() error {
		if err := c.conflict.Load(); err != nil {
			return *err
		}
		return nil
	}
}

func (c *session) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	rows, err := c.driverConn.QueryContext(ctx, query, args)
	if err != nil {
		return nil, err
	}
	return watchedRows{rows.(driverRows), c, query}, nil
}

func (c *session) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	statement, err := c.driverConn.PrepareContext(ctx, query)
	if err != nil {
		return nil, err
	}
	return watchedStmt{statement.(driverStmt), c, query}, nil
}

type watchedStmt struct {
	driverStmt
	conn  *session
	query string
}

func (s watchedStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	rows, err := s.driverStmt.QueryContext(ctx, args)
	if err != nil {
		return nil, err
	}
	return watchedRows{rows.(driverRows), s.conn, s.query}, nil
}

type watchedRows struct {
	driverRows
	conn  *session
	query string
}

func (r watchedRows) Next(into []driver.Value) error { return r.note(r.driverRows.Next(into)) }
func (r watchedRows) NextResultSet() error           { return r.note(r.driverRows.NextResultSet()) }
func (r watchedRows) Close() error                   { return r.note(r.driverRows.Close()) }

func (r watchedRows) note(err error) error {
	if err != nil && (isConflict(err) || number(err) == statementTimeout) && !setsOwnLimit(r.query) {
		conflict := err
		r.conn.conflict.CompareAndSwap(nil, &conflict)
	}
	return err
}

// setsOwnLimit reports whether a query would give up in a database of its own too, so that its caller expects that.
func setsOwnLimit(query string) bool {
	t := syntax.Scan(storesLimit.ReplaceAllString(query, ""))
	return t.Has("nowait") || t.Has("update", "wait") || t.Has("max_statement_time")
}

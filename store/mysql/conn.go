package mysql

import (
	"context"
	"database/sql/driver"
	"io"
	"strings"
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

// notice sees the error of each statement, and returns it.
func (c *session) notice(err error) error {
	if err != nil && err != driver.ErrSkip {
		c.noteFailure()
	}
	if number(err) == unknownVariable && c.semiSync != noSemiSync && strings.Contains(err.Error(), c.semiSync.name("")) {
		_ = c.notePluginChange()
	}
	return err
}

// isSingle reports whether a text is surely one statement.
func isSingle(query string) bool { return !strings.Contains(strings.TrimRight(query, "; \t\r\n"), ";") }

// checkSingle keeps SQL that is injected into one of the application's statements from running further ones, on a connection that has
// multiStatements only for the store's sake. The server is the judge: it will not prepare a text that has two.
func (c *session) checkSingle(ctx context.Context, query string) error {
	if !c.wantsSingle || c.inBatch.Load() || isSingle(query) {
		return nil
	}
	statement, err := c.driverConn.PrepareContext(ctx, query)
	if err == nil {
		return statement.Close()
	} else if number(err) == cannotPrepare { // which it says only once it has parsed the whole text
		return nil
	}
	return err
}

func (c *session) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	if err := c.checkSingle(ctx, query); err != nil {
		return nil, err
	}
	c.record(query)
	end := c.watch()
	result, err := c.driverConn.ExecContext(ctx, query, args)
	return result, c.notice(end(err))
}

func (c *session) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	if err := c.checkSingle(ctx, query); err != nil {
		return nil, err
	}
	return c.watchQuery(query, func() (driver.Rows, error) { return c.driverConn.QueryContext(ctx, query, args) })
}

func (c *session) watchQuery(query string, send func() (driver.Rows, error)) (driver.Rows, error) {
	c.record(query)
	end := c.watch()
	rows, err := send()
	if err != nil {
		return nil, c.notice(end(err))
	}
	return &watchedRows{rows.(driverRows), c, query, end}, nil
}

func (c *session) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	statement, err := c.driverConn.PrepareContext(ctx, query)
	if err != nil {
		return nil, c.notice(err)
	}
	return watchedStmt{statement.(driverStmt), c, query}, nil
}

type watchedStmt struct {
	driverStmt
	conn  *session
	query string
}

func (s watchedStmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	s.conn.record(s.query)
	end := s.conn.watch()
	result, err := s.driverStmt.ExecContext(ctx, args)
	return result, s.conn.notice(end(err))
}

func (s watchedStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.watchQuery(s.query, func() (driver.Rows, error) { return s.driverStmt.QueryContext(ctx, args) })
}

type watchedRows struct {
	driverRows
	conn  *session
	query string
	end   func(error) error // see [session.watch]
}

func (r *watchedRows) Next(into []driver.Value) error { return r.endIfFailed(r.driverRows.Next(into)) }
func (r *watchedRows) NextResultSet() error           { return r.endIfFailed(r.driverRows.NextResultSet()) }
func (r *watchedRows) Close() error                   { return r.note(r.driverRows.Close()) }

func (r *watchedRows) endIfFailed(err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return r.note(err)
}

func (r *watchedRows) note(err error) error {
	err, r.end = r.conn.notice(r.end(err)), unchanged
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

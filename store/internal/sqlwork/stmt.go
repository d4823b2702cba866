package sqlwork

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"

	"github.com/keelwright/keelwright"
)

// A stmt is a prepared statement. Applications prepare theirs once and use them in many requests, so
// each use is routed by its own context.
type stmt struct {
	conn  *conn
	query string
	plain driver.Stmt
}

func (c *conn) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	s := &stmt{conn: c, query: query}
	if c.tx == nil && keelwright.From(ctx) == nil { // report mistakes now, as the plain driver does
		if err := s.prepare(ctx); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (c *conn) Prepare(query string) (driver.Stmt, error) {
	return c.PrepareContext(context.Background(), query)
}

func (s *stmt) prepare(ctx context.Context) (err error) {
	if err = s.conn.dial(ctx); err == nil && s.plain == nil {
		s.plain, err = s.conn.plain.PrepareContext(ctx, s.query)
	}
	return err
}

func (s *stmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.exec(ctx, s.query, args, asPrepared, func() (driver.Result, error) {
		if err := s.prepare(ctx); err != nil {
			return nil, err
		}
		return s.plain.(driver.StmtExecContext).ExecContext(ctx, args)
	})
}

func (s *stmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.query(ctx, s.query, args, asPrepared, func() (driver.Rows, error) {
		if err := s.prepare(ctx); err != nil {
			return nil, err
		}
		return s.plain.(driver.StmtQueryContext).QueryContext(ctx, args)
	})
}

func (s *stmt) Close() error {
	if s.plain == nil {
		return nil
	}
	return s.plain.Close()
}

// NumInput leaves it to the plain driver to count the arguments.
func (s *stmt) NumInput() int { return -1 }

// database/sql calls these only for a driver that lacks the methods with a context.
func (s *stmt) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }
func (s *stmt) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }

// A form is how the application gave a statement. A session of MariaDB's must keep to it, since the server rounds a FLOAT that it sends as text.
type form bool

const asText, asPrepared form = false, true

// A sendable is a statement on a session's connection, in either form.
type sendable interface {
	ExecContext(ctx context.Context, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, args ...any) (*sql.Rows, error)
}

type text struct {
	session *sql.Conn
	query   string
}

func (t text) ExecContext(ctx context.Context, args ...any) (sql.Result, error) {
	return t.session.ExecContext(ctx, t.query, args...)
}

func (t text) QueryContext(ctx context.Context, args ...any) (*sql.Rows, error) {
	return t.session.QueryContext(ctx, t.query, args...)
}

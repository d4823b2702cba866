// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"context"
	"database/sql/driver"
	"fmt"

	"github.com/jackc/pgx/v5/stdlib"
)

// A freeze does not touch a statement that is in progress, and a second standby may acknowledge its commit after the first has
// been promoted. So whatever may have committed on the application's pool needs the lease afterwards, as well as before.

// confirm takes the error of a statement that has ended.
func (c leasedConn) confirm(ctx context.Context, err error) error {
	if err != nil || c.Conn().PgConn().TxStatus() != 'I' {
		return err
	}
	if err := c.CheckUsable(ctx); err != nil && ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil { // not wrapped, since package sql would take driver.ErrBadConn as leave to repeat the write
		return fmt.Errorf("postgres: what this statement wrote may or may not last, since its server was not the primary afterwards: %s", err.Error())
	}
	return nil
}

func (c leasedConn) confirmOnClose(ctx context.Context, rows driver.Rows, err error) (driver.Rows, error) {
	if err != nil {
		return nil, err
	}
	return confirmedRows{rows.(*stdlib.Rows), c, ctx}, nil
}

func (c leasedConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	result, err := c.driverConn.ExecContext(ctx, query, args)
	return result, c.confirm(ctx, err)
}

func (c leasedConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	rows, err := c.driverConn.QueryContext(ctx, query, args)
	return c.confirmOnClose(ctx, rows, err)
}

func (c leasedConn) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	stmt, err := c.driverConn.PrepareContext(ctx, query)
	if err != nil {
		return nil, err
	}
	return confirmedStmt{stmt.(*stdlib.Stmt), c}, nil
}

func (c leasedConn) BeginTx(ctx context.Context, opts driver.TxOptions) (driver.Tx, error) {
	tx, err := c.driverConn.BeginTx(ctx, opts)
	if err != nil || opts.ReadOnly {
		return tx, err
	}
	return confirmedTx{tx, c, ctx}, nil
}

type confirmedRows struct {
	*stdlib.Rows
	conn leasedConn
	ctx  context.Context
}

// Close gives its error to Err and Scan too, by way of package sql.
func (r confirmedRows) Close() error { return r.conn.confirm(r.ctx, r.Rows.Close()) }

type confirmedStmt struct {
	*stdlib.Stmt
	conn leasedConn
}

func (s confirmedStmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	result, err := s.Stmt.ExecContext(ctx, args)
	return result, s.conn.confirm(ctx, err)
}

func (s confirmedStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	rows, err := s.Stmt.QueryContext(ctx, args)
	return s.conn.confirmOnClose(ctx, rows, err)
}

type confirmedTx struct {
	driver.Tx
	conn leasedConn
	ctx  context.Context
}

func (t confirmedTx) Commit() error { return t.conn.confirm(t.ctx, t.Tx.Commit()) }

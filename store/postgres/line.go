package postgres

import (
	"context"
	"database/sql"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// A link is a connection on which the store runs statements of its own.
type link interface {
	closer
	// send runs a script, and returns the values in all its rows.
	send(ctx context.Context, s script) ([]string, error)
}

// A line is the connection of some work: one of the store's, or one that an application has lent.
type line interface {
	link
	// check returns an error if the connection is no longer in the work's transaction.
	check() error
	// notified reports whether the server has traced a NOTIFY since the last call.
	notified() bool
	// tidy returns the statements that follow the end of the transaction.
	tidy() script
	// release gives the connection back to its pool, which closes one that is broken.
	release(broken bool)
}

// resetSession keeps what one part has done to a session of the store's from reaching the next.
var (
	resetSession  = resetSettings.do(finishReset)
	resetSettings = scriptOf(`RESET ALL`, `RESET SESSION AUTHORIZATION`, `RESET ROLE`)
)

const finishReset = `SELECT pg_advisory_unlock_all(), current_setting('synchronous_standby_names'), current_setting('fsync')`

// A direct connection is one that only the store is using.
type direct struct{ *pgx.Conn }

// send has the statements planned afresh, since a plan that was made while the fence was empty would scan all of it.
func (d direct) send(ctx context.Context, s script) (row []string, _ error) {
	results, err := d.PgConn().Exec(ctx, s.String()).ReadAll()
	if err = confirmed(d.Conn, err); err != nil {
		return nil, err
	}
	for _, result := range results {
		for _, value := range slices.Concat(result.Rows...) {
			row = append(row, string(value))
		}
	}
	return row, nil
}

// A pooled connection is in the hands of database/sql, which gives it back to the pool as soon as the driver calls it bad.
// So it is touched only through withPgx, which fails from then on.
type pooled struct{ conn *sql.Conn }

func withPgx(conn *sql.Conn, use func(*pgx.Conn) error) error {
	return conn.Raw(func(raw any) error { return use(raw.(*stdlib.Conn).Conn()) })
}

func (p pooled) send(ctx context.Context, s script) (row []string, err error) {
	err = withPgx(p.conn, func(conn *pgx.Conn) (err error) {
		row, err = direct{conn}.send(ctx, s)
		return err
	})
	return row, err
}

func (p pooled) IsClosed() bool {
	closed := true
	_ = withPgx(p.conn, func(conn *pgx.Conn) error { closed = conn.IsClosed(); return nil })
	return closed
}

func (p pooled) Close(ctx context.Context) error {
	return withPgx(p.conn, func(conn *pgx.Conn) error { return conn.Close(ctx) })
}

func (p pooled) check() error {
	return withPgx(p.conn, func(conn *pgx.Conn) error {
		switch tx := (guardedTx{conn: conn}); {
		case conn.IsClosed():
			return pgconn.ErrConnClosed
		case tx.ended():
			return ErrEnded
		}
		return nil
	})
}

func (p pooled) notified() (was bool) {
	_ = withPgx(p.conn, func(conn *pgx.Conn) error { was = tookNotice(conn, tracedNotify); return nil })
	return was
}

func (pooled) tidy() script { return resetSession }

func (p pooled) release(broken bool) {
	if broken {
		_ = p.Close(context.Background()) // the server may have closed it first
	}
	_ = p.conn.Close()
}

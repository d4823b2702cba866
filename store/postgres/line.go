package postgres

import (
	"context"
	"database/sql"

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
	// Status is that of its transaction, as the server last gave it, or 0 once the connection is lost.
	Status() byte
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
var resetSession = scriptOf(`RESET ALL`, finishReset)

// finishReset takes back what RESET ALL leaves. After one column it has those of readEnd.
const finishReset = `SELECT pg_catalog.num_nulls(pg_catalog.set_config('session_authorization', NULL, false), pg_catalog.set_config('role', NULL, false),
	pg_catalog.pg_advisory_unlock_all()), ` + readEnd

// readEnd has three columns. Two decide whether what its round trip has done is durable, and [caches.endUse] takes the
// last.
const readEnd = `pg_catalog.current_setting('synchronous_standby_names'), pg_catalog.current_setting('fsync'), ` +
	`CASE WHEN ` + fenceReads + `pg_catalog.current_setting('` + fenceSetting + `')::pg_catalog.oid) <> 0 THEN ` +
	catalogReads + ` END`

// rollBack ends any open transaction on one of the store's own connections, and resets its session.
// It cannot touch a transaction that was prepared.
func (s *Store) rollBack(ctx context.Context, l link, session *caches) error {
	row, err := l.send(ctx, append(scriptOf(`ROLLBACK`), s.reset...))
	if err == nil {
		session.endUse(row[len(row)-1])
	}
	return err
}

// A pooled connection is in the hands of database/sql, which gives it back to the pool as soon as the driver calls it bad.
// So it is touched only through withPgx, which fails from then on.
type pooled struct {
	conn  *sql.Conn
	reset script
}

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

func (p pooled) IsClosed() bool { return p.Status() == 0 }

func (p pooled) Close(ctx context.Context) error {
	return withPgx(p.conn, func(conn *pgx.Conn) error { return conn.Close(ctx) })
}

func (p pooled) Status() (status byte) {
	_ = withPgx(p.conn, func(conn *pgx.Conn) error {
		if !conn.IsClosed() {
			status = conn.PgConn().TxStatus()
		}
		return nil
	})
	return status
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

func (p pooled) tidy() script { return p.reset }

func (p pooled) release(broken bool) {
	if broken {
		_ = p.Close(context.Background()) // the server may have closed it first
	}
	_ = p.conn.Close()
}

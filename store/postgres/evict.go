package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// A session names a backend. A process id alone may be reused, so it has one of two things besides: the
// transaction that the backend is in, or when it started. If a session of the second kind is told to end,
// its connection must not be used again.
type session struct {
	pid, xid int64
	started  time.Time
}

// sessions is pg_stat_activity. It also drops, for the rest of the transaction, any role that the connection string
// has set, since such a role may neither see nor end the user's own sessions. The argument comes to NULL.
const sessions = `pg_stat_get_activity(NULLIF(length(set_config('role', 'none', true)), 4))`

// terminate ends a session of those. Only a superuser may end a superuser's, so the store takes that role for the rest of the
// transaction. It has been granted the role of any pool that it borrows from, since it must finish what that prepares.
const terminate = `CASE WHEN (SELECT count(set_config('role', r.rolname, true)) FROM pg_roles r
	WHERE r.oid = usesysid AND r.rolsuper AND pg_has_role(session_user, r.oid, ` + maySetRole + `)) >= 0 THEN pg_terminate_backend(pid) END`

// maySetRole is the word for that in pg_has_role.
const maySetRole = `CASE WHEN pg_catalog.current_setting('server_version_num')::pg_catalog.int4 < 160000 THEN 'MEMBER' ELSE 'SET' END`

// startInMicros is backend_start, for a connection with the application's settings, in whose DateStyle the driver may read no time.
const startInMicros = `(extract(epoch FROM backend_start) * 1000000)::bigint`

// sessionKey is a key in a connection's custom data.
const sessionKey = "keelwright: session"

// noteSession is for a new connection, since a handler may hang in the first round trip of its transaction.
func noteSession(ctx context.Context, conn *pgx.Conn) error {
	var s session
	var started int64
	err := conn.QueryRow(ctx, `SELECT pid, `+startInMicros+` FROM `+sessions+` WHERE pid = pg_backend_pid()`).Scan(&s.pid, &started)
	s.started = time.UnixMicro(started)
	conn.PgConn().CustomData()[sessionKey] = s
	return err
}

// sessionOf names none for a connection that leads through a pooler.
func sessionOf(conn *pgx.Conn) session {
	s, _ := conn.PgConn().CustomData()[sessionKey].(session)
	return s
}

// Evict implements [keelwright.Evictor] by having the server end the handler's session.
func (s *Store) Evict(part keelwright.Part) bool { return s.handlers.Evict(part) }

// endSoon ends a session whose connection is lost, in the background. The server may still be running its statement, or
// waiting for an application that has frozen. If this fails, the idle limit or [endStalled] ends it.
func (s *Store) endSoon(victim session) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookLimit)
		defer cancel()
		_, _ = s.end(ctx, victim)
	}()
}

// endWait is how long spare waits for a pooled connection.
const endWait = 50 * time.Millisecond

// A querier is a pool or a connection.
type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
	SendBatch(context.Context, *pgx.Batch) pgx.BatchResults
}

// spare is for a statement that must not wait behind outcomes, all of whose connections may be waiting for the disk or a standby.
func (s *Store) spare(ctx context.Context) (_ querier, release func()) {
	waiting, cancel := context.WithTimeout(ctx, endWait)
	defer cancel()
	if pooled, err := s.outcomes.Acquire(waiting); err == nil {
		return pooled, pooled.Release
	} else if own, err := hosts.Connect(ctx, s.outcomes.Config().ConnConfig); err == nil { // the server may have no room for one
		return own, func() { _ = own.Close(ctx) }
	}
	return s.outcomes, func() {}
}

func (s *Store) end(ctx context.Context, victim session) (gone bool, err error) {
	conn, release := s.spare(ctx)
	defer release()
	err = conn.QueryRow(ctx, `SELECT count(`+terminate+`) = 0
		FROM `+sessions+` WHERE pid = $1 AND (backend_xid::text::bigint = $2 OR backend_start = $3)`,
		victim.pid, victim.xid, victim.started).Scan(&gone)
	return gone, err
}

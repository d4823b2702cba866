package reserve

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// The server's time limit fires only once. The application's code may catch it and wait again, while its batch has the store's lock.
// That code could catch a cancel too, and go on without a write. It cannot catch the end of its session, which is as safe as a crash.

const (
	// limitNote follows each batch's statement, so that any replica can tell when it is overdue.
	limitNote = " /* limit %d ms */"

	// overdueAfter is how long a batch may be past its limit before its sender looks for it.
	overdueAfter = batchLimit / 4

	terminated = "57P01"
)

// endOverdue ends the session that has the store's lock, if its batch is past its limit and waits for a lock or sleeps. Such a batch
// could no longer commit. The margin lets the server's own timer act first.
// The lock shows which session that is, even behind a pooler. Only its own user may see and end a session.
const endOverdue = `SET LOCAL ROLE NONE; SET LOCAL statement_timeout = 500;
	SELECT pg_terminate_backend(a.pid) FROM pg_stat_activity a
	WHERE CASE WHEN a.datname = current_database() AND a.usename = session_user AND a.wait_event_type IN ('Lock', 'Timeout')
		AND a.query_start < clock_timestamp() - interval '100 ms' - substring(a.query FROM '^CALL .* limit ([0-9]+ ms)')::interval
	THEN EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.classid WHERE l.pid = a.pid AND l.locktype = 'advisory' AND l.granted
		AND l.objid = 0 AND l.objsubid = 2 AND c.relname = 'keelwright_held' AND c.relnamespace = %s::regnamespace) END`

// endOverdue may fail, since each batch that runs out of time behind the same one tries again.
func (s *session) endOverdue(ctx context.Context, conn *pgconn.PgConn) {
	_ = conn.Exec(ctx, fmt.Sprintf(endOverdue, literal(s.program.schema))).Close()
}

// watch looks for a batch that is not answered in time, on another connection, unless it is stopped first.
func (s *session) watch(ctx context.Context, limit time.Duration) *time.Timer {
	return time.AfterFunc(limit+overdueAfter, func() {
		if conn, err := pgconn.ConnectConfig(ctx, s.config.Config.Copy()); err == nil {
			defer conn.Close(ctx)
			s.endOverdue(ctx, conn)
		}
	})
}

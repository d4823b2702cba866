package postgres

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A part is spared some checks if a reading of the catalog shows that its statements have no need of them. But a
// migration may have come after the reading, and to ask the catalog at each vote would cost more than it saves.
//
// So the store asks the session. That runs code only from its caches, from which the server drops whatever changes, and
// it counts the blocks that it reads to fill them. If it has read none since before a reading began, then all that it
// has run is in that reading. This also holds for code that comes and goes, and depends on no clock of the server's.
//
// The server shows a migration's commit a moment before it tells the sessions to drop anything. So a reading spares no check
// unless, after it, every commit that it could have seen had told them.
//
// The server may clear the counts between two round trips, but not within a transaction. So they are taken at both ends
// of each use of a session, and a use that lacks either counts as one that has loaded code.
const (
	// catalogReads is an expression for the counts. It is null if the server keeps none.
	// The tables are pg_class, pg_proc, pg_type, pg_constraint, pg_operator and pg_cast, whose ids never change.
	catalogReads = `CASE WHEN pg_catalog.current_setting('track_counts')::pg_catalog.bool
		THEN pg_catalog.concat_ws(' ', ` + blocksOf + `(1259), ` + blocksOf + `(1255), ` + blocksOf + `(1247), ` +
		blocksOf + `(2606), ` + blocksOf + `(2617), ` + blocksOf + `(2605)) END`
	blocksOf = `pg_catalog.pg_stat_get_xact_blocks_fetched`

	// fenceReads begins a call that takes the fence's object id. Each opening reads that table, so its count is 0
	// only if the counts have been cleared since, as they may be after a transaction has ended early.
	fenceReads = blocksOf + `(`

	// noteCatalogReads gives the counts too, and keeps them for the condition below until the transaction ends.
	noteCatalogReads = `pg_catalog.set_config('keelwright.reads', ` + catalogReads + `, true)`
	hasLoadedNothing = `pg_catalog.current_setting('keelwright.reads', true) OPERATOR(pg_catalog.=) ` + catalogReads
)

// readUntold lists the transactions that have committed and still have their own lock, which each releases only after it has
// told the sessions. It may be limited to some. An id in pg_locks lacks its upper half, which is that of the nearest whole one.
const readUntold = `SELECT coalesce(array_agg(id), '{}') FROM (
		SELECT next + ((transactionid::text::bigint - next + 2147483648) & 4294967295) - 2147483648 AS id
		FROM pg_catalog.pg_locks, (SELECT pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::bigint AS next) AS now
		WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND granted OFFSET 0) AS locked
	WHERE ($1::bigint[] IS NULL OR id = ANY ($1)) AND pg_catalog.pg_xact_status(id::text::xid8) = 'committed'`

// sessionsAreTold reports whether every commit so far has told them. It looks twice, since a busy server often has one that is about to.
func sessionsAreTold(ctx context.Context, conn querier) (told bool, err error) {
	var untold []int64
	for range 2 {
		if err = conn.QueryRow(ctx, readUntold, untold).Scan(&untold); err != nil || len(untold) == 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// caches is what the store knows of those of one session. Only whoever has the connection may use it.
type caches struct {
	filled   time.Time // the session has loaded nothing since
	isShared bool      // it is a pooler's, and nothing is known of it
	counted  bool      // its last use has ended, and filled allows for that

	first  string       // the counts as the present use began, or ""
	writes atomic.Int32 // to the connection, in the present use; the driver may write as it closes one
}

// cachesKey is a key in a connection's custom data.
const cachesKey = "keelwright: caches"

// trackCaches gives each of a pool's connections its record.
func trackCaches(config *pgxpool.Config) {
	before := config.BeforeConnect
	config.BeforeConnect = func(ctx context.Context, own *pgx.ConnConfig) error {
		err := before(ctx, own)
		c, build, after := new(caches), own.BuildFrontend, own.AfterConnect
		own.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
			return build(r, countingWriter{w, &c.writes})
		}
		own.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
			conn.CustomData()[cachesKey] = c
			return after(ctx, conn)
		}
		return err
	}
}

type countingWriter struct {
	io.Writer
	count *atomic.Int32
}

func (w countingWriter) Write(b []byte) (int, error) {
	w.count.Add(1)
	return w.Writer.Write(b)
}

// beginUse comes before anything is sent on a connection that has left the pool.
func beginUse(conn *pgx.Conn) *caches {
	c := conn.PgConn().CustomData()[cachesKey].(*caches)
	if !c.counted {
		c.filled = time.Now()
	}
	c.counted, c.first, c.isShared = false, "", isThroughPooler(conn)
	c.writes.Store(0)
	return c
}

// opened takes the counts that a transaction's opening gave, and the number of round trips that came before that. In
// those the driver has had the server parse statements, which may have loaded code uncounted.
func (c *caches) opened(counts string, tripsAhead int32) {
	if tripsAhead <= 0 && !c.isShared {
		c.first = counts
	}
}

// areIn reports whether a reading has all the code that the session had as its transaction began.
func (c *caches) areIn(reading *code) bool {
	return reading != nil && c.first != "" && reading.covers(c)
}

func (c *code) covers(session *caches) bool { return c.told && session.filled.Before(c.judged) }

// endUse takes the counts after the last of the application's code, and reports whether they have stood still.
func (c *caches) endUse(counts string) bool {
	c.counted = c.first != "" && counts == c.first
	return c.counted
}

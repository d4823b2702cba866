package postgres

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

var _ keelwright.WorkStore = (*Store)(nil)

// connectionWait bounds the wait for a connection. Work keeps its own while it calls other services, so
// two services can each wait for one that the other's transaction has.
const connectionWait = 500 * time.Millisecond

// errNoConnection is not a conflict, because clients retry those, and that would add to the overload.
var errNoConnection = fmt.Errorf("postgres: %w; see postgres.WithConnections", keelwright.ErrNoRoom)

// closeCursors leaves those that were declared WITH HOLD, as a commit does.
const closeCursors = `DO $$ DECLARE one refcursor; BEGIN
	FOREACH one IN ARRAY array(SELECT name FROM pg_catalog.pg_cursors WHERE NOT is_holdable AND name <> '') LOOP CLOSE one; END LOOP;
END $$`

// unlockSession frees the advisory locks that would otherwise stay with the connection when the work ends.
const unlockSession = `SELECT pg_advisory_unlock_all()`

var claimStatements = sqlwork.ClaimStatements{
	Before: asTheStore,
	Read:   `SELECT value FROM keelwright_claim WHERE k = $1`,
	Insert: `INSERT INTO keelwright_claim VALUES ($1, $2) ON CONFLICT DO NOTHING`,
	Stamp:  `UPDATE keelwright_claim SET stamp = %d WHERE k = ANY (ARRAY(SELECT k FROM keelwright_claim WHERE stamp IS NULL LIMIT %d))`,
	Delete: `DELETE FROM keelwright_claim WHERE k = ANY (ARRAY(SELECT k FROM keelwright_claim WHERE stamp < %d LIMIT %d))`,
}

// work is a transaction that is open, and not yet a part.
type work struct {
	*sqlwork.Session
	store   *Store
	backend session
	// placeholder is the key of an uncommitted fence row. Its trigger keeps the application from committing,
	// as the part's own row does for a transaction that is submitted whole.
	placeholder string

	conn      *pgconn.PgConn // only for the settings that the server reports
	isolation string         // that the application's own connections have by default
	routines  *routines
	began     glance
	waiter    *waiter

	// The session guards these.
	joined       bool            // it has run the application's SQL
	statements   map[string]bool // that SQL
	locking      bool            // that SQL builds more, which may take an advisory lock
	constraining bool            // that SQL may have SET CONSTRAINTS
	names        []string        // that may be those of settings, in that SQL
	beside       []string        // queries that ran where only reads are allowed
	path         path
}

// Begin implements [keelwright.WorkStore].
func (s *Store) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (_ keelwright.Work, err error) {
	taken, leave, ok := s.headroom.Await(ctx, info)
	if !ok {
		return nil, errNoConnection
	}
	defer func() {
		if err != nil {
			leave()
		}
	}()
	conn, err := s.connect(ctx)
	if taken(); err != nil {
		return nil, err
	}
	w := &work{store: s, path: path{}, statements: map[string]bool{}, placeholder: "'work " + rand.Text() + "'"}
	ctx, cancel := sqlstore.Linger(ctx)
	defer cancel()
	if err := withPgx(conn, func(conn *pgx.Conn) error {
		w.waiter = &waiter{watcher: &s.locks, conn: conn.PgConn(), session: sessionOf(conn), started: sessionOf(conn).started, limit: s.workWait}
		return w.waiter.watch(func() error { return w.begin(ctx, conn, sqlwork.LockName(service, info)) })
	}); err != nil {
		_ = giveUp(ctx, conn) // the first error says more
		return nil, err
	}
	w.waiter.session = w.backend // the store waits on purpose in the transactions that follow this one
	w.Session = sqlwork.NewSession(conn, w.dialect(conn), leave)
	return w, nil
}

// connect goes on waiting while the pool is opening a connection, since that may be ours, and shows that it had room.
func (s *Store) connect(ctx context.Context) (*sql.Conn, error) {
	waiting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(connectionWait, func() {
		for s.prepares.Stat().ConstructingConns() > 0 && waiting.Err() == nil {
			_ = sqlstore.Sleep(waiting, connectionWait)
		}
		cancel(errNoConnection)
	}).Stop()
	conn, err := s.works.Conn(waiting)
	if err != nil && context.Cause(waiting) == errNoConnection {
		err = errNoConnection
	}
	return conn, err
}

// begin takes an advisory lock on the work's name, by which other replicas see at once that it is here.
func (w *work) begin(ctx context.Context, conn *pgx.Conn, lockName string) error {
	row, err := values(ctx, conn, `BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE;
		INSERT INTO keelwright_fence VALUES (`+w.placeholder+`);
		SELECT pg_try_advisory_xact_lock(hashtextextended('`+lockName+`', 0)), pg_backend_pid(), txid_current() % 4294967296,
			current_setting('default_transaction_isolation'), `+markTransaction+`;
		`+catalogAtBegin)
	if err != nil {
		return err
	}
	if row[0] != "t" {
		return keelwright.ErrElsewhere
	}
	if _, err = fmt.Sscan(row[1]+" "+row[2], &w.backend.pid, &w.backend.xid); err != nil {
		return err
	}
	w.conn, w.isolation, w.began = conn.PgConn(), row[3], glanceAtBegin(row[5:])
	known := w.store.routines.Load()
	if w.routines, err = w.store.readRoutines(ctx, conn, w.began.version); err != nil || w.routines == known {
		return err
	}
	// The store's own reading must not count, or no work could commit while routines keep changing.
	if row, err = values(ctx, conn, routineUse); err == nil {
		w.began.reads = row[0]
	}
	return err
}

func (w *work) dialect(conn *sql.Conn) sqlwork.Dialect {
	watch := func(use func() error) error { return w.waiter.watchOn(lent{conn}, use) }
	return sqlwork.Dialect{
		Syntax:            gate.Syntax,
		FailureSpreads:    true,
		ReadOnly:          "SET LOCAL transaction_read_only = on",
		WritesUnchecked:   w.writesUnchecked,
		AfterTx:           w.resetSettings,
		BeforeCommit:      w.beforeCommit,
		CloseCursors:      closeCursors,
		Admit:             w.admit,
		Configured:        w.configured,
		ChangesByRoutines: w.changesBy,
		NewSender:         "DISCARD SEQUENCES", // or lastval and currval would give another connection's id
		Watch:             watch,
		Send: func(query string, send func(string) error) error {
			w.waiter.note(query)
			return watch(func() error { return send(query) })
		},
		Check: func(err error) error {
			if errors.Is(err, errMaybeCaught) { // the server may not have failed the application's transaction
				return err
			}
			return withPgx(conn, func(conn *pgx.Conn) error {
				switch tx := (guardedTx{conn: conn}); {
				case conn.IsClosed():
					return pgconn.ErrConnClosed
				case tx.ended():
					return ErrEnded
				}
				return nil
			})
		},
		IsConflict: isConflict,
		Rollback:   func(ctx context.Context) error { return giveUp(ctx, conn) },
		Abandon: func() {
			_ = lent{conn}.Close(context.Background())
			_ = conn.Close() // the server may have closed it first
		},
		Kill: func(ctx context.Context) { _, _ = w.store.end(ctx, w.backend) }, // failing that, the idle limit ends it
	}
}

// Call implements [keelwright.Work].
func (w *work) Call(ctx context.Context, req keelwright.Request) error {
	return w.Use(ctx, func(ctx context.Context, conn *sql.Conn) error {
		return withPgx(conn, func(conn *pgx.Conn) error {
			_, err := guarded(conn, nil, w.waiter, func(tx Tx) error {
				defer func() { w.constraining = w.constraining || tx.(*guardedTx).constraining.Load() }()
				return w.store.handler(ctx, tx, req)
			})
			return err
		})
	})
}

// Claim implements [keelwright.Work].
func (w *work) Claim(ctx context.Context, key keelwright.ClaimKey, value []byte) (earlier []byte, taken bool, err error) {
	return claimStatements.Claim(ctx, w.Session, key, value)
}

// ExpireClaims implements [keelwright.WorkStore].
func (s *Store) ExpireClaims(ctx context.Context, retention time.Duration) error {
	db := stdlib.OpenDBFromPool(s.outcomes)
	defer db.Close()
	return s.clock.Expire(ctx, db, claimStatements, retention)
}

// Prepare implements [keelwright.Work]. The fence row comes after the changes here, and that is as safe:
// nothing is held without it, and the floor is still read after it.
func (w *work) Prepare(wanted context.Context, req keelwright.Request) error {
	conn, err := w.Take(wanted)
	if err != nil {
		return err
	}
	ctx, cancel := sqlstore.Linger(wanted)
	defer cancel()
	defer giveUp(ctx, conn) // cannot touch a transaction that was prepared
	err = withPgx(conn, func(conn *pgx.Conn) error {
		w.waiter.extend(deferredWait)
		if err := w.waiter.watch(func() error { return w.fence(ctx, conn, req.Part) }); err != nil {
			return err
		}
		if name := w.store.name(req); !w.joined && !strings.HasSuffix(name, rosterInTable) { // a handler of payloads has its session to itself
			return w.store.hold(ctx, conn, w.waiter, req.Part, name)
		}
		return w.holdUnlessChanged(ctx, conn, req)
	})
	if isConflict(err) {
		return fmt.Errorf("%w: %w", keelwright.ErrConflict, err)
	}
	return err
}

// fence puts the part's fence row in the place of the placeholder. It fails if the part has a row.
// That needs the store's own settings, so whatever the application has deferred runs first, with the application's.
func (w *work) fence(ctx context.Context, conn *pgx.Conn, part keelwright.Part) error {
	if conn.PgConn().TxStatus() != 'T' {
		return ErrEnded
	}
	series, epoch := sqlstore.Range(part.Tx.Epoch())
	catalog, more := "", 0
	if w.joined {
		catalog, more = catalogAtVote, glanceValues
	}
	deferred := strings.Join(runAllDeferred, "; ")
	if w.joined && w.routines.deferring {
		deferred = refuseNamesakes + "; " + deferred
	}
	row, err := values(ctx, conn, deferred+"; "+w.resetSettings()+"; "+fmt.Sprintf(unlockSession+`;
		UPDATE keelwright_fence f SET part = ours.part FROM (SELECT part FROM (VALUES (decode('%x', 'hex'))) AS key (part),
			pg_advisory_xact_lock(`+attemptLock+`)) AS ours WHERE f.part = %s;
		SELECT EXISTS (SELECT FROM keelwright_floor WHERE series = decode('%x', 'hex') AND below > decode('%x', 'hex')),
			txid_current() %% 4294967296, (SELECT count(*) FROM keelwright_fence WHERE part = decode('%[1]x', 'hex') AND NOT vetoed)`,
		sqlstore.Key(part), w.placeholder, series, epoch)+"; "+catalog)
	if err != nil {
		return err
	}
	switch row = row[len(row)-3-more:]; {
	case row[0] == "t":
		return keelwright.ErrForgotten
	case row[1] != strconv.FormatInt(w.backend.xid, 10) || row[2] != "1":
		return ErrEnded
	case !w.joined:
		return nil
	}
	now := glanceAtVote(row[3:])
	if now.version != w.began.version {
		if err := w.judgeAgain(ctx, conn, now.version); err != nil {
			return err
		}
	}
	return now.checkSince(w.began, len(w.beside) > 0)
}

// values runs statements in one round trip, and returns the values in all their rows. They are planned
// afresh, since a plan that was made while the fence was empty would scan all of it.
func values(ctx context.Context, conn *pgx.Conn, statements string) (row []string, _ error) {
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		for _, value := range slices.Concat(result.Rows...) {
			row = append(row, string(value))
		}
	}
	return row, nil
}

func withPgx(conn *sql.Conn, use func(*pgx.Conn) error) error {
	return conn.Raw(func(raw any) error { return use(raw.(*stdlib.Conn).Conn()) })
}

// A lent connection is in the hands of database/sql, which gives it back to the pool as soon as the driver calls it bad.
// So it is touched only through withPgx, which fails from then on.
type lent struct{ conn *sql.Conn }

func (l lent) IsClosed() bool {
	closed := true
	_ = withPgx(l.conn, func(conn *pgx.Conn) error { closed = conn.IsClosed(); return nil })
	return closed
}

func (l lent) Close(ctx context.Context) error {
	return withPgx(l.conn, func(conn *pgx.Conn) error { return conn.Close(ctx) })
}

// giveUp rolls back any open transaction, and returns the connection to the pool.
func giveUp(ctx context.Context, conn *sql.Conn) error {
	defer conn.Close() // the pool closes one that is still in a transaction
	return withPgx(conn, func(conn *pgx.Conn) (err error) {
		if conn.PgConn().TxStatus() != 'I' {
			_, err = conn.Exec(ctx, "ROLLBACK; "+unlockSession)
		}
		return err
	})
}

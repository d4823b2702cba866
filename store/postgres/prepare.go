package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// SQLSTATE codes.
const (
	serializationFailure = "40001"
	deadlockDetected     = "40P01"
	lockNotAvailable     = "55P03"
	undefinedObject      = "42704"
	readOnlyTransaction  = "25006"
	inFailedTransaction  = "25P02"
	outOfMemory          = "53200"
)

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// Prepare implements [keelwright.Store] by running the handler. Package sqlstore says why it is safe.
func (s *Store) Prepare(ctx context.Context, req keelwright.Request) error {
	err := s.inspector.Prepare(ctx, req.Part, func() error { return s.attempt(ctx, req) })
	switch sqlState(err) {
	case lockNotAvailable, deadlockDetected, serializationFailure:
		return fmt.Errorf("%w: %w", keelwright.ErrConflict, err)
	}
	return err
}

func (s *Store) attempt(wanted context.Context, req keelwright.Request) error {
	conn, err := s.prepares.Acquire(wanted)
	if err != nil {
		return err
	}
	defer conn.Release() // closes a connection that is still in a transaction
	ctx, cancel := sqlstore.Linger(wanted)
	defer cancel()
	defer func() {
		if conn.Conn().PgConn().TxStatus() != 'I' {
			_, _ = conn.Exec(ctx, "ROLLBACK") // cannot touch a transaction that was prepared
		}
	}()

	name := s.name(req)
	ours, err := begin(ctx, conn.Conn(), req, strings.HasSuffix(name, rosterInTable))
	if err != nil {
		return err
	}
	err = s.handlers.Run(req.Part,
		func() error { return guarded(conn.Conn(), func(tx Tx) error { return s.handler(ctx, tx, req) }) },
		func(ctx context.Context) (bool, error) { return s.end(ctx, ours) },
		func() { _ = conn.Conn().Close(ctx) }) // the server may have closed it first
	if err != nil {
		return err
	}
	if err := wanted.Err(); err != nil {
		return err
	}
	return s.hold(ctx, conn.Conn(), req.Part, name)
}

// hold prepares a transaction that has the part's fence row.
func (s *Store) hold(ctx context.Context, conn *pgx.Conn, part keelwright.Part, name string) error {
	// The handler may have changed the settings on which the wait for the standby depends.
	_, err := conn.Exec(ctx, "RESET synchronous_commit; RESET client_min_messages; "+liftGuard+"PREPARE TRANSACTION "+quote(name))
	switch err = confirmed(conn, err); sqlState(err) {
	case outOfMemory:
		return fmt.Errorf("postgres: raise max_prepared_transactions: %w", err)
	case inFailedTransaction:
		return fmt.Errorf("%w; it returned nil although a statement had failed", ErrEnded)
	}
	if err == nil {
		s.names.Store(part, name)
	}
	return err
}

// attemptLock is the key of the advisory lock that goes with the uncommitted fence row of part. Unlike
// that row, it can be tested without waiting.
const attemptLock = `hashtextextended(encode(part, 'hex'), 'keelwright_fence'::regclass::oid::bigint)`

// saveRoster is for one that does not fit in the part's name. Others must be able to read it, so it is
// committed first. It needs no flush, since the part's covers it.
const saveRoster = `INSERT INTO keelwright_register (part, roster) SELECT $1, $2 FROM set_config('synchronous_commit', 'off', true)
	ON CONFLICT (part) DO UPDATE SET roster = excluded.roster WHERE keelwright_register.roster IS NULL`

// begin starts a transaction, takes the part's fence row, and returns the session. The statements share
// a round trip, but each has a snapshot of its own.
func begin(ctx context.Context, conn *pgx.Conn, req keelwright.Request, longRoster bool) (ours session, err error) {
	var inserted, forgotten bool
	key := sqlstore.Key(req.Part)
	series, epoch := sqlstore.Range(req.Tx.Epoch())
	var b pgx.Batch
	if longRoster {
		b.Queue(`BEGIN READ WRITE`)
		b.Queue(saveRoster, key, req.Roster)
		b.Queue(`COMMIT`)
	}
	b.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE`)
	b.Queue(`INSERT INTO keelwright_fence SELECT part FROM (VALUES ($1::bytea)) AS ours (part), pg_advisory_xact_lock(`+attemptLock+`)
		ON CONFLICT DO NOTHING`, key).Exec(func(tag pgconn.CommandTag) error {
		inserted = tag.RowsAffected() == 1
		return nil
	})
	b.Queue(`SELECT EXISTS (SELECT FROM keelwright_floor WHERE series = $1 AND below > $2),
		pg_backend_pid(), coalesce(txid_current_if_assigned() % 4294967296, 0), `+markTransaction, series, epoch).QueryRow(func(row pgx.Row) error {
		return row.Scan(&forgotten, &ours.pid, &ours.xid, nil)
	})
	err = conn.SendBatch(ctx, &b).Close()
	if sqlState(err) == lockNotAvailable || err == nil && (!inserted || forgotten) {
		return ours, sqlstore.ErrInspect
	}
	return ours, err
}

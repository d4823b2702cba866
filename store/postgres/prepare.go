package postgres

import (
	"context"
	"errors"
	"fmt"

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
	err := sqlstore.Prepare(ctx,
		func() error { return s.attempt(ctx, req) },
		func() (held bool, err error) {
			err = s.prepares.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1)`, s.name(req.Part)).Scan(&held)
			return held, err
		})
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

	var ours session
	if fresh, err := begin(ctx, conn.Conn(), req.Part, &ours); !fresh {
		return err
	}
	err = s.handlers.Run(req.Part,
		func() error { return s.handler(ctx, conn.Conn(), req) },
		func(ctx context.Context) (bool, error) { return s.end(ctx, ours) },
		func() { _ = conn.Conn().Close(ctx) }) // the server may have closed it first
	if err != nil {
		return err
	}
	if err := wanted.Err(); err != nil {
		return err
	}
	tag, err := conn.Exec(ctx, "PREPARE TRANSACTION "+quote(s.name(req.Part)))
	switch {
	case sqlState(err) == outOfMemory:
		return fmt.Errorf("postgres: raise max_prepared_transactions: %w", err)
	case err != nil:
		return err
	case tag.String() != "PREPARE TRANSACTION":
		// Asked to prepare a failed transaction, PostgreSQL rolls it back and reports no error.
		return errors.New("postgres: the handler returned nil although one of its statements failed, or it ended the transaction")
	}
	return nil
}

// begin starts a transaction, takes the part's fence row, and notes the session. If the part is not fresh,
// the error is Prepare's answer. The statements share a round trip, but each has a snapshot of its own.
func begin(ctx context.Context, conn *pgx.Conn, part keelwright.Part, ours *session) (fresh bool, err error) {
	var inserted, forgotten bool
	series, epoch := sqlstore.Range(part.Tx.Epoch())
	var b pgx.Batch
	b.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	b.Queue(`INSERT INTO keelwright_fence VALUES ($1) ON CONFLICT DO NOTHING`, sqlstore.Key(part)).Exec(func(tag pgconn.CommandTag) error {
		inserted = tag.RowsAffected() == 1
		return nil
	})
	b.Queue(`SELECT EXISTS (SELECT FROM keelwright_floor WHERE series = $1 AND below > $2),
		pg_backend_pid(), coalesce(txid_current_if_assigned() % 4294967296, 0)`, series, epoch).QueryRow(func(row pgx.Row) error {
		return row.Scan(&forgotten, &ours.pid, &ours.xid)
	})
	switch err := conn.SendBatch(ctx, &b).Close(); {
	case sqlState(err) == lockNotAvailable:
		return false, sqlstore.ErrTwin
	case err != nil || !inserted:
		return false, err
	case forgotten:
		return false, keelwright.ErrForgotten
	}
	return true, nil
}

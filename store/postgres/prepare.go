package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	queryCanceled        = "57014"
	uniqueViolation      = "23505"
	undefinedObject      = "42704"
	readOnlyTransaction  = "25006"
	inFailedTransaction  = "25P02"
	outOfMemory          = "53200"
	invalidText          = "22P02"
	divisionByZero       = "22012"

	integrityViolations = "23" // a class of codes
)

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

// Prepare implements [keelwright.Store] by running the handler. Package sqlstore says why it is safe.
func (s *Store) Prepare(ctx context.Context, req keelwright.Request) error {
	s.waits.Arrive(req.Priority)
	err := s.inspector.Prepare(ctx, req.Part, func() error { return s.attempt(ctx, req) })
	if conflict := s.waits.Note(isConflict(err)); conflict != nil {
		return fmt.Errorf("%w: %w", conflict, err)
	}
	return err
}

func isConflict(err error) bool {
	state := sqlState(err)
	return state == lockNotAvailable || state == deadlockDetected || state == serializationFailure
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
			_, _ = conn.Exec(ctx, "ROLLBACK; "+unlockSession) // cannot touch a transaction that was prepared
		}
	}()

	name := s.name(req)
	ours := sessionOf(conn.Conn())
	open := &opening{conn: conn.Conn(), req: req, longRoster: strings.HasSuffix(name, rosterInTable)}
	limit, endWait := s.waits.Begin(req.Priority)
	defer endWait()
	waiter := &waiter{watcher: &s.locks, conn: conn.Conn().PgConn(), session: ours, started: ours.started, limit: limit}
	var queued []*pgx.QueuedQuery
	began := time.Now()
	err = s.handlers.Run(req.Part,
		func() error {
			return waiter.watch(func() (err error) {
				queued, err = guarded(conn.Conn(), open, waiter, func(tx Tx) error { return s.handler(ctx, tx, req) })
				return err
			})
		},
		func(ctx context.Context) (bool, error) { return s.end(ctx, ours) },
		func() { _ = conn.Conn().Close(ctx) }) // the server may have closed it first
	if errors.Is(err, sqlstore.ErrEvicted) {
		return err
	}
	if err == nil && open.sent && time.Since(began) > slowHandler {
		err = s.checkFloorAgain(wanted, req.Part)
	}
	if err == nil && len(queued) > 0 && wanted.Err() == nil {
		return s.held(conn.Conn(), req.Part, name, open.holdQueued(ctx, queued, name, waiter))
	}
	endWait()
	// Even a handler that declined without a statement needs the opening, since this may be a repeat.
	if err := cmp.Or(waiter.watch(func() error { return open.sendAlone(ctx) }), err); err != nil {
		return err
	}
	if err := wanted.Err(); err != nil {
		return err
	}
	return s.hold(ctx, conn.Conn(), waiter, req.Part, name)
}

// slowHandler is how long a reading of the floor is good for; see [keelwright.Store.Prepare].
const slowHandler = time.Second

// checkFloorAgain uses another connection, since the handler's may have an old snapshot, or other settings.
func (s *Store) checkFloorAgain(ctx context.Context, part keelwright.Part) error {
	found, err := s.inspector.Ask(ctx, sqlstore.Question{Part: part})
	if err == nil && found.State == sqlstore.Forgotten {
		return keelwright.ErrForgotten
	}
	return err
}

var (
	// runAllDeferred includes the store's own trigger, so none of the application's statements may follow it.
	runAllDeferred = []string{`SET LOCAL ` + stage + ` = prepare`, `SET CONSTRAINTS ALL IMMEDIATE`}
	// Deferred triggers run with the handler's role and settings, as they would at a commit. Then the store takes back
	// its role, since only a transaction's owner can finish it, and the settings on which the wait for the standby depends.
	beforePrepare = slices.Concat(runAllDeferred, []string{
		`SELECT set_config('role', NULL, true), set_config('synchronous_commit', NULL, true), set_config('client_min_messages', NULL, true),
			set_config('` + readOnlyDefault + `', NULL, true), ` + requireFence, // a setting of NULL is a RESET
	})
	// What a handler has done to its session must not reach the next part.
	afterPrepare = []string{`RESET ALL`, `RESET SESSION AUTHORIZATION`, `RESET ROLE`, readFsync + `, pg_advisory_unlock_all()`}
)

// hold prepares a transaction that has the part's fence row.
func (s *Store) hold(ctx context.Context, conn *pgx.Conn, waiter *waiter, part keelwright.Part, name string) error {
	return s.held(conn, part, name, synced(sendPrepare(ctx, waiter, beforePrepare, name, afterPrepare)))
}

// sendPrepare runs some statements, which may set off deferred triggers, and then sends PREPARE TRANSACTION with others after it.
// The results are those that succeeded.
func sendPrepare(ctx context.Context, waiter *waiter, before []string, name string, after []string) (results []*pgconn.Result, _ error) {
	waiter.extend(deferredWait)
	if err := waiter.watch(func() (err error) {
		results, err = successes(waiter.conn.Exec(ctx, strings.Join(before, "; ")))
		return err
	}); err != nil {
		return results, err
	}
	rest, err := successes(waiter.conn.Exec(ctx, "PREPARE TRANSACTION "+quote(name)+"; "+strings.Join(after, "; ")))
	return append(results, rest...), err
}

// held takes the result of PREPARE TRANSACTION, and returns the vote.
func (s *Store) held(conn *pgx.Conn, part keelwright.Part, name string, err error) error {
	switch err = confirmed(conn, err); sqlState(err) {
	case outOfMemory:
		return fmt.Errorf("postgres: raise max_prepared_transactions: %w", err)
	case inFailedTransaction:
		return fmt.Errorf("%w; it returned nil although a statement had failed", ErrEnded)
	}
	if err == nil || err == errUnsynced { // the abort must then do without an inspection
		s.names.Store(part, name)
	}
	return err
}

package postgres

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// Work opens at READ COMMITTED. If the application's first transaction asks for more, it has done nothing yet, so the
// work opens again at that level. It then has one snapshot to its end, which has three consequences.
//
//   - No other transaction of the application's may share it, since that would miss what has committed meanwhile.
//   - The vote reads the floor on another connection, once it has the fence row. See rule 1 of package sqlstore.
//   - A shard cannot have such work, since it must see the latest owner of each slot.
//
// The server finds a failure of serialization at the latest as it prepares, so none comes after the vote.

var (
	errNotOnlyTransaction = errors.New("postgres: a transaction at REPEATABLE READ or SERIALIZABLE must be " +
		"all that a Keelwright transaction does at its service, since they share a snapshot: " +
		"move the other statements into it, and leave retries to Run")

	errLockAfterSnapshot = errors.New("postgres: at REPEATABLE READ or SERIALIZABLE a Keelwright transaction " +
		"has its snapshot from BeginTx, so LOCK would not show it the latest rows: " +
		"lock the rows that you read, or use READ COMMITTED")
)

// snapshotLevels has the levels at which a transaction keeps its snapshot, as pgx names them.
var snapshotLevels = map[sql.IsolationLevel]string{
	sql.LevelRepeatableRead: "repeatable read", sql.LevelSnapshot: "repeatable read",
	sql.LevelSerializable: "serializable",
}

// isolate is [sqlwork.Commits.Isolate].
func (w *work) isolate(ctx context.Context, asked sql.IsolationLevel, isFirst bool) error {
	level, keepsSnapshot := snapshotLevels[asked]
	if asked == sql.LevelDefault {
		level, keepsSnapshot = w.isolation, sqlwork.CheckIsolation(w.isolation) != nil
	}
	switch {
	case w.hasSnapshot.Load():
		return errNotOnlyTransaction
	case !keepsSnapshot || w.isBorrowed() || w.store.isShard.Load():
		return sqlwork.CheckLevel(asked) // and admit refuses a default that is higher
	case !isFirst:
		return errNotOnlyTransaction
	}
	return w.reopen(ctx, level)
}

// A claim may come before the application's first transaction, though Run makes its own last. Its try has not been
// submitted yet, so it may be given up and made again, provided that the try fails if another has come between.
type claim struct {
	key   keelwright.ClaimKey
	value []byte
	stamp any
}

const claimAgain = `INSERT INTO keelwright_claim VALUES ($1::bytea, $2::bytea, nullif($3::text, '')::bigint)`

var errClaimLost = &pgconn.PgError{Severity: "ERROR", Code: serializationFailure,
	Message: "another try has committed the key"}

// reopen has the session keep the work's lock between the two transactions. If it fails, so does every later use.
func (w *work) reopen(ctx context.Context, level string) error {
	ctx, cancel := sqlstore.Bound(context.WithoutCancel(ctx))
	defer cancel()
	w.hasSnapshot.Store(true)
	first := script{}.do(`SELECT `+takeWorkLock(`$1`), w.lockName).do(`ROLLBACK`).
		do(`BEGIN ISOLATION LEVEL ` + strings.ToUpper(level) + ` READ WRITE`)
	all := append(first, w.opening()...)
	for _, c := range w.claims {
		stamp := ""
		if c.stamp != nil {
			stamp = fmt.Sprint(c.stamp)
		}
		all = all.do(claimAgain, bytea(c.key[:]), bytea(c.value), stamp)
	}
	var row []string
	err := w.watchOn(func() (err error) {
		row, err = w.line.send(ctx, all)
		return err
	})
	if err == nil {
		err = w.opened(row[1:])
	} else if sqlState(err) == uniqueViolation {
		err = errClaimLost
	}
	if err != nil {
		_ = w.line.Close(ctx) // the server may have closed it first
		return fmt.Errorf("postgres: beginning a transaction at %s: %w", level, err)
	}
	w.waiter.session = w.backend
	return nil
}

// checkIsolation takes each joined statement.
func (w *work) checkIsolation(query string) error {
	isLock := func(t sqlwork.Tokens) bool { return t.At(0) == "lock" }
	switch {
	case !w.hasSnapshot.Load():
		return sqlwork.CheckIsolation(w.isolation)
	case slices.ContainsFunc(sqlwork.Postgres.Beginnings(query), isLock):
		return errLockAfterSnapshot
	}
	return nil
}

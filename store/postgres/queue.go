package postgres

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
)

// Queue is [Tx.Exec] for a statement whose result the handler does not need. The statement runs before
// the handler's next call, or else as it returns. So a handler that only
// queues statements costs two round trips until its vote, and its rows are locked for less time.
//
// If the statement fails the vote is no, whether or not the handler sees the error. One that violates a
// constraint declines the part, with the constraint's name in the reason. One that changes no row has not
// failed. The arguments must not change until the handler's next call, or after it returns. A statement
// without arguments runs at once.
func Queue(ctx context.Context, tx Tx, sql string, args ...any) error {
	ours, ok := tx.(*guardedTx)
	if !ok {
		_, err := tx.Exec(ctx, sql, args...)
		return declineViolation(err)
	}
	if !ours.admits(sql) {
		return ErrEnded
	}
	if ours.note == nil && ours.vet == nil && batchable(args) {
		ours.judge(sql, args)
		ours.queued = append(ours.queued, &pgx.QueuedQuery{SQL: sql, Arguments: args})
	} else if _, err := tx.Exec(ctx, sql, args...); ours.queueErr == nil {
		ours.queueErr = declineViolation(err)
	}
	return ours.queueErr
}

// sendQueued runs the statements that are queued, and returns the first failure of any that ever was.
func (tx *guardedTx) sendQueued(ctx context.Context) error {
	if queued := tx.queued; len(queued) > 0 && tx.queueErr == nil {
		tx.queued = nil
		tx.queueErr = declineViolation(tx.SendBatch(ctx, &pgx.Batch{QueuedQueries: queued}).Close())
	}
	return tx.queueErr
}

// declineViolation turns the violation of a constraint into a refusal. The server's own text stays out of
// the reason, which goes to the client, since a trigger may have put data in it.
func declineViolation(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(e.Code, integrityViolations) {
		return keelwright.Decline("it would violate the constraint %q", e.ConstraintName+e.ColumnName)
	}
	return err
}

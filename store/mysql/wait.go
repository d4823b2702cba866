package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/keelwright/keelwright"
)

var errWaitedInVain = errors.New("mysql: the row was not released in time")

// attemptThenWait makes an attempt that waits for no lock, and after a conflict one that waits briefly.
// The server counts a lock wait in whole seconds. Only its limit on a whole statement is finer, and that
// must not end a statement that is merely slow, so it is for a part that would otherwise vote no anyway.
func (s *Store) attemptThenWait(ctx context.Context, req keelwright.Request) error {
	err := s.attempt(ctx, req, 0)
	if number(err) != lockWaitTimeout || !s.mariaDB || s.waits.Longest == 0 || ctx.Err() != nil {
		return err
	}
	wait, end := s.waits.Begin(req.Priority)
	defer end()
	if err = s.attempt(ctx, req, wait); number(err) == statementTimeout {
		return fmt.Errorf("%w: %w", errWaitedInVain, err)
	}
	return err
}

// waiting calls a handler whose statements may wait for locks. A connection that cannot be put back as it
// was is closed.
func waiting(ctx context.Context, conn *sql.Conn, wait time.Duration, handler func() error) (err error) {
	if wait == 0 {
		return handler()
	}
	if err := exec(ctx, conn, fmt.Sprintf(`SET @keelwright_statement_time = @@max_statement_time,
		innodb_lock_wait_timeout = 1, max_statement_time = %f`, wait.Seconds())); err != nil {
		retire(conn)
		return err
	}
	defer func() {
		if failed := exec(ctx, conn, `SET innodb_lock_wait_timeout = 0, max_statement_time = @keelwright_statement_time`); failed != nil {
			retire(conn)
			err = errors.Join(err, failed)
		}
	}()
	return handler()
}

// repeatable matches a statement that the server undoes whole if it fails, which a CALL or a compound statement is not.
var repeatable = regexp.MustCompile(`(?i)^(\s|--\s[^\n]*\n)*(select|insert|update|delete|replace)\b[^;]*[;\s]*$`)

// sendThenWait sends one of the work's statements. The work cannot be run again as a part can, so a statement that
// meets a lock is itself repeated, with the wait as its limit. If it waits in vain, the error is the lock's.
func (s *Store) sendThenWait(query string, send func(query string) error) error {
	err := send(query)
	if number(err) != lockWaitTimeout || !s.mariaDB || s.workWait == 0 || !repeatable.MatchString(query) {
		return err
	}
	again := send(fmt.Sprintf("SET STATEMENT innodb_lock_wait_timeout = 1, max_statement_time = %f FOR %s", s.workWait.Seconds(), query))
	if number(again) == statementTimeout {
		return err
	}
	return again
}

// A waitingTx does that for a step. A query is left out, since its error may come after some of its rows.
type waitingTx struct {
	Tx
	store *Store
}

func (tx waitingTx) ExecContext(ctx context.Context, query string, args ...any) (result sql.Result, _ error) {
	err := tx.store.sendThenWait(query, func(query string) (err error) {
		result, err = tx.Tx.ExecContext(ctx, query, args...)
		return err
	})
	return result, err
}

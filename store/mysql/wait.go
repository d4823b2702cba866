package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

var errWaitedInVain = errors.New("mysql: the row was not released in time")

// If a statement's time is up while it is being planned, the server may say that it has succeeded: a DELETE then finds no row.
// So nothing that ran under the store's limit is kept if that limit may have been reached.
var errMayBeCut = errors.New("mysql: a statement that waited for a row ended too late to be sure that it ran whole")

// timeoutsSoFar counts each time that the limit has been reached in a session, whatever the statement then returned.
const timeoutsSoFar = `(SELECT variable_value + 0 FROM information_schema.session_status WHERE variable_name = 'MAX_STATEMENT_TIME_EXCEEDED')`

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
	if err := exec(ctx, conn, fmt.Sprintf(`SET @keelwright_statement_time = @@max_statement_time, @keelwright_timeouts = `+timeoutsSoFar+`,
		innodb_lock_wait_timeout = 1, max_statement_time = %f`, wait.Seconds())); err != nil {
		retire(conn)
		return err
	}
	defer func() {
		inTime := true
		failed := exec(ctx, conn, `SET innodb_lock_wait_timeout = 0, max_statement_time = @keelwright_statement_time`)
		if failed == nil && !isConflict(err) && number(err) != statementTimeout {
			failed = conn.QueryRowContext(ctx, `SELECT @keelwright_timeouts <=> `+timeoutsSoFar+` LIMIT 1`).Scan(&inTime)
		}
		if failed != nil {
			retire(conn)
			err = errors.Join(err, failed)
		} else if !inTime { // this outranks a decline, which may be for the row that was not found
			err = fmt.Errorf("%w: %w", errWaitedInVain, errMayBeCut)
		}
	}()
	return handler()
}

// repeatable matches a statement that the server undoes whole if it fails, which a CALL or a compound statement is not.
var repeatable = regexp.MustCompile(`(?i)^(\s|--\n|--[ \t\r][^\n]*\n)*(select|insert|update|delete|replace)\b[^;]*[;\s]*$`)

// leftoverWords has a word of all that findLeftover finds, and of a question about the last statement.
var leftoverWords = []string{"@", "last_insert_id", "row_count", "rowcount", "found_rows", "lastval", "currval", "previous"}

var errLeftover = errors.New("it may use what an attempt that failed has left in the session")

// findLeftover looks for what the server does not undo with a statement. A second attempt would count on from the first one's
// user variables, or take the id of a row that is gone for that of the statement before.
func findLeftover(t sqlwork.Tokens) error {
	var into bool // the statement has a list of variables to fill
	for i, token := range t {
		into = token != ";" && (into || token == "call" || token == "into" && !slices.Contains(writeWords, t.At(i-1)))
		switch before, after := t.At(i-1), t.At(i+1); {
		case before == "@" && (into || after == ":" || after == "=" || after == "." || token == "last_insert_id" || token == "identity"),
			token == "last_insert_id" && t.At(i+2) == ")",
			token == "lastval", token == "currval", token == "previous" && after == "value",
			token == "found_rows" && after == "(":
			return errLeftover
		}
	}
	return nil
}

// sendThenWait sends one of the work's statements. The work cannot be run again as a part can, so a statement that
// meets a lock is itself repeated, with the wait as its limit. If it waits in vain, the error is the lock's.
// After errMayBeCut the statement may have had its effect, so the work must end.
func (s *Store) sendThenWait(query string, send func(query string) error) error {
	err := send(query)
	if number(err) != lockWaitTimeout || !s.mariaDB || s.workWait == 0 || !repeatable.MatchString(query) {
		return err
	}
	if reach, unfit := s.checkReach(s.catalog.Load(), query, true, findLeftover, leftoverWords...); unfit != nil || reach.asksForResult {
		return err
	}
	began := time.Now()
	again := send(fmt.Sprintf("SET STATEMENT innodb_lock_wait_timeout = 1, max_statement_time = %f FOR %s", s.workWait.Seconds(), query))
	if number(again) == statementTimeout {
		return err
	}
	if again == nil && time.Since(began) >= s.workWait { // to ask the server would replace the statement's results
		return fmt.Errorf("%w: %w", errMayBeCut, err)
	}
	return again
}

// A waitingTx does that for a step. A query is left out, since its error may come after some of its rows.
type waitingTx struct {
	Tx
	store *Store
	cut   *atomic.Pointer[error] // an errMayBeCut, which outranks whatever the handler returns
}

func (tx waitingTx) ExecContext(ctx context.Context, query string, args ...any) (result sql.Result, _ error) {
	err := tx.store.sendThenWait(query, func(query string) (err error) {
		result, err = tx.Tx.ExecContext(ctx, query, args...)
		return err
	})
	if errors.Is(err, errMayBeCut) {
		tx.cut.Store(&err)
	}
	return result, err
}

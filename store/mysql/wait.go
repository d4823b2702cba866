package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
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

// leftoverWords has a word of all that findLeftover finds.
var leftoverWords = []string{"@", "last_insert_id", "row_count", "found_rows", "lastval", "currval", "previous"}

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
	if asksForResult(t) {
		return errLeftover
	}
	return nil
}

// sendThenWait sends one of the work's statements. The work cannot be run again as a part can, so a statement that
// meets a lock is itself repeated, with the wait as its limit. If it waits in vain, the error is the lock's.
func (s *Store) sendThenWait(query string, send func(query string) error) error {
	err := send(query)
	if number(err) != lockWaitTimeout || !s.mariaDB || s.workWait == 0 || !repeatable.MatchString(query) {
		return err
	}
	if _, unfit := s.checkReach(s.catalog.Load(), query, true, findLeftover, leftoverWords...); unfit != nil {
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

package mysql

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

var errWaitedInVain = errors.New("mysql: the row was not released in time")

// If a statement's time is up while it is being planned, the server may say that it has succeeded: a DELETE then finds no row.
// So nothing that ran under the store's limit is kept if that limit may have been reached.
var errMayBeCut = errors.New("mysql: a statement that waited for a row ended too late to be sure that it ran whole")

// timeoutsSoFar counts each time that the limit has been reached in a session, whatever the statement then returned.
const timeoutsSoFar = `(SELECT variable_value + 0 FROM information_schema.session_status WHERE variable_name = 'MAX_STATEMENT_TIME_EXCEEDED')`

// attemptThenWait makes an attempt that waits for no lock, and after a conflict one that waits briefly.
// MariaDB counts a lock wait in whole seconds. Only its limit on a whole statement is finer, and that
// must not end a statement that is merely slow, so it is for a part that would otherwise vote no anyway.
func (s *Store) attemptThenWait(ctx context.Context, req keelwright.Request, serial bool) error {
	if !s.flavor.hasCompounds { // and so only a statement that waits is ended
		wait, end := s.waits.Begin(req.Priority)
		defer end()
		return s.attempt(ctx, req, max(wait, s.serverWait), serial)
	}
	err := s.attempt(ctx, req, 0, serial)
	if number(err) != lockWaitTimeout || s.waits.Longest == 0 || ctx.Err() != nil {
		return err
	}
	wait, end := s.waits.Begin(req.Priority)
	defer end()
	if err = s.attempt(ctx, req, wait, serial); number(err) == statementTimeout {
		return fmt.Errorf("%w: %w", errWaitedInVain, err)
	}
	return err
}

// waiting calls a handler, and fails if one of its statements may have been cut short.
func (t *transaction) waiting(ctx context.Context, handler func() error) error {
	if t.wait == 0 || !t.store.flavor.hasCompounds {
		return handler()
	}
	var before, after int64
	count := func(into *int64) error {
		return t.conn.QueryRowContext(ctx, t.store.own+`SELECT `+timeoutsSoFar).Scan(into)
	}
	if err := count(&before); err != nil {
		return err
	}
	err := handler()
	if isConflict(err) || number(err) == statementTimeout {
		return err
	}
	if failed := count(&after); failed != nil {
		return errors.Join(err, failed)
	}
	if after != before { // this outranks a decline, which may be for the row that was not found
		return fmt.Errorf("%w: %w", errWaitedInVain, errMayBeCut)
	}
	return err
}

// The server undoes these whole if they fail, which it does not do for a CALL.
var singleVerbs = []string{"select", "with", "insert", "replace", "update", "delete"}

// limited returns a statement with the store's limit on its waits for locks. The store relies on seeing the error. Code that swallowed it would go
// on without its write, where in a database of its own it would have waited. So only a statement that cannot do that gets the limit.
func (t *transaction) limited(query string, found traits) string {
	verb := verbOf(query)
	switch {
	case !t.store.flavor.hasCompounds, found&swallows != 0, verb != "call" && !slices.Contains(singleVerbs, verb):
		return query
	case t.wait > 0:
		return briefly(t.wait) + query
	}
	return t.store.flavor.waitingFor(t.store.serverWait) + query
}

// waitingFor goes before a statement, and limits its waits to some whole seconds. For MySQL, see [session.limitWaits].
func (f *flavor) waitingFor(limit time.Duration) string {
	if !f.hasCompounds {
		return ""
	}
	return fmt.Sprintf("SET STATEMENT innodb_lock_wait_timeout = %d FOR ", limit/time.Second)
}

func briefly(wait time.Duration) string {
	return fmt.Sprintf("SET STATEMENT innodb_lock_wait_timeout = 1, max_statement_time = %f FOR ", wait.Seconds())
}

// storesLimit matches what briefly returns.
var storesLimit = regexp.MustCompile(`^SET STATEMENT innodb_lock_wait_timeout = 1, max_statement_time = [\d.]+ FOR `)

// send sends one of the application's statements. Work cannot be run again as a part can, so there a statement that meets a lock may
// itself be repeated, with the wait as its limit. If it waits in vain, the error is the lock's. After errMayBeCut the statement may
// have had its effect, so the work must end.
func (t *transaction) send(query string, found traits, mayRepeat bool, send func(query string) error) error {
	err, wait := send(t.limited(query, found)), t.workWait
	// A second attempt would count on from the first one's user variables, or take the id of a row that is gone for that of the statement before.
	if number(err) != lockWaitTimeout || !mayRepeat || !t.store.flavor.hasCompounds || wait == 0 || found&(swallows|fillsSession|asksForLast) != 0 ||
		!slices.Contains(singleVerbs, verbOf(query)) || !isSingle(query) {
		return err
	}
	t.repeats.Add(1)
	began := time.Now()
	again := send(briefly(wait) + query)
	if number(again) == statementTimeout {
		return err
	}
	if again == nil && time.Since(began) >= wait { // to ask the server would replace the statement's results
		return fmt.Errorf("%w: %w", errMayBeCut, err)
	}
	return again
}

package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// ErrEnded is the vote of a part whose handler tried a statement that would have ended its
// transaction, and the error of a statement tried after the handler returned. No change is kept.
var ErrEnded = errors.New("mysql: none of the handler's changes were kept: a handler must not BEGIN, COMMIT or ROLLBACK, " +
	"run a statement that commits implicitly such as CREATE or TRUNCATE, or use its transaction after a deadlock or after it returns " +
	"(in an ORM, turn off automatic transactions)")

// The server refuses those statements, but a routine's handler can swallow the error. Code that has caught a failure then
// believes that its ROLLBACK has undone the rest, and half of its change would commit. So the vote asks the server; see [transaction.wasRefused].
const triedToEnd = "the server refused a statement, and its error was ignored, perhaps by a DECLARE HANDLER in a routine. " +
	"MySQL also refuses a temporary table, unless the service's user has SESSION_VARIABLES_ADMIN"

// guarded calls a handler with a [Tx] that works only until it returns. The server itself refuses to let
// a statement end an XA transaction. But one that came after the outcome would commit on its own.
// Each statement goes through admit, which returns its traits. In a step, the store may repeat one that meets a lock.
func (t *transaction) guarded(admit func(query string) (traits, error), isStep bool, handler func(Tx) error) error {
	lateConflict := t.session.watchRows()
	tx := &guardedTx{transaction: t, check: admit, isStep: isStep}
	defer tx.close()
	err := handler(tx)
	err = cmp.Or(lateConflict(), err)
	if refused := tx.refused.Load(); refused != nil {
		err = *refused
	}
	if number(err) == wrongXAState {
		return fmt.Errorf("%w: %w", ErrEnded, err)
	}
	return err
}

type guardedTx struct {
	*transaction
	check   func(query string) (traits, error)
	isStep  bool
	refused atomic.Pointer[error] // by check, or an errMayBeCut, which outranks whatever the handler returns

	mu       sync.Mutex // held for the length of each call
	over     bool
	prepared []*sql.Stmt
}

func (tx *guardedTx) close() {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.over = true
	for _, statement := range tx.prepared {
		_ = statement.Close() // fails only on a broken connection, which the next statement reports
	}
}

func whileOpen[T any](tx *guardedTx, query string, mayRepeat bool, call func(query string) (T, error)) (result T, _ error) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if tx.over {
		return result, ErrEnded
	}
	found, err := tx.check(query)
	if err != nil {
		tx.refused.Store(&err)
		return result, err
	}
	err = tx.send(query, found, mayRepeat, func(query string) (err error) {
		result, err = call(query)
		return err
	})
	if errors.Is(err, errMayBeCut) {
		tx.refused.Store(&err)
	}
	if found&writes != 0 && (found&runsCode != 0 || !tx.showsChange(tx.survey.judge(query).write, result)) {
		tx.allTraits |= locksRows
	}
	return result, err
}

func (tx *guardedTx) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	return whileOpen(tx, query, tx.isStep, func(limited string) (sql.Result, error) {
		tx.beforeWrite(ctx, query, args)
		event := tx.events.Note(args)
		result, err := tx.conn.ExecContext(ctx, limited, args...)
		event.Inserted(result)
		return result, err
	})
}

// QueryContext repeats nothing, since a query's error may come after some of its rows.
func (tx *guardedTx) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	return whileOpen(tx, query, false, func(query string) (*sql.Rows, error) { return tx.conn.QueryContext(ctx, query, args...) })
}

func (tx *guardedTx) PrepareContext(ctx context.Context, query string) (*sql.Stmt, error) {
	return whileOpen(tx, query, false, func(query string) (*sql.Stmt, error) {
		statement, err := tx.conn.PrepareContext(ctx, query)
		if err == nil {
			tx.prepared = append(tx.prepared, statement)
		}
		return statement, err
	})
}

func (tx *guardedTx) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	row, err := whileOpen(tx, query, false, func(query string) (*sql.Row, error) { return tx.conn.QueryRowContext(ctx, query, args...), nil })
	if err != nil {
		// Only package sql can make a row that holds an error, and it does so for a context that has ended.
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		return tx.conn.QueryRowContext(ctx, "DO 0")
	}
	return row
}

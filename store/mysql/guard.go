package mysql

import (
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
// believes that its ROLLBACK has undone the rest, and half of its change would commit. The server counts a statement even if it
// refuses it, so the vote asks for that count.
const (
	endingCounters = `'COM_BEGIN', 'COM_COMMIT', 'COM_ROLLBACK', 'COM_TRUNCATE', 'COM_LOCK_TABLES', 'COM_CREATE_TABLE', 'COM_ALTER_TABLE',
		'COM_RENAME_TABLE', 'COM_DROP_TABLE', 'COM_CREATE_INDEX', 'COM_DROP_INDEX', 'COM_CREATE_VIEW', 'COM_DROP_VIEW', 'COM_ALTER_SEQUENCE'`
	endingsTried = `(SELECT SUM(variable_value) FROM information_schema.session_status WHERE variable_name IN (` + endingCounters + `))`
	triedToEnd   = "a statement that ends a transaction was refused, and its error was ignored, perhaps by a DECLARE HANDLER in a routine"
)

// guarded calls a handler with a [Tx] that works only until it returns. The server itself refuses to let
// a statement end an XA transaction. But one that came after the outcome would commit on its own.
func guarded(ctx context.Context, p *pins, handler func(Tx) error) error {
	tx := &guardedTx{conn: p.conn, check: func(query string) (string, error) { return p.checkWrites(ctx, query) }}
	defer tx.close()
	err := handler(tx)
	if refused := tx.refused.Load(); refused != nil {
		err = *refused
	}
	if number(err) == wrongXAState {
		return fmt.Errorf("%w: %w", ErrEnded, err)
	}
	return err
}

type guardedTx struct {
	conn    *sql.Conn
	check   func(query string) (send string, _ error)
	refused atomic.Pointer[error] // by check, which outranks whatever the handler returns

	mu         sync.Mutex // held for the length of each call
	over       bool
	statements []*sql.Stmt
}

func (tx *guardedTx) close() {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.over = true
	for _, statement := range tx.statements {
		_ = statement.Close() // fails only on a broken connection, which the next statement reports
	}
}

func whileOpen[T any](tx *guardedTx, query string, call func(query string) (T, error)) (none T, _ error) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if tx.over {
		return none, ErrEnded
	}
	query, err := tx.check(query)
	if err != nil {
		tx.refused.Store(&err)
		return none, err
	}
	return call(query)
}

func (tx *guardedTx) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	return whileOpen(tx, query, func(query string) (sql.Result, error) { return tx.conn.ExecContext(ctx, query, args...) })
}

func (tx *guardedTx) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	return whileOpen(tx, query, func(query string) (*sql.Rows, error) { return tx.conn.QueryContext(ctx, query, args...) })
}

func (tx *guardedTx) PrepareContext(ctx context.Context, query string) (*sql.Stmt, error) {
	return whileOpen(tx, query, func(query string) (*sql.Stmt, error) {
		statement, err := tx.conn.PrepareContext(ctx, query)
		if err == nil {
			tx.statements = append(tx.statements, statement)
		}
		return statement, err
	})
}

func (tx *guardedTx) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	row, err := whileOpen(tx, query, func(query string) (*sql.Row, error) { return tx.conn.QueryRowContext(ctx, query, args...), nil })
	if err != nil {
		// Only package sql can make a row that holds an error, and it does so for a context that has ended.
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		return tx.conn.QueryRowContext(ctx, "DO 0")
	}
	return row
}

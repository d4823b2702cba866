package proxy

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The states of the application's transaction, as ReadyForQuery gives them.
const (
	idle          = 'I'
	inTransaction = 'T'
	failed        = 'E'
)

var (
	errNoScope = errors.New("this connection is to the Keelwright agent, and runs statements only for a transaction: " +
		"send SET keelwright.scope = '…' first, or use a connection to the database itself")
	errScopeEnded = errors.New("the Keelwright scope has ended, or was never this agent's, so it can run no statements")
	errFailed     = refusal(inFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
)

// carryOut does a statement that is not forwarded.
func (c *connection) carryOut(s *statement) error {
	tag := s.tag
	switch {
	case s.verb == empty:
		c.reply(&pgproto3.EmptyQueryResponse{})
		return nil
	case s.verb == setScope:
		if err := c.setScope(s.argument); err != nil {
			return err
		}
	case s.verb == commit || s.verb == rollback:
		if c.status == failed {
			tag = "ROLLBACK"
		}
		c.status = idle
		err := c.endTransaction(tag == "COMMIT")
		if c.endName(err == nil && tag == "COMMIT"); err != nil {
			return err
		}
	case c.status == failed:
		return errFailed
	case s.verb == begin && s.readOnly && c.hasSavepoint(): // a second BEGIN only warns, but its mode counts
		if err := c.guest.Run(setReadOnly, func(ctx context.Context, conn *sql.Conn) error {
			_, err := conn.ExecContext(ctx, setReadOnly)
			return err
		}); err != nil {
			return err
		}
		c.status = inTransaction
	case s.verb == begin:
		// The savepoint waits for the first statement, since the connection may have no scope yet.
		c.status, c.readOnly = inTransaction, s.readOnly || c.status == inTransaction && c.readOnly
	case s.verb == deallocate && s.argument == "":
		clear(c.statements)
	case s.verb == deallocate:
		delete(c.statements, s.argument)
	case s.verb == setName:
		if err := c.setName(strings.ReplaceAll(s.argument, "''", "'")); err != nil {
			return err
		}
	case s.verb == setExactFloats: // a driver sends it as it connects, and the probe has seen whether that lasted
		if c.scope != nil && !exactFloats(cmp.Or(c.asked[floatDigits], c.server.defaults[floatDigits])) {
			return refusal(featureNotSupported, "extra_float_digits cannot be set for the session through the Keelwright agent: use SET LOCAL, or give it to the pool")
		}
	case s.verb == refuse:
		return refusal(featureNotSupported, s.argument)
	}
	c.reply(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	return nil
}

// setScope points the connection at another scope. It rolls back whatever the last one left open.
func (c *connection) setScope(token string) error {
	scope := c.server.find(token)
	if scope != nil && scope == c.scope {
		return nil
	}
	c.status = idle // even a BEGIN with no statement yet was the last borrower's, and this one would never commit it
	c.abandon()
	c.name, c.committedName = nil, nil
	if c.token, c.scope, c.guest, c.id = token, scope, nil, connectionNumbers.Add(1); scope == nil {
		return errScopeEnded
	}
	return nil
}

func (c *connection) hasSavepoint() bool { return c.guest != nil && c.guest.InTransaction() }

// enter readies the scope's work for a statement, which is either alone or one of a transaction.
func (c *connection) enter(s *statement, alone bool) error {
	if c.scope == nil {
		return errNoScope
	} else if c.server.find(c.token) == nil {
		return errScopeEnded
	}
	// The server may not know of the failure, if the proxy or the store refused a statement.
	if c.status == failed && !rollbackToSavepoint.MatchString(s.sql) {
		return c.refuseAfterFailure(s)
	}
	if c.guest == nil {
		ctx, call, work, err := c.scope.Enter()
		if err != nil {
			return err
		}
		if c.guest, err = sqlwork.NewGuest(ctx, call, work); err != nil {
			return err
		}
		c.configure()
	}
	if c.hasSavepoint() {
		return nil
	}
	if clear(c.chosen); alone && c.status == idle {
		return nil
	}
	if err := c.guest.Begin(c.status != idle && c.readOnly); err != nil {
		return err
	}
	c.scope.Transactions.Add(1)
	return nil
}

func (c *connection) endTransaction(commit bool) error {
	clear(c.portals)
	if !c.hasSavepoint() {
		return nil
	}
	if commit && c.server.find(c.token) == nil {
		c.abandon()
		return errScopeEnded
	}
	defer c.scope.Transactions.Add(-1)
	return c.guest.End(commit)
}

// abandon rolls back a transaction that the application has left open. It stays in the scope's count,
// since the application may believe that its changes are kept.
func (c *connection) abandon() {
	if c.hasSavepoint() {
		_ = c.guest.End(false) // a failure ends the work
	}
}

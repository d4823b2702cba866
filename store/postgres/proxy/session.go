package proxy

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// The store's session is in one long transaction, and has the agent's settings underneath the connection's.
// This file keeps the application from seeing either.

// needsTransaction matches a statement that the server refuses by itself, unless it declares a cursor WITH HOLD.
var (
	needsTransaction = whole(`(?:savepoint|release|rollback` + optional + `\s+to|lock|declare)\s[^;]*`)
	withHold         = regexp.MustCompile(`(?i)\bwith\s+hold\b`)
)

// checkAlone refuses a statement that the server would not run outside a transaction.
func checkAlone(s *statement) error {
	if !isData(s.sql) && needsTransaction.MatchString(s.sql) && !withHold.MatchString(s.sql) {
		return refusal(noActiveTransaction, "this statement can only be used in transaction blocks")
	}
	return nil
}

// setName is SET application_name, which lasts for the scope. Drivers send it by themselves, so it cannot be refused as other
// settings for the session are. Nor can it be ignored, since audit triggers record it.
func (c *connection) setName(name string) error {
	if c.name = (settings{"application_name": name}); c.status == idle {
		c.committedName = c.name
	}
	if c.configure(); !c.hasSavepoint() {
		return nil
	}
	return c.onServer("", func(ctx context.Context, server *pgconn.PgConn) error {
		return server.Exec(ctx, c.name.statement()).Close()
	})
}

// endName keeps a name that was set in the application's transaction, or drops it.
func (c *connection) endName(committed bool) {
	if committed {
		c.committedName = c.name
	} else if !maps.Equal(c.name, c.committedName) {
		c.name = c.committedName
		c.configure()
	}
}

func (c *connection) configure() {
	if c.guest != nil {
		all := maps.Clone(c.asked)
		maps.Copy(all, c.name)
		c.guest.Configure(all.statement())
	}
}

// refuseAfterFailure returns the error for a statement in a transaction that has failed. The server checks its syntax first.
func (c *connection) refuseAfterFailure(s *statement) error {
	if !c.hasSavepoint() {
		return errFailed
	}
	err := c.onServer("", func(ctx context.Context, server *pgconn.PgConn) (err error) {
		if server.TxStatus() == failed { // so it does nothing but parse
			_, err = server.Prepare(ctx, "", s.sql, nil)
		}
		return err
	})
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == syntaxError && e.Position > 0 { // one with none says that there are several statements
		return e
	}
	return errFailed
}

// follow tells the driver of settings that its transaction has changed, since it reads and writes values by them.
func (c *connection) follow(server *pgconn.PgConn) error {
	if server.ParameterStatus("client_encoding") != "UTF8" { // the store's own statements would be misread
		return refusal(featureNotSupported, "client_encoding is always UTF8 through the Keelwright agent")
	}
	if c.status != idle {
		c.tell(server.ParameterStatus)
	}
	return nil
}

// tell sends the settings that are not what the driver believes.
func (c *connection) tell(value func(name string) string) {
	for _, name := range reported {
		if now := value(name); now != c.told[name] {
			c.told[name] = now
			c.reply(&pgproto3.ParameterStatus{Name: name, Value: now})
		}
	}
}

// initial returns a reported setting as it is outside the connection's transactions.
func (c *connection) initial(name string) string {
	if value, ok := c.asked[strings.ToLower(name)]; ok {
		return value
	}
	return c.server.reports[name]
}

// takeOver has the session forget what sequences have given, unless this connection was the last to use it, in this scope.
// Then lastval and currval fail, and do not give that one's id.
func (c *connection) takeOver(ctx context.Context, server *pgconn.PgConn) error {
	if server.TxStatus() == failed { // it can only roll back
		return nil
	}
	if server.CustomData()[lastUser] != c.id {
		if err := server.Exec(ctx, "DISCARD SEQUENCES").Close(); err != nil {
			return err
		}
	}
	server.CustomData()[lastUser] = c.id
	return nil
}

// lastUser is a key in the custom data of the store's connection.
const lastUser = "keelwright: the proxy's last connection"

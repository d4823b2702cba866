package proxy

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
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

// checkResets refuses a statement that would put one of the connection's own settings back to the agent's value.
func (c *connection) checkResets(s *statement, parameters [][]byte) error {
	if len(c.own) == 0 || !sqlwork.Mentions(s.sql, "reset", "local", "set_config") {
		return nil
	}
	tokens := sqlwork.Postgres.Scan(s.sql)
	for i, token := range tokens {
		if n, _ := strconv.Atoi(strings.TrimPrefix(token, "$")); strings.HasPrefix(token, "$") && n >= 1 && n <= len(parameters) {
			if tokens[i] = "null"; parameters[n-1] != nil {
				tokens[i] = "'" + strings.ToLower(string(parameters[n-1]))
			}
		}
	}
	return c.refuseResets(sqlwork.Resets(tokens))
}

func (c *connection) refuseResets(names []string) error {
	for _, name := range names {
		if name == "all" && slices.ContainsFunc(c.own, func(name string) bool { return name != "role" }) || slices.Contains(c.own, name) {
			return refusal(featureNotSupported, fmt.Sprintf("resetting %s would give the Keelwright agent's value, and not this connection's: name the value with SET LOCAL", name))
		}
	}
	return nil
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

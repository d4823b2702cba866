package proxy

import (
	"context"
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
	for _, name := range resets(tokens) {
		if name == "all" && slices.ContainsFunc(c.own, func(name string) bool { return name != "role" }) || slices.Contains(c.own, name) {
			return refusal(featureNotSupported, fmt.Sprintf("resetting %s would give the Keelwright agent's value, and not this connection's: name the value with SET LOCAL", name))
		}
	}
	return nil
}

// resets returns the settings that some statements put back to their defaults.
func resets(t sqlwork.Tokens) (names []string) {
	for i, token := range t {
		switch first := slices.Contains([]string{"", ";", "begin", "then", "else", "loop"}, t.At(i-1)); {
		case first && token == "reset":
			name, _ := settingName(t[i+1:])
			names = append(names, name)
		case first && token == "set" && t.At(i+1) == "local":
			name, value := settingName(t[i+2:])
			if value == "default" || name == "timezone" && value == "local" || name == "role" && strings.TrimPrefix(value, "'") == "none" {
				names = append(names, name)
			}
		case token == "set_config" && (t.At(i+4) == "null" || t.At(i+2) == "'role" && t.At(i+4) == "'none"):
			names = append(names, strings.TrimPrefix(t.At(i+2), "'"))
		case t.At(i-1) == "do" && strings.HasPrefix(token, "'"):
			names = append(names, resets(sqlwork.Postgres.Scan(token[1:]))...)
		}
	}
	return names
}

// settingName takes what follows SET LOCAL or RESET, and also returns the first token of any value.
func settingName(t sqlwork.Tokens) (name, value string) {
	name, next := t.At(0), 1
	switch name + " " + t.At(1) {
	case "time zone":
		name, next = "timezone", 2
	case "session authorization":
		name, next = "role", 2
	}
	for ; t.At(next) == "."; next += 2 {
		name += "." + t.At(next+1)
	}
	if t.At(next) == "to" || t.At(next) == "=" {
		next++
	}
	return name, t.At(next)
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

// takeOver has the session forget what sequences have given, if another connection has used it since this one.
// Then lastval and currval fail, and do not give that one's id.
func (c *connection) takeOver(ctx context.Context, server *pgconn.PgConn) error {
	if server.TxStatus() == failed { // it can only roll back
		return nil
	}
	if c.hasRun && server.CustomData()[lastUser] != c.id {
		if err := server.Exec(ctx, "DISCARD SEQUENCES").Close(); err != nil {
			return err
		}
	}
	server.CustomData()[lastUser], c.hasRun = c.id, true
	return nil
}

// lastUser is a key in the custom data of the store's connection.
const lastUser = "keelwright: the proxy's last connection"

package proxy

import (
	"context"
	"fmt"
	"regexp"
	"slices"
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

// check refuses a statement that would not do what it does in a session of the connection's own.
func (c *connection) check(s *statement, alone bool) error {
	if alone && c.status == idle && !isData(s.sql) && needsTransaction.MatchString(s.sql) && !withHold.MatchString(s.sql) {
		return refusal(noActiveTransaction, "this statement can only be used in transaction blocks")
	}
	if !sqlwork.Mentions(s.sql, "reset", "local", "set_config") {
		return nil
	}
	c.madeSettings = true
	for _, name := range resets(sqlwork.Postgres.Scan(s.sql)) {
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

// fireTriggers runs the deferred triggers that are waiting, and defers later ones again. Naming them leaves out the store's own.
const fireTriggers = `DO $$ DECLARE every text; initially_deferred text; BEGIN
	SELECT string_agg(name, ','), string_agg(name, ',') FILTER (WHERE condeferred) INTO every, initially_deferred
	FROM pg_catalog.pg_constraint, format('%s.%I', connamespace::regnamespace, conname) AS name
	WHERE contype = 't' AND condeferrable AND conname <> 'keelwright_guard' AND has_schema_privilege(connamespace, 'USAGE');
	IF every IS NOT NULL THEN EXECUTE 'SET CONSTRAINTS ' || every || ' IMMEDIATE'; END IF;
	IF initially_deferred IS NOT NULL THEN EXECUTE 'SET CONSTRAINTS ' || initially_deferred || ' DEFERRED'; END IF;
END $$`

// beforeCommit returns what the server does as a transaction commits, and not as a savepoint is released. Deferred
// triggers may wait for the vote only if they would have the same settings then.
func (c *connection) beforeCommit() (statements string) {
	if len(c.own) > 0 || c.madeSettings {
		statements = fireTriggers + ";"
	}
	if c.hasCursors {
		statements += closeCursors
	}
	return statements
}

const closeCursors = `DO $$ DECLARE one refcursor; BEGIN
	FOR one IN SELECT name FROM pg_catalog.pg_cursors WHERE NOT is_holdable AND statement ~* '\mdeclare\M' AND name !~ '^(<|$)' LOOP CLOSE one; END LOOP;
END $$`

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

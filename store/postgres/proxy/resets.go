package proxy

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A reset gives a setting the value with which the session began. That is the agent's, and no SQL can change it. So a statement
// that resets one of the connection's own settings must fail.
//
// The server is asked after each statement, and so shows a reset whatever code made it. But it keeps no trace of one that was
// covered by another value before the statement ended. So a statement whose text may reset is refused before it runs.

// changes returns what a statement's own text does to settings.
func (c *connection) changes(s *statement, parameters [][]byte) []sqlwork.Change {
	if len(c.own) == 0 || !sqlwork.Mentions(s.sql, "set") && !sqlwork.Mentions(s.sql, "execute") {
		return nil
	}
	tokens := sqlwork.Postgres.ScanCode(s.sql)
	for i, token := range tokens {
		if n, _ := strconv.Atoi(strings.TrimPrefix(token, "$")); strings.HasPrefix(token, "$") && n >= 1 && n <= len(parameters) {
			if tokens[i] = "null"; parameters[n-1] != nil {
				tokens[i] = "'" + strings.ToLower(string(parameters[n-1]))
			}
		}
	}
	return sqlwork.Changes(tokens)
}

// relayUnlessReset is [connection.relay] for a connection that may have settings of its own.
func (c *connection) relayUnlessReset(ctx context.Context, server *pgconn.PgConn, x exchange) (failure, err error) {
	if len(c.own) == 0 || !x.simple && !x.executes {
		return c.relay(ctx, server, x)
	}
	if !c.compared && server.TxStatus() != failed { // a value may be the agent's in another spelling, or under a made-up name
		same, err := c.haveAgentsValue(ctx, server)
		if err != nil {
			return nil, err
		}
		c.own, c.compared = slices.DeleteFunc(c.own, func(name string) bool { _, ok := same[name]; return ok }), true
	}
	changes := slices.Concat(x.changes, c.guest.ChangesByRoutines(x.statement.sql))
	for _, change := range changes {
		if i := slices.IndexFunc(c.own, change.MayReset); i >= 0 {
			return errReset(c.own[i]), nil
		}
	}
	start := len(c.out)
	if failure, err = c.relay(ctx, server, x); failure != nil || err != nil {
		return failure, err
	}
	same, err := c.haveAgentsValue(ctx, server)
	for name, value := range same {
		// Code may choose the very value that the agent has. But the role "none" is the agent's user, whoever chose it.
		stillChosen, onceChosen := c.chosen[name]
		isChosen := stillChosen || onceChosen && rollbackToSavepoint.MatchString(x.statement.sql) ||
			slices.ContainsFunc(changes, func(change sqlwork.Change) bool { return change.Reaches(name) && !(change.NotEmpty && value == "") })
		if c.chosen[name] = true; !isChosen || name == "role" {
			err = errReset(name)
		}
	}
	for name := range c.chosen {
		_, c.chosen[name] = same[name]
	}
	if err != nil { // the statement has run, so this ends the work
		c.out = c.out[:start]
	}
	return nil, err
}

func errReset(name string) error {
	return refusal(featureNotSupported, fmt.Sprintf("this statement may reset %s, which would give the Keelwright agent's value and not this connection's: "+
		"name the value with SET LOCAL, give set_config a literal, a parameter or coalesce(…, '…'), or give the agent the same setting", name))
}

// haveAgentsValue asks the server which of the connection's own settings a reset would leave as they are, and for their values.
func (c *connection) haveAgentsValue(ctx context.Context, server *pgconn.PgConn) (map[string]string, error) {
	if len(c.own) == 0 {
		return nil, nil
	}
	compare := func(name string) string {
		return fmt.Sprintf(`SELECT E'%s', pg_catalog.current_setting(E'%[1]s') WHERE pg_catalog.current_setting(E'%[1]s') OPERATOR(pg_catalog.=) pg_catalog.set_config(E'%[1]s', NULL, true)`, literal.Replace(name))
	}
	statements := []string{"SAVEPOINT keelwright_own", compare("role")} // first, since the role may not be allowed to reset the others
	for _, name := range c.own {
		if name != "role" {
			statements = append(statements, compare(name))
		}
	}
	// These have a name, since the application may still be reading from the portal that has none.
	const own = "keelwright own"
	out := server.Frontend()
	for _, statement := range append(statements, "ROLLBACK TO keelwright_own", "RELEASE keelwright_own") {
		out.Send(&pgproto3.Parse{Name: own, Query: statement})
		out.Send(&pgproto3.Bind{PreparedStatement: own, DestinationPortal: own})
		out.Send(&pgproto3.Execute{Portal: own})
		out.Send(&pgproto3.Close{ObjectType: 'P', Name: own})
		out.Send(&pgproto3.Close{ObjectType: 'S', Name: own})
	}
	out.Send(&pgproto3.Sync{})
	if err := out.Flush(); err != nil {
		return nil, err
	}
	for same := map[string]string{}; ; {
		message, err := server.ReceiveMessage(ctx)
		if err != nil {
			return nil, err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return nil, pgconn.ErrorResponseToPgError(m)
		case *pgproto3.DataRow:
			if name := string(m.Values[0]); slices.Contains(c.own, name) {
				same[name] = string(m.Values[1])
			}
		case *pgproto3.ReadyForQuery:
			return same, nil
		}
	}
}

package proxy

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// An exchange is one round trip to the real server. It has the messages of one statement, and runs that
// at most once, so that the store checks the transaction after each as it does in a Go service.
type exchange struct {
	statement *statement
	messages  encoded
	simple    bool // it is one Query, which needs no Sync
	parsed    bool
	hideParse bool // the application did not send the Parse, so it expects no reply to that
	executes  bool
	changes   []sqlwork.Change // that its text makes, with its parameters
	judged    string           // its text for the store to judge, if it runs
}

func (x *exchange) add(m pgproto3.FrontendMessage) (err error) {
	x.messages, err = m.Encode(x.messages)
	return err
}

// parse has the server parse the statement, and describe it to the proxy: see [statement.keepColumns].
func (x *exchange) parse() error {
	x.parsed = true
	return errors.Join(x.add(&pgproto3.Parse{Query: x.statement.sql, ParameterOIDs: x.statement.types}), x.add(&pgproto3.Describe{ObjectType: 'S'}))
}

// errColumnsChanged is PostgreSQL's own error, after which drivers prepare the statement again.
var errColumnsChanged = &pgconn.PgError{Severity: "ERROR", Code: featureNotSupported, Routine: "RevalidateCachedQuery", Message: "cached plan must not change result type"}

// keepColumns fails if the result's columns are not those that the statement first had, as after an ALTER TABLE.
// The driver remembers their types, and would decode the new ones as the old.
func (s *statement) keepColumns(description pgproto3.BackendMessage) error {
	columns := "columns:"
	if rows, ok := description.(*pgproto3.RowDescription); ok {
		for _, field := range rows.Fields {
			columns += fmt.Sprintf(" %q %d %d", field.Name, field.DataTypeOID, field.TypeModifier)
		}
	}
	if s.columns != "" && s.columns != columns {
		return errColumnsChanged
	}
	s.columns = columns
	return nil
}

// queue adds a message to the pending exchange. That is not sent at once, since only the next message tells
// whether its statement stands alone.
func (c *connection) queue(s *statement, m pgproto3.FrontendMessage) error {
	if c.pending.statement != s || c.pending.executes || len(c.pending.messages) > maxMessageBytes {
		if err := c.send(false); err != nil {
			return err
		}
	}
	x, needsParse := &c.pending, false
	x.statement = s
	switch m := m.(type) {
	case *pgproto3.Parse:
		return x.parse()
	case *pgproto3.Bind:
		needsParse = true
	case *pgproto3.Describe:
		needsParse = m.ObjectType == 'S'
	case *pgproto3.Execute:
		x.executes = true
	}
	if needsParse && !x.parsed {
		x.hideParse = true
		if err := x.parse(); err != nil {
			return err
		}
	}
	return x.add(m)
}

// send makes the pending exchange, if there is one. It is the last if Sync follows.
func (c *connection) send(last bool) error {
	x := c.pending
	if c.pending = (exchange{}); x.statement == nil {
		return nil
	}
	if err := c.enter(x.statement, last); err != nil {
		return err
	}
	if (x.simple || x.executes) && last && c.status == idle {
		if err := checkAlone(x.statement); err != nil {
			return err
		}
	}
	if x.judged == "" { // its parameters are judged when it runs
		x.judged = sqlwork.WithTrue(x.statement.sql, func(int) bool { return true })
	}
	start, succeeded := len(c.out), false
	err := c.onServer(x.judged, func(ctx context.Context, server *pgconn.PgConn) error {
		if err := c.takeOver(ctx, server); err != nil {
			return err
		}
		failure, err := c.relayUnlessReset(ctx, server, x)
		if err == nil && failure == nil {
			err = c.follow(server)
		}
		if err != nil { // the connection is in no state to be used again, and closing it ends the work
			_ = server.Close(ctx)
			return err
		}
		succeeded = failure == nil
		return failure
	})
	if err != nil && succeeded { // the store has overruled the server
		c.out = c.out[:start]
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (e.Code == lockNotAvailable || e.Code == deadlockDetected || e.Code == serializationFailure) {
		c.scope.Conflict.Store(true)
	}
	return err
}

// onServer lends the store's connection for one statement, if the store admits that.
func (c *connection) onServer(query string, use func(context.Context, *pgconn.PgConn) error) error {
	return c.guest.Run(query, func(ctx context.Context, conn *sql.Conn) error {
		return conn.Raw(func(raw any) error { return use(ctx, raw.(*stdlib.Conn).Conn().PgConn()) })
	})
}

// relay sends an exchange, and keeps the server's replies for the application. So one that is slow to read
// them cannot tie up the store's connection. A failure is the server's refusal of the statement.
func (c *connection) relay(ctx context.Context, server *pgconn.PgConn, x exchange) (failure, err error) {
	if server.Frontend().Send(x.messages); !x.simple {
		server.Frontend().Send(&pgproto3.Sync{})
	}
	if err := server.Frontend().Flush(); err != nil {
		return nil, err
	}
	describing := x.parsed // the first description is the one that parse asked for
	for start := len(c.out); ; {
		message, err := server.ReceiveMessage(ctx)
		if err != nil {
			return nil, err
		}
		switch m := message.(type) {
		case *pgproto3.ReadyForQuery:
			if c.status == failed && (x.simple || x.executes) && failure == nil {
				c.status = inTransaction // it has rolled back to a savepoint
			}
			return failure, nil
		case *pgproto3.ErrorResponse:
			if failure == nil {
				failure = pgconn.ErrorResponseToPgError(m)
			}
			continue
		case *pgproto3.ParameterStatus:
			continue
		case *pgproto3.ParameterDescription:
			if describing { // the driver goes on sending these types, so later uses must not infer others
				x.statement.types = slices.Clone(m.ParameterOIDs)
				continue
			}
		case *pgproto3.RowDescription, *pgproto3.NoData:
			if describing {
				describing, failure = false, x.statement.keepColumns(m)
				continue
			}
		case *pgproto3.ParseComplete:
			if x.hideParse {
				continue
			}
		case *pgproto3.CopyInResponse:
			return nil, refusal(featureNotSupported, "COPY FROM STDIN does not work through the Keelwright agent: use INSERT")
		case *pgproto3.CommandComplete:
			if foreignTags[string(m.CommandTag)] {
				return nil, refusal(featureNotSupported, fmt.Sprintf("%s does not work like this through the Keelwright agent: "+
					"send BEGIN as a statement by itself, and leave prepared statements to the driver", m.CommandTag))
			}
		}
		if failure != nil {
			continue // the statement may have run, and is undone as any that fails
		}
		if c.reply(message); len(c.out)-start > maxMessageBytes {
			return nil, refusal(programLimitExceeded, fmt.Sprintf("the Keelwright agent takes at most %d MiB of rows from one statement", maxMessageBytes>>20))
		}
	}
}

// encoded is some messages, ready to be sent. The decoder reuses its own, so they cannot be kept.
type encoded []byte

func (encoded) Frontend()                           {}
func (encoded) Decode([]byte) error                 { return errors.ErrUnsupported }
func (e encoded) Encode(dst []byte) ([]byte, error) { return append(dst, e...), nil }

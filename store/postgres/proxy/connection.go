package proxy

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A connection is the server's end of one connection of the application.
type connection struct {
	server *Server
	socket net.Conn
	in     *pgproto3.Backend
	out    []byte

	asked settings          // as it connected
	told  map[string]string // the reported settings, as the driver believes them to be

	own      []string        // the names of those that it asked for, and that differ from the agent's
	compared bool            // the server has confirmed that they do
	chosen   map[string]bool // those to which its transaction has given the agent's value on purpose, and whether they still have it

	// Each use of a statement may be on another of the store's connections, so it is parsed again each time.
	statements map[string]*statement
	portals    map[string]portal
	pending    exchange
	skipping   bool // a message has failed, so the rest are ignored until Sync

	name, committedName settings // see setName

	token    string
	scope    *Scope
	guest    *sqlwork.Guest // nil until the scope's first statement
	id       uint64         // of its stay in this scope
	status   byte           // of the application's transaction
	readOnly bool           // that transaction is, and its savepoint may be yet to come
}

// A portal is a statement with its parameters.
type portal struct {
	*statement
	name    string // at the real server, where other connections' portals may be open too
	changes []sqlwork.Change
	judged  string // see [sqlwork.WithTrue]
}

var connectionNumbers, portalNumbers atomic.Uint64

func newConnection(s *Server, socket net.Conn) *connection {
	return &connection{server: s, socket: socket, in: pgproto3.NewBackend(socket, socket), status: idle,
		statements: map[string]*statement{}, portals: map[string]portal{}, told: map[string]string{}, chosen: map[string]bool{}}
}

func (c *connection) serve() {
	defer c.abandon()
	for {
		message, err := c.in.Receive()
		if err != nil {
			return
		}
		switch m := message.(type) {
		case *pgproto3.Terminate:
			return
		case *pgproto3.Sync:
			c.sync()
		case *pgproto3.Flush:
			c.attempt(func() error { return c.send(false) })
		case *pgproto3.Query:
			if c.skipping {
				continue
			}
			c.attempt(func() error { return c.query(classify(m.String, nil)) })
			c.sync()
		case *pgproto3.Parse, *pgproto3.Bind, *pgproto3.Describe, *pgproto3.Execute, *pgproto3.Close:
			if c.attempt(func() error { return c.extended(m) }); len(c.out) < maxMessageBytes {
				continue
			}
		default:
			c.hangUp(featureNotSupported, fmt.Sprintf("the Keelwright agent does not take the message %T", m))
			return
		}
		if !c.flush() {
			return
		}
	}
}

// attempt handles a message, unless an earlier one has failed.
func (c *connection) attempt(handle func() error) {
	if c.skipping {
		return
	}
	if err := handle(); err != nil {
		c.reply(errorResponse(err))
		c.pending, c.skipping = exchange{}, true
		if c.status == inTransaction {
			c.status = failed
		}
	}
}

// sync ends a run of messages. Outside a transaction, those commit or fail together.
func (c *connection) sync() {
	c.attempt(func() error { return c.send(true) })
	if c.status == idle {
		c.attempt(func() error { return c.endTransaction(true) })
		_ = c.endTransaction(false) // if one has failed; the next statement reports a failure of this
		c.tell(c.initial)
	}
	c.skipping = false
	c.reply(&pgproto3.ReadyForQuery{TxStatus: c.status})
}

func (c *connection) query(s *statement) error {
	if err := c.send(false); err != nil {
		return err
	}
	if s.verb != forward {
		return c.carryOut(s)
	}
	c.pending = exchange{statement: s, simple: true, judged: s.sql, changes: c.changes(s, nil)}
	return c.pending.add(&pgproto3.Query{String: s.sql})
}

// extended handles a message of the extended protocol.
func (c *connection) extended(message pgproto3.FrontendMessage) error {
	if len(c.statements) > maxStatements || len(c.portals) > maxStatements {
		clear(c.statements)
		clear(c.portals)
		return refusal(programLimitExceeded, "the connection had too many prepared statements or portals, and they have been dropped")
	}
	switch m := message.(type) {
	case *pgproto3.Parse:
		s := classify(m.Query, slices.Clone(m.ParameterOIDs))
		if c.statements[m.Name] = s; s.verb != forward {
			return c.answer(&pgproto3.ParseComplete{})
		}
		return c.queue(s, m)
	case *pgproto3.Bind:
		s, err := c.statement(m.PreparedStatement)
		if err != nil {
			return err
		}
		p := portal{statement: s, changes: c.changes(s, m.Parameters)}
		p.judged = sqlwork.WithTrue(s.sql, func(n int) bool {
			return n < len(m.Parameters) && slices.Contains([]string{"\x01", "t", "true", "TRUE"}, string(m.Parameters[n]))
		})
		if m.DestinationPortal != "" {
			p.name = "keelwright " + strconv.FormatUint(portalNumbers.Add(1), 10)
		}
		if s.verb != forward {
			err = c.answer(&pgproto3.BindComplete{})
		} else {
			bind := *m
			bind.DestinationPortal, bind.PreparedStatement = p.name, ""
			err = c.queue(s, &bind)
		}
		c.portals[m.DestinationPortal] = p
		return err
	case *pgproto3.Describe:
		return c.describe(m)
	case *pgproto3.Execute:
		p, err := c.portal(m.Portal)
		if err != nil {
			return err
		}
		if p.verb == forward {
			err := c.queue(p.statement, &pgproto3.Execute{Portal: p.name, MaxRows: m.MaxRows})
			c.pending.changes, c.pending.judged = p.changes, p.judged
			return err
		}
		if err := c.send(false); err != nil {
			return err
		}
		return c.carryOut(p.statement)
	case *pgproto3.Close:
		if m.ObjectType == 'S' {
			delete(c.statements, m.Name)
		} else {
			delete(c.portals, m.Name) // the real one lasts as long as the work
		}
	}
	return c.answer(&pgproto3.CloseComplete{})
}

func (c *connection) describe(m *pgproto3.Describe) error {
	if m.ObjectType == 'S' {
		s, err := c.statement(m.Name)
		if err != nil {
			return err
		} else if s.verb != forward {
			return c.answer(&pgproto3.ParameterDescription{}, &pgproto3.NoData{})
		}
		return c.queue(s, &pgproto3.Describe{ObjectType: 'S'})
	}
	p, err := c.portal(m.Name)
	if err != nil {
		return err
	} else if p.verb != forward {
		return c.answer(&pgproto3.NoData{})
	}
	return c.queue(p.statement, &pgproto3.Describe{ObjectType: 'P', Name: p.name})
}

func (c *connection) statement(name string) (*statement, error) {
	if s := c.statements[name]; s != nil {
		return s, nil
	}
	return nil, errors.Join(c.send(false), refusal(invalidStatementName, fmt.Sprintf("prepared statement %q does not exist", name)))
}

func (c *connection) portal(name string) (portal, error) {
	if p, ok := c.portals[name]; ok {
		return p, nil
	} else if name != "" { // it may be a cursor that was declared in SQL, which only the server knows of
		return portal{statement: new(statement), name: name}, nil
	}
	return portal{}, errors.Join(c.send(false), refusal(invalidCursorName, `portal "" does not exist`))
}

// answer gives replies of the proxy's own, in their turn.
func (c *connection) answer(replies ...pgproto3.BackendMessage) error {
	if err := c.send(false); err != nil {
		return err
	}
	for _, r := range replies {
		c.reply(r)
	}
	return nil
}

func (c *connection) reply(m pgproto3.BackendMessage) {
	if out, err := m.Encode(c.out); err == nil { // it fails only beyond a gigabyte
		c.out = out
	}
}

func (c *connection) flush() bool {
	_, err := c.socket.Write(c.out)
	if c.out = c.out[:0]; cap(c.out) > 1<<20 {
		c.out = nil
	}
	return err == nil
}

func (c *connection) hangUp(code, message string) {
	c.reply(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: message})
	c.flush()
}

// SQLSTATE codes.
const (
	featureNotSupported     = "0A000"
	invalidTransactionState = "25000"
	noActiveTransaction     = "25P01"
	inFailedTransaction     = "25P02"
	invalidStatementName    = "26000"
	invalidPassword         = "28P01"
	invalidCursorName       = "34000"
	serializationFailure    = "40001"
	deadlockDetected        = "40P01"
	syntaxError             = "42601"
	programLimitExceeded    = "54000"
	lockNotAvailable        = "55P03"
)

func refusal(code, message string) error {
	return &pgconn.PgError{Severity: "ERROR", Code: code, Message: message}
}

// errorResponse passes on an error of the server, or words one of the proxy's or the store's. It is never
// fatal, since the application's connection outlives the real one.
func errorResponse(err error) *pgproto3.ErrorResponse {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		e = &pgconn.PgError{Code: invalidTransactionState, Message: err.Error()}
	}
	return &pgproto3.ErrorResponse{
		Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: e.Code, Message: e.Message, Detail: e.Detail, Hint: e.Hint,
		Position: e.Position, InternalPosition: e.InternalPosition, InternalQuery: e.InternalQuery, Where: e.Where,
		SchemaName: e.SchemaName, TableName: e.TableName, ColumnName: e.ColumnName, DataTypeName: e.DataTypeName,
		ConstraintName: e.ConstraintName, File: e.File, Line: e.Line, Routine: e.Routine,
	}
}

// Package proxy lets an application in another process run statements in the work of a postgres.Store, with
// its own PostgreSQL driver. The agent uses it; a Go service has postgres.OpenDB instead.
//
// To the driver the proxy is a server. But a connection to it has no session behind it. The statement
//
//	SET keelwright.scope = 'TOKEN'
//
// points the connection at some work, and its statements then run on that work's connection, which stays
// the store's. So the application never begins, fences, prepares or finishes a part, and nothing that it
// does, or fails to do, can keep the store from ending one. Its own transactions become savepoints, by
// the same code as in a Go service. docs/reference/agent.md lists what differs from a real server.
package proxy

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

const (
	maxConnections   = 4096
	maxHandshakes    = 4096
	maxMessageBytes  = 64 << 20 // of a statement, and of all its rows
	maxPasswordBytes = 1 << 10
	maxStatements    = 1 << 14 // named statements of one connection, and likewise its portals
	handshakeTimeout = 10 * time.Second
	acceptPause      = 50 * time.Millisecond
)

// A Scope is a handler, or the function of a client, whose statements belong to some work.
type Scope struct {
	// Enter is called before the scope's first statement on each connection. The context ends when the
	// scope may run no more. The call is nil in a handler of payloads.
	Enter func() (context.Context, *keelwright.Call, keelwright.Work, error)

	// Conflict is set once a statement has lost a lock conflict.
	Conflict atomic.Bool
	// Transactions counts those that have run a statement, and that the application has not committed or rolled back.
	Transactions atomic.Int32
}

// A Server serves one store.
type Server struct {
	// Password admits a connection, whatever its user and database. It is random.
	Password string
	// Probe is a query for one of the application's own connections. Its result is the parameter "options" for a connection to this server.
	Probe string

	find     func(token string) *Scope
	database string
	origin   *origin
	reports  map[string]string // the reported settings
	defaults settings          // all that the agent's own connections have

	extensions map[string]string // the types of their settings, by name
}

// reported are the settings that drivers expect to be told when they connect.
var reported = []string{"server_version", "server_encoding", "client_encoding", "DateStyle", "IntervalStyle", "TimeZone",
	"integer_datetimes", "standard_conforming_strings", "is_superuser", "session_authorization"}

// New returns a server for the store that was opened with connString. The function find returns the scope
// that a token names, or nil.
func New(ctx context.Context, connString string, find func(token string) *Scope) (*Server, error) {
	conn, err := pgx.Connect(ctx, connString)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	s := &Server{Password: rand.Text(), find: find, reports: map[string]string{}}
	var libraries string
	if err := conn.QueryRow(ctx, `SELECT coalesce(string_agg(DISTINCT hashtext(probin)::text, ' '), 'none') FROM pg_catalog.pg_proc WHERE oid >= 16384`).Scan(&libraries); err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, sqlwork.LoadExtensions); err != nil {
		return nil, err
	}
	if err := conn.QueryRow(ctx, `SELECT current_database(), jsonb_object_agg(lower(name), current_setting(name)) || jsonb_build_object('role', current_user),
		jsonb_object_agg(lower(name), vartype) FILTER (WHERE name ~ '^[[:alnum:]_]+[.][[:alnum:]_.]+$' AND context = 'user')
		FROM pg_catalog.pg_settings`).Scan(&s.database, &s.defaults, &s.extensions); err != nil {
		return nil, err
	}
	if s.origin, err = newOrigin(ctx, conn, connString); err != nil {
		return nil, err
	}
	// A pool's session does not list an extension's setting until it has used that extension's code.
	names := strings.Join(slices.Sorted(maps.Keys(s.extensions)), " ")
	s.Probe = strings.NewReplacer("{server}", s.origin.mark(), "{libraries}", libraries, "{names}", "{names} "+names).Replace(probe)
	for _, name := range reported {
		s.reports[name] = conn.PgConn().ParameterStatus(name)
	}
	if encoding := conn.PgConn().ParameterStatus("client_encoding"); encoding != "UTF8" {
		return nil, fmt.Errorf("the database speaks %s, and drivers expect UTF8: add client_encoding=UTF8 to the connection string", encoding)
	}
	return s, nil
}

// Serve accepts connections until ctx ends, and then closes them and the listener.
func (s *Server) Serve(ctx context.Context, ln net.Listener) {
	defer context.AfterFunc(ctx, func() { ln.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	room := make(chan struct{}, maxConnections)
	greeting := make([]atomic.Pointer[net.Conn], maxHandshakes)
	for n := 0; ; n++ {
		socket, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // as when the process is out of descriptors
			time.Sleep(acceptPause)
			continue
		}
		// Anybody on the machine can connect. So one that has yet to give the password takes no room from
		// those that have, and gives way to newer ones.
		if oldest := greeting[n%maxHandshakes].Swap(&socket); oldest != nil {
			(*oldest).Close()
		}
		connections.Go(func() {
			defer socket.Close()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			c := newConnection(s, socket)
			if admitted := c.handshake(); !greeting[n%maxHandshakes].CompareAndSwap(&socket, nil) || !admitted {
				return
			}
			select {
			case room <- struct{}{}:
				defer func() { <-room }()
				c.serve()
			default:
				c.hangUp(programLimitExceeded, "the Keelwright agent has too many connections")
			}
		})
	}
}

// handshake reports whether the application has connected and given the password.
func (c *connection) handshake() bool {
	_ = c.socket.SetDeadline(time.Now().Add(handshakeTimeout)) // if this fails, so does the next read
	defer c.socket.SetDeadline(time.Time{})
	c.in.SetMaxBodyLen(maxPasswordBytes)
	defer c.in.SetMaxBodyLen(maxMessageBytes)
	var parameters map[string]string
	for started := false; !started; {
		message, _ := c.in.ReceiveStartupMessage()
		switch m := message.(type) {
		case *pgproto3.SSLRequest, *pgproto3.GSSEncRequest:
			c.out = append(c.out, 'N')
		case *pgproto3.StartupMessage:
			c.reply(&pgproto3.AuthenticationCleartextPassword{})
			parameters, started = m.Parameters, true
		default: // an error, or a request to cancel, which is left to the lease
			return false
		}
		if !c.flush() {
			return false
		}
	}
	_ = c.in.SetAuthType(pgproto3.AuthTypeCleartextPassword) // it fails only for an unknown type
	message, _ := c.in.Receive()
	if given, ok := message.(*pgproto3.PasswordMessage); !ok || subtle.ConstantTimeCompare([]byte(given.Password), []byte(c.server.Password)) != 1 {
		c.hangUp(invalidPassword, "this is not the password that the Keelwright agent gave in its reply to hello; it changes when the agent restarts")
		return false
	}
	asked, err := c.server.settingsOf(parameters)
	if err != nil {
		c.hangUp(featureNotSupported, err.Error())
		return false
	}
	for name, value := range asked {
		if agents, ok := c.server.defaults[name]; (!ok || value != agents) && name != "application_name" { // nearly every driver has its own
			c.own = append(c.own, name)
		}
	}
	c.asked = asked
	c.reply(&pgproto3.AuthenticationOk{})
	c.tell(c.initial)
	c.reply(&pgproto3.BackendKeyData{ProcessID: 1, SecretKey: make([]byte, 4)})
	c.reply(&pgproto3.ReadyForQuery{TxStatus: idle})
	return c.flush()
}

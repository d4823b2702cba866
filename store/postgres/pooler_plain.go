// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// A pooler may give each of the application's ordinary statements another session, and during a switchover its sessions lead to
// two servers at once. So a statement carries an entry, in its own transaction, which fails on any server but its connection's.
// To begin and commit a transaction around it would take two more round trips, and the driver can put no statement before
// one of database/sql's. So the entry is added to what the driver sends, and its answers are taken out of what that reads.

// entrantKey is a key in a connection's custom data.
const entrantKey = "keelwright: entrant"

// An entrant lies between the driver and its connection.
type entrant struct {
	in  io.Reader
	out io.Writer

	entry    string      // empty until the server is known
	messages []byte      // the same, in the extended protocol
	isWanted atomic.Bool // by the statement that is being sent
	parse    []byte      // the driver's last Parse that had an entry before it

	owed    int    // answers to an entry that have yet to be taken out
	pending []byte // a message for the driver that came among them
}

// enterPlainStatements changes the configuration of one connection.
func enterPlainStatements(config *pgx.ConnConfig) {
	var latest atomic.Pointer[entrant] // each host that is tried has one
	build, validate := config.BuildFrontend, config.ValidateConnect
	config.BuildFrontend = func(in io.Reader, out io.Writer) *pgproto3.Frontend {
		e := &entrant{in: in, out: out}
		latest.Store(e)
		return build(e, e)
	}
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := validate(ctx, conn)
		e := latest.Load()
		e.entry = `SELECT WHERE pg_catalog.num_nulls(` + refuseOtherServer(quote(hosts.ServerOf(conn))) + `) < 0`
		for _, m := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: e.entry}, &pgproto3.Bind{}, &pgproto3.Execute{}} {
			e.messages, _ = m.Encode(e.messages) // which fails only for a gigabyte
		}
		conn.CustomData()[entrantKey] = e
		return err
	}
	config.Tracer = entryTracer{}
	closeOnOtherServer(config)
}

func entrantOf(conn *pgconn.PgConn) *entrant { return conn.CustomData()[entrantKey].(*entrant) }

// An entryTracer is told of each statement, however it was given to the driver.
type entryTracer struct{}

func (entryTracer) TraceQueryStart(ctx context.Context, conn *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	entrantOf(conn.PgConn()).isWanted.Store(carriesEntry(firstVerb(query.SQL)))
	return ctx
}

func (entryTracer) TraceQueryEnd(_ context.Context, conn *pgx.Conn, _ pgx.TraceQueryEndData) {
	entrantOf(conn.PgConn()).isWanted.Store(false)
}

func firstVerb(sql string) string {
	for _, t := range sqlwork.Postgres.Beginnings(sql) {
		if len(t) > 0 {
			return t.At(0)
		}
	}
	return ""
}

// carriesEntry is for statements that read or change rows. Others must come first in their transaction, or have it to themselves.
func carriesEntry(verb string) bool {
	return slices.Contains(plainVerbs, verb) || slices.Contains([]string{"table", "explain", "execute", "declare", "copy", "truncate"}, verb)
}

// enterBefore sends an entry by itself, if a statement needs one and cannot carry it. In a transaction that is as good.
func enterBefore(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	verb := firstVerb(sql)
	if carriesEntry(verb) || verb == "begin" || verb == "start" || conn.TxStatus() != 'I' && verb != "call" && verb != "do" {
		return nil
	}
	return conn.Exec(ctx, entrantOf(conn).entry).Close()
}

// The first bytes of the protocol's messages.
const (
	sendsQuery, sendsParse, sendsBind = 'Q', 'P', 'B'

	parsed, bound, described, completed, failed = '1', '2', 'T', 'C', 'E'
)

// Write takes all the messages of a round trip.
func (e *entrant) Write(messages []byte) (int, error) {
	all := messages
	switch {
	case !e.isWanted.Load() || len(messages) < 5:
	case messages[0] == sendsParse:
		all, e.owed = slices.Concat(e.messages, messages), 3
		e.parse = append(e.parse[:0], messages[:1+binary.BigEndian.Uint32(messages[1:])]...)
	case messages[0] == sendsBind && bytes.HasPrefix(messages[5:], []byte{0, 0}):
		// This binds the unnamed statement of the last round trip. The entry replaces that, so it is parsed again.
		all, e.owed = slices.Concat(e.messages, e.parse, messages), 4
	case messages[0] == sendsBind:
		all, e.owed = slices.Concat(e.messages, messages), 3
	case messages[0] == sendsQuery:
		length := binary.BigEndian.Uint32(messages[1:]) + uint32(len(e.entry)+1)
		all, e.owed = slices.Concat(binary.BigEndian.AppendUint32([]byte{sendsQuery}, length), []byte(e.entry+";"), messages[5:]), 2
	}
	n, err := e.out.Write(all)
	return max(n-len(all)+len(messages), min(n, 1)), err // 0 would tell the driver that it is safe to repeat
}

// Read leaves an entry's error in. The server skips the statement after that, so the driver takes it for the statement's own.
func (e *entrant) Read(into []byte) (int, error) {
	for e.owed > 0 && len(e.pending) == 0 {
		message := make([]byte, 5)
		if _, err := io.ReadFull(e.in, message); err != nil {
			return 0, err
		}
		message = append(message, make([]byte, max(binary.BigEndian.Uint32(message[1:]), 4)-4)...)
		if _, err := io.ReadFull(e.in, message[5:]); err != nil {
			return 0, err
		}
		switch message[0] {
		case parsed, bound, described, completed:
			e.owed--
		case failed:
			e.owed, e.pending = 0, message
		default:
			e.pending = message
		}
	}
	if len(e.pending) == 0 {
		return e.in.Read(into)
	}
	n := copy(into, e.pending)
	e.pending = e.pending[n:]
	return n, nil
}

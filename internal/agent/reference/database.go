package reference

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// notified is a key in a connection's custom data.
const notified = "keelwright: notified"

// NewPool returns a pool whose connections the library can lend.
func NewPool(ctx context.Context, url string) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MaxConns = 32
	config.ConnConfig.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.Routine == "Async_Notify" {
			conn.CustomData()[notified] = true
		}
	}
	return pgxpool.NewWithConfig(ctx, config)
}

// A loan is one of the pool's connections, while the agent has it.
type loan struct {
	link   *link
	number uint64
	ctx    context.Context // ends when the agent gives the connection up as broken
	cancel context.CancelFunc

	mu   sync.Mutex
	conn *pgxpool.Conn
}

// onLoan takes the events sql and return, on the goroutine that reads.
func (l *link) onLoan(m *stream.Message) {
	lent := l.loans[m.Loan]
	if lent == nil {
		lent = &loan{link: l, number: m.Loan}
		lent.ctx, lent.cancel = context.WithCancel(context.Background())
		l.loans[m.Loan] = lent
	}
	if m.Event == "return" {
		delete(l.loans, m.Loan)
		go lent.giveBack(m.Broken)
		return
	}
	go lent.use(func(ctx context.Context, conn *pgx.Conn) ([]string, error) {
		return script.Values(conn.PgConn().Exec(ctx, m.Text).ReadAll())
	})
}

// use runs something on the connection, which it takes from the pool the first time, and tells the agent how that went.
func (l *loan) use(run func(context.Context, *pgx.Conn) ([]string, error)) (succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ran, err := &stream.Request{Op: "ran", Loan: l.number}, l.ctx.Err()
	if err == nil && l.conn == nil {
		l.conn, err = l.link.pool.Acquire(l.ctx)
	}
	if err == nil {
		wire := l.conn.Conn().PgConn()
		if ran.Strings, err = run(l.ctx, l.conn.Conn()); !wire.IsClosed() {
			ran.State, ran.Notified = string(wire.TxStatus()), wire.CustomData()[notified] != nil
			delete(wire.CustomData(), notified)
		}
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		ran.Error = &stream.Error{Cause: e.Code, Reason: e.Message}
	} else if err != nil {
		ran.Error = &stream.Error{Reason: err.Error()}
	}
	l.link.out.Send(ran)
	return ran.Succeeded()
}

func (l *loan) giveBack(broken bool) {
	l.cancel() // only a broken loan can still be in use
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return
	} else if broken {
		_ = l.conn.Conn().Close(context.Background()) // it is closed either way, and the pool then drops it
	}
	l.conn.Release()
}

// A Conn stands for one connection to the database, and is for one goroutine at a time. Its statements are part of its scope's transaction.
type Conn struct {
	State  string // of its own database transaction: I, T or E
	scope  *Scope
	number uint64
	quiet  bool // a COMMIT needs no reply
}

// Conn returns a new connection.
func (s *Scope) Conn() *Conn { return &Conn{State: "I", scope: s, number: s.conns.Add(1)} }

type outcome struct {
	tag    string
	values []string
}

// Query runs a statement, and returns its tag and its rows' values as text.
func (c *Conn) Query(sql string, args ...any) (tag string, values []string, err error) {
	request := stream.Request{Op: "query", Scope: c.scope.Token, Conn: c.number, Text: sql}
	isFirst, isQuiet := !c.scope.queried.Swap(true), c.quiet
	if c.quiet = false; isFirst && sql == "BEGIN" || isQuiet && sql == "COMMIT" {
		c.State = map[string]string{"BEGIN": "T", "COMMIT": "I"}[sql]
		c.Tell(sql)
		return sql, nil, nil
	}
	for _, arg := range args {
		if text, ok := arg.(string); ok && strings.Contains(strings.ToLower(sql), "set_config") {
			request.Strings = append(request.Strings, text)
		}
	}
	var last atomic.Pointer[outcome] // the statement may be run twice, and only the last run counts
	l := c.scope.link
	reply, err := l.request(request, func(event *stream.Message) {
		lent := l.loans[event.Loan]
		if lent == nil {
			return // it has been given up, and the reply will say so
		}
		go func() {
			if lent.use(func(ctx context.Context, conn *pgx.Conn) ([]string, error) {
				tag, values, err := Text(ctx, conn, sql, args...)
				last.Store(&outcome{tag, values})
				return nil, err
			}) && event.Final {
				l.deliver(&stream.Message{ID: event.ID, State: event.State, Quiet: event.Quiet})
			}
		}()
	})
	if err != nil {
		return "", nil, err
	}
	if c.State, c.quiet = reply.State, reply.Quiet; reply.Error != nil {
		return "", nil, &pgconn.PgError{Code: reply.Error.Cause, Message: reply.Error.Message}
	} else if ran := last.Load(); ran != nil {
		return ran.tag, ran.values, nil
	}
	return reply.Text, nil, nil
}

// Tell sends a statement that needs no reply.
func (c *Conn) Tell(sql string) {
	c.scope.link.out.Send(&stream.Request{Op: "query", Scope: c.scope.Token, Conn: c.number, Text: sql})
}

// Text is [Conn.Query] on a plain connection.
func Text(ctx context.Context, conn *pgx.Conn, sql string, args ...any) (tag string, values []string, err error) {
	rows, _ := conn.Query(ctx, sql, append([]any{pgx.QueryExecModeSimpleProtocol}, args...)...) // the rows repeat any error
	for rows.Next() {
		for _, value := range rows.RawValues() {
			values = append(values, string(value))
		}
	}
	return rows.CommandTag().String(), values, rows.Err()
}

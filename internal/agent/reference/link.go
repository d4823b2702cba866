package reference

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

var errAgentGone = errors.New("the connection to the Keelwright agent has closed")

// A link is one connection to the agent. Scopes and loans belong to it, and end with it.
type link struct {
	socket net.Conn
	out    *stream.Writer
	closed chan struct{}
	pool   *pgxpool.Pool    // nil if the application has none
	loans  map[uint64]*loan // for the goroutine that reads

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]*waiter
}

// A waiter is a request that has not been answered.
type waiter struct {
	reply   chan *stream.Message
	onEvent func(*stream.Message) // must not block
}

// read hands out the agent's messages until the connection ends.
func (l *link) read(onHandle func(*stream.Message)) {
	defer close(l.closed)
	defer l.socket.Close()
	defer func() {
		for _, lent := range l.loans {
			go lent.giveBack(true)
		}
	}()
	lines := bufio.NewScanner(l.socket)
	lines.Buffer(make([]byte, 64<<10), stream.MaxLineBytes)
	for lines.Scan() {
		m := new(stream.Message)
		if json.Unmarshal(lines.Bytes(), m) != nil {
			return
		}
		switch m.Event {
		case "handle":
			go onHandle(m)
		case "sql", "return":
			l.onLoan(m)
		default:
			l.deliver(m)
		}
	}
}

// deliver takes a request's event or reply.
func (l *link) deliver(m *stream.Message) {
	l.mu.Lock()
	w := l.waiting[m.ID]
	if m.Event == "" {
		delete(l.waiting, m.ID)
	}
	l.mu.Unlock()
	switch {
	case w == nil: // an event that a library may ignore
	case m.Event == "":
		w.reply <- m
	case w.onEvent != nil:
		w.onEvent(m)
	}
}

// request returns the agent's reply, which may hold an error. Its own error is [errAgentGone].
func (l *link) request(r stream.Request, onEvent func(*stream.Message)) (*stream.Message, error) {
	w := &waiter{make(chan *stream.Message, 1), onEvent}
	l.mu.Lock()
	l.lastID++
	r.ID = l.lastID
	l.waiting[r.ID] = w
	l.mu.Unlock()
	l.out.Send(&r)
	select {
	case m := <-w.reply:
		return m, nil
	case <-l.closed:
	}
	if len(w.reply) > 0 {
		return <-w.reply, nil
	}
	return nil, errAgentGone
}

// ask is request, for one whose reply is of no use if it has an error.
func (l *link) ask(r stream.Request) (*stream.Message, error) {
	m, err := l.request(r, nil)
	if err == nil && m.Error != nil {
		return nil, m.Error
	}
	return m, err
}

func dial(ctx context.Context, path string, pool *pgxpool.Pool, onHandle func(*link, *stream.Message)) (*link, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	l := &link{socket: socket, pool: pool, loans: map[uint64]*loan{}, out: stream.NewWriter(), closed: make(chan struct{}), waiting: map[uint64]*waiter{}}
	go l.read(func(m *stream.Message) { onHandle(l, m) })
	go l.out.Run(socket, l.closed) // if a write fails, so does the next read
	return l, nil
}

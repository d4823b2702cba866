package admin

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
)

// maxConnections keeps unauthenticated peers from using up the file descriptors that the log needs.
const maxConnections = 256

// A Listener bounds the API's connections without ever making a new one wait, since that may be
// the operator's, bringing a revocation. When it is full it closes another: the oldest of the host
// that has the most, among those on which no admin has made a request.
type Listener struct {
	net.Listener
	callers callers
	// Divert, if set, is given each connection that begins with [transport.StreamMark], and reports whether it had room.
	Divert func(net.Conn) bool

	mu    sync.Mutex
	conns []*connection // oldest first
	shed  uint64
}

type connection struct {
	net.Conn
	listener *Listener
	host     netip.Addr
	admin    bool // guarded by the listener's mu
	begun    bool // its first byte has been read
	diverted atomic.Bool
}

// NewListener wraps a plain TCP listener.
func NewListener(ln net.Listener) *Listener { return &Listener{Listener: ln} }

// Shed counts the connections that were closed to make room.
func (l *Listener) Shed() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shed
}

// Accept implements [net.Listener].
func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, listener: l}
	if addr, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		c.host = addr.AddrPort().Addr()
	}
	if victim := l.add(c); victim != nil {
		victim.Close()
	}
	return c, nil
}

// add returns the connection that has to make room, if one has.
func (l *Listener) add(c *connection) (victim *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) >= maxConnections {
		unproven := map[netip.Addr]int{}
		for _, c := range l.conns {
			if !c.admin {
				unproven[c.host]++
			}
		}
		victim = l.conns[0]
		for _, c := range l.conns {
			if !c.admin && (victim.admin || unproven[c.host] > unproven[victim.host]) {
				victim = c
			}
		}
		l.shed++
	}
	l.conns = append(l.conns, c)
	return victim
}

func (c *connection) Read(b []byte) (int, error) {
	if c.begun || c.listener.Divert == nil {
		return c.Conn.Read(b)
	}
	n, err := c.Conn.Read(b[:min(len(b), 1)])
	if c.begun = n > 0; !c.begun || b[0] != transport.StreamMark {
		return n, err
	}
	if err := c.SetDeadline(time.Time{}); err != nil {
		return 0, err
	}
	c.diverted.Store(true)
	if l := c.listener; !l.Divert(c.Conn) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.shed++
	}
	return 0, io.EOF
}

// Write keeps TLS from saying anything on a connection that was diverted.
func (c *connection) Write(b []byte) (int, error) {
	if c.diverted.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

func (c *connection) Close() error {
	l := c.listener
	l.mu.Lock()
	l.conns = slices.DeleteFunc(l.conns, func(x *connection) bool { return x == c })
	if l.mu.Unlock(); c.diverted.Load() {
		return nil
	}
	return c.Conn.Close()
}

type connectionKey struct{}

// withConnection lets the requests on a connection find it.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, conn.(*tls.Conn).NetConn())
}

// keepConnection notes that an admin made a request.
func keepConnection(request context.Context) {
	c := request.Value(connectionKey{}).(*connection)
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.admin = true
}

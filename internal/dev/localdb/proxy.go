package localdb

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
)

// A Proxy stands between clients and a server, so that a test can catch a statement on its way.
type Proxy struct {
	Address
	listener net.Listener
	server   atomic.Pointer[Address]
	wanted   atomic.Pointer[trap]
}

type trap struct {
	text   []byte
	cuts   bool // what comes before the text is let through
	caught chan *Statement
}

// A Statement has left its client, and has not reached the server.
type Statement struct {
	client  *clientConn
	deliver chan struct{}
}

// A clientConn is a connection whose answers can be lost.
type clientConn struct {
	net.Conn
	muted atomic.Bool
}

func (m *clientConn) Write(b []byte) (int, error) {
	if m.muted.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

// NewProxy listens at an address of its own.
func NewProxy(server Address) (_ *Proxy, err error) {
	p := &Proxy{Address: Address{Kind: server.Kind}}
	if p.Dir, err = os.MkdirTemp("", "keelwright-proxy-"); err != nil {
		return nil, err
	}
	if p.listener, err = net.Listen("unix", p.socket()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(p.Dir))
	}
	p.Redirect(server)
	go func() {
		for {
			client, err := p.listener.Accept()
			if err != nil {
				return
			}
			go p.relay(&clientConn{Conn: client}, *p.server.Load())
		}
	}()
	return p, nil
}

// Redirect sends new connections to another server, as a failover does.
func (p *Proxy) Redirect(server Address) { p.server.Store(&server) }

// Catch holds back the next statement that contains the text.
func (p *Proxy) Catch(text string) <-chan *Statement { return p.set(text, false) }

// Cut is like Catch, but the server gets all that was sent before the text.
func (p *Proxy) Cut(text string) <-chan *Statement { return p.set(text, true) }

func (p *Proxy) set(text string, cuts bool) <-chan *Statement {
	t := &trap{[]byte(text), cuts, make(chan *Statement, 1)}
	p.wanted.Store(t)
	return t.caught
}

// HangUp breaks the client's connection, so that it cannot know what becomes of the statement.
func (s *Statement) HangUp() { _ = s.client.Close() }

// Mute loses whatever the server says on that connection from now on.
func (s *Statement) Mute() { s.client.muted.Store(true) }

// Deliver lets the statement go on to the server.
func (s *Statement) Deliver() { close(s.deliver) }

func (p *Proxy) relay(client *clientConn, to Address) {
	server, err := net.Dial("unix", to.socket())
	if err != nil {
		_ = client.Close()
		return
	}
	// The server is left to finish what it was sent, and to close the connection itself.
	defer server.(*net.UnixConn).CloseWrite()
	go func() {
		_, _ = io.Copy(client, server)
		_, _ = client.Close(), server.Close()
	}()
	for buffer := make([]byte, 64<<10); ; {
		n, err := client.Read(buffer)
		if err != nil {
			return
		}
		sent := 0
		if t := p.wanted.Load(); t != nil && bytes.Contains(buffer[:n], t.text) && p.wanted.CompareAndSwap(t, nil) {
			if t.cuts {
				sent, _ = server.Write(buffer[:bytes.Index(buffer[:n], t.text)]) // if this fails, so does the next
			}
			s := &Statement{client, make(chan struct{})}
			t.caught <- s
			<-s.deliver
		}
		if _, err := server.Write(buffer[sent:n]); err != nil {
			return
		}
	}
}

// Close stops listening.
func (p *Proxy) Close() error { return errors.Join(p.listener.Close(), os.RemoveAll(p.Dir)) }

package localdb

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
)

// A Proxy stands between clients and a server, so that a test can catch a statement on its way.
type Proxy struct {
	Address
	listener net.Listener
	server   atomic.Pointer[Address]
	wanted   atomic.Pointer[trap]
	clients  sync.Map // its keys are the open *clientConn

	losesCancels           atomic.Bool
	roundTrips, statements atomic.Int64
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

// A clientConn is a connection whose answers can be lost or delayed.
type clientConn struct {
	net.Conn
	hangUp func()
	muted  atomic.Bool
	silent atomic.Bool            // the server hears nothing either, not even that the connection has ended
	delay  atomic.Pointer[func()] // is called before the next answer is passed on
}

func (m *clientConn) Write(b []byte) (int, error) {
	if delay := m.delay.Swap(nil); delay != nil {
		(*delay)()
	}
	if m.muted.Load() || m.silent.Load() {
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
	// A pooler may be its client, and runs as the servers' user.
	if _, err = disown(p.Dir); err == nil {
		_, err = disown(p.socket())
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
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

// Silence is what the loss of a machine's power does to the connections that exist: neither end hears
// anything more, until HangUp. New connections work.
func (p *Proxy) Silence() {
	for client := range p.clients.Range {
		client.(*clientConn).silent.Store(true)
	}
}

// HangUp breaks all the connections that exist, as the death of their process would.
func (p *Proxy) HangUp() {
	for client := range p.clients.Range {
		client.(*clientConn).hangUp()
	}
}

// LoseCancels drops PostgreSQL's requests to cancel a statement from now on. A driver sends one in the background when its
// connection breaks, which on a busy machine can reach the server after a statement that the test has delivered late.
func (p *Proxy) LoseCancels() { p.losesCancels.Store(true) }

// cancelRequest is how such a request begins: with its length and its code.
const cancelRequest = "\x00\x00\x00\x10\x04\xd2\x16\x2e"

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

// DelayAnswer holds back what the server says next on that connection, until release is called.
func (s *Statement) DelayAnswer() (answered <-chan struct{}, release func()) {
	arrived, released := make(chan struct{}), make(chan struct{})
	s.client.delay.Store(new(func() { close(arrived); <-released }))
	return arrived, func() { close(released) }
}

// Deliver lets the statement go on to the server.
func (s *Statement) Deliver() { close(s.deliver) }

func (p *Proxy) relay(client *clientConn, to Address) {
	server, err := net.Dial("unix", to.socket())
	if err != nil {
		_ = client.Close()
		return
	}
	// The server is left to finish what it was sent, and to close the connection itself.
	defer func() {
		if !client.silent.Load() {
			_ = server.(*net.UnixConn).CloseWrite()
		}
	}()
	client.hangUp = func() { _, _ = client.Close(), server.Close() }
	p.clients.Store(client, nil)
	meter := &meter{proxy: p}
	go func() {
		if _, _ = io.Copy(client, io.TeeReader(server, meter)); !client.silent.Load() {
			client.hangUp()
			p.clients.Delete(client)
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		n, err := client.Read(buffer)
		if err != nil || p.losesCancels.Load() && bytes.HasPrefix(buffer[:n], []byte(cancelRequest)) {
			return
		}
		if client.silent.Load() {
			continue
		}
		meter.sent(buffer[:n])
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

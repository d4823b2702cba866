//go:build !linux

package transport

import (
	"bytes"
	"net"
)

// A streamConn does what that in stream_linux.go does, with a goroutine for each direction.
type streamConn struct {
	net.Conn
	unsent chan []byte
}

func newStreamConn(conn net.Conn, s *stream) (*streamConn, error) {
	c := &streamConn{conn, make(chan []byte, 4)}
	transferred := func(n int, err error) int {
		if err != nil {
			s.end(errHungUp)
		}
		return n
	}
	go func() {
		for buffer := make([]byte, streamBuffer); s.ctx.Err() == nil; {
			s.read(buffer, nil, func(into []byte) int { return transferred(conn.Read(into)) })
		}
	}()
	go func() {
		for s.ctx.Err() == nil {
			select {
			case data := <-c.unsent:
				transferred(conn.Write(data))
			case <-s.ctx.Done():
			}
		}
	}()
	return c, nil
}

func (c *streamConn) write(data []byte) int {
	select {
	case c.unsent <- bytes.Clone(data):
		return len(data)
	default:
		return 0
	}
}

func (c *streamConn) readIn(*Loop) {}

func (c *streamConn) close() { c.Close() }

func (s *socket) readStreams(*Loop) (more bool) { return false }

func maxStreams() int { return MaxSessions + maxUnproven }

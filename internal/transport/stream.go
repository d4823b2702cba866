package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// StreamMark is the first byte that a dialer sends on a TCP connection. Neither TLS nor HTTP can begin with it, so
// the port can be shared. After it each direction is a series of
//
//	length:2 packet
const StreamMark = 0xCB

var errFraming = errors.New("what answers is not an acceptor")

// A stream is one TCP connection. Like a socket, it never blocks a sender, and loses what it has no room for.
type stream struct {
	port   *Port
	addr   netip.AddrPort
	dialed bool // by us
	ctx    context.Context
	end    context.CancelCauseFunc

	partial []byte       // of a packet that is arriving; only its reader uses it
	heardAt atomic.Int64 // when the last packet came, on the port's clock; 0 if none has

	// Guarded by the mutex of [streams].
	sessions []sessionID // that use it, if it was accepted
	expiry   *time.Timer // runs while there are none

	mu      sync.Mutex
	conn    *streamConn // nil until it is connected
	unsent  []byte
	flushed bool  // since the last packet was added
	credit  int64 // the bytes that may yet be sent
}

// add queues a packet, and reports whether that is the first since a flush.
func (s *stream) add(packet []byte) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) < maxUnsent && s.credit >= int64(len(packet)) {
		s.credit -= int64(len(packet))
		s.unsent = append(binary.BigEndian.AppendUint16(s.unsent, uint16(len(packet))), packet...)
	}
	first, s.flushed = s.flushed, false
	return first
}

// flush writes what the kernel takes at once. The rest goes with the next packet, which a session soon sends if it is not acknowledged.
func (s *stream) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed = true; s.conn != nil && len(s.unsent) > 0 {
		s.unsent = append(s.unsent[:0], s.unsent[s.conn.write(s.unsent):]...)
	}
}

func (s *stream) setCredit(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.credit = bytes
}

// serve has a Loop read a connection until that fails, or has brought no packet for streamIdle. A live session is
// never quiet for so long, so one rule ends both a connection that has stalled and one that is no longer used.
func (s *stream) serve(plain net.Conn, reader *Loop) error {
	conn, err := newStreamConn(plain, s)
	if err != nil {
		return err
	}
	defer conn.close()
	s.mu.Lock()
	s.conn = conn
	s.mu.Unlock()
	s.flush()
	conn.readIn(reader)
	for left := streamIdle; left > 0; left = time.Duration(s.heardAt.Load()) + streamIdle - s.port.Now() {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-time.After(left):
		}
	}
	return errNoAnswer
}

// readIn has another Loop read the connection from now on.
func (s *stream) readIn(l *Loop) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		s.conn.readIn(l)
	}
}

// read calls from once, and gives each whole packet to its shard. It reports whether there may be more to read.
// The reader is the Loop in whose turn this is, if any.
func (s *stream) read(buffer []byte, reader *Loop, from func([]byte) int) (more bool) {
	kept := copy(buffer, s.partial)
	data := buffer[:kept+from(buffer[kept:])]
	more = len(data) == len(buffer)
	for len(data) >= 2+headerSize {
		size, to := int(binary.BigEndian.Uint16(data)), sessionID(binary.BigEndian.Uint64(data[4:]))
		if size < headerSize || size > MaxPacket || to.dialer() != s.dialed {
			s.end(errFraming)
			return false
		} else if len(data) < 2+size {
			break
		}
		l := s.port.loops[s.port.shardOf(to)].Load()
		if l.arrivals.add(s.addr, data[2:2+size]); l != reader {
			l.Wake()
		}
		data = data[2+size:]
		s.heardAt.Store(int64(s.port.Now()))
	}
	s.partial = append(s.partial[:0], data...)
	return more
}

// arrivals holds the packets that streams have brought for a Loop, as its socket's buffer does the others.
type arrivals struct {
	waiting atomic.Bool
	taken   packetBatch // used only in turns

	mu    sync.Mutex
	batch packetBatch
}

func (a *arrivals) add(from netip.AddrPort, packet []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.batch.packets) < maxArrivals {
		a.batch.add(from, packet)
		a.waiting.Store(true)
	}
}

// take returns packets that are valid until the next call.
func (a *arrivals) take() []Packet {
	if !a.waiting.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.taken.reset()
	a.batch, a.taken = a.taken, a.batch
	a.waiting.Store(false)
	return a.taken.packets
}

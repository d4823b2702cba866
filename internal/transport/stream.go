package transport

import (
	"bufio"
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
	addr   netip.AddrPort
	dialed bool // by us

	// Guarded by the mutex of [streams].
	sessions []sessionID // that use it, if it was accepted
	expiry   *time.Timer // runs while there are none

	mu       sync.Mutex
	conn     net.Conn
	writeNow func([]byte) int
	unsent   []byte
	draining bool  // a goroutine is connecting or writing, and will go on to unsent
	credit   int64 // the bytes that may yet be sent
}

// add queues a packet, and reports whether the stream now needs a flush.
func (s *stream) add(packet []byte) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) >= maxUnsent || s.credit < int64(len(packet)) {
		return false
	}
	first, s.credit = len(s.unsent) == 0, s.credit-int64(len(packet))
	s.unsent = append(binary.BigEndian.AppendUint16(s.unsent, uint16(len(packet))), packet...)
	return first
}

// flush writes what the kernel takes at once, and leaves the rest to a goroutine.
func (s *stream) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining || len(s.unsent) == 0 {
		return
	}
	if n := s.writeNow(s.unsent); n == len(s.unsent) {
		s.unsent = s.unsent[:0]
	} else {
		s.unsent, s.draining = s.unsent[n:], true
		go s.drain()
	}
}

func (s *stream) drain() {
	for {
		s.mu.Lock()
		unsent := s.unsent
		s.unsent, s.draining = nil, len(unsent) > 0
		if s.mu.Unlock(); len(unsent) == 0 {
			return
		}
		if _, err := s.conn.Write(unsent); err != nil {
			s.conn.Close()
			return
		}
	}
}

func (s *stream) setCredit(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.credit = bytes
}

// read delivers packets until the connection fails, or has brought none for streamIdle. A live session is never
// quiet for so long, so that one rule ends both a connection that has stalled and one that is no longer used.
func (s *stream) read(port *Port) (heard bool, err error) {
	in := bufio.NewReaderSize(s.conn, streamBuffer)
	var woken [MaxShards]*Loop
	// next returns the next n bytes. Before it waits for any, the Loops get their turns.
	next := func(n int) ([]byte, error) {
		if in.Buffered() < n {
			for i, l := range woken {
				if woken[i] = nil; l != nil {
					l.Help()
				}
			}
			_ = s.conn.SetReadDeadline(time.Now().Add(streamIdle)) // if it is closed, the read says so
		}
		return in.Peek(n)
	}
	for ; ; heard = true {
		frame, err := next(2)
		if err != nil {
			return heard, err
		}
		size := int(binary.BigEndian.Uint16(frame))
		if size < headerSize || size > MaxPacket {
			return heard, errFraming
		}
		if frame, err = next(2 + size); err != nil {
			return heard, err
		}
		to := sessionID(binary.BigEndian.Uint64(frame[4:]))
		if to.dialer() != s.dialed {
			return heard, errFraming
		}
		shard := port.shardOf(to)
		if l := port.loops[shard].Load(); l != nil {
			l.arrivals.add(s.addr, frame[2:])
			woken[shard] = l
		}
		_, _ = in.Discard(len(frame)) // they are in the buffer
	}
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

package transport

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

var errHungUp = errors.New("the connection is closed with no answer, as by a proxy that cannot reach it, or by an acceptor that is starting or is of an earlier release")

// streams is a [Port]'s TCP connections, at either end. It is safe for concurrent use.
type streams struct {
	port    *Port
	dialTCP func(context.Context, netip.AddrPort) (net.Conn, error)
	ctx     context.Context // its end closes them all
	close   context.CancelFunc

	mu       sync.RWMutex
	byAddr   map[netip.AddrPort]*stream
	failures map[netip.AddrPort]error // why the last connection to a listener ended
	unproven []*stream                // accepted, and used by no session; oldest first
	perHost  map[netip.Addr]int       // of those
}

func newStreams(port *Port, env Env) *streams {
	ss := &streams{port: port, dialTCP: env.DialTCP, byAddr: map[netip.AddrPort]*stream{}, failures: map[netip.AddrPort]error{}, perHost: map[netip.Addr]int{}}
	ss.ctx, ss.close = context.WithCancel(context.Background())
	return ss
}

// carriers sends each of a Loop's packets by the protocol that its address names. It is beneath [Env.Intercept],
// so a fault that is put there meets both.
type carriers struct{ *Loop }

func (c carriers) WritePackets(packets []Packet) {
	filled := make([]*stream, 0, batchPackets)
	for {
		i := slices.IndexFunc(packets, func(p Packet) bool { return OverTCP(p.Addr) })
		if i < 0 {
			break
		} else if i > 0 {
			c.socket.WritePackets(packets[:i])
		}
		if s := c.endpoint.streams.streamFor(packets[i]); s != nil && s.add(packets[i].Data) {
			filled = append(filled, s)
		}
		packets = packets[i+1:]
	}
	c.socket.WritePackets(packets)
	for _, s := range filled {
		s.flush()
	}
}

func (c carriers) Close() error {
	if c.endpoint.shard == 0 { // it is closed last
		c.endpoint.streams.close()
	}
	return c.socket.Close()
}

// streamFor returns the connection for a packet. If there is none, a dialer's packet begins one.
func (ss *streams) streamFor(p Packet) *stream {
	ss.mu.RLock()
	s := ss.byAddr[p.Addr]
	ss.mu.RUnlock()
	// A reset answers any packet, so whoever sent that could choose where we connect to.
	if k, to, _, _ := parseHeader(p.Data); s != nil || to.dialer() || k == kindReset {
		return s
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.byAddr[p.Addr] == nil {
		s := ss.add(p.Addr)
		s.dialed, s.unsent, s.credit = true, []byte{StreamMark}, math.MaxInt64
		go ss.dial(s)
	}
	return ss.byAddr[p.Addr]
}

func (ss *streams) add(addr netip.AddrPort) *stream {
	s := &stream{port: ss.port, addr: addr, flushed: true}
	s.ctx, s.end = context.WithCancelCause(ss.ctx)
	ss.byAddr[addr] = s
	return s
}

// dial makes one connection, and returns after its end.
func (ss *streams) dial(s *stream) {
	began, first := time.Now(), ss.port.loops[0].Load()
	ctx, cancel := context.WithTimeout(s.ctx, streamIdle)
	conn, err := ss.dialTCP(ctx, Plain(s.addr))
	if cancel(); err == nil {
		err = s.serve(conn, first)
	}
	ss.mu.Lock()
	ss.failures[s.addr] = err
	ss.mu.Unlock()

	time.Sleep(minConnectGap - time.Since(began))
	if ss.forget(s); s.heardAt.Load() != 0 {
		first.Do(func(time.Duration) { first.endpoint.reconnect(s.addr) })
	}
}

// failure says why a listener does not answer.
func (ss *streams) failure(addr netip.AddrPort) error {
	ss.mu.RLock()
	defer ss.mu.RUnlock()
	return cmp.Or(ss.failures[addr], errNoAnswer)
}

// Adopt gives a listener's Port a TCP connection from which [StreamMark] has been read. If there is no room,
// it closes the connection and reports false.
func (l *Loop) Adopt(conn net.Conn) bool {
	ss, addr := l.endpoint.streams, tcpAddr(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.byAddr[addr] != nil || len(ss.byAddr) >= maxStreams() || !ss.makeRoom(addr.Addr()) {
		conn.Close()
		return false
	}
	// Strangers are kept away from the first shard, which has the other acceptors.
	s, last := ss.add(addr), ss.port.loops[ss.port.Shards()-1].Load()
	ss.list(s)
	go func() {
		_ = s.serve(conn, last) // it is for the dialer to connect again, and to say why it cannot
		ss.forget(s)
	}()
	return true
}

// makeRoom takes a place, if none is free, from a host that has at least twice as many as this one would. To
// take the oldest would let no handshake finish when thousands arrive through one proxy.
func (ss *streams) makeRoom(host netip.Addr) bool {
	if len(ss.unproven) < maxUnproven {
		return true
	}
	enough := 2 * (ss.perHost[host] + 1)
	i := slices.IndexFunc(ss.unproven, func(s *stream) bool { return ss.perHost[s.addr.Addr()] >= enough })
	if i >= 0 {
		ss.unproven[i].end(nil)
		ss.unlist(ss.unproven[i])
	}
	return i >= 0
}

// list puts a connection under the bounds for those that no credential answers for.
func (ss *streams) list(s *stream) {
	ss.unproven = append(ss.unproven, s)
	ss.perHost[s.addr.Addr()]++
	s.expiry = time.AfterFunc(unprovenFor, func() { s.end(nil) })
	s.setCredit(unprovenCredit)
}

func (ss *streams) unlist(s *stream) {
	if s.expiry == nil {
		return
	}
	s.expiry.Stop()
	s.expiry, ss.unproven = nil, slices.DeleteFunc(ss.unproven, func(x *stream) bool { return x == s })
	host := s.addr.Addr()
	if ss.perHost[host]--; ss.perHost[host] == 0 {
		delete(ss.perHost, host)
	}
}

// vouch notes that a session of a shard has begun or ceased to use an accepted connection.
func (ss *streams) vouch(addr netip.AddrPort, id sessionID, shard int, uses bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byAddr[addr]
	if s == nil || s.dialed {
		return
	}
	if s.sessions = slices.DeleteFunc(s.sessions, func(x sessionID) bool { return x == id }); uses {
		s.sessions = append(s.sessions, id)
		s.setCredit(math.MaxInt64)
		s.readIn(ss.port.loops[shard].Load()) // so that its packets pass between no threads
		ss.unlist(s)
	} else if len(s.sessions) == 0 && s.expiry == nil {
		if !ss.makeRoom(addr.Addr()) {
			s.end(nil)
			return
		}
		ss.list(s)
	}
}

func (ss *streams) forget(s *stream) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s.end(nil)
	delete(ss.byAddr, s.addr)
	ss.unlist(s)
}

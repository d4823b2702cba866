//go:build linux

package main

import (
	"bufio"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// weather is what the network does to packets that it does not cut.
type weather struct {
	Loss, Repeat float64
	Forge        float64       // how often somebody with no credential sends an altered copy first
	Delay        time.Duration // of every packet
	Jitter       time.Duration // also reorders
}

// A proxy stands at each acceptor's advertised address. Everyone dials acceptors and nothing
// else, so every packet of the cluster passes through it.
type proxy struct {
	streams
	weather weather
	owner   func(sockets map[string]bool) *process // who has one of these; nil if nobody of ours
	packets atomic.Int64
	finding atomic.Int64 // nanoseconds in calls of owner, during which that port's packets wait

	mu      sync.Mutex
	random  *rand.Rand
	cuts    faults
	sockets []io.Closer
	closed  bool
}

func (p *proxy) setLoss(share float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.weather.Loss = share
}

// carry delivers a packet, or not, as the cuts and the weather have it.
func (p *proxy) carry(from, to string, packet []byte, conn *net.UDPConn, addr netip.AddrPort) {
	p.packets.Add(1)
	var delays []time.Duration
	p.mu.Lock()
	if !p.dropsUDP.Load() && p.cuts.reaches(from, to) && p.random.Float64() >= p.weather.Loss {
		delays = append(delays, p.weather.Delay+time.Duration(p.random.Float64()*float64(p.weather.Jitter)))
		if p.random.Float64() < p.weather.Repeat {
			// Some copies come seconds late, and so outlive a cut or a process.
			delays = append(delays, p.weather.Delay+time.Millisecond<<p.random.IntN(13))
		}
	}
	if len(delays) > 0 && len(packet) > 0 && p.weather.Forge > 0 && p.random.Float64() < p.weather.Forge {
		conn.WriteToUDPAddrPort(p.forge(packet), addr)
	}
	p.mu.Unlock()
	for _, delay := range delays {
		// An error in sending is one more lost packet.
		if delay == 0 {
			conn.WriteToUDPAddrPort(packet, addr)
			continue
		}
		kept := slices.Clone(packet)
		time.AfterFunc(delay, func() { conn.WriteToUDPAddrPort(kept, addr) })
	}
}

// forge returns a packet with a bit flipped, or cut short, or made longer, or with noise after its first bytes.
func (p *proxy) forge(packet []byte) []byte {
	packet, at := slices.Clone(packet), p.random.IntN(len(packet))
	switch p.random.IntN(4) {
	case 0:
		packet[at] ^= 1 << p.random.IntN(8)
	case 1:
		packet = packet[:at]
	case 2:
		packet = append(packet, packet[at:]...)
	case 3:
		for i := at % 24; i < len(packet); i++ {
			packet[i] = byte(p.random.Uint32())
		}
	}
	return packet
}

// front forwards between an acceptor's advertised address and the one on which it listens.
func (p *proxy) front(name string, public, private netip.AddrPort) {
	conn := p.listen(public)
	type flow struct {
		conn    *net.UDPConn
		owner   *process
		waiting [][]byte // while its owner is being looked for
	}
	var mu sync.Mutex
	flows := map[netip.AddrPort]*flow{}
	// The search can take long, so it holds up no packets but those of its own port.
	find := func(f *flow, from netip.AddrPort) {
		since := time.Now()
		owner := p.owner(socketsOn(from.Port()))
		p.finding.Add(int64(time.Since(since)))
		mu.Lock()
		defer mu.Unlock()
		waiting := f.waiting
		if f.waiting = nil; owner == nil {
			return
		}
		if f.owner == nil || owner.name != f.owner.name {
			f.conn = p.listen(netip.AddrPortFrom(public.Addr(), 0))
			go receive(f.conn, func(reply []byte, _ netip.AddrPort) { p.carry(name, owner.name, reply, conn, from) })
		}
		f.owner = owner
		for _, packet := range waiting {
			p.carry(owner.name, name, packet, f.conn, private)
		}
	}
	go receive(conn, func(packet []byte, from netip.AddrPort) {
		mu.Lock()
		defer mu.Unlock()
		f := flows[from]
		if f == nil {
			f = new(flow)
			flows[from] = f
		}
		if f.owner != nil && !f.owner.exited() {
			p.carry(f.owner.name, name, packet, f.conn, private)
		} else if f.waiting = append(f.waiting, slices.Clone(packet)); len(f.waiting) == 1 {
			go find(f, from)
		}
	})

	// The admin API is never cut: the operator sees every acceptor that runs.
	ln, err := net.Listen("tcp", public.String())
	must(err)
	p.keep(ln)
	go func() {
		for {
			in, err := ln.Accept()
			if err != nil {
				return
			}
			go p.splice(name, in, private)
		}
	}()
}

func (p *proxy) splice(name string, in net.Conn, to netip.AddrPort) {
	defer in.Close()
	// Only the admin API, which is TLS, passes untouched.
	const tlsHandshake = 22
	from := bufio.NewReader(in)
	if first, err := from.Peek(1); err != nil || first[0] != tlsHandshake {
		if err == nil && p.passesTCP {
			p.stream(name, in, from, to)
		}
		return
	}
	out, err := net.Dial("tcp", to.String())
	if err != nil {
		return
	}
	go func() {
		io.Copy(out, from)
		out.Close()
	}()
	io.Copy(in, out)
}

func receive(conn *net.UDPConn, each func(packet []byte, from netip.AddrPort)) {
	buf := make([]byte, 1<<16)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			each(buf[:n], from)
		}
	}
}

func (p *proxy) listen(addr netip.AddrPort) *net.UDPConn {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	must(err)
	must(conn.SetReadBuffer(4 << 20))
	p.keep(conn)
	return conn
}

func (p *proxy) keep(socket io.Closer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		socket.Close()
	}
	p.sockets = append(p.sockets, socket)
}

func (p *proxy) setCut(from, to string, isCut bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cuts[fault{cut, from, to}] = isCut
}

func (p *proxy) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, s := range p.sockets {
		s.Close()
	}
}

//go:build linux

package main

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"net/netip"
	"net/url"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/verify/virtual"
)

const (
	loss, delay = 0.05, 100 * us
	syncTime    = 250 * us
	// A turn comes this late, so that inputs are sometimes batched.
	lateness = 30 * us
	// A real hello takes two packets, and so does its reply.
	helloBytes = 1500
)

// A process gives a node its turns.
type process struct {
	w           *world
	index       uint16
	certificate *x509.Certificate

	node    *node.Node // nil while it is down
	born    time.Duration
	turnDue time.Duration
	cpu     *cpu // nil unless it is a shard of an acceptor's link
}

func (w *world) addProcess(role pki.Role, name, query string) *process {
	uri := &url.URL{Scheme: "keelwright", Path: "/" + role.String() + "/" + name, RawQuery: query}
	p := &process{w: w, index: uint16(len(w.processes)), certificate: &x509.Certificate{URIs: []*url.URL{uri}, RawSubjectPublicKeyInfo: []byte(name)}}
	w.processes = append(w.processes, p)
	return p
}

func (p *process) address() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(p.index >> 8), byte(p.index)}), p.index)
}

func (p *process) transport() transport.Config {
	id, err := pki.IdentityOf(p.certificate)
	must(err)
	return transport.Config{Listen: id.Role == pki.RoleAcceptor, Handshaker: p, Rand: p.w.entropy}
}

func (p *process) attach(n *node.Node, m protocol.Machine) {
	p.node, p.born, p.turnDue = n, p.w.now, protocol.Never
	n.Attach(m)
}

func (p *process) begin(n *node.Node, m protocol.Machine) {
	p.attach(n, m)
	n.Follow(p.w.seeds, func(to config.Acceptor) func() {
		return n.Endpoint.Dial(p.w.members[to.Member()].address(), pki.AcceptorName(to.ID)).HangUp
	})
	p.turnIn(0)
}

func (p *process) clock() time.Duration { return p.w.now - p.born }

// later runs f unless the process dies first, and gives the node a turn.
func (p *process) later(d time.Duration, f func()) {
	life := p.node
	p.w.after(d, func() {
		if p.node == life {
			f()
			p.turnIn(0)
		}
	})
}

func (p *process) turnIn(d time.Duration) {
	due := p.w.now + min(d, time.Hour) + lateness
	if p.cpu != nil {
		due = max(due, p.cpu.freeAt)
	}
	if due < p.turnDue {
		p.turnDue = due
		p.w.events.Push(due, p.turn)
	}
}

func (p *process) turn() {
	if p.node == nil || p.turnDue != p.w.now {
		return
	}
	p.turnDue = protocol.Never
	switch {
	case p.cpu == nil:
		p.turnIn(p.step(p.emit))
	case p.w.now < p.cpu.freeAt: // the turn was asked for during the last, before its cost was known
		p.turnIn(0)
	default:
		p.turnIn(p.cpu.turn(p))
	}
}

// step returns how soon the next is due.
func (p *process) step(emit func(netip.AddrPort, []byte)) time.Duration {
	now := p.clock()
	return max(min(p.node.Step(now), p.node.Endpoint.Flush(now, emit))-now, 0)
}

func (p *process) emit(to netip.AddrPort, packet []byte) { p.emitIn(0, to, packet) }

func (p *process) emitIn(d time.Duration, to netip.AddrPort, packet []byte) {
	if int(p.index) >= p.w.acceptors || int(to.Port()) >= p.w.acceptors {
		p.w.tally.outerPackets++
	}
	if p.w.tally.packets++; p.w.rand.Float64() >= loss {
		receiver, copied := p.w.processes[to.Port()], transport.Packet{Addr: p.address(), Data: bytes.Clone(packet)}
		p.w.after(d+delay, func() { receiver.receive(copied) })
	}
}

func (p *process) receive(packet transport.Packet) {
	switch {
	case p.node == nil:
		return
	case p.cpu != nil:
		p = p.cpu.member.shardFor(packet.Addr.Port())
		p.cpu.enqueue(packet)
	default:
		p.node.Endpoint.Receive(p.clock(), packet.Addr, packet.Data)
	}
	p.turnIn(0)
}

// Dial and Accept implement [transport.Handshaker].
func (p *process) Dial(string) transport.Handshake { return p.handshake(true) }
func (p *process) Accept() transport.Handshake     { return p.handshake(false) }

func (p *process) handshake(dialer bool) *virtual.Handshake {
	hello := make([]byte, helloBytes)
	binary.BigEndian.PutUint16(hello, p.index)
	binary.BigEndian.PutUint64(hello[2:], p.w.rand.Uint64())
	sender := func(hello []byte) *x509.Certificate { return p.w.processes[binary.BigEndian.Uint16(hello)].certificate }
	return &virtual.Handshake{Dialer: dialer, Hello: hello, Sender: sender}
}

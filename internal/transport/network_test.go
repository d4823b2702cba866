package transport_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

const (
	ms = time.Millisecond
	us = time.Microsecond
	// loopback is about what a packet takes between two processes on one host.
	loopback = 50 * us
)

// A network joins two Endpoints in virtual time. Its behaviour depends only on
// its seed.
type network struct {
	now              time.Duration
	rand             *rand.Rand
	events           []event // by time
	dialer, listener *host
}

type event struct {
	at  time.Duration
	run func()
}

// A host is an Endpoint, its Handler and the link that it sends on.
type host struct {
	*transport.Endpoint
	net     *network
	config  transport.Config
	addr    netip.AddrPort
	other   *host
	link    *netfault.Link
	flushAt time.Duration

	paused  bool
	waiting [][]byte // packets that arrived while paused

	bytesPerSecond int // if set, a bottleneck with an endless queue
	busyUntil      time.Duration
	maxPayload     int // if set, larger packets vanish, as on a tunnel that drops fragments

	peer                              transport.Peer
	cert                              *x509.Certificate
	suspect                           bool
	connects, disconnects, suspicions int
	onConnect                         func(p transport.Peer)
	onMessage                         func(msg []byte)
	onPacket                          func(packet []byte) // sees what the host sends
}

func newNetwork(seed uint64, c netfault.Conditions) *network {
	n := &network{rand: rand.New(rand.NewPCG(seed, 0))}
	n.dialer = &host{net: n, addr: netip.MustParseAddrPort("10.0.0.1:1"), link: netfault.NewLink(c, seed, 1)}
	n.listener = &host{net: n, addr: netip.MustParseAddrPort("10.0.0.2:2"), link: netfault.NewLink(c, seed, 2)}
	n.dialer.other, n.listener.other = n.listener, n.dialer
	n.dialer.config = transport.Config{Handshaker: toyHandshaker{n.rand}}
	n.listener.config = transport.Config{Handshaker: toyHandshaker{n.rand}, Listen: true}
	n.boot()
	return n
}

// connected returns a network whose session is up.
func connected(t testing.TB, seed uint64, c netfault.Conditions) *network {
	n := newNetwork(seed, c)
	n.await(t, "a session", 5*time.Second, n.up)
	return n
}

func (n *network) boot()    { n.listener.boot(); n.dialer.boot() }
func (n *network) up() bool { return n.dialer.peer != 0 && n.listener.peer != 0 }

func (n *network) set(c netfault.Conditions) {
	n.dialer.link.Conditions, n.listener.link.Conditions = c, c
}

func (n *network) at(t time.Duration, run func()) {
	i := sort.Search(len(n.events), func(i int) bool { return n.events[i].at > t })
	n.events = slices.Insert(n.events, i, event{t, run})
}

// runUntil reports whether done came true within limit.
func (n *network) runUntil(limit time.Duration, done func() bool) bool {
	end := n.now + limit
	for !done() {
		next := min(n.dialer.flushAt, n.listener.flushAt)
		if len(n.events) > 0 {
			next = min(next, n.events[0].at)
		}
		if next > end {
			n.now = end
			return false
		}
		n.now = max(n.now, next)
		for len(n.events) > 0 && n.events[0].at <= n.now {
			e := n.events[0]
			n.events = n.events[1:]
			e.run()
		}
		n.dialer.flush()
		n.listener.flush()
	}
	return true
}

func (n *network) run(d time.Duration) { n.runUntil(d, func() bool { return false }) }

func (n *network) await(t testing.TB, what string, limit time.Duration, done func() bool) {
	t.Helper()
	if !n.runUntil(limit, done) {
		t.Fatalf("waited %v of virtual time for %s", limit, what)
	}
}

// poisson calls f at random, rate times a second, for a while.
func (n *network) poisson(rate float64, d time.Duration, f func()) {
	end := n.now + d
	var next func()
	next = func() {
		if t := n.now + time.Duration(n.rand.ExpFloat64()/rate*float64(time.Second)); t < end {
			n.at(t, func() { f(); next() })
		}
	}
	next()
}

// boot starts the host afresh, as after a crash.
func (h *host) boot() {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], h.net.rand.Uint64())
	h.config.Rand = rand.NewChaCha8(seed)
	h.Endpoint, h.peer, h.flushAt = transport.NewEndpoint(h.config, h), 0, h.net.now
	if !h.config.Listen {
		h.Dial(h.other.addr, listenerName)
	}
}

// crowd gives a listening host sixty more sessions, with itself.
func (h *host) crowd() {
	for range 30 {
		h.Dial(h.addr, listenerName)
	}
}

func (h *host) flush() {
	switch {
	case h.paused:
		h.flushAt = transport.Never
	case h.flushAt <= h.net.now:
		h.flushAt = h.Flush(h.net.now, h.emit)
	}
}

func (h *host) emit(to netip.AddrPort, packet []byte) {
	if len(packet) > transport.MaxPacket {
		panic("oversized packet")
	}
	packet = bytes.Clone(packet)
	if h.onPacket != nil {
		h.onPacket(packet)
	}
	if to == h.addr { // see crowd
		e := h.Endpoint
		h.net.at(h.net.now+loopback, func() {
			e.Receive(h.net.now, h.addr, packet)
			h.flushAt = h.net.now
		})
	}
	if to != h.other.addr || h.maxPayload > 0 && len(packet) > h.maxPayload {
		return
	}
	leaves := h.net.now
	if h.bytesPerSecond > 0 {
		h.busyUntil = max(h.busyUntil, leaves) + time.Duration(len(packet))*time.Second/time.Duration(h.bytesPerSecond)
		leaves = h.busyUntil
	}
	for _, delay := range h.link.FateAt(h.net.now, nil) {
		h.net.at(leaves+loopback+delay, func() { h.other.receive(packet) })
	}
}

func (h *host) receive(packet []byte) {
	if h.paused {
		h.waiting = append(h.waiting, packet)
		return
	}
	h.Receive(h.net.now, h.other.addr, packet)
	h.flushAt = h.net.now
}

func (h *host) resume() {
	h.paused, h.flushAt = false, h.net.now
	for _, packet := range h.waiting {
		h.receive(packet)
	}
	h.waiting = nil
}

func (h *host) send(msg []byte)     { h.Send(h.peer, msg); h.flushAt = h.net.now }
func (h *host) sendBulk(msg []byte) { h.SendBulk(h.peer, msg); h.flushAt = h.net.now }

func (h *host) Connected(_ time.Duration, p transport.Peer, cert *x509.Certificate) {
	h.peer, h.cert, h.suspect = p, cert, false
	if h.connects++; h.onConnect != nil {
		h.onConnect(p)
	}
}

func (h *host) Disconnected(_ time.Duration, p transport.Peer) {
	if h.disconnects++; p == h.peer {
		h.peer = 0
	}
}

func (h *host) Suspected(_ time.Duration, p transport.Peer, suspect bool) {
	if p == h.peer {
		h.suspect = suspect
	}
	if suspect {
		h.suspicions++
	}
}

func (h *host) Message(_ time.Duration, _ transport.Peer, msg []byte) {
	if h.onMessage != nil {
		h.onMessage(msg)
	}
}

// A toyHandshaker agrees on the hash of two nonces sent in the clear.
type toyHandshaker struct{ rand *rand.Rand }

type toyHandshake struct {
	dialer bool
	nonce  []byte
	keys   *transport.Keys
}

func (t toyHandshaker) Dial(string) transport.Handshake { return t.begin(true) }
func (t toyHandshaker) Accept() transport.Handshake     { return t.begin(false) }

func (t toyHandshaker) begin(dialer bool) transport.Handshake {
	return &toyHandshake{dialer: dialer, nonce: binary.BigEndian.AppendUint64(nil, t.rand.Uint64())}
}

func (h *toyHandshake) Close() {}

func (h *toyHandshake) Step(flight []byte) ([]byte, *transport.Keys, error) {
	switch {
	case h.dialer && flight == nil:
		return h.nonce, nil, nil
	case h.dialer:
		return nil, &transport.Keys{Secret: sha256.Sum256(slices.Concat(h.nonce, flight))}, nil
	case h.keys == nil:
		h.keys = &transport.Keys{Secret: sha256.Sum256(slices.Concat(flight, h.nonce))}
		return h.nonce, nil, nil
	}
	return nil, h.keys, nil
}

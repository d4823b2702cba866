package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// Where UDP does not pass, the same packets travel over TCP. This file chooses between the two, and stream.go
// keeps the connections. journal/tcp.md has the designs that lost.
//
// A dialer whose knocks go unanswered knocks over TCP too. It takes a cookie that comes by UDP at once, and one
// that comes by TCP only after several knocks were answered that way alone. So an outage, after which both work
// again, moves nobody to TCP. A session stays on the protocol of its handshake. One on TCP outlives its connections,
// and its dialer keeps knocking over UDP, to replace it when that works.

// tcpZone marks the address of a connection's far end. A zone says by which link an address is reached.
const tcpZone = "tcp"

// OverTCP reports whether a [Packet]'s address is that of a TCP connection.
func OverTCP(addr netip.AddrPort) bool { return addr.Addr().Zone() == tcpZone }

func tcpAddr(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(addr.Addr().As16()).WithZone(tcpZone), addr.Port())
}

// Plain returns a [Packet]'s address without the mark of TCP.
func Plain(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().WithZone("").Unmap(), addr.Port())
}

// OverTCP reports whether p's session is open, and on TCP.
func (e *Endpoint) OverTCP(p Peer) bool {
	s := e.byPeer.Get(p)
	return s != nil && OverTCP(s.addr)
}

// fallback is what a dial has learned of the two ways to its listener.
type fallback struct {
	tcpLead    int           // knocks that only TCP has answered, since the last session on UDP
	tcpKnocked bool          // and the last is yet to be answered
	tcpKnockAt time.Duration // when to try again, while TCP has answered none
	fullKnocks bool          // UDP may carry only small packets, so it must answer a large one
	wasOnTCP   bool          // the last session
	warned     bool          // of silence, since then
}

var knockPadding [MaxPacket - headerSize - cookieSize]byte

// served reports whether the dial has a session that it can keep, so that nobody waits for an attempt.
func (d *dial) served() bool { return d.session != nil && !d.renewing }

func (d *dial) knock(now time.Duration) {
	x, padding := d.attempt, 0
	if d.fullKnocks && d.e.streams != nil {
		padding = len(knockPadding)
	}
	for _, addr := range d.addrs {
		d.e.sendControl(addr, kindKnock, x.id, x.cookie[:], knockPadding[:padding])
	}
	if d.e.streams == nil || d.served() {
		return
	}
	alone := tcpAfter
	if d.crowded {
		alone = crowdedTCPAfter
	}
	if d.tcpLead > 0 || now >= max(x.began+alone, x.turnAt+alone, d.tcpKnockAt) {
		d.tcpKnocked, d.tcpKnockAt = true, now+slowKnockGap
		for _, addr := range d.addrs {
			d.e.sendControl(tcpAddr(addr), kindKnock, x.id, x.cookie[:])
		}
	}
	if now-max(x.began, d.retryAt) >= warnAfter && !d.warned && d.session == nil {
		d.warned = true
		d.warn(fmt.Errorf("nothing answers over UDP, or over TCP (%w); check that it is running, and that its port is open to this machine", d.e.streams.failure(tcpAddr(d.addr))))
	}
}

func (d *dial) warn(err error) {
	d.e.cfg.Logger.Warn("cannot connect; still trying", "name", d.serverName, "address", d.addr, "error", err)
}

// takesCookie reports whether the handshake should go the way that a cookie came.
func (d *dial) takesCookie(now time.Duration, from netip.AddrPort) bool {
	if !OverTCP(from) { // a dialer that lingers goes on knocking, and must not count those knocks for TCP
		d.attempt.addr, d.tcpLead, d.tcpKnocked, d.tcpKnockAt = d.addr, 0, false, now+slowKnockGap
		return true
	}
	if d.tcpKnocked { // a listener that was paused answers many knocks at once
		d.tcpKnocked, d.tcpLead = false, d.tcpLead+1
	}
	if d.tcpLead < tcpLeadNeeded {
		return false
	}
	d.attempt.addr = tcpAddr(d.addr)
	return true
}

// noteSession takes the address of a new session.
func (d *dial) noteSession(addr netip.AddrPort) {
	overTCP := OverTCP(addr)
	if overTCP && !d.wasOnTCP {
		d.e.cfg.Logger.Warn("connected over TCP, since nothing answers over UDP; lost packets will take longer to recover", "name", d.serverName, "address", d.addr)
	} else if !overTCP && d.wasOnTCP {
		d.e.cfg.Logger.Info("connected over UDP again", "name", d.serverName, "address", d.addr)
	}
	if d.fallback = (fallback{}); overTCP {
		d.fallback = fallback{tcpLead: tcpLeadNeeded, fullKnocks: true, wasOnTCP: true}
	}
}

// follow moves a listener's session to the connection that has brought its newest authentic packet.
func (s *session) follow(to netip.AddrPort) {
	if OverTCP(s.addr) && OverTCP(to) && s.dial == nil {
		s.vouch(false)
		s.addr = to
		s.vouch(true)
	}
}

// vouch says whether a session uses its connection, which only then is kept for long.
func (s *session) vouch(uses bool) {
	if OverTCP(s.addr) && s.dial == nil {
		s.e.streams.vouch(s.addr, s.id, s.e.shard, uses)
	}
}

// reconnect has the sessions whose connection was cut send something, for the listener cannot reach them until they do.
func (e *Endpoint) reconnect(addr netip.AddrPort) {
	for _, d := range e.dials {
		if s := d.session; s != nil && s.addr == addr && s.over == nil {
			s.ping()
			e.touch(s)
		}
	}
}

var errNoAnswer = errors.New("no answer")

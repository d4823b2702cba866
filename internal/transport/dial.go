package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

var (
	errHandshakeReset   = errors.New("the listener refused our certificate, or restarted")
	errHandshakeTimeout = fmt.Errorf("the listener answered a small packet, but the handshake timed out; check that the network carries UDP payloads of %d bytes", MaxPacket)
	errNoKeys           = errors.New("the handshake needs more than three flights")
)

// A dial keeps one session to one listener. It is connected, or has an attempt
// under way, or waits to begin one. While it renews its session it does two of those at once.
type dial struct {
	e    *Endpoint
	addr netip.AddrPort // the one that last answered
	addresses
	serverName string

	session    *session // nil unless connected
	attempt    *exchange
	keys       *Keys // the attempt's, until the listener confirms it
	retryAt    time.Duration
	failures   int     // since the last session
	urgent     bool    // locks may be waiting for it: it has had a session, or was hurried
	mayLinger  bool    // it has had a session, and has not been hurried since; see linger.go
	renewing   bool    // the session is to be replaced
	crowded    bool    // the last session ended with the listener short of CPU, on a link that lost little; see crowd.go
	hadSession bool    // or else only being told to wait can show that it is in a crowd
	refusal    refusal // that ended the last session, if any
	failure    error   // of the last handshake
	fallback
}

// A Call is a dial, as its owner holds it. The zero Call is one that has been hung up.
type Call struct{ d *dial }

// Connected reports whether the call has a session now.
func (c Call) Connected() bool { return c.d != nil && c.d.session != nil }

// HangUp ends the call's session, and dials no more.
func (c Call) HangUp() {
	d := c.d
	if d == nil {
		return
	}
	if d.abandon(); d.session != nil {
		d.e.end(d.session, errClosed)
	}
	d.e.dials = slices.DeleteFunc(slices.Clone(d.e.dials), func(other *dial) bool { return other == d })
}

// Hurry has the dials to a listener repeat at their usual pace, however many others are silent.
func (e *Endpoint) Hurry(name string) {
	for _, d := range e.dials {
		if d.serverName == name {
			d.urgent, d.mayLinger = true, false
		}
	}
}

// Renew replaces a session that this end dialled. The old one carries on until the new one has begun.
func (e *Endpoint) Renew(p Peer) {
	if s := e.byPeer.Get(p); s != nil && s.dial != nil {
		s.dial.renewing, s.dial.urgent = true, true
	}
}

// answered reports whether an attempt is under way that the listener has given a cookie.
func (d *dial) answered() bool { return d.attempt != nil && d.attempt.expects != kindCookie }

func (d *dial) tick(now, leastGap time.Duration) (next time.Duration) {
	if d.answered() && now-d.attempt.steppedAt >= handshakeTimeout {
		d.fullKnocks = true
		d.fail(now, errHandshakeTimeout)
	}
	if d.served() && !OverTCP(d.session.addr) {
		return Never
	}
	if d.attempt == nil {
		if now < d.retryAt {
			return d.retryAt
		}
		id := sessionID(binary.BigEndian.Uint64(d.e.random(8)) | 1)
		d.attempt = &exchange{id: id, addr: d.addr, cookie: cookie{byte(d.e.rank())}, began: now, expects: kindCookie}
		d.send(now)
	}
	if now >= d.resendAt(leastGap) {
		d.send(now)
	}
	return d.resendAt(leastGap)
}

func (d *dial) hasWork() bool { return d.attempt != nil || !d.served() || OverTCP(d.session.addr) }

func (d *dial) resendAt(leastGap time.Duration) time.Duration {
	x := d.attempt
	if d.served() && !d.answered() {
		return (x.sentAt + slowKnockGap).Truncate(keepalive / 2) // to share a keepalive's wake-up
	}
	if x.sentAt < x.turnAt && !d.answered() && d.mayLinger && d.e.crowdedAndServed() {
		return x.turnAt // it lingers, and any cookie before then would go unused
	}
	if d.crowded {
		leastGap = max(leastGap, crowdedFlightGap)
	}
	return max(x.calledAt, x.sentAt+max(leastGap, min(minFlightGap+(x.sentAt-x.began)/16, maxFlightGap)))
}

// send sends whatever asks for the packet that the attempt expects.
func (d *dial) send(now time.Duration) {
	x := d.attempt
	x.sentAt = now
	switch x.expects {
	case kindCookie:
		d.knock(now)
	case kindReply:
		x.sendFlight(d.e, now, kindHello)
	case kindData:
		x.sendFlight(d.e, now, kindFinish)
	}
}

func (d *dial) receive(now time.Duration, from netip.AddrPort, k kind, body, packet []byte) bool {
	x := d.attempt
	switch {
	case k == kindReset:
		d.fail(now, errHandshakeReset)
	case k == kindWait:
		told := x.wait(now, body)
		d.crowded = d.crowded || told && !d.hadSession && !d.e.cfg.Listen
		return told
	case k != x.expects || len(body) < cookieSize:
		return false
	case k == kindCookie && d.chooses(now, Plain(from)) && d.takesCookie(now, from) && !d.lingers(now):
		x.cookie, x.began = cookie(body), now
		x.handshake = d.e.cfg.Handshaker.Dial(d.serverName)
		d.step(now, nil, kindReply)
	case k == kindReply:
		x.calledAt = 0
		if flight, complete := x.collect(body[cookieSize:]); complete {
			d.step(now, flight, kindData)
		}
	case k == kindData:
		return d.confirm(now, packet)
	}
	return true
}

func (d *dial) step(now time.Duration, flight []byte, then kind) {
	d.attempt.step(d.e, now, flight, func(now time.Duration, keys *Keys, err error) {
		if err == nil && then == kindData && keys == nil {
			err = errNoKeys
		}
		if err != nil {
			d.fail(now, err)
			return
		}
		d.keys, d.attempt.expects = keys, then
		d.send(now)
	})
}

// confirm begins the session if packet is authentic, for then the listener has
// accepted our certificate.
func (d *dial) confirm(now time.Duration, packet []byte) bool {
	id, addr, began, keys := d.attempt.id, d.attempt.addr, d.attempt.began, d.keys
	trial := opener{keyring: keyring{secret: keys.Secret, to: id}}
	if _, _, ok := trial.open(d.e.frameIn[:0], packet); !ok {
		return false
	}
	d.abandon()
	d.noteSession(addr)
	d.mayLinger, d.crowded, d.shunned = false, false, nil
	s, old := newSession(d.e, now, id, addr, keys), d.session
	s.dial, s.began, d.session, d.failures, d.renewing = d, began, s, 0, false
	if d.e.establish(now, s, keys.Peer); old != nil {
		d.e.end(old, errClosed)
	}
	return s.over != nil || d.e.receiveData(now, s, addr, packet)
}

func (d *dial) fail(now time.Duration, err error) {
	d.e.stats.HandshakeFailures++
	d.shun()
	if d.abandon(); d.served() {
		d.retryAt = now + handshakeTimeout
		return
	}
	if d.failures == 0 {
		d.warn(err)
	}
	d.retryAt = now + min(minRedialGap<<min(d.failures, 8), maxRedialGap)
	d.failures, d.failure = d.failures+1, err
}

func (d *dial) sessionEnded(now time.Duration) {
	d.urgent, d.mayLinger, d.retryAt = true, true, now+minRedialGap
	if own, refused := d.session.over.(refusal); refused { // which the owner has logged
		d.refusal, d.retryAt = own, now+refusedGap
	} else {
		d.noteRefusal(now, d.session.refusal)
	}
	d.fullKnocks = d.fullKnocks || d.session.mayHaveBeenBlocked()
	// The next handshake then repeats itself slowly: a listener can tell nobody to wait until it has read their repeats.
	d.crowded, d.hadSession, d.session = d.session.inCrowd(), true, nil
}

func (d *dial) abandon() {
	if d.attempt != nil {
		d.attempt.close()
	}
	d.attempt, d.keys = nil, nil
}

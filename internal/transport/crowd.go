package transport

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// After a restart, thousands of dialers come at once, and their handshakes take seconds of CPU in all. If they repeated
// themselves meanwhile, the listener would have time for nothing but reading that. So it works on a few hundred, tells each
// of the rest when to come back, and never throws away work that is about to bear fruit.
// journal/thousands-of-processes.md has the measurements.

// A rank is a dialer's own word on how much depends on its session. One that lies gains only the places that any
// dialer could always take. The listener keeps no state for a knock, so the cookie carries the rank on to the hello.
type rank uint8

const (
	rankUsual    rank = iota
	rankYielding      // see [Endpoint.Yields]
	rankListener      // every other dialer may be waiting for the listeners to find each other
	rankIdle          // see [Endpoint.Idle]. An earlier release takes it for the usual
)

func (c cookie) rank() rank { return rank(c[0]) }

func (e *Endpoint) rank() rank {
	switch {
	case e.listener != nil:
		return rankListener
	case e.Yields && !e.Awaits:
		return rankYielding
	case e.Idle:
		return rankIdle
	}
	return rankUsual
}

// places is how many handshakes may be pending once a dialer of this rank has been added.
func (r rank) places() int {
	switch r {
	case rankYielding:
		return maxPending / 4
	case rankIdle:
		return maxPending / 3
	case rankListener:
		return maxPending + maxPendingPerHost
	}
	return maxPending
}

// HandshakeThreads is how many steps of handshakes run at once, in a process that may run so many threads. Anybody can
// make a listener work on those, so they leave half for the sessions that it has.
func HandshakeThreads(threads int) int { return max(1, threads/2) }

// makeRoom takes a place, if none is free, from a dialer that has stopped repeating itself, or from a host that has
// at least twice as many as this one would. Neither dead processes nor a few hosts can thus shut the others out.
func (l *listener) makeRoom(now time.Duration, host netip.Addr, r rank) bool {
	hostIsFull := l.perHost[host] >= l.e.port.share(maxPendingPerHost)
	if !hostIsFull && len(l.byID) < l.e.port.share(r.places()) {
		return true
	}
	enough := 2 * (l.perHost[host] + 1)
	for element := l.pending.Front(); element != nil; element = element.Next() {
		switch x := element.Value.(*exchange); {
		case x.expects == 0: // its step is queued or running, and would keep its memory anyway
		case x.expects == kindFinish && now-x.steppedAt < finishWait: // it is half paid for
		case hostIsFull && x.addr.Addr() != host:
		case now-x.heardAt >= abandonedAfter, !hostIsFull && l.perHost[x.addr.Addr()] >= enough:
			// Only its rank may have kept the newcomer out, and then no live dialer need give way.
			if now-x.heardAt >= abandonedAfter || len(l.byID) >= l.e.port.share(maxPending) {
				l.e.stats.HandshakesShed++
				l.forget(x)
			}
			return true
		}
	}
	return false
}

func isFirstPiece(piece []byte) bool { return len(piece) > 0 && piece[0] == 0 }

// putOff tells a dialer to come back just after the last one that was told so, but soon.
func (l *listener) putOff(now time.Duration, to netip.AddrPort, id sessionID, c cookie) {
	l.calledUntil = min(max(l.calledUntil, now+minFlightGap)+recallGap, now+maxRecallWait)
	l.e.sendControl(to, kindWait, id, c[:], binary.BigEndian.AppendUint16(nil, uint16((l.calledUntil-now).Milliseconds())))
}

// wait takes the listener's word on when to repeat a hello. The handshake has yet to begin there, so it does not time out.
func (x *exchange) wait(now time.Duration, body []byte) bool {
	if x.expects != kindReply || x.pieces != nil || len(body) < cookieSize+2 || cookie(body) != x.cookie {
		return false
	}
	x.calledAt = now + min(time.Duration(binary.BigEndian.Uint16(body[cookieSize:]))*time.Millisecond, maxRecallWait)
	x.steppedAt = now
	return true
}

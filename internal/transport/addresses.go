package transport

import (
	"net/netip"
	"slices"
	"time"
)

// addresses are those at which a listener may be, as when its name has several. A dial knocks at all of them, and
// shakes hands only with the first to answer, so it never has two sessions.
type addresses struct {
	addrs   []netip.AddrPort
	shunned []netip.AddrPort // a handshake has failed there, so they may be another listener's
}

// chooses takes the source of a cookie, and reports whether to go on with that.
func (d *dial) chooses(now time.Duration, from netip.AddrPort) bool {
	if slices.Contains(d.shunned, from) && now-d.attempt.began < shunnedFor {
		return false
	}
	if slices.Contains(d.addrs, from) { // a machine may answer from another address than was asked
		d.addr = from
	}
	return true
}

// shun follows a failed handshake, and gives the other addresses their turn.
func (d *dial) shun() {
	if !slices.Contains(d.shunned, d.addr) {
		d.shunned = append(d.shunned, d.addr)
	}
	if len(d.shunned) >= len(d.addrs) {
		d.shunned = nil
	}
	d.addr = d.addrs[(slices.Index(d.addrs, d.addr)+1)%len(d.addrs)]
}

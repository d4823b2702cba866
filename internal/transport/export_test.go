package transport

import "time"

// Backlog returns the bytes queued for p that it has not yet acknowledged.
func (e *Endpoint) Backlog(p Peer) int {
	if s := e.byPeer.Get(p); s != nil {
		return s.backlog()
	}
	return 0
}

// Handshakes returns how many the listener has under way.
func (e *Endpoint) Handshakes() int { return len(e.listener.byID) }

// Coalesce sets the interval for coalescing. It holds for as long as the given time.
func (e *Endpoint) Coalesce(interval, until time.Duration) {
	e.coalescer = coalescer{interval: interval, announced: true, windowEnd: until}
}

// Swamp is Coalesce at the longest interval, for a listener whose peer p is a service.
func (e *Endpoint) Swamp(p Peer, until time.Duration) {
	e.Coalesce(maxSwampedHold, until)
	e.coalescer.swamped = true
	e.Charge(p, &Account{Party: new(Party)})
	e.MakeThrifty(p)
}

// SayCrowded has the Endpoint tell its peers that its machine is short of CPU.
func (e *Endpoint) SayCrowded() { e.shortOfCPU = true }

const MaxUnproven, TCPLeadNeeded = maxUnproven, tcpLeadNeeded

// Unproven returns how many connections no session uses.
func (l *Loop) Unproven() (n int) {
	ss := l.endpoint.streams
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.byAddr {
		if len(s.sessions) == 0 {
			n++
		}
	}
	return n
}

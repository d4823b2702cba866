package transport

import "time"

// Backlog returns the bytes queued for p that it has not yet acknowledged.
func (e *Endpoint) Backlog(p Peer) int {
	if s := e.byPeer[p]; s != nil {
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

// SayCrowded has the Endpoint tell its peers that its machine is short of CPU.
func (e *Endpoint) SayCrowded() { e.shortOfCPU = true }

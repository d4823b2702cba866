package transport

import "time"

// Backlog returns the bytes queued for p that it has not yet acknowledged.
func (e *Endpoint) Backlog(p Peer) int {
	if s := e.byPeer[p]; s != nil {
		return s.backlog()
	}
	return 0
}

// Gather sets the interval for gathering. It holds for as long as the given time.
func (e *Endpoint) Gather(interval, until time.Duration) {
	e.gatherer = gatherer{interval: interval, announced: true, windowEnd: until}
}

// SayCrowded has the Endpoint tell its peers that its machine is short of CPU.
func (e *Endpoint) SayCrowded() { e.crowded = true }

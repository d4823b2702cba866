package transport

import "time"

// Backlog returns the bytes queued for p that it has not yet acknowledged.
func (e *Endpoint) Backlog(p Peer) int {
	if s := e.byPeer[p]; s != nil {
		return s.backlog()
	}
	return 0
}

// Queueing is what a moderator goes by.
func (e *Endpoint) Queueing() time.Duration { return e.queueing() }

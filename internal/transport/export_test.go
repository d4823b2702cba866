package transport

// Backlog returns the bytes queued for p that it has not yet acknowledged.
func (e *Endpoint) Backlog(p Peer) int {
	if s := e.byPeer[p]; s != nil {
		return s.backlog()
	}
	return 0
}

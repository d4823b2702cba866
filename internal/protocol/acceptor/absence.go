// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// absence tells an operator why a service gets no work from us, or is empty if it does.
func (ps *peers) absence(svc *service) string {
	s := svc.newest
	if n := len(svc.sessions); n > 0 {
		s = svc.sessions[n-1]
	}
	switch {
	case svc.serving(ps.now):
		return ""
	case s == nil:
		return "it has not connected since the acceptor started: it is not running, or its packets do not arrive"
	case ps.sessions[s.peer] != s && !s.leaving && (s.post.Lacks != 0 || s.claim != protocol.Claim{} && s.post.Own.State != protocol.Serving):
		return fmt.Sprintf("its store was refused, or it stopped before that was accepted, %v ago: its log says which, and what to do",
			(ps.now - max(svc.detachedAt, s.connectedAt)).Round(time.Second))
	case ps.sessions[s.peer] != s:
		return fmt.Sprintf("it has been away for %v", (ps.now - max(svc.detachedAt, s.connectedAt)).Round(time.Second))
	case s.suspect:
		return fmt.Sprintf("it has not answered for %v", (ps.now - s.suspectSince).Round(time.Second))
	case s.leaving:
		return "it is shutting down"
	case s.post.Unnamed:
		return "its store is new or restored, and waits for more acceptors to save its name"
	}
	return "it is connected, but its store has not been accepted: see its log"
}

package scope

import "github.com/keelwright/keelwright/internal/protocol"

// A caller usually turns a service's "no" into an error of its own, which says nothing of its cause. So the scope
// remembers the last such answer until it makes another call, and operators are told of that in place of a fault.

// NoteTurnedDown follows a joined call that was declined, or answered with a status such as 404.
func (s *Scope) NoteTurnedDown(why *protocol.Why) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turnedDown = why
}

// TurnedDown returns that answer, or nil if there was none or the function has gone on since.
func (s *Scope) TurnedDown() *protocol.Why {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.turnedDown
}

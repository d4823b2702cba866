package scope

import (
	"fmt"
	"sync"

	"github.com/keelwright/keelwright/internal/api"
)

// An enlistment is a call that a scope makes of a service in its own process, and keeps open until it ends.
type enlistment struct {
	once sync.Once
	call Callee
	err  error
	done func(api.Receipts, error)
}

var errScopeEnded = fmt.Errorf("%w: the function or handler that was given this context has returned", api.ErrInvalid)

// Enlist returns the scope's call of a service in its own process, which join makes the first time.
func (s *Scope) Enlist(service any, name string, join func() (Callee, error)) (Callee, error) {
	e := s.enlistment(service)
	if e == nil {
		return nil, errScopeEnded
	}
	e.once.Do(func() {
		e.err = s.checkPause(name)
		if e.err != nil {
			return
		}
		e.done = s.openCall(false) // it lasts as long as its caller, so its time is the caller's own
		e.call, e.err = join()
		if e.err != nil {
			e.done(nil, e.err)
		}
	})
	return e.call, e.err
}

func (s *Scope) enlistment(service any) *enlistment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dismissed {
		return nil
	}
	if s.enlisted == nil {
		s.enlisted = map[any]*enlistment{}
	}
	if s.enlisted[service] == nil {
		s.enlisted[service] = new(enlistment)
	}
	return s.enlisted[service]
}

// Dismiss ends the enlisted calls, and collects their receipts.
func (s *Scope) Dismiss() {
	s.mu.Lock()
	enlisted := s.enlisted
	s.enlisted, s.dismissed = nil, true
	s.mu.Unlock()
	for _, e := range enlisted {
		e.once.Do(func() { e.err = errScopeEnded }) // or else waits for the Join
		if e.err == nil && e.call != nil {
			receipts, _ := e.call.End(nil) // they carry any error
			e.done(receipts, nil)
		}
	}
}

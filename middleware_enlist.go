package keelwright

import (
	"context"
	"fmt"
	"sync"
)

// An enlistment is a call that a scope makes of a service in its own process, and keeps open until it ends.
type enlistment struct {
	once sync.Once
	call *Call
	err  error
	done func(Receipts, error)
}

var errScopeEnded = fmt.Errorf("%w: the function or handler that was given this context has returned", ErrInvalid)

// Enlist is for a database driver. It returns the call by which this service takes part in the context's
// transaction, and that call's context, which ends when nothing more may be added to the work.
//
// In a handler of this service, that is the handler's own call. Anywhere else, as when the function of
// [Client.Run] uses its own database, the first Enlist joins under the first name in the service's
// credential. That call ends when the function or handler returns, and the caller must not end it.
func (s *Service) Enlist(ctx context.Context) (context.Context, *Call, error) {
	scope := From(ctx)
	switch {
	case scope == nil:
		return nil, nil, fmt.Errorf("%w: the context is not in a transaction", ErrInvalid)
	case scope.call != nil && scope.call.host == s.host && scope.call.ctx == nil:
		return nil, nil, fmt.Errorf("%w: a store's own handler must use the transaction that it is given", ErrInvalid)
	case scope.call != nil && scope.call.host == s.host:
		return scope.call.ctx, scope.call, nil
	case s.host.IsShard():
		scope.fail(errEnlistedShard) // or a function that ignores the error would commit without its write
		return nil, nil, errEnlistedShard
	}
	e := scope.enlistment(s)
	if e == nil {
		return nil, nil, errScopeEnded
	}
	e.once.Do(func() {
		if e.err = scope.checkPause(s.host.Services[0]); e.err != nil {
			return
		}
		e.done = scope.openCall(false) // it lasts as long as its caller, so its time is the caller's own
		// The call outlasts the statement that happens to be the first.
		if _, e.call, e.err = s.Join(context.WithoutCancel(ctx), s.host.Services[0], scope.Info(), 0); e.err != nil {
			e.done(nil, e.err)
		}
	})
	if e.err != nil {
		return nil, nil, e.err
	}
	return e.call.ctx, e.call, nil
}

var errEnlistedShard = fmt.Errorf("%w: this database is one shard of its service, and may not own the rows: reach the service by a step or a joined call, with By", ErrInvalid)

func (s *Scope) enlistment(service *Service) *enlistment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dismissed {
		return nil
	}
	if s.enlisted == nil {
		s.enlisted = map[*Service]*enlistment{}
	}
	if s.enlisted[service] == nil {
		s.enlisted[service] = new(enlistment)
	}
	return s.enlisted[service]
}

// dismiss ends the enlisted calls, and collects their receipts.
func (s *Scope) dismiss() {
	s.mu.Lock()
	enlisted := s.enlisted
	s.enlisted, s.dismissed = nil, true
	s.mu.Unlock()
	for _, e := range enlisted {
		e.once.Do(func() { e.err = errScopeEnded }) // or else waits for the Join
		if e.call != nil {
			receipts, _ := e.call.End(nil) // they carry any error
			e.done(receipts, nil)
		}
	}
}

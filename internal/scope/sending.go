package scope

import (
	"context"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A sentCall is a call over HTTP or gRPC that has yet to be answered. Once it is given up it is stray, and its try is
// the last. So while another try is in prospect, such a call is given until the end of the lease.
type sentCall struct {
	service string
	hurry   func()
	ended   chan struct{}
}

// Sending notes that a call which has its ticket is about to leave the process. It returns the context in which to
// send it, and what to call once the scope has been told its end. The scope calls hurry if it wants the call's end,
// and its code is no longer waiting for that.
func (s *Scope) Sending(ctx context.Context, service string, hurry func()) (_ context.Context, ended func()) {
	call := &sentCall{service, hurry, make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending = append(s.sending, call)
	patient, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	if s.closed { // since the ticket was signed
		cancel(errScopeEnded)
	}
	stop := func() {}
	if deadline, ok := ctx.Deadline(); ok {
		patient, stop = context.WithDeadline(patient, deadline)
	}
	unhook := context.AfterFunc(ctx, func() { // an errgroup cancels the other calls when one loses a lock conflict
		if _, timed := ctx.Deadline(); !timed || ctx.Err() != context.DeadlineExceeded {
			s.outwait(patient, call, func() {})
			cancel(context.Cause(ctx))
		}
	})
	return patient, func() {
		s.mu.Lock()
		s.sending = slices.DeleteFunc(s.sending, func(other *sentCall) bool { return other == call })
		s.mu.Unlock()
		close(call.ended)
		unhook()
		stop()
		cancel(nil)
	}
}

// outwait waits for a call to end, if the try has failed in a way that another may not.
func (s *Scope) outwait(ctx context.Context, call *sentCall, first func()) {
	s.mu.Lock()
	why, leaseEnd := s.tally.Failure, s.firstAt.Add(api.Lease)
	passing := s.tally.Conflict || why != nil && !slices.Contains([]protocol.Cause{protocol.Failed, protocol.Declined, protocol.Invalid}, why.Cause)
	s.mu.Unlock()
	if !passing {
		return
	}
	first()
	select {
	case <-call.ended:
	case <-ctx.Done():
	case <-time.After(time.Until(leaseEnd)):
	}
}

// settle notes the calls that the scope's code has left unanswered. No more can be sent.
func (s *Scope) settle(ctx context.Context) {
	s.mu.Lock()
	open := slices.Clone(s.sending)
	s.mu.Unlock()
	for _, call := range open {
		s.outwait(ctx, call, call.hurry)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calling > 0 && len(s.sending) > 0 {
		s.tally.NoteStray(steps.Stray{Service: s.sending[0].service})
	}
}

package keelwright

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/sdk"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// failedTry returns the error of a try that has not been submitted, given that of its function.
func failedTry(err error, tally steps.Tally) error {
	switch stray := tally.Stray; {
	case stray.Answered:
		return api.NewEscapedError(stray, tally.Failure.Reason)
	case stray.Service != "":
		aborted, ok := abortedBy(err, tally.Failure).(*AbortedError)
		if !ok { // ErrInvalid would say that nothing happened
			aborted = &AbortedError{Cause: CauseFailed, Service: tally.Failure.Service, Reason: tally.Failure.Reason}
		}
		aborted.Unanswered = stray.Service
		return aborted
	}
	return abortedBy(err, tally.Failure)
}

// strayed reports whether a try's error is that of a [steps.Stray] call.
func strayed(err error) bool {
	aborted, ok := err.(*AbortedError)
	return ok && aborted.Unanswered != "" || !ok && errors.Is(err, ErrEscaped)
}

// escapes are the errors that keyed calls have been given in an [UnknownError]. Their callers will try again with
// the same key, and that must not send the escaped call again.
type escapes struct{ byKey sync.Map }

// escapeMemory is how long such a repeat is expected.
const escapeMemory = 10 * time.Minute

// nameOfKey is the same before and after the key's shard has been found.
func (p *plan) nameOfKey() [2]string { return [2]string{shard.Service(p.keyService), p.key} }

func (e *escapes) keep(p *plan, escaped *EscapedError) {
	key, own := p.nameOfKey(), new(*escaped)
	e.byKey.Store(key, own)
	time.AfterFunc(escapeMemory, func() { e.byKey.CompareAndDelete(key, own) })
}

func (e *escapes) take(p *plan) error {
	if !p.keyed || p.f == nil {
		return nil
	}
	kept, _ := e.byKey.LoadAndDelete(p.nameOfKey())
	err, _ := kept.(error)
	return err
}

// firstTryAfterEscape returns the error by itself only if the key is free.
// If the call succeeded, and so has done the work twice, it returns an earlier commit only to a caller that has been told.
func (c *Client) firstTryAfterEscape(ctx context.Context, p *plan, escaped *EscapedError, told bool) (commit, error) {
	done, err := c.firstTry(ctx, p, escaped)
	if err == nil && (told || !api.EscapeSucceeded(escaped)) {
		return done, nil
	} else if err != nil && !errors.Is(err, ErrUnknown) {
		return commit{}, escaped
	}
	c.escapes.keep(p, escaped)
	return commit{}, &UnknownError{Err: escaped}
}

// A sending is a call over HTTP or gRPC that has yet to be answered. Once it is given up it is stray, and its try is
// the last. So while another try is in prospect, such a call is given until the end of the lease.
type sending struct {
	service string
	hurry   func()
	ended   chan struct{}
}

func init() {
	sdk.Sending = func(ctx context.Context, scope any, service string, hurry func()) (context.Context, func()) {
		return scope.(*Scope).send(ctx, &sending{service, hurry, make(chan struct{})})
	}
}

func (s *Scope) send(ctx context.Context, call *sending) (_ context.Context, ended func()) {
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
		s.sending = slices.DeleteFunc(s.sending, func(other *sending) bool { return other == call })
		s.mu.Unlock()
		close(call.ended)
		unhook()
		stop()
		cancel(nil)
	}
}

// outwait waits for a call to end, if the try has failed in a way that another may not.
func (s *Scope) outwait(ctx context.Context, call *sending, first func()) {
	s.mu.Lock()
	why, leaseEnd := s.tally.Failure, s.firstAt.Add(Lease)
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

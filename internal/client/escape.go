package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// failedTry returns the error of a try that has not been submitted, given that of its function.
func failedTry(err error, tally steps.Tally) error {
	switch stray := tally.Stray; {
	case stray.Answered:
		return api.NewEscapedError(stray, tally.Failure.Reason)
	case stray.Service != "":
		aborted, ok := abortedBy(err, tally.Failure).(*api.AbortedError)
		if !ok { // ErrInvalid would say that nothing happened
			aborted = &api.AbortedError{Cause: api.CauseFailed, Service: tally.Failure.Service, Reason: tally.Failure.Reason}
		}
		aborted.Unanswered = stray.Service
		return aborted
	}
	return abortedBy(err, tally.Failure)
}

// strayed reports whether a try's error is that of a [steps.Stray] call.
func strayed(err error) bool {
	aborted, ok := err.(*api.AbortedError)
	return ok && aborted.Unanswered != "" || !ok && errors.Is(err, api.ErrEscaped)
}

// escapes are the errors that keyed calls have been given in an [UnknownError]. Their callers will try again with
// the same key, and that must not send the escaped call again.
type escapes struct{ byKey sync.Map }

// escapeMemory is how long such a repeat is expected.
const escapeMemory = 10 * time.Minute

// nameOfKey is the same before and after the key's shard has been found.
func (p *plan) nameOfKey() [2]string { return [2]string{shard.Service(p.keyService), p.key} }

func (e *escapes) keep(p *plan, escaped *api.EscapedError) {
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
func (c *Client) firstTryAfterEscape(ctx context.Context, p *plan, escaped *api.EscapedError, told bool) (commit, error) {
	done, err := c.firstTry(ctx, p, escaped)
	if err == nil && (told || !api.EscapeSucceeded(escaped)) {
		return done, nil
	} else if err != nil && !errors.Is(err, api.ErrUnknown) {
		return commit{}, escaped
	}
	c.escapes.keep(p, escaped)
	return commit{}, &api.UnknownError{Err: escaped}
}

// abortedBy returns the error of a try whose function returned err, or whose calls failed.
func abortedBy(err error, failure *protocol.Why) error {
	if step, ok := errors.AsType[*api.StepError](err); ok && (failure == nil || step.Is(api.ErrDeclined) && failure.Cause == protocol.Timeout) {
		failure = api.WhyOf(step) // it may have had the others cancelled
	} else if failure == nil {
		failure = api.WhyFailed("", err)
	}
	if failure.Cause == protocol.Invalid {
		return fmt.Errorf("%w: service %q: %s", api.ErrInvalid, failure.Service, printable.String(failure.Reason))
	}
	return &api.AbortedError{Cause: api.Cause(failure.Cause), Service: failure.Service, Reason: failure.Reason, Err: err}
}

package api

import (
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A StepError says why a call within a transaction failed. According to its cause it matches
// [ErrDeclined], [ErrConflict], [ErrContended] or [ErrInvalid].
type StepError struct {
	Service string
	Cause   Cause
	Reason  string // in that service's words

	cause protocol.Cause
}

// NewStepError returns the error for a call's failure.
func NewStepError(why *protocol.Why) *StepError {
	cause := why.Cause.General()
	e := &StepError{why.Service, Cause(cause), why.Reason, cause}
	if cause == protocol.Invalid {
		e.Cause = CauseFailed
	}
	return e
}

func (e *StepError) Error() string { return explain(e.Cause, e.Service, e.Reason) }

// Is makes the error match the one for its cause.
func (e *StepError) Is(target error) bool {
	switch e.cause {
	case protocol.Declined:
		return target == ErrDeclined
	case protocol.Conflict:
		return target == ErrConflict
	case protocol.Contended:
		return target == ErrContended || target == ErrConflict
	}
	return e.cause == protocol.Invalid && target == ErrInvalid
}

// WhyOf is the inverse of [NewStepError].
func WhyOf(e *StepError) *protocol.Why {
	return &protocol.Why{Cause: e.cause, Service: e.Service, Reason: e.Reason}
}

// WhyFailed turns the error of a handler or a call into a failure. Those have only general causes.
func WhyFailed(service string, err error) *protocol.Why {
	if step, ok := errors.AsType[*StepError](err); ok {
		return WhyOf(step)
	}
	why := WhyNot(err)
	why.Cause, why.Service = why.Cause.General(), service
	if call, ok := errors.AsType[*CallError](err); ok && call.Missed {
		why.Cause, why.Service = protocol.Unreachable, call.Service
	}
	return why
}

// An EscapedError reports that a server answered a joined call without joining, as a replica without Keelwright does.
// The transaction has not committed, but whatever that server did stays, and another try could do it again. So this does not
// match [ErrAborted]. If the work's [Key] has committed before, or may have, it comes in an [UnknownError].
// The same client's next call with that key then only asks about the key.
type EscapedError struct {
	Service string // that was called
	Reason  string // why the try failed

	success bool // the server's answer
}

func (e *EscapedError) Error() string {
	return fmt.Sprintf("this try did not commit, but a call of %s may have been run outside it, so see what that did before trying again: %s",
		printable.String(e.Service), printable.String(e.Reason))
}

// Is makes the error match [ErrEscaped].
func (*EscapedError) Is(target error) bool { return target == ErrEscaped }

// NewEscapedError describes a stray call that was answered.
func NewEscapedError(stray steps.Stray, reason string) *EscapedError {
	return &EscapedError{stray.Service, reason, stray.Success}
}

// EscapeSucceeded reports whether the server answered the escaped call with success.
func EscapeSucceeded(e *EscapedError) bool { return e.success }

// A CallError is that of a call over HTTP or gRPC that brought no receipts back. It adds the service, for telemetry.
type CallError struct {
	Service string
	Err     error
	Stray   steps.Stray // unless it was refused
	Missed  bool        // it surely left nothing behind, and another replica or a later try may take it
}

func (e *CallError) Error() string { return e.Err.Error() }

func (e *CallError) Unwrap() error { return e.Err }

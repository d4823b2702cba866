package sdk

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// The root package publishes these under the same names, and says there what each means.
var (
	ErrInvalid         = errors.New("invalid request")
	ErrClosed          = errors.New("the client is closed")
	ErrConflict        = errors.New("held by another transaction")
	ErrContended       = fmt.Errorf("%w, and wanted by too many", ErrConflict)
	ErrDeclined        = errors.New("declined")
	ErrForgotten       = errors.New("the transaction is older than the store's record of duplicates, so it was not prepared")
	ErrVetoed          = errors.New("the service has already voted no on this transaction")
	ErrLost            = errors.New("the transaction committed, but the store has lost its prepared part")
	ErrWorkEnded error = workEnded{}
	ErrNoRoom          = errors.New("the store has no room for more open work")
)

// ErrPlainStore is the answer to whatever needs a [WorkStore], from a service that has none.
var ErrPlainStore = errors.New("its store is not a keelwright.WorkStore, so it has no steps, results or keys")

type workEnded struct{}

func (workEnded) Error() string { return steps.ErrEnded.Error() }

func (workEnded) Is(target error) bool { return target == ErrConflict }

// Declined is a refusal in the words of a service. It matches [ErrDeclined].
type Declined string

func (d Declined) Error() string { return string(d) }

func (Declined) Is(target error) bool { return target == ErrDeclined }

// WhyNot turns the result of [Store.Prepare] into the reason for a "no", or nil for "prepared".
func WhyNot(err error) *protocol.Why {
	switch redirect, redirected := errors.AsType[*shard.Redirect](err); {
	case err == nil:
		return nil
	case redirected:
		return &protocol.Why{Cause: protocol.Abandoned, Reason: redirect.Error()}
	case err == shard.ErrNoKey: // the caller's mistake, which must not count against the service
		return &protocol.Why{Cause: protocol.Invalid, Reason: err.Error()}
	case errors.As(err, new(uncheckedError)):
		return &protocol.Why{Cause: protocol.Unreachable, Reason: err.Error()}
	case errors.Is(err, ErrForgotten):
		return &protocol.Why{Cause: protocol.Stale}
	case errors.Is(err, ErrVetoed):
		return &protocol.Why{Cause: protocol.Abandoned}
	case errors.Is(err, ErrNoRoom):
		return &protocol.Why{Cause: protocol.Busy, Reason: err.Error()}
	case errors.Is(err, ErrContended):
		return &protocol.Why{Cause: protocol.Contended}
	case errors.Is(err, ErrConflict):
		return &protocol.Why{Cause: protocol.Conflict, Reason: err.Error()}
	case errors.Is(err, ErrDeclined):
		return &protocol.Why{Cause: protocol.Declined, Reason: err.Error()}
	}
	return &protocol.Why{Cause: protocol.Failed, Reason: err.Error()}
}

// A CallError is that of a call over HTTP or gRPC that brought no receipts back. It adds the service, for telemetry.
type CallError struct {
	Service string
	Err     error
	Stray   steps.Stray // unless it was refused
}

func (e *CallError) Error() string { return e.Err.Error() }

func (e *CallError) Unwrap() error { return e.Err }

// Sending is set by the root package, and takes a *keelwright.Scope. It notes that a call which has its ticket is about to
// leave the process. It returns the context in which to send it, and what to call once the scope has been told its end.
// The scope calls hurry if it wants the call's end, and its code is no longer waiting for that.
var Sending func(ctx context.Context, scope any, service string, hurry func()) (_ context.Context, ended func())

package api

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// The root package publishes these under the same names, and says there what each means.
var (
	ErrAborted    = errors.New("transaction aborted")
	ErrRefused    = errors.New("transaction refused")
	ErrUnknown    = errors.New("outcome unknown")
	ErrExpired    = errors.New("its outcome is no longer kept")
	ErrCannotTell = errors.New("nobody can tell whether its changes were kept")
	ErrEscaped    = errors.New("a call may have been run outside its transaction")
	ErrKeyReused  = errors.New("the key has committed with another request")
	ErrWrongStore = errors.New("this is not the service's store")
	ErrBadTicket  = errors.New("the call's Keelwright ticket is not accepted")
	ErrElsewhere  = errors.New("another replica of the service holds this transaction's work; " +
		"send all of one transaction's calls to the same replica")
	ErrReplayed        = steps.ErrRepeated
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
		return &protocol.Why{Cause: protocol.NoKey, Reason: err.Error()}
	case errors.As(err, new(UncheckedError)):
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
		return &protocol.Why{Cause: protocol.Declined, Reason: cutWhole(err.Error())}
	}
	return &protocol.Why{Cause: protocol.Failed, Reason: err.Error()}
}

// cutWhole cuts a reason to what a message holds, and not in the middle of a character.
func cutWhole(reason string) string {
	n := min(len(reason), protocol.MaxReasonBytes)
	for n > 0 && n < len(reason) && !utf8.RuneStart(reason[n]) {
		n--
	}
	return reason[:n]
}

// An UncheckedError says why a store is given no work, such as what its check waits for; see
// [participant.Participant.Awaits].
type UncheckedError string

func (e UncheckedError) Error() string { return string(e) }

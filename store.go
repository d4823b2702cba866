package keelwright

import (
	"context"
	"errors"
	"fmt"
)

// A Part is one service's share of a transaction.
type Part struct {
	Tx      ID
	Service string
}

// A Request asks a service to prepare its part.
type Request struct {
	Part
	// Payload is what the client addressed to this service. The store may keep it.
	Payload []byte
	// Priority orders transactions that want the same lock. It is the same in every service,
	// so stores in which only the higher waits for the lower cannot deadlock each other. It is
	// higher for each of [Client.Commit]'s retries, and otherwise random. That favours work
	// which has lost before, but does not promise it a turn.
	Priority uint64
}

// A Store is what a participant supplies: the data of one or more services, able to hold a
// change ready until it is told the outcome. Package store/embedded has one ready-made.
//
// Methods are called concurrently, but within a process never for the same Part at once. Any
// call may be repeated, also after a restart. Replicas of a service share one store's data, and
// they may call for the same Part at once; a Prepare that meets another's still in progress may
// return [ErrConflict].
type Store interface {
	// Prepare checks the change, takes its locks and records it, so that after the next Sync
	// Commit can succeed whatever happens to the process. Returning nil votes prepared. Any
	// error votes no, and should leave nothing held; see [Decline] and [ErrConflict]. But once
	// a part may be held, only Abort may discard it, since a replica may have voted for it. A
	// store that cannot tell whether it succeeded returns an error, and leaves the rest to Held.
	//
	// Prepare is fenced. For a part that the store holds or has committed, it changes nothing
	// and returns nil. For any other part below a floor given to Forget, it returns
	// [ErrForgotten]. Both checks belong in the local transaction that records the change.
	//
	// The context ends once the vote can no longer matter. It carries the client's OpenTelemetry
	// span, if there was one.
	Prepare(ctx context.Context, req Request) error

	// Commit applies a held part, adds it to the fence and releases its locks, atomically.
	// For a part that is not held it does nothing. After an error it is called again.
	Commit(ctx context.Context, part Part) error

	// Abort discards a held part and releases its locks. For a part that is not held it does
	// nothing. After an error it is called again.
	Abort(ctx context.Context, part Part) error

	// Held lists the parts that are prepared, by any replica, and neither committed nor aborted.
	Held(ctx context.Context) ([]Part, error)

	// Forget raises a floor for each given epoch's series, never lowering one, and may then
	// drop the fence of that series' earlier epochs. Parts still held there stay held.
	Forget(ctx context.Context, floors []Epoch) error

	// Sync makes durable the effect of every call that returned before it began, and whatever
	// such a call saw of other calls, even another replica's that have not returned. So a part
	// that Prepare found held stays held, and one that Held left out because it had committed
	// stays committed: on that word the acceptors forget its outcome.
	//
	// No vote is sent until a Sync has covered its Prepare, so many votes share one disk write.
	// A store whose other methods do and show only what is durable does nothing here. An error
	// is final: the participant stops.
	Sync(ctx context.Context) error
}

// An Evictor is a [Store] whose locks do not wait for a handler that hangs. If a Prepare has not
// returned a moment after its context ended, [Serve] calls Evict until it returns true or Prepare does.
type Evictor interface {
	// Evict releases the locks of a running Prepare, which must then fail, and reports whether it
	// did. It does nothing to a part that is held, or may be.
	Evict(part Part) bool
}

var (
	// ErrConflict is Prepare's answer when another transaction holds what this one needs.
	// The transaction aborts with [CauseConflict], and [Client.Commit] tries the work again
	// while its budget of retries lasts.
	ErrConflict = errors.New("held by another transaction")

	// ErrContended is an [ErrConflict] over something that is wanted more often than it can be
	// given. Retries would only add to that, so [Client.Commit] makes none when the transaction
	// aborts with [CauseContended]. If several services vote no, the cause is only one of theirs.
	ErrContended = fmt.Errorf("%w, and wanted by too many", ErrConflict)

	// ErrDeclined is Prepare's answer when the service refuses the change itself.
	ErrDeclined = errors.New("declined")

	// ErrForgotten is Prepare's answer for a transaction below the store's floor.
	ErrForgotten = errors.New("the transaction is older than the store's fence")
)

// Decline returns an error that votes no and gives the client the reason. It matches
// [ErrDeclined].
func Decline(format string, args ...any) error {
	return declined(fmt.Sprintf(format, args...))
}

type declined string

func (d declined) Error() string      { return string(d) }
func (declined) Is(target error) bool { return target == ErrDeclined }

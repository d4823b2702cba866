package keelwright

import (
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
)

// Every error from [Client.Submit] and [Client.Commit] matches exactly one of these.
var (
	ErrAborted = api.ErrAborted // see [AbortedError]
	ErrRefused = api.ErrRefused // see [RefusedError]
	ErrUnknown = api.ErrUnknown // see [UnknownError]
	ErrInvalid = api.ErrInvalid // nothing happened, and trying again will not help
)

// An AbortedError reports that no service applies its part: the abort is saved, or [Client.Run] gave the work up
// without submitting it. The work may be tried again as a new transaction.
//
//   - ID is zero if Run gave the work up before it had one.
//   - Cause says why. If a service caused it, Service names that, and Reason has its words.
//   - Err is what the function of Run returned, if that was the cause. The error wraps it.
//   - Unanswered names a service from which a joined call got no answer, if there is one. Whatever joined is undone.
//     But if a server without Keelwright ran that call, its work stays.
type AbortedError = api.AbortedError

// A RefusedError reports that nothing happened and nothing will: no service was asked to vote. It has a Cause, and the
// Service that caused it, if one did, perhaps with a Reason. After RetryAfter, the work may be tried again as a new
// transaction.
type RefusedError = api.RefusedError

// An UnknownError reports that the wait ended without an answer. The transaction may have committed, or may still.
// Submit it again or look its ID up; do not begin the work anew. Err says why the wait ended: the context's error,
// [ErrClosed], [ErrExpired], or why a key could not be read.
//
// If the ID is zero there is nothing to look up. What is unknown is then whether an earlier call
// with the same [Key] committed, so repeat the call with that key.
type UnknownError = api.UnknownError

// An UnappliedError reports that the transaction with its ID has committed, but that its Services did not say in time
// that they had applied their parts, or did not give their results. Do not repeat the work. It matches one of these:
//
//   - the context's error or [ErrClosed], if the wait was cut short. Wait again.
//   - [ErrLost], if each of the Services has none of the changes. Make them again in those services alone.
//   - [ErrCannotTell], if one of them may or may not have them. With [ErrExpired] too, its record may have expired.
//   - [ErrExpired] alone, if they have applied their parts, and only a result is gone.
//   - nothing, if a result belongs to a client of another name. Its text says what to change.
//
// It comes with the rest of the [Result], and matches none of [ErrAborted], [ErrRefused] and [ErrInvalid]. It matches
// [ErrUnknown] only if the call had a [Key].
type UnappliedError = api.UnappliedError

// A StepError says why a call within a transaction failed. It has the Service, a Cause, and a Reason in that service's
// words. According to its cause it matches [ErrDeclined], [ErrConflict], [ErrContended] or [ErrInvalid].
type StepError = api.StepError

// An EscapedError reports that a server answered a joined call of its Service without joining, as a replica without
// Keelwright does. The transaction has not committed, but whatever that server did stays, and another try could do it
// again. So this does not match [ErrAborted]. If the work's [Key] has committed before, or may have, it comes in an
// [UnknownError]. The same client's next call with that key then only asks about the key.
type EscapedError = api.EscapedError

// A Cause says why a transaction was aborted or refused.
type Cause = api.Cause

// The causes.
const (
	CauseAbandoned   = api.CauseAbandoned   // its coordinator failed, or the cause is no longer kept
	CauseDeclined    = api.CauseDeclined    // a service said no
	CauseConflict    = api.CauseConflict    // another transaction held a lock
	CauseFailed      = api.CauseFailed      // a service's handler or store returned some other error, or panicked, also in a step
	CauseTimeout     = api.CauseTimeout     // a service did not vote in time, or the context ended before any service was asked
	CauseUnreachable = api.CauseUnreachable // a service is down or cut off
	CauseBusy        = api.CauseBusy        // a service, the cluster or this client has too much in flight
	CauseNoQuorum    = api.CauseNoQuorum    // no majority of acceptors is reachable
	CauseStale       = api.CauseStale       // it was submitted too long after Begin, or the acceptors have changed since
	CauseContended   = api.CauseContended   // more transactions want a lock than can have it
)

var (
	// ErrClosed means that the client was closed.
	ErrClosed = api.ErrClosed
	// ErrExpired means that the acceptors no longer keep the transaction's outcome.
	ErrExpired = api.ErrExpired
	// ErrCannotTell means that a transaction has committed, and that a service may or may not still have its changes,
	// as after the retention, or a restore across a move of slots. Look at its data before you make them again.
	ErrCannotTell = api.ErrCannotTell
)

// ErrKeyReused means that a try has applied nothing, because its [Key] has committed with another [Fingerprint], or
// for [Client.Exec], with other services or payloads.
// It comes in an [UnknownError], since any other error says that the key is free. Trying again will not help.
var ErrKeyReused = api.ErrKeyReused

// ErrEscaped is matched by an [EscapedError].
var ErrEscaped = api.ErrEscaped

var (
	// ErrConflict is Prepare's answer when another transaction holds what this one needs.
	// The transaction aborts with [CauseConflict], and [Client.Commit] tries the work again
	// while its budget of retries lasts.
	ErrConflict = api.ErrConflict

	// ErrContended is an [ErrConflict] over something that is wanted more often than it can be
	// given. Retries would only add to that, so [Client.Commit] makes none when the transaction
	// aborts with [CauseContended]. If several services vote no, the cause is only one of theirs.
	ErrContended = api.ErrContended

	// ErrDeclined is Prepare's answer when the service refuses the change itself.
	ErrDeclined = api.ErrDeclined

	// ErrForgotten is Prepare's answer for a transaction below the store's floor.
	ErrForgotten = api.ErrForgotten

	// ErrVetoed is Prepare's answer for a part that Recover has vetoed.
	ErrVetoed = api.ErrVetoed

	// ErrLost is Commit's answer for a part that the store voted for and no longer has, as after
	// a restore from a backup or a failover to an asynchronous standby. The other services have
	// applied theirs, so this service's data must be repaired by hand. It stops with [ErrWrongStore].
	// An [UnappliedError] matches it if its services have none of the transaction's changes.
	ErrLost = api.ErrLost
)

// Decline returns an error that votes no and gives the client the reason. It matches
// [ErrDeclined].
func Decline(format string, args ...any) error {
	return api.Declined(fmt.Sprintf(format, args...))
}

var (
	// ErrWorkEnded means that a call came too late, or that the work of the earlier ones is lost.
	// It matches [ErrConflict], so [Client.Run] tries again.
	ErrWorkEnded = api.ErrWorkEnded

	// ErrNoRoom is Begin's answer when the store has all the work that it can hold. [Client.Run] does not
	// try again, since that would add to the overload.
	ErrNoRoom = api.ErrNoRoom

	// ErrElsewhere is Begin's answer when another replica holds work of the same name. The call would
	// only wait for that work's locks, and could not be part of the same local transaction.
	ErrElsewhere = api.ErrElsewhere

	// ErrReplayed means that the work has had a call with the same nonce.
	ErrReplayed = api.ErrReplayed
)

// ErrWrongStore is why [Serve] stops if another store has one of the services' names, if this one belongs to another cluster,
// or if it lacks something that the services have written, as a copy, a backup or a standby that lagged does. The first store
// to serve a name keeps it, even while it is stopped, until it is replaced on purpose: see [WithStoreGeneration].
var ErrWrongStore = api.ErrWrongStore

// ErrBadTicket is for middleware. It is the answer to a call that cannot show that it belongs to a transaction.
var ErrBadTicket = api.ErrBadTicket

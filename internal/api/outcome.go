package api

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/printable"
)

// An Outcome is what became of a transaction, as far as can be told.
type Outcome uint8

// The outcomes. Committed and Aborted are saved, and never change.
const (
	Unknown   Outcome = iota // no answer yet: it may have committed, or may still
	Committed                // every service applies its part
	Aborted                  // no service applies its part
	Expired                  // decided longer ago than outcomes are kept: it may have committed
)

func (o Outcome) String() string {
	return [...]string{"unknown", "committed", "aborted", "expired"}[o]
}

// A Cause says why a transaction was aborted or refused.
type Cause uint8

// The causes.
const (
	CauseAbandoned   Cause = iota // its coordinator failed, or the cause is no longer kept
	CauseDeclined                 // a service said no
	CauseConflict                 // another transaction held a lock
	CauseFailed                   // a service's handler or store returned some other error, or panicked, also in a step
	CauseTimeout                  // a service did not vote in time, or the context ended before any service was asked
	CauseUnreachable              // a service is down or cut off
	CauseBusy                     // a service, the cluster or this client has too much in flight
	CauseNoQuorum                 // no majority of acceptors is reachable
	CauseStale                    // it was submitted too long after Begin, or the acceptors have changed since
	CauseContended                // more transactions want a lock than can have it
)

func (c Cause) String() string {
	return [...]string{"abandoned", "declined", "lock conflict", "prepare failed", "timed out",
		"unreachable", "too busy", "no majority of acceptors is reachable", "submitted too late", "lock in too much demand"}[c]
}

// An AbortedError reports that no service applies its part: the abort is saved, or [Client.Run] gave
// the work up without submitting it. The work may be tried again as a new transaction.
type AbortedError struct {
	ID      ID // zero if [Client.Run] gave the work up before it had one
	Cause   Cause
	Service string // the service that caused it, if one did
	Reason  string // in that service's words
	Err     error  // what the function of [Client.Run] returned, if that was the cause

	// Unanswered names a service from which a joined call got no answer, if there is one. Whatever joined is undone.
	// But if a server without Keelwright ran that call, its work stays.
	Unanswered string
}

func (e *AbortedError) Error() string {
	what := "transaction aborted, nothing was applied: "
	if e.Unanswered != "" {
		what = "transaction aborted, and an unanswered call of " + printable.String(e.Unanswered) + " is undone unless a server without Keelwright ran it: "
	}
	switch {
	case e.Err != nil:
		return what + e.Err.Error()
	case e.ID == ID{}:
		return what + explain(e.Cause, e.Service, e.Reason)
	}
	return fmt.Sprintf("transaction %s aborted, nothing was applied: %s", e.ID, explain(e.Cause, e.Service, e.Reason))
}

// Is makes the error match [ErrAborted].
func (*AbortedError) Is(target error) bool { return target == ErrAborted }

// Unwrap returns Err.
func (e *AbortedError) Unwrap() error { return e.Err }

// A RefusedError reports that nothing happened and nothing will: no service was asked to vote. The work
// may be tried again as a new transaction.
type RefusedError struct {
	Cause      Cause
	Service    string // the service that caused it, if one did
	Reason     string // why that service takes no work, if it is running
	RetryAfter time.Duration
}

func (e *RefusedError) Error() string {
	why := explain(e.Cause, e.Service, e.Reason)
	return fmt.Sprintf("transaction refused, nothing happened: %s; try again in %v", why, e.RetryAfter)
}

// Is makes the error match [ErrRefused].
func (*RefusedError) Is(target error) bool { return target == ErrRefused }

// An UnknownError reports that the wait ended without an answer. The transaction may have
// committed, or may still. Submit it again or look its ID up; do not begin the work anew.
//
// If the ID is zero there is nothing to look up. What is unknown is then whether an earlier call
// with the same [Key] committed, so repeat the call with that key.
type UnknownError struct {
	ID  ID
	Err error // why the wait ended: the context's error, [ErrClosed], [ErrExpired], or why a key could not be read
}

func (e *UnknownError) Error() string {
	if errors.Is(e.Err, ErrKeyReused) {
		return fmt.Sprintf("nothing of this request was applied, since %v: give each request a key of its own, and repeat it with the same payloads", e.Err)
	} else if errors.Is(e.Err, ErrEscaped) {
		return fmt.Sprintf("an earlier try with this key may have committed, and %v", e.Err)
	} else if e.ID == (ID{}) {
		return fmt.Sprintf("an earlier try with this key may have committed (%v): try again with the same key", e.Err)
	}
	return fmt.Sprintf("transaction %s may have committed (%v): look it up before repeating the work", e.ID, e.Err)
}

// Is makes the error match [ErrUnknown].
func (*UnknownError) Is(target error) bool { return target == ErrUnknown }

// Unwrap returns why the wait ended.
func (e *UnknownError) Unwrap() error { return e.Err }

func explain(cause Cause, service, reason string) string {
	s := cause.String()
	if service != "" {
		s = service + ": " + s
	}
	if reason != "" {
		s += ": " + reason
	}
	return printable.String(s) // a service's words end up in logs and on terminals
}

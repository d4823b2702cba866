package api

import (
	"fmt"
	"strings"
)

// A Result describes a transaction that has committed.
type Result struct {
	ID ID // zero if the function of [Client.Run] left no service with anything to commit

	// Values has each service's result under its name. For Run that is the result of the service's
	// last step, and there are also the values of [SetResult].
	Values map[string][]byte

	// Repeated is set if this call applied nothing, because an earlier one with the same [Key] had
	// committed. The other fields are then that one's.
	Repeated bool
}

// An UnappliedError is described at the root package's.
type UnappliedError struct {
	ID       ID
	Services []string
	Err      error // why the wait ended

	keyed bool
}

// Is makes the error of a call with a [Key] match [ErrUnknown], since any other error says that the key is free.
// What that asks for, another try with the same key, is safe here too, and fetches what is missing.
func (e *UnappliedError) Is(target error) bool { return e.keyed && target == ErrUnknown }

func (e *UnappliedError) Error() string {
	return fmt.Sprintf("transaction %s committed, so do not repeat the work, but %s did not confirm it or return a result (%v)", e.ID, strings.Join(e.Services, ", "), e.Err)
}

// Unwrap returns why the wait ended.
func (e *UnappliedError) Unwrap() error { return e.Err }

// MarkKeyed records that the call which ended with the error had a key.
func MarkKeyed(e *UnappliedError) { e.keyed = true }

// HasResult begins the result in a vote, so that an empty one can be told from none.
const HasResult = "="

// ResultInVote returns the result that a vote has carried, if it has carried one.
func ResultInVote(s string) (value []byte, ok bool) {
	if s == "" {
		return nil, false
	}
	return []byte(s[len(HasResult):]), true
}

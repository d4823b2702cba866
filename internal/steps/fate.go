package steps

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Fate is a store's answer about a key that its owner lacks, and has a [Doubt] of.
type Fate uint8

// The fates.
const (
	Free     Fate = iota + 1 // this store has not lost it
	Unlisted                 // no list has it, and an operator lets such a key commit unless there is a copy
	Doubted                  // this store may have lost it
	Copied                   // this store has a copy, which may have outlasted the key
	Lost                     // this store has lost it, with its part
	Mended                   // likewise, and an operator has settled that part
)

// A Finding is the answer to a [FindCopy] that has [Request.First] set.
type Finding struct {
	Fate    Fate
	ID      [protocol.IDBytes]byte // with the last three
	Request []byte                 // the [Record.Request], if a list has it
}

// Reply returns the finding's form.
func (f Finding) Reply() Reply {
	return Reply{Value: slices.Concat([]byte{byte(f.Fate)}, f.ID[:], f.Request)}
}

// FindingIn is the inverse of [Finding.Reply]. An earlier release answers with an id or with nothing, and knows of no doubt.
// The result is zero if the key is a client's of another name.
func FindingIn(r Reply) (f Finding) {
	switch n := len(f.ID); {
	case r.Found && len(r.Value) == n:
		f.Fate = Copied
		copy(f.ID[:], r.Value)
	case r.Found:
	case len(r.Value) > n:
		f.Fate, f.Request = Fate(r.Value[0]), r.Value[1+copy(f.ID[:], r.Value[1:]):]
	default:
		f.Fate = Unlisted
	}
	return f
}

// JudgedIn returns the id in a [FindCopy] that has one in place of a key's hash. That asks a restored store whether it has lost the
// commit which a copy names. An earlier release takes it for a hash, so [Unlisted] means that it cannot judge.
func JudgedIn(data []byte) (id [protocol.IDBytes]byte, is bool) {
	return id, len(data) == len(id) && copy(id[:], data) > 0
}

// WhyDoubted explains [Doubted].
func WhyDoubted(store string) string {
	return fmt.Sprintf("%s has been restored, and may have lost the key: an operator must run `keelwright lost %[1]s`", store)
}

// keepsNoKeys is the value beside the failure of a service whose store is plain. No acceptor's failure has a value.
const keepsNoKeys = 1

// PlainStore returns that answer.
func PlainStore(service, reason string) []byte {
	return Reply{Failure: &protocol.Why{Cause: protocol.Invalid, Service: service, Reason: reason}, Fatal: true, Value: []byte{keepsNoKeys}}.Encode()
}

// IsPlainStore reports whether a reply is that answer. An earlier release gives only the reason.
func IsPlainStore(r Reply, reason string) bool {
	return r.Failure != nil && r.Failure.Cause == protocol.Invalid && (slices.Equal(r.Value, []byte{keepsNoKeys}) || r.Failure.Reason == reason)
}

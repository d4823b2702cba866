package keelwright

import "github.com/keelwright/keelwright/internal/api"

// An Op is one service's share of a transaction: the name of a Service, a Payload, and By, which chooses the shard if
// the service has any. The payload means whatever the client and that service agree. It passes through one acceptor's
// memory and is never stored there.
type Op = api.Op

// The limits of one transaction.
const (
	MaxServices     = api.MaxServices     // 64
	MaxPayloadBytes = api.MaxPayloadBytes // of each operation: 64 KiB
	MaxResultBytes  = api.MaxResultBytes  // of each service's result: 32 KiB
)

// Lease is how long a service keeps work that has not been prepared, from the first call: 2.7 seconds.
// So the function of [Client.Run] must return within that time of its first call, and a client that dies holds no
// lock for longer.
const Lease = api.Lease

// An ID names a transaction and certifies it. Nobody can make two transactions with one ID. It has 36 bytes, and
// String, MarshalText and UnmarshalText for its form as text.
type ID = api.ID

// ParseID is the inverse of an ID's String. Its error matches [ErrInvalid]. For one of the shorter ids of
// builds up to df0bf7a, it returns the ID that an upgraded store has in its place.
func ParseID(s string) (ID, error) { return api.ParseID(s) }

// A Result describes a transaction that has committed:
//
//   - ID is zero if the function of [Client.Run] left no service with anything to commit.
//   - Values has each service's result under its name. For Run that is the result of the service's last step, and
//     there are also the values of [SetResult].
//   - Repeated is set if this call applied nothing, because an earlier one with the same [Key] had committed. The
//     other fields are then that one's.
type Result = api.Result

// An Outcome is what became of a transaction, as far as can be told.
type Outcome = api.Outcome

// The outcomes. Committed and Aborted are saved, and never change.
const (
	Unknown   = api.Unknown   // no answer yet: it may have committed, or may still
	Committed = api.Committed // every service applies its part
	Aborted   = api.Aborted   // no service applies its part
	Expired   = api.Expired   // decided longer ago than outcomes are kept: it may have committed
)

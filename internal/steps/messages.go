package steps

import (
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// A Name is the random name of one try's work, at every service. It is not a transaction id.
type Name [16]byte

// An Opening names one local transaction of one replica. If work is discarded and a late copy of its
// call opens it again, the result may differ, and so does the opening. It is never 0.
type Opening uint64

// A Receipt says that a call has succeeded, and where its effects are held. In a reply that is fatal, it may
// only say in which work a joined call has failed.
type Receipt struct {
	Service string
	Replica protocol.Replica
	Opening Opening
	Call    uint32 // counts the opening's calls from 1
}

// MaxReceipts keeps a reply within what a link carries, beside the largest result.
const MaxReceipts = 256

// A Kind is what a [Request] asks of a service.
type Kind uint8

// The kinds.
const (
	Step     Kind = iota + 1 // run the handler within the work; Data is the payload
	Reserve                  // claim an idempotency key within the work; Data is the key
	Release                  // discard the work
	Check                    // say what was committed under the key in Data, once no try has it reserved
	Await                    // answer once the part of the transaction whose id is Data is applied
	Fetch                    // the same, and with the result that the part has kept
	FindCopy                 // say in which transaction the key has committed whose [CopyOfKey] is Data

	Operate Kind = protocol.OperatorsQuestion // Data is a question of package loss, which only an admin may ask
)

// WhatIsHeld is the kind of an operator's request, which has no body.
const WhatIsHeld Kind = 0

// A Request is the body of a [protocol.Request].
type Request struct {
	Kind     Kind
	Name     Name
	Priority uint64
	First    bool       // the try has made no other call; in an Await or a Fetch, see [Query.Fresh]; in a FindCopy, see [Finding]
	After    Opening    // if not 0, the call builds on earlier ones and must not run without them
	Slot     shard.Slot // of the caller's key, if it gave one
	Data     []byte
}

// A Reply is the body of a [protocol.Response]. A call that came by HTTP or gRPC has one too.
type Reply struct {
	Receipts []Receipt     // of the call, and of those that it made in turn
	Failure  *protocol.Why // nil if the call succeeded
	Fatal    bool          // the failure has cost more than this call, so the try cannot commit
	Conflict bool          // a lock conflict happened on the way, whatever the handler made of it
	Found    bool          // Value is a result or a record, even if it is empty
	Sharded  bool          // a first shard has answered Await or Fetch, and others of its service may have parts
	Unsent   bool          // the request never left the client, so there is nothing to release; this is not encoded
	Value    []byte
	Declines []*protocol.Why // of the further calls that a joined call went on without. Such a call has no Value, and these take its place
}

// An Instruction is the payload of each operation in a transaction that has steps or results.
type Instruction struct {
	// The work to prepare. With no opening the service begins some for the purpose.
	Name    Name
	Opening Opening
	Calls   uint32

	// Whole has the service run its handler on Payload first, and keep the result.
	Whole    bool
	Payload  []byte
	Slot     shard.Slot // of the caller's key for that, if it gave one
	NoResult bool       // the result need not be kept

	// Lasting has a service that keeps no result keep an empty one, which shows for as long as a key that its part was applied.
	Lasting bool

	// Key, if not empty, was reserved in the work. The service keeps the id and the Record under it.
	Key    string
	Record []byte

	// KeyCopy is the [CopyOfKey] of a key that another service keeps. The service keeps the id under it.
	KeyCopy []byte
}

// A Record is what a second try with the same key is told of the first.
type Record struct {
	Services []string
	Whole    int               // so many of them, the first, keep their own results
	Values   map[string][]byte // only if none is whole
	Request  []byte            // the digest of the caller's fingerprint, or else of the whole operations, which 9d016a19 did not keep
}

// NoRecord begins the reason of a service that does not confirm a part. The cause is Failed if it would still have had
// the receipt, and Stale if it may have dropped that.
const NoRecord = "its store has no record of the part"

// LacksReceipt reports whether a failure is the first of those.
func LacksReceipt(why *protocol.Why) bool {
	return why != nil && why.Cause == protocol.Failed && strings.HasPrefix(why.Reason, NoRecord)
}

// AnothersResult begins the reason for which a service keeps a result from a client.
const AnothersResult = "the result belongs to a client of another name"

// WithholdsResult reports whether a service has its part's result, and will not give it to this client.
func WithholdsResult(why *protocol.Why) bool {
	return why != nil && why.Cause == protocol.Invalid && strings.HasPrefix(why.Reason, AnothersResult)
}

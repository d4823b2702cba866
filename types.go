package keelwright

import "github.com/keelwright/keelwright/internal/api"

// A Request asks a service to prepare its part. A handler reads Service, and Payload, which the client addressed to
// that service. Tx is the transaction's id, and is zero in a step of [Client.Run]. The method SetResult gives the
// client a value. Priority and Roster are for stores; see [api.Request].
type Request = api.Request

// A Part is one service's share of a transaction: the transaction's id in Tx, and the name of the Service.
type Part = api.Part

// A Store is what a participant supplies: the data of one or more services, able to hold a change ready until it is
// told the outcome. The packages under store/ have ready-made ones.
//
// To write one, implement Prepare, Commit, Abort, Recover, Held, Confirm, Forget, Sync and Identity. Their contract is
// in the comments of [api.Store], and package store/storetest checks it.
type Store = api.Store

// An AsyncStore is a [Store] that can begin a call and report its result later, by StartPrepare, StartCommit and
// StartAbort. It is for a store that sends its calls to a server in batches. Its contract is at [api.AsyncStore].
type AsyncStore = api.AsyncStore

// An Evictor is a [Store] whose locks do not wait for a handler that hangs. Its contract is at [api.Evictor].
type Evictor = api.Evictor

// A WorkStore is a [Store] that can Begin work before the transaction has an id. Steps, joined calls, results and
// idempotency keys all need one. Its contract is at [api.WorkStore].
type WorkStore = api.WorkStore

// Work is a local transaction that holds locks and has promised nothing. Its contract is at [api.Work].
type Work = api.Work

// WorkInfo describes one try of [Client.Run], to the store that begins its work. Its fields are at [api.WorkInfo].
type WorkInfo = api.WorkInfo

// A ClaimKey names something that a [WorkStore] keeps for a time: an idempotency key, or a part's result. It is a hash
// of 32 bytes, which covers the service's name.
type ClaimKey = api.ClaimKey

// An Epoch is a short run of transactions that the acceptors prune together. Only a [Store] needs to know of epochs,
// which the method Epoch of an [ID] gives. Those of one Series are ordered by Number.
type Epoch = api.Epoch

// A Record is a store's answer to Recover: a part's State, and if it is held, its Roster and Register.
type Record = api.Record

// A Register is two strings that a store keeps for a part, Promised and Accepted. Each only ever rises, as the methods
// Max and Raise have it. See [api.Register].
type Register = api.Register

// A PartState is what a store knows of a part when it is asked to Recover it.
type PartState = api.PartState

// The states. Committed and vetoed are final.
const (
	PartHeld      = api.PartHeld      // prepared, and waiting for its outcome
	PartCommitted = api.PartCommitted // applied
	PartVetoed    = api.PartVetoed    // not held, and it never will be
)

// MaxRosterBytes is the size of the longest Roster of a [Request].
const MaxRosterBytes = api.MaxRosterBytes

// Receipts are for middleware. A service that has joined a transaction passes them back to its caller, also
// when the call has failed. Only Keelwright reads them.
type Receipts = api.Receipts

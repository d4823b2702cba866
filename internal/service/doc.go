// Package service is the engine behind the root package's Service. A [Participant] drives the protocol's participant,
// and connects it to a store:
//
//	participant.go    starting and stopping, and what each turn does
//	job.go            each call of the store, which runs on a worker
//	register.go       how ballots are shown to a store
//	identity.go       the check that the store is the service's own
//	host.go           the work that is open before its transaction has an id
//	call.go           the calls that join that work over another protocol
//	instruction.go    how that work is prepared, with its result and idempotency key
//	queries.go        what clients ask about results and keys
//
// The tuning constants are in constants.go. Package apitest tests all this against real acceptor processes.
package service

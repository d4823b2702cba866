// Package sdk runs the clients and the services that the root package hands out. The root package has
// the types that users read and implement. This one has the goroutines, timers and queues behind them.
//
// A [Conn] drives the protocol's client from a socket:
//
//	client.go         dialling, and one submission or lookup
//	coordinators.go   which acceptor coordinates a new transaction
//	requests.go       the calls that are made of services before and after a transaction
//	retry_budget.go   how often work may be tried again after a conflict
//
// A [Participant] drives the protocol's participant, and connects it to a [Store]:
//
//	participant.go    starting and stopping, and what each turn does
//	job.go            each call of the store, which runs on a worker
//	register.go       how ballots are shown to a store
//	host.go           the work that is open before its transaction has an id
//	instruction.go    how that work is prepared, with its result and idempotency key
//	queries.go        what clients ask about results and keys
//
// Both begin with a [Setup]. The tuning constants are in constants.go. The tests of package sdk_test drive the
// public API against real acceptor processes.
package sdk

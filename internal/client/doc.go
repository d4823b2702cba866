// Package client is the engine behind the root package's Client. A [Client] makes the tries of some work:
//
//	client.go         beginning, submitting and looking up one transaction
//	retry.go          when work is tried again
//	commit.go         one try of Commit
//	callbacks.go      Go, which is Commit with a callback
//	run.go            one try of Exec or Run
//	key.go            idempotency keys
//	result.go         what is fetched or awaited after a commit
//	shard.go          which shard each operation goes to
//	pause.go          waiting for an operator's pause
//
// Its [Conn] drives the protocol's client from a socket:
//
//	conn.go           dialling, and the turns
//	calls.go          one submission or lookup
//	coordinators.go   which acceptor coordinates a new transaction
//	requests.go       the calls that are made of services before and after a transaction
//	retry_budget.go   how often work may be tried again after a conflict
//
// The tuning constants are in constants.go. Package apitest tests all this against real acceptor processes.
package client

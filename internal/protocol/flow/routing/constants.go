package routing

import "time"

// The tuning constants of routing.

// Set by the guarantees. This is spent from a time that docs/concepts/guarantees.md promises, so to raise
// it can break that promise.
const (
	// MaxAskInterval is the longest that congestion puts off asking about a transaction.
	MaxAskInterval = 2 * time.Second
)

// suspicionRoundTrips is about how long the transport takes to suspect a peer on a long link.
const suspicionRoundTrips = 5

// Pinging an acceptor that is silent (pings.go).
const (
	// pingInterval, plus a round trip, is how long we wait on a silent acceptor before having the
	// link check that it is alive. Once it has acknowledged our request, nothing else would.
	pingInterval = 8 * time.Millisecond

	// Whoever waits for so many outcomes hears from the acceptor often, even while that holds messages back.
	manyWaiting = 16

	// The bounds on how long a participant waits for an outcome before it pings.
	minOutcomeWait, maxOutcomeWait = 3 * time.Millisecond, 50 * time.Millisecond

	// A participant's further pings back off up to maxPingInterval. Hundreds of services that wait on a busy
	// machine would otherwise use it up with pings alone.
	maxPingInterval = 400 * time.Millisecond
)

package api

import "context"

// A Trace is told of a client's or a participant's steps. Every field is optional. They are
// called concurrently and on the commit path, so they must be quick and must not call the SDK.
type Trace struct {
	// Submit is called before a client sends a transaction, with the caller's context. Each try
	// of [Client.Commit] is a transaction of its own.
	Submit func(ctx context.Context, id ID, ops []Op)
	// Told is called with the result of each Submit.
	Told func(ctx context.Context, id ID, err error)

	// Ready is called once, when a participant first reaches a majority of the acceptors, and a restored shard has guarded its tables.
	Ready func()
	// Vote is called before a participant sends a vote. A vote of no is not an outcome: if the store
	// was out of reach, or another replica holds the part, the transaction may still commit.
	Vote func(part Part, prepared bool)
	// Learn is called before a participant applies an outcome.
	Learn func(part Part, outcome Outcome)
	// Lost is called when the store answers a commit with [ErrLost]. It deserves an alert.
	Lost func(part Part)
	// Stuck is called when the number changes of parts that keep their locks, because the store has failed to
	// apply their outcome or because that is no longer kept. The log names them. Export it, and alert if it stays above 0.
	Stuck func(parts int)
}

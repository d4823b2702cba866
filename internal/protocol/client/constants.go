// Progress: a mistake in this file can only cost time.

package client

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The client's tuning constants. Those that it shares with the other roles are in package flow.

// Set by the guarantees. This is spent from a time that docs/concepts/guarantees.md promises, so to raise
// it can break that promise.
const (
	// What cannot be refused is sent after longestInLine whatever the window says, to have its answer
	// within five seconds.
	longestInLine = 2 * time.Second

	// lastQuestionAfter leaves time for one more question, and for its answer, within five seconds.
	lastQuestionAfter = flow.LockTime - flow.AskInterval*3/2

	// A submission that is repeated within sameWait of being given up on goes on with the same five seconds.
	sameWait = 500 * time.Millisecond
)

// swampedPause is the least time between two tries at an acceptor that is swamped, where each refusal takes CPU from the rest.
const swampedPause = 400 * time.Millisecond

// lookupRate is how many more questions than answers a client's lookups may have, while the acceptors queue.
var lookupRate = flow.Rate{Burst: 256, Interval: 10 * time.Millisecond}

// Once they have stopped queueing, firstReleased more may go at once, and twice as many after each [flow.RetryInterval].
const firstReleased, maxDoublings = 64, 12

// maxSpareRequests is more than a busy client finishes in one turn.
const maxSpareRequests = 256

// The window (window.go).
const (
	// MaxSubmissions is the most that a client holds, in its window and in line.
	MaxSubmissions = flow.MaxHeld

	// firstWindow is small, so that clients which start together do not bury a cluster that is short of
	// CPU before any has seen a late answer. Prompt answers open it fully in about a second.
	firstWindow = 128

	// maxWindowBytes bounds the payloads in flight, well within a link's backlog.
	maxWindowBytes = 8 << 20

	// maxBypassing bounds the transactions that have bypassed a full window and have no answer yet.
	maxBypassing = 512
)

package client

import (
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The tuning constants of a client. A change to any can cost time or refuse work, and cannot change an outcome.

// Trying work again (retry.go, retry_budget.go).
const (
	// MaxTries bounds the tries of one piece of work, so that a caller hears of a lasting conflict soon.
	MaxTries = 8
	// firstBackOff bounds the random pause before the second retry. It doubles for each after that.
	firstBackOff = 10 * time.Millisecond

	// MaxOverruns bounds the tries that outlast their lease. The first may have met a stall, but a second means
	// that the function is too slow, and each has held its locks for the whole lease.
	MaxOverruns = 2

	// A try whose joined call has missed its replica is followed by at least so many more.
	missedCallRetries = 2

	// retryCost is how many pieces of new work earn one retry, so retries add at most a third to the load.
	retryCost = 3
	// budgetPerTry lets a burst of 32 retries through for each try that the work has left.
	budgetPerTry = 32 * retryCost
)

// Queueing for hot rows (turns.go).
const (
	// A queue of shortQueue takes newcomers however slowly it moves. A longer one refuses them once its first has waited for flow.RetryAfterPause.
	shortQueue = 64
	// longestForATurn is as long as a transaction may wait in the client's line.
	longestForATurn = 2 * time.Second
	// With fewer tries in flight than a store has connections, a retry needs no budget.
	fewTries = 16
)

// Waiting for rows that slow tries hold (lingering.go).
const (
	// A function of Run lingers once it has taken longer than a queue should keep it. A try that ends within
	// promptTry has met no long queue.
	lingerAfter, promptTry = flow.MaxQueueTime, 100 * time.Millisecond
	// Fewer than fewLingering hold too few rows to explain a conflict. Each explains at most waitersPerLingering.
	fewLingering, waitersPerLingering = 4, 4
	// The first wait is for a holder that was quick after all. Two of the others outlast any that is not prepared.
	firstOutwait, longestOutwait = 20 * time.Millisecond, api.Lease * 3 / 5
)

// Ending a call (calls.go, callbacks.go, requests.go).
const (
	// callbackPatience is how long a callback waits for those before it, which may have blocked.
	callbackPatience = 2 * time.Millisecond

	// withdrawalWait is how long a call may outlast its context, in a process that is short of CPU.
	withdrawalWait = 50 * time.Millisecond

	// A try that has failed waits releaseWait for its services to free their locks, which the next try
	// will want. The requests are repeated for releaseTimeout, and after that the lease frees them.
	releaseWait    = 20 * time.Millisecond
	releaseTimeout = 500 * time.Millisecond
)

// A client remembers at least so many of its latest commits, and at most twice as many (commits.go).
const rememberedCommits = 16384

// Choosing a coordinator (coordinators.go).
const (
	// One transaction in so many goes anywhere, to find out if an acceptor that we avoid has recovered.
	// That is too few to be seen in a p99, or with three acceptors in a p99.9.
	explorerEvery = 512
	// nearer is the least difference in distance that is worth an uneven load.
	nearer = 750 * time.Microsecond

	// A group's sole coordinator is passed over once so many transactions have begun there with no
	// commit, or if another is so much nearer. Both are generous, because a machine that is short of CPU
	// makes it seem slow and far away, and to spread out then would deepen the shortage.
	stalledAfter = 1024
	muchNearer   = 4 * time.Millisecond
	// A commit takes so many round trips at a coordinator that is far away.
	farRoundTrips = 3
	// A sole coordinator is also passed over if its quickest commits take this much longer than twice another member's. It is the longest
	// for which coalescing holds a message.
	soleAllowance = 24 * time.Millisecond
	// That must have lasted for soleGrace. Clients do not all move at once, and services pay for both meanwhile.
	soleGrace = 400 * time.Millisecond
	// If the other member is slow too, it must have lasted for longer than a sudden load takes to clear.
	backlogGrace = 4 * time.Second
	// After such a pause in an acceptor's commits, the next says more than all before it.
	recentFor = 100 * time.Millisecond
	// An idle member of a crowded machine is quick now and then, so it is judged by its worst in this time.
	worstFor = 2 * time.Second
)

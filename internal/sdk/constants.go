package sdk

import (
	"time"
)

// The tuning constants of clients and services. Only the first comes from a guarantee. A change to any other can
// cost time or refuse work, and cannot change an outcome.

// drainTimeout is how long a participant that is asked to stop waits for the outcomes of what it holds. It matches
// the guarantee that locks are released within 5 s.
const drainTimeout = 5 * time.Second

// Trying work again (retry_budget.go, and the root package's Commit and Run).
const (
	// MaxTries bounds the tries of one piece of work, so that a caller hears of a lasting conflict soon.
	MaxTries = 8
	// firstBackOff bounds the random pause before the second retry. It doubles for each after that.
	firstBackOff = 10 * time.Millisecond

	// MaxOverruns bounds the tries that outlast their lease. The first may have met a stall, but a second means
	// that the function is too slow, and each has held its locks for the whole lease.
	MaxOverruns = 2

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

// Ending a call (client.go, requests.go).
const (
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
)

// Running a store (job.go, host.go).
const (
	// checkPollInterval is how often a call that has come before the end of the store's check looks again.
	checkPollInterval = 5 * time.Millisecond

	// evictAfter is how long an interrupted Prepare has to return by itself.
	evictAfter = 100 * time.Millisecond

	// leaseCheckInterval is the least time between two searches for work whose lease has run out.
	leaseCheckInterval = 50 * time.Millisecond

	// Claims are kept this much longer than the retention, which for an outcome begins only when its epoch closes.
	claimGrace = time.Minute

	// Claims are expired this often. A replica of a SQL store dates and drops them only if no other has advanced the store's
	// clock since its last turn. One of 28b0bb78, which would keep keys too briefly, has a turn each minute, so we must have two in less.
	claimExpiryInterval = 20 * time.Second
)

// A participant logs at most so many lines about single parts in each interval (warnings.go).
const (
	warningsPerInterval = 10
	warningInterval     = 10 * time.Second
)

// A part that has been held for overdueAfter is named in the log once. One review names at most overduePerReview (warnings.go).
const (
	overdueAfter     = 2 * drainTimeout
	overduePerReview = 10
)

package flow

import "time"

// The timers and limits that the roles share. Each role has a constants.go of its own too. Lost packets are
// retransmitted by the transport, and that timer is in internal/transport/constants.go.

// Set by the guarantees. Each of these is spent from a time that docs/concepts/guarantees.md promises, so to raise
// one can break that promise.
const (
	// LockTime is P4's five seconds.
	LockTime = 5 * time.Second

	// Lease is how long a service keeps work that is not prepared; see package steps.
	Lease = 2700 * time.Millisecond

	// MinVoteTime is left to a transaction that arrives with its vote deadline spent.
	MinVoteTime = 500 * time.Millisecond

	// An abort at the vote deadline, with a failover in the middle, takes about so many round trips: three for which
	// the dead coordinator's ballot is left alone, one for a probe, two for the phases, and one to have the services
	// accept. The deadline is brought forward to leave them room in LockTime, but to no less than leastVoteTime.
	abortRoundTrips, leastVoteTime = 7, 2 * MinVoteTime

	// AskInterval is how long an acceptor that looks healthy may keep us waiting before we ask
	// the next one too.
	AskInterval = time.Second

	// OutageAfter is how long silence must last to count as an outage. A busy machine stalls
	// processes for a few hundred milliseconds, and a transaction that waits holds no locks.
	OutageAfter = time.Second

	// MaxBackOff caps the wait between the attempts of a ballot in a quiet group, so that several attempts fit
	// in the time for which locks may be held.
	MaxBackOff = 320 * time.Millisecond
)

// Repeating a request.
const (
	// RetryInterval is how often a coordination looks for a session that has ended and taken a
	// request with it. Loss within a session is the link's business.
	RetryInterval = 100 * time.Millisecond

	// MinWait is how long even a caller in a hurry waits for silence to end.
	MinWait = 200 * time.Millisecond

	// RetryAfterPause is the least time that a refusal tells its caller to wait.
	RetryAfterPause = 100 * time.Millisecond

	// MaxCoordinations bounds the transactions and recoveries in one coordinator's memory. A request beyond it
	// is refused or ignored, and its sender asks again.
	MaxCoordinations = 1 << 16
)

// Adaptive limits (limit.go).
const (
	// MaxQueueTime is the longest that work in flight should wait in queues. A busy machine gets more
	// done as its batches grow, so a shorter time would refuse work that it could have carried. A much
	// longer one would reach AskInterval, and recoveries would then add to the overload.
	MaxQueueTime = 250 * time.Millisecond

	// CongestedAfter is the same for one link, which is only a part of the way.
	CongestedAfter = 150 * time.Millisecond

	// BackedUp is how long a link's messages wait in queues before work that can wait, or go another way, leaves it
	// alone.
	BackedUp = 20 * time.Millisecond

	// LeastInFlight is the floor of every limit. Only a congested link or a time-out brings one so low.
	LeastInFlight = 32

	// leastWhenLate is the floor for late answers alone. With so little in flight they are more likely
	// due to a slow disk or a slow handler than to a queue, and a lower limit would not hurry them.
	leastWhenLate = 128

	// The limits at rest, which are the largest bursts that are let in while answers have been prompt.
	RestingPerService, RestingPerCoordinator, RestingPerClient = 512, 4096, 4096

	// RestingPerHost is the same for all the services of one credential. One that is stuck leaves half of it to the others.
	RestingPerHost = 2 * RestingPerService

	// maxLimit caps every limit, well within MaxCoordinations.
	maxLimit = 1 << 14

	// minRound is the least time between two rises of a limit, so that each rests on many answers.
	minRound = 10 * time.Millisecond

	// So many answers show that slow work has become quicker, unless as many others come between two of them.
	quickerAnswers = 8

	// A limit is cut only after lateFor without a prompt answer, so that a short stall does not cut it.
	lateFor = 100 * time.Millisecond
)

// From RetriesBeforeOrder on, a coordinator asks a transaction's services one at a time, and they may let it queue for a row.
// One conflict may be chance.
const RetriesBeforeOrder = 2

// The bound on tries that want locks (contention.go).
const (
	// The bound falls if more than this share of a round's tries meet a conflict. If most commits take less than
	// quickCommit, which is half of a SQL store's wait for a row, it takes the larger share.
	toleratedConflicts, toleratedWhenQuick = 0.03, 0.25
	quickCommit                            = 10 * time.Millisecond

	// The reciprocal rises by at least this part of the share of conflicts, and falls by so much each time that all the tries in flight end without.
	tighten, loosen = 1.0 / 3, 0.01

	// Work is taken for hopeless from so many retries on. At most maxExcuses are kept for it, so a hot row that follows
	// is soon noticed.
	hopelessRetries, maxExcuses = 2, 32

	// One round divides the bound by at most deepestCut, since it may have met a stall.
	deepestCut = 16

	// A round has at least shortestRound tries, unless it has tellingConflicts sooner.
	shortestRound, longestRound, tellingConflicts = 16, 128, 3
)

// A client's line of waiting work (line.go), and the schedule (timers.go).
const (
	// MaxHeld is the most work that a client holds, in flight and in line.
	MaxHeld = 2 * RestingPerClient

	// leastShortLine is enough to refill a small limit between turns.
	leastShortLine = 128

	// maxFiredAtOnce keeps a backlog from shutting out the messages that would clear it.
	maxFiredAtOnce = 512
)

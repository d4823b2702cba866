// Progress: a mistake in this file can only cost time.

package participant

import "time"

// The participant's tuning constants. Those that it shares with the other roles are in package flow.

// Set by the guarantees. Each of these is spent from a time that docs/concepts/guarantees.md promises, so to raise
// one can break that promise.
const (
	// reviewInterval is how often the store is asked what it holds. A part that a dead replica has left is
	// taken over at the second review that finds it.
	reviewInterval = 500 * time.Millisecond

	// slowHandlerTime is left to a handler however slow its store is. A service that takes two seconds must still commit.
	slowHandlerTime = 2200 * time.Millisecond

	// finishInterval is how soon a store that has failed to apply an outcome, or a review, is asked again.
	finishInterval = 100 * time.Millisecond

	// outcomeHorizon is how long a store may need to apply all the outcomes that it owes or soon will.
	outcomeHorizon = 2 * time.Second

	// So many parts may await their outcomes before the store has applied any, and so many more at once if it has proved quick.
	firstOutcomes, outcomeBurst = 512, 2048

	// So many prepares may be queued before the store has shown that it keeps up with them.
	prepareBurst = 64

	// A Prepare waits for room for lineWait while the store works, and for longestInLine if it has stalled.
	lineWait, longestInLine = 750 * time.Millisecond, 3 * time.Second

	// checkWait is how long new work waits for the rest of a store's check, before it is refused with the reason.
	checkWait = time.Second

	// aloneWait is how long a newcomer waits for a verdict on its mark, or for the outcome of a part that its store lacks.
	aloneWait = 2 * time.Second
)

// The implementation's own.
const (
	// settleInterval is how often the store's fence is pruned, which costs it a write and a sync.
	settleInterval = 2 * time.Second

	// markInterval is how often a store that is at work has its mark raised, which also costs a write and a sync.
	markInterval = time.Second

	// idleLookInterval is how often a store that has no work has its mark checked and raised.
	idleLookInterval = 5 * time.Second

	// maxWatched bounds the outcomes that are remembered while no mark can be raised. The acceptors still list the rest.
	maxWatched = 1 << 18

	// maxCount is where a process draws a new mark, before its count can overflow.
	maxCount = 1 << 31

	// A store that is full of prepares has slow handlers if it is silent for queueSilence, with at most fewOutcomes to apply.
	queueSilence, fewOutcomes = 100 * time.Millisecond, 8

	// partingWait is how long a process that is leaving waits for its last mark.
	partingWait = time.Second

	// A store's slowest answer counts as at most maxStoreLag, and is forgotten over lagMemory times its length.
	maxStoreLag, lagMemory = 2500 * time.Millisecond, 8

	// maxFollowed is how many other replicas' marks a participant keeps reading as they rise, and how many of those at work.
	maxFollowed = 4

	// reviewPatience is how long a review may take before new work goes to other replicas, if there are any.
	reviewPatience = time.Second

	// So many parts that the store could neither prepare nor discard show that it is failing, even if it can be read.
	// Each waits in memory, so new ones must be refused.
	maxUndiscarded = 32

	// coordinatorsTurn is how long a coordinator has to list a part, before we show it ourselves at the next review.
	coordinatorsTurn = 200 * time.Millisecond

	// shownFor is how long we remember having shown a part for a report, which spares a ballot's second phase the wait.
	shownFor = 5 * time.Second

	// vetoedWait is how long a part that has been vetoed goes on asking for its outcome.
	vetoedWait = 30 * time.Second

	// maxPending bounds the transactions in memory. Beyond it the participant votes no, because it is busy.
	maxPending = 1 << 16

	// maxEarlyMessages bounds the work that is kept while the store's claim is unanswered.
	maxEarlyMessages = 1 << 12

	// maxUnknownRecoveries of these are in the store at once. That leaves room in the agent's
	// connections, and is little to wait behind.
	maxUnknownRecoveries = 16

	// Beyond maxQueuedInquiries for one credential, or maxPending in all, an inquiry is ignored. The
	// coordinator repeats it.
	maxQueuedInquiries = 1 << 14
)

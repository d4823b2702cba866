package service

import "time"

// The tuning constants of a service. Only the first comes from a guarantee. A change to any other can cost time or
// refuse work, and cannot change an outcome.

// drainTimeout is how long a participant that is asked to stop waits for the outcomes of what it holds. It matches
// the guarantee that locks are released within 5 s.
const drainTimeout = 5 * time.Second

// Running a store (job.go, host.go).
const (
	// checkPollInterval is how often a call that has come before the end of the store's check looks again.
	checkPollInterval = 5 * time.Millisecond

	// shortBatch is the most jobs that take the short path together. They are about what two packets bring.
	shortBatch = 24

	// evictAfter is how long an interrupted Prepare has to return by itself.
	evictAfter = 100 * time.Millisecond

	// leaseCheckInterval is the least time between two searches for work whose lease has run out.
	leaseCheckInterval = 50 * time.Millisecond

	// listReadWidth is how many claims of a list of lost parts are read at once.
	listReadWidth = 4

	// Claims are kept this much longer than the retention, which for an outcome begins only when its epoch closes.
	claimGrace = time.Minute

	// Claims are expired this often. A replica of a SQL store dates and drops them only if no other has advanced the store's
	// clock since its last turn.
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

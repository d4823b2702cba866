package flow

import "time"

// RetryInterval is how often a coordination looks for a session that has ended and taken a
// request with it. Loss within a session is the link's business.
const RetryInterval = 100 * time.Millisecond

const MaxBackOff = 320 * time.Millisecond

const (
	// AskInterval is how long an acceptor that looks healthy may keep us waiting before we ask
	// the next one too.
	AskInterval = time.Second

	// OutageAfter is how long silence must last to count as an outage. A busy machine stalls
	// processes for a few hundred milliseconds, and a transaction that waits holds no locks.
	OutageAfter = time.Second

	// MinWait is how long even a caller in a hurry waits for silence to end.
	MinWait = 200 * time.Millisecond
)

const RetryAfterPause = 100 * time.Millisecond

// MaxCoordinations bounds recoveries too. Those who are ignored ask again.
const MaxCoordinations = 1 << 16

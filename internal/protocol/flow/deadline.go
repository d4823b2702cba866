package flow

import "time"

// VoteTime is the longest that a transaction can wait for its votes, if an abort is still to fit in [LockTime].
// distance is the round trip, and waits is what the abort will spend on disks.
func VoteTime(distance, waits time.Duration) time.Duration {
	return max(LockTime-MinVoteTime-abortRoundTrips*distance-waits, leastVoteTime)
}

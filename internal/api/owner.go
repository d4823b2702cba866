package api

import "time"

// A result's owner is the client whose transaction made it. Its name is in a claim of its own, beside the result's,
// which replicas of 3970b333 must still be able to read. A result with no such claim is from one of those, and any
// client may have it. So the owner's claim must never be dropped before the result's.

// ownerMark ends the key of an owner's claim.
const ownerMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

// ownerMargin is far longer than a store takes to date or to drop all the claims of one work.
const ownerMargin = 10 * time.Minute

// OwnerKey returns the key of the claim that names a result's owner. It directly follows the result's own, for a
// store that drops claims in the order of their keys.
func OwnerKey(result ClaimKey) ClaimKey {
	copy(result[len(result)-len(ownerMark):], ownerMark)
	return result
}

// RetentionOf returns how long to keep one claim of some work.
func RetentionOf(key ClaimKey, work time.Duration) time.Duration {
	if isLasting(key) {
		return ForGood
	} else if work > 0 && key == OwnerKey(key) {
		return max(work, work+ownerMargin) // which may overflow
	}
	return work
}

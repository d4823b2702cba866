package flow

import "time"

// FollowQuickest adds a wait to an estimate, which is 0 before the first. The estimate falls quickly and rises
// slowly, so it follows the quickest waits, which neither a lost packet nor a busy row made longer.
func FollowQuickest(usual, wait time.Duration) time.Duration {
	switch wait = max(wait, time.Microsecond); {
	case usual == 0:
		return wait
	case wait < usual:
		return usual - (usual-wait)/2
	}
	return usual + min(wait-usual, usual)/16
}

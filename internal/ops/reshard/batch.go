package reshard

import (
	"time"

	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
)

// These bound the time for which a move should be copying.
const leastCopying, mostCopying = 100 * time.Millisecond, routes.MaxMoveWait / 5

// nextBatch says how many slots to move next, given how long the last move kept its own closed, and how much of that went on copying.
// The rest is spent however few they are. So at a busy store, where it is long, a smaller move would open them little sooner.
func nextBatch(batch int, closed, copying time.Duration) int {
	switch aim := min(max(closed-copying, leastCopying), mostCopying); {
	case copying < aim:
		return min(2*batch, shard.MaxBatch)
	case copying > 2*aim:
		return max(batch/2, 1)
	}
	return batch
}

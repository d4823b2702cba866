package membership

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An old disk remembers a member's lost one, and the others have each seen another restart of its new one.
func TestPeersThatSawDifferentRestartsOutvoteAnOldDisk(t *testing.T) {
	const lost, current = 1 << 60, 1 << 62
	if got := OfCommonestDisk([]protocol.Incarnation{lost, current, current + maxIncarnationStep, 0}); got != current {
		t.Errorf("the seat goes to %x", got)
	}
}

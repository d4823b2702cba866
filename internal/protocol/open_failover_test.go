package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// The other replica has yet to get through to the restarted database, so it gives no verdict.
func TestAReplicaWorksWithin5sOfTheRestartOfItsSlowDatabase(t *testing.T) {
	withAndWithout(t, "record-2201", func(t *testing.T, otherIsLate bool) {
		c, data := newContest(1, 1), volume{}
		p, other := c.serveVolume(data, 0).Machine.(*participant.Participant), c.serveVolume(data, 0)
		c.heal()
		c.runAmong(8*time.Second, c.acceptors)
		c.storeTime, other.marker.hangs = 800*time.Millisecond, otherIsLate
		p.FailedOver()
		if c.runAmong(5*time.Second, c.acceptors); !p.MayBegin() {
			t.Error("its store has answered for five seconds and lacks nothing, and it takes no work")
		}
	})
}

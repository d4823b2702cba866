package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The listener is small, so a hundred credentials fill it, where a real one takes several hundred.
func TestManyCredentialsTogetherLeaveRoomForAnothersSession(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, sessionsEach int) {
		h := newHall()
		h.parties.places = 1536
		for n := range 100 {
			h.call(fmt.Sprint("flooder-", n), sessionsEach)
			h.run(50 * time.Millisecond)
		}
		other := h.call("o", 1)
		if h.run(5 * time.Second); len(other.peers) != 1 {
			t.Errorf("the others have %d sessions, and a credential with none is kept out", len(h.present))
		}
	}
	t.Run("control, each has one session", func(t *testing.T) { play(t, 1) })
	t.Run("each has sixteen", func(t *testing.T) {
		knownbug.Fails(t, "check-4")
		play(t, 16)
	})
}

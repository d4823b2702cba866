package acceptor

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestABacklogMayCloseFasterThanTheLoadArrives(t *testing.T) {
	for _, load := range []int{1000, 100_000} {
		b := newBench()
		epoch := b.othersEpoch()
		b.Tick(b.now + time.Second)
		for i := range load {
			id := protocol.ID{Epoch: epoch, Digest: protocol.Digest{byte(i), byte(i >> 8), byte(i >> 16)}}
			b.hear(1, 2, protocol.Phase2a{ID: id, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"yard"}}}})
		}
		b.Tick(b.now + time.Second)
		if rate := int(time.Second / b.closer.backlogRate().Interval); rate < load*5/4 || rate > max(2*load, 61_000) {
			t.Errorf("with %d new transactions a second, it closes %d", load, rate)
		}
	}
}

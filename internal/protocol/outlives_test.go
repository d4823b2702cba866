package protocol_test

import (
	"maps"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A replica that cannot reach its store judges the boards only between two tries. Whether the store returns before the next must
// not decide whether it stops.
func TestAReplicaThatHasHeardOfAWordIsNotStoppedByItsEarlierMark(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ word, looking bool }{
		"between two tries": {word: true}, "during a try": {word: true, looking: true},
		"control, between two tries": {}, "control, during a try": {looking: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, backup := afterADeath(1)
			n := c.serveVolume(maps.Clone(backup), 0)
			c.heal()
			c.run(time.Second)
			p := n.Machine.(*participant.Participant)
			for n.marker.fails = true; n.marker.job == nil; {
				c.storeTime = time.Hour
				c.run(100 * time.Millisecond)
			}
			if c.storeTime = 0; !test.looking {
				n.marker.doneAt = c.now
				n.step()
			}
			if test.word {
				c.settle([]*contestant{c.serveVolume(backup, 1), n}, c.acceptors)
			}
			n.volume, n.marker.fails, n.marker.doneAt = backup, false, c.now
			p.FailedOver()
			c.runReaching(10*time.Second, c.acceptors)
			if p.MayBegin() != test.word {
				t.Errorf("whether the loss was accepted is %t, and whether the replica may work is %t", test.word, p.MayBegin())
			}
		})
	}
}

// The acceptors know of every count in the controls above. Here only the replica itself can see the loss.
func TestAReplicaThatHasHeardOfNoWordIsStoppedByACountThatItNeverPosted(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data := afterADeath(1)
		n := c.serveVolume(data, 0)
		c.heal()
		c.run(time.Second)
		c.isolate(n)
		standby := maps.Clone(data)
		for ; maps.Equal(standby, data) && c.now < time.Minute; c.now += 10 * time.Millisecond {
			n.step()
		}
		if lost {
			n.volume = standby
		}
		p := n.Machine.(*participant.Participant)
		p.FailedOver()
		for range 10 {
			n.step()
		}
		c.runReaching(10*time.Second, c.acceptors)
		if p.MayBegin() == lost {
			t.Errorf("whether the count was lost is %t, and so is whether the replica may work", lost)
		}
	}
}

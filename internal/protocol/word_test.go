package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// Just after the word, a recovery repeats an old commit of ballot 0 to acceptors that had missed it.
func TestAWordCoversWhatTheStoreLackedThenAndNoLaterLoss(t *testing.T) {
	t.Parallel()
	part := nthPart(1)
	for story, stops := range map[string]bool{
		"it is starting": false, "it serves": false, "it is starting, and its store counts no failovers": false,
		"it has no word": true, "another has served on that word": true, "it has failed over": true, "its store was out of reach": true,
		"its store counts no failovers": true, "it voted for the part": true,
	} {
		c, data, word := newContest(1, 1), volume{}, uint64(1)
		c.uncounted = strings.HasSuffix(story, "counts no failovers")
		first := c.serveVolume(data, 0)
		c.heal()
		if c.remove(first); story == "it has no word" {
			word = 0
		}
		n := c.serveVolume(data, word)
		if strings.HasPrefix(story, "it is starting") {
			c.storeTime = time.Millisecond
		}
		if c.heal(); story == "another has served on that word" {
			c.restart(n)
		}
		p := n.Machine.(*participant.Participant)
		switch story {
		case "it has failed over":
			p.FailedOver()
		case "its store was out of reach":
			p.Reviewed(c.now, nil, false)
			p.Reviewed(c.now, nil, true)
		case "it voted for the part":
			c.hand(c.acceptors[0], n, protocol.Prepare{ID: part.ID, Op: protocol.Op{Service: part.Service}})
			p.Prepared(c.now, part, nil)
			n.step()
			p.Synced(c.now)
		}
		c.accept(part, c.acceptors...)
		c.isolate(n) // so that it asks for the lists
		c.storeTime = 0
		if c.pass(time.Second); n.hasEveryKey() {
			t.Errorf("%s: a key is free while the part is undecided", story)
		}
		for range 2 { // a store that counts no failovers is asked again once it serves
			n.marker.finishes = nil
			c.hand(c.acceptors[0], n, protocol.Decision{ID: part.ID, Outcome: protocol.Committed})
			if slices.Contains(n.marker.finishes, part) {
				p.Lost(part)
				p.Finished(c.now, part, true)
			}
			c.pass(time.Second)
		}
		if n.refused != stops || n.hasEveryKey() == stops {
			t.Errorf("%s: whether it has stopped is %t, and whether it takes keys is %t", story, n.refused, n.hasEveryKey())
		}
	}
}

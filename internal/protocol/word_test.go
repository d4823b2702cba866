package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// newPart has an id of the epoch in which the first acceptor mints now.
func (c *contest) newPart(n uint32) protocol.Part {
	part := nthPart(n)
	part.ID.Epoch = c.acceptors[0].Machine.(*acceptor.Acceptor).Status().Notice.Epoch
	return part
}

func commitIn(round uint32, part protocol.Part) protocol.Phase2a {
	return protocol.Phase2a{ID: part.ID, Proposal: protocol.Proposal{Ballot: protocol.Ballot{Round: round}, Votes: protocol.Votes{Services: []string{part.Service}}}}
}

// restore has a process serve and die, and another take its place on an operator's word. It returns a part from just before that
// and one from just after, of which the store has neither.
func (c *contest) restore(inReach []*contestant) (n *contestant, before, after protocol.Part) {
	first := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	before = c.newPart(1)
	c.remove(first)
	for _, a := range c.acceptors {
		if !slices.Contains(inReach, a) {
			c.isolate(a)
		}
	}
	n = c.serveVolume(first.volume, 1)
	c.runAmong(50*time.Millisecond, inReach)
	return n, before, c.newPart(2)
}

// stopsFor tells a process that a part has committed, and does what its store would.
func (c *contest) stopsFor(n *contestant, part protocol.Part) bool {
	for range 2 { // a store that counts no failovers is asked again once it serves
		n.marker.finishes = nil
		c.hand(c.acceptors[0], n, protocol.Decision{ID: part.ID, Outcome: protocol.Committed})
		if p := n.Machine.(*participant.Participant); slices.Contains(n.marker.finishes, part) {
			p.Lost(part)
			p.Finished(c.now, part, true)
		}
		c.pass(time.Second)
	}
	return n.refused
}

// The acceptors hear of the commit only after the word, as when a recovery brings it to those that had missed it.
func TestAWordCoversWhatTheStoreLackedThenAndNoLaterLoss(t *testing.T) {
	t.Parallel()
	for _, story := range []string{
		"it serves", "its store counts no failovers", "it restarts", "it restarts without the word", "the acceptors restart",
		"it has failed over", "its store was out of reach", "it is starting", "it is starting, and its store counts no failovers",
	} {
		for i := range uint32(4) {
			c, round, later := newContest(1, 1), i/2, i%2 == 1
			c.uncounted = strings.HasSuffix(story, "counts no failovers")
			n, part, after := c.restore(c.acceptors)
			if later {
				part = after
			}
			if story == "the acceptors restart" {
				for _, a := range c.acceptors {
					c.restart(a)
				}
				c.restart(n)
			}
			if strings.HasPrefix(story, "it is starting") {
				c.storeTime = time.Millisecond
				c.restart(n)
				c.heal()
				c.storeTime = 0
			}
			for _, a := range c.acceptors {
				a.logged(commitIn(round, part))
			}
			switch p := n.Machine.(*participant.Participant); story {
			case "it restarts without the word":
				n.generation = 0
				fallthrough
			case "it restarts":
				c.restart(n)
			case "it has failed over":
				p.FailedOver()
			case "its store was out of reach":
				p.Reviewed(c.now, nil, false)
				p.Reviewed(c.now, nil, true)
			}
			c.isolate(n) // so that it asks for the lists
			if c.pass(time.Second); n.hasEveryKey() == later {
				t.Errorf("%s, round %d: whether the loss came after the word is %t, and so is whether a key is free", story, round, later)
			}
			if c.stopsFor(n, part) != later || n.hasEveryKey() == later {
				t.Errorf("%s, round %d: whether the loss came after the word is %t, and whether it has stopped is %t", story, round, later, n.refused)
			}
		}
	}
}

// Otherwise a part that it lost later would pass for one that had been given up.
func TestAWordCoversOnlyEpochsInWhichNoReplicaPreparesAgain(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n, before, after := c.restore(c.acceptors)
	for life := range 10 { // the boards keep fewer marks than that
		for want, part := range []protocol.Part{before, after} {
			if c.hand(c.acceptors[0], n, protocol.Prepare{ID: part.ID, Op: protocol.Op{Service: part.Service}}); n.marker.prepares != want {
				t.Errorf("process %d has prepared %d parts, and should have %d", life, n.marker.prepares, want)
			}
		}
		c.remove(n)
		c.run(time.Second)
		n = c.serveVolume(n.volume, uint64(life%2))
		c.heal()
	}
}

func TestAWordCoversNothingMoreAtAnAcceptorThatHearsOfItLate(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c := newContest(1, 1)
		n, _, part := c.restore(c.acceptors[:2])
		if c.remove(n); !lost {
			n.volume[seriesOf(part)] = 1
		}
		n.volume[nameNotes[1]] = uint32(identity.Named) // or no key would be free in either case
		c.acceptors[0].logged(commitIn(0, part))
		c.acceptors[2].logged(commitIn(0, part)) // which has overtaken the word
		c.heal()
		next := c.serveVolume(n.volume, 1)
		if c.settle(c.stores, c.acceptors[1:]); next.hasEveryKey() == lost {
			t.Errorf("whether the part is lost is %t, and so is whether a key may be called free", lost)
		}
	}
}

func TestAWordCoversTheLastEpochOfAnAcceptorThatIsAway(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n, before, _ := c.restore(c.acceptors[1:])
	c.acceptors[0].logged(commitIn(0, before)) // a mark had covered it at the others
	if c.pass(time.Second); !n.hasEveryKey() || c.stopsFor(n, before) {
		t.Error("the store needs a second word for one loss")
	}
}

// The same, but its peers still hear that acceptor, which is only the last to answer the store.
func TestAWordCoversTheLastEpochOfAnAcceptorThatAnswersLast(t *testing.T) {
	withControl(t, "it answers with the others", func(t *testing.T, isControl bool) {
		c := newContest(1, 1)
		first := c.serveVolume(volume{}, 0)
		c.heal()
		c.run(time.Second)
		before, prompt := c.newPart(1), c.acceptors[1:]
		if c.remove(first); isControl {
			prompt = c.acceptors
		}
		c.acceptors[0].logged(commitIn(0, before))
		n := c.serveVolume(first.volume, 1)
		c.runAmong(50*time.Millisecond, prompt)
		if c.pass(time.Second); !n.hasEveryKey() || c.stopsFor(n, before) {
			t.Error("the store needs a second word for one loss")
		}
	})
}

// Each word gives up the epochs in use, so their openers must leave them at once.
func TestAWordHoldsUpNoNewWork(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(1)
	c.run(time.Second)
	for word := range uint64(4) {
		n := c.serveVolume(data, 1+word)
		c.run(20 * time.Millisecond)
		if began, _ := c.offer(c.acceptors[0], n, c.newPart(uint32(word))); !began {
			t.Errorf("after %d words, the store refuses the epoch in which ids are minted", 1+word)
		}
		c.remove(n)
	}
}

func TestAWordCoversTheLossesOfAGroupThatWasAway(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	c.run(time.Second)
	lost := nthPart(1)
	lost.ID.Epoch = c.acceptors[3].Machine.(*acceptor.Acceptor).Status().Notice.Epoch
	c.accept(lost, c.acceptors[3:]...)
	n := c.serveVolume(data, 1)
	c.runAmong(5*time.Second, c.acceptors[:3])
	c.need(c.acceptors[0], n, c.acceptors[:3])
	if c.pass(time.Second); !n.hasEveryKey() || c.stopsFor(n, lost) {
		t.Error("the store needs a second word for one loss")
	}
}

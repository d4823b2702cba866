package protocol_test

import (
	"maps"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// Two acceptors have saved the commit, and the coordinator goes down with the store's primary. The client submits it again, and
// another replica, on the standby, says no. That contradicts the acceptors, so the outcome waits for the coordinator.
func TestALostPartThatIsVetoedStillKeepsItsKeyWaiting(t *testing.T) {
	t.Parallel()
	k := newKeyedStory()
	away, others := k.acceptors[0], k.acceptors[1:]
	next := k.serveVolume(k.voter.volume, 0)
	k.heal()
	waysToVote["a prepare"](k)
	k.untilAYes()
	k.remove(k.voter)
	k.isolate(away)
	for _, a := range k.acceptors[:2] {
		a.logged(commitIn(0, k.part))
	}

	p := next.Machine.(*participant.Participant)
	k.hand(k.acceptors[2], next, protocol.Prepare{ID: k.part.ID, Op: protocol.Op{Service: "vessel"}, Roster: vesselAlone, Client: "desk"})
	p.FailedOver()                                                                            // that was its first call to reach the standby
	k.acceptors[2].logged(protocol.Phase1a{ID: k.part.ID, Ballot: protocol.Ballot{Round: 2}}) // it gives up on that vote
	if k.runAmong(6*time.Second, others); next.marker.prepares == 0 {
		t.Fatal("the standby was not asked to prepare the part")
	}
	p.Prepared(k.now, k.part, &protocol.Why{Cause: protocol.Abandoned})
	p.Recovered(k.now, k.part, protocol.Record{State: protocol.PartVetoed}, true)
	p.Tick(k.now)
	p.Synced(k.now)
	for range 40 {
		k.runAmong(time.Second, others)
		if p.Reviewed(k.now, nil, true); next.hasEveryKey() {
			t.Fatalf("at %v the key of a saved commit is free", k.now)
		}
	}
}

// The third acceptor hears nothing from the others, so it does not know that the voter has been superseded.
func TestAKeyGetsNoVoteThroughAnAcceptorThatMissedATakeover(t *testing.T) {
	t.Parallel()
	for way, vote := range waysToVote {
		for _, takenOver := range []bool{false, true} {
			k := newKeyedStory()
			first, third := k.acceptors[:1], k.acceptors[2:]
			standby, voter := maps.Clone(k.voter.volume), []*contestant{k.voter}
			k.isolate(third[0])
			k.isolate(k.voter)
			k.settle(voter, first)
			k.voter.marker.hangs = true // its server dies after this part
			vote(k)
			k.settle(voter, first)
			k.remove(k.voter)

			if takenOver {
				taker := k.serveVolume(standby, 0)
				k.settle(k.stores, k.acceptors[:2])
				k.now += 3 * time.Second
				if k.settle(k.stores, k.acceptors[:2]); !taker.speaks() {
					t.Fatalf("%s: the standby is not served", way)
				}
				k.remove(taker)
				next := k.serveVolume(standby, 0)
				if k.settle(k.stores, k.acceptors[1:]); !next.hasEveryKey() {
					t.Fatalf("%s: keys wait, and neither list has the part", way)
				}
			}
			voted := false
			k.loses = func(m protocol.Message) bool {
				vote, _ := m.(protocol.Vote)
				report, _ := m.(protocol.Report)
				voted = voted || vote.Prepared || report.State == protocol.PartHeld
				return false
			}
			k.connect(k.voter, first[0])
			if k.settle(voter, third); voted == takenOver {
				t.Errorf("%s: whether another process calls the key free is %t, and so is whether the part gets a vote", way, takenOver)
			}
		}
	}
}

// A process with the store that an operator has given up still runs, and reaches only an acceptor that missed the word.
func TestAProcessFromBeforeAWordCoversNoLaterCommit(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	old, third := c.serveVolume(volume{}, 0), c.acceptors[2]
	c.heal()
	c.run(time.Second)
	c.isolate(third)
	c.remove(old)
	first := c.serveVolume(maps.Clone(old.volume), 1)
	c.runAmong(50*time.Millisecond, c.acceptors[:2])
	c.remove(first)
	next := c.serveVolume(first.volume, 0)
	c.settle(c.stores, c.acceptors)
	c.remove(next)

	third.logged(commitIn(0, c.newPart(1)))
	_, marks := c.listedBy(third)
	for _, m := range marks {
		if m.Generation == 0 && m.State >= protocol.Serving {
			n := &contestant{c: c, Machine: mute{}, who: old.who}
			c.hand(n, third, protocol.Claim{Store: 1, Confirmed: true})
			c.hand(n, third, protocol.Post{Version: 1, Check: 1, Covers: 1 << 40, Own: protocol.StoreMark{Writer: m.Writer, Count: m.Count + 1, State: protocol.Serving}})
		}
	}
	if parts, _ := c.listedBy(third); len(parts) != 1 {
		t.Error("a mark that no store need have has covered the commit")
	}
}

// A thief leaves a mark of a later generation, and supersedes nobody.
func TestAMarkThatALaterGenerationHasPassedIsDrawnAgain(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	thief := &contestant{c: c, Machine: mute{}, who: n.who}
	c.hand(thief, c.acceptors[0], protocol.Claim{Store: 1, Generation: 1, Confirmed: true})
	c.hand(thief, c.acceptors[0], protocol.Post{Version: 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(2), Count: 1, State: protocol.Waived}})
	c.isolate(thief)
	c.commitFor(2, 1, n.volume, c.acceptors)
	c.runReaching(10*time.Second, c.acceptors)
	if parts, _ := c.listedBy(c.acceptors[0]); len(parts) > 0 || !n.speaks() {
		t.Errorf("%d commits stay uncovered; whether the store is served is %t", len(parts), n.speaks())
	}
}

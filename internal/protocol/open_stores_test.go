package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// withAndWithout plays a story of an open bug, and its control.
func withAndWithout(t *testing.T, id string, story func(t *testing.T, trigger bool)) {
	t.Parallel()
	t.Run("control", func(t *testing.T) { story(t, false) })
	t.Run("the bug", func(t *testing.T) {
		knownbug.Fails(t, id)
		story(t, true)
	})
}

// The coordinator has the vote, accepts the commit, and is cut off. The store loses the part, which claims no key.
func TestNoWorkBeginsWithoutACommitThatOnlyOneAcceptorKnows(t *testing.T) {
	story := func(t *testing.T, kind string, away bool) {
		c := newContest(1, 1)
		c.private, c.uncounted = kind == "private", kind == "uncounted"
		voter := c.serveVolume(volume{}, 0)
		p := voter.Machine.(*participant.Participant)
		c.heal()
		c.open(showable.ID.Epoch)
		c.offer(c.acceptors[0], voter, showable)
		p.Prepared(c.now, showable, nil)
		p.Tick(c.now)
		if p.Synced(c.now); !c.untilAYes() {
			t.Fatal("there is no vote")
		}
		c.remove(voter)
		c.loses = func(m protocol.Message) bool { _, is := m.(protocol.Decision); return is }
		c.isolate(c.acceptors[0])
		c.accept(showable, c.acceptors[0])
		n, inReach := c.serveVolume(voter.volume, 0), c.acceptors[:2]
		if away {
			inReach = c.acceptors[1:]
		}
		c.settle(c.stores, inReach)
		if began, _ := c.offer(c.acceptors[1], n, nthPart(2)); began {
			t.Error("the store lacks a part that may commit, and begins work")
		}
	}
	t.Run("a store that can fail over", func(t *testing.T) { story(t, "counted", true) })
	t.Run("an embedded one", func(t *testing.T) {
		withAndWithout(t, "open-13", func(t *testing.T, away bool) { story(t, "private", away) })
	})
	t.Run("one that counts no failovers", func(t *testing.T) {
		withAndWithout(t, "open-13", func(t *testing.T, away bool) { story(t, "uncounted", away) })
	})
}

func TestAServiceThatRestartsWorksWhileOneGroupIsAway(t *testing.T) {
	withAndWithout(t, "record-1007", func(t *testing.T, away bool) {
		c, data := afterADeath(2)
		n, inReach := c.serveVolume(data, 0), c.acceptors
		if away {
			inReach = c.acceptors[:3]
		}
		if c.runAmong(5*time.Second, inReach); !n.hasEveryKey() {
			t.Error("the store lacks nothing, and takes no key")
		}
	})
}

// Two members of three are up, and the store lacks nothing.
func TestAServiceThatRestartsWorksBesideAnEmptyDiskWhileAMemberIsAway(t *testing.T) {
	withAndWithout(t, "check-35004", func(t *testing.T, emptied bool) {
		c, data := afterADeath(1)
		inReach := c.acceptors[1:]
		if c.isolate(c.acceptors[0]); emptied {
			c.goBack(c.acceptors[1], nil)
		}
		c.settle(inReach, inReach)
		n := c.serveVolume(data, 0)
		if c.runAmong(5*time.Second, inReach); !n.mayBegin() {
			t.Errorf("the store lacks nothing, and takes no work: %s", n.awaits())
		}
	})
}

// Group 1 is active, and has been cut off from group 0 since before that.
func TestNoWorkBeginsWithoutAGroupThatTheOthersKnowOnlyAsJoining(t *testing.T) {
	withAndWithout(t, "check-35003", func(t *testing.T, unheard bool) {
		c, data := afterADeath(2)
		c.accept(partIn(1, 1), c.acceptors[3:]...)
		for _, a := range c.acceptors[:3] {
			if c.layout.Groups = slices.Clone(c.layout.Groups); unheard {
				c.layout.Groups[1].Stage = protocol.Joining
			}
			c.goBack(a, slices.DeleteFunc(a.log, func(m protocol.Message) bool { return kind(m) == "Layout" }))
		}
		n := c.serveVolume(data, 0)
		if c.runAmong(time.Second, c.acceptors[:3]); n.mayBegin() {
			t.Error("the store lacks a commit, and begins work")
		}
	})
}

// This is an operator's way out of that wait, if the group's disks are gone for good.
func TestAServiceThatRestartsWorksOnceALostGroupHasEmptyDisks(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	n := c.serveVolume(data, 0)
	for _, a := range c.acceptors[3:] {
		a.synced = 0
		c.restart(a)
	}
	c.runAmong(5*time.Second, c.acceptors[:3])
	c.settle(c.acceptors[3:], c.acceptors[3:])
	if c.runAmong(5*time.Second, c.acceptors); !n.hasEveryKey() {
		t.Error("it still takes no key")
	}
}

// The tables are put back under the process, and its next mark is not yet due.
func TestNoVoteFollowsTheLossOfACommitUnderARunningProcess(t *testing.T) {
	withAndWithout(t, "open-8", func(t *testing.T, lost bool) {
		c, data := afterADeath(1)
		n, earlier, next := c.serveVolume(data, 0), nthPart(1), showable
		p := n.Machine.(*participant.Participant)
		c.heal()
		if c.accept(earlier, c.acceptors...); !lost {
			data[seriesOf(earlier)] = 1
		}
		c.open(next.ID.Epoch)
		c.offer(c.acceptors[0], n, next)
		data[seriesOf(next)] = 1
		p.Prepared(c.now, next, nil)
		c.heal()
		if p.Synced(c.now); c.untilAYes() == lost {
			t.Errorf("whether a commit is lost is %t, and so is whether the next part gets a vote", lost)
		}
	})
}

func TestABackupThatGotNoWorkCostsItsOriginalNothing(t *testing.T) {
	withControl(t, "it is stopped at once", func(t *testing.T, isControl bool) {
		c, data := afterADeath(1)
		backup, part := maps.Clone(data), nthPart(1)
		data[seriesOf(part)] = 1
		c.accept(part, c.acceptors...)
		c.loses = func(m protocol.Message) bool { _, is := m.(protocol.Decision); return is }
		n := c.serveVolume(backup, 0)
		if c.heal(); !isControl {
			c.pass(5 * time.Second)
		}
		c.remove(n)
		original := c.serveVolume(data, 0)
		if c.pass(5 * time.Second); !original.hasEveryKey() {
			t.Error("the original needs an operator")
		}
	})
}

func TestANewcomerLeavesAVerySlowStoresReplicaAtWork(t *testing.T) {
	withAndWithout(t, "part-28", func(t *testing.T, slow bool) {
		c, data := afterADeath(1)
		working := c.serveVolume(data, 0)
		c.pass(2 * time.Second)
		verdictAt := c.now + time.Second // when the replica's write ends. The newcomer's own was quick
		if slow {
			verdictAt += 2 * time.Second
		}
		c.storeTime = verdictAt - c.now
		c.prepare(working)
		c.heal()
		c.storeTime = 0
		c.serveVolume(data, 0)
		if c.pass(5 * time.Second); len(data.marks()) != 3 {
			t.Errorf("three processes have %d marks, so one was put aside and asked again", len(data.marks()))
		}
	})
}

// One acceptor had accepted the commit, which was outbid. The store has rightly discarded its part, and has lost nothing.
func TestAServiceThatRestartsWorksThoughAnOldAbortCannotBeTold(t *testing.T) {
	withAndWithout(t, "part-1103", func(t *testing.T, untold bool) {
		c, data := afterADeath(1)
		part := nthPart(1)
		c.accept(part, c.acceptors[0])
		c.loses = func(m protocol.Message) bool { _, is := m.(protocol.Decision); return is }
		n := c.serveVolume(data, 0)
		if c.settle(c.stores, c.acceptors[:2]); !untold {
			c.hand(c.acceptors[0], n, protocol.Decision{ID: part.ID, Outcome: protocol.Aborted})
			n.Machine.(*participant.Participant).Finished(c.now, part, true)
		}
		c.pass(10 * time.Second)
		if began, refusal := c.offer(c.acceptors[0], n, nthPart(2)); !began {
			t.Errorf("new work is refused: %s", refusal)
		}
	})
}

// startABackup starts a store that has every mark, and lacks one commit of some group. The first few acceptors are in reach.
func startABackup(g protocol.GroupID, inReach int) (c *contest, backup *contestant, original volume, lost protocol.Part) {
	c, original = afterADeath(2)
	stale, lost := maps.Clone(original), partIn(g, 1)
	original[seriesOf(lost)] = 1
	c.accept(lost, c.acceptors[3*g:][:3]...)
	c.loses = func(m protocol.Message) bool { _, is := m.(protocol.Decision); return is }
	backup = c.serveVolume(stale, 0)
	c.runAmong(500*time.Millisecond, c.acceptors[:inReach])
	return c, backup, original, lost
}

// Group 0 answers first, and only in the control does it have the commit.
func TestABackupIsNotAdmittedBeforeTheGroupWithItsLostCommitHasAnswered(t *testing.T) {
	story := func(t *testing.T, inReach int) {
		withControl(t, "group 0 has the commit", func(t *testing.T, isControl bool) {
			var g protocol.GroupID
			if !isControl {
				g = 1
			}
			c, backup, data, _ := startABackup(g, inReach)
			if backup.spoke {
				t.Error("the store lacks a commit, and is admitted in its first second")
			}
			c.remove(backup)
			original := c.serveVolume(data, 0)
			if c.pass(5 * time.Second); !original.hasEveryKey() {
				t.Error("the original needs an operator")
			}
		})
	}
	t.Run("group 1 is away", func(t *testing.T) { story(t, 3) }) // as in the simulator's seed 23094000095 at eeac4438
	t.Run("every acceptor is up", func(t *testing.T) { story(t, 6) })
}

// A ballot of group 0 needs its veto.
func TestABackupThatOneGroupHasAdmittedDoesNoWorkAndIsStopped(t *testing.T) {
	t.Parallel()
	c, n, _, lost := startABackup(1, 3)
	c.need(c.acceptors[0], n, c.acceptors[:3])
	for _, back := range []int{0, 1, 3} {
		c.runAmong(5*time.Second, c.acceptors[:3+back])
		if began, _ := c.offer(c.acceptors[0], n, partIn(0, uint32(2+back))); began || n.hasEveryKey() {
			t.Errorf("with %d of group 1 back, whether work begins is %t, and whether a key is free is %t", back, began, n.hasEveryKey())
		}
	}
	c.hand(c.acceptors[3], n, protocol.Decision{ID: lost.ID, Outcome: protocol.Committed})
	if !slices.Contains(n.marker.finishes, lost) {
		t.Fatal("the store is not told to commit the part that it lacks")
	}
	n.Machine.(*participant.Participant).Lost(lost)
	if c.run(time.Second); !n.refused || n.marker.lack.Part != lost {
		t.Errorf("whether it is stopped is %t, for lack of %+v", n.refused, n.marker.lack)
	}
}

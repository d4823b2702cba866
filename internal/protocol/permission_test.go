package protocol_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// partIn returns a part of a transaction in some group.
func partIn(g protocol.GroupID, n uint32) protocol.Part {
	part := nthPart(n)
	part.ID.Epoch.Series = protocol.Era{}.NewSeries(g.Acceptor(0), 7)
	return part
}

// afterADeath returns a contest whose only process has served a volume, and died.
func afterADeath(groups int) (*contest, volume) {
	c, data := newContest(1, groups), volume{}
	first := c.serveVolume(data, 0)
	c.heal()
	c.remove(first)
	return c, data
}

// offer has an acceptor ask a process to prepare a part. It reports whether the store was called, or else the reason for a refusal.
func (c *contest) offer(from, n *contestant, part protocol.Part) (began bool, refusal string) {
	before := n.marker.prepares
	c.hand(from, n, protocol.Prepare{ID: part.ID, Op: protocol.Op{Service: part.Service}, Roster: vesselAlone})
	for _, l := range c.links {
		for _, m := range slices.Concat(l.inbox[:]...) {
			if vote, is := m.(protocol.Vote); is && vote.ID == part.ID {
				refusal = vote.Reason
			}
		}
	}
	return n.marker.prepares > before, refusal
}

// need has an acceptor repeat an inquiry, so that a newcomer takes over without the rest of its check.
func (c *contest) need(from, n *contestant, inReach []*contestant) {
	part := partIn(from.who.Group, 1<<20)
	c.hand(from, n, protocol.Inquiry{ID: part.ID, Service: part.Service})
	c.settle([]*contestant{n}, inReach)
}

// This is also the story of the simulator's seed 23071000690 at b633fa1b.
func TestNoWorkBeginsUntilEveryGroupHasShownItsCommits(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data := afterADeath(2)
		part := partIn(1, 1)
		if c.accept(part, c.acceptors[3:]...); !lost {
			data[seriesOf(part)] = 1
		}
		n := c.serveVolume(data, 0)
		c.runAmong(10*time.Second, c.acceptors[:3])
		if began, refusal := c.offer(c.acceptors[0], n, partIn(0, 2)); began || !strings.Contains(refusal, "group 1") {
			t.Errorf("with group 1 away, whether work begins is %t, and the refusal is %q", began, refusal)
		}
		c.heal()
		if began, _ := c.offer(c.acceptors[0], n, partIn(0, 3)); began == lost {
			t.Errorf("whether the part is lost is %t, and so is whether work begins once the group is back", lost)
		}
	}
}

func TestWorkWaitsAMomentForTheLastGroup(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	n := c.serveVolume(data, 0)
	c.runAmong(100*time.Millisecond, c.acceptors[:3])
	began, refusal := c.offer(c.acceptors[0], n, partIn(0, 1))
	if c.heal(); began || refusal != "" || n.marker.prepares != 1 {
		t.Errorf("whether it began early is %t, its refusal is %q, and in the end it has prepared %d parts", began, refusal, n.marker.prepares)
	}
}

func TestAProcessThatRunsOutlastsAGroupUntilItsStoreFailsOver(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		c, data := afterADeath(2)
		n := c.serveVolume(data, 0)
		p, underWay := n.Machine.(*participant.Participant), showable
		c.heal()
		c.open(underWay.ID.Epoch)
		for _, a := range c.acceptors[3:] {
			c.isolate(a)
		}
		p.Reviewed(c.now, nil, false)
		p.Reviewed(c.now, nil, true)
		if c.offer(c.acceptors[0], n, underWay); failsOver {
			p.FailedOver()
		}
		data[seriesOf(underWay)] = 1
		p.Prepared(c.now, underWay, nil)
		c.runAmong(100*time.Millisecond, c.acceptors[:3])
		p.Synced(c.now)
		voted := c.untilAYes()
		if n.hasEveryKey() {
			t.Error("its store has been out of reach, and a key is free without the other group's word")
		}
		if began, _ := c.offer(c.acceptors[0], n, partIn(0, 2)); began == failsOver || voted == failsOver {
			t.Errorf("whether it has failed over is %t, whether it votes is %t, and whether work begins is %t", failsOver, voted, began)
		}
	}
}

func TestTwoCopiesDoNotWorkBesideAGroupEach(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	for _, a := range c.acceptors {
		c.isolate(a)
	}
	one, other := c.serveVolume(maps.Clone(data), 0), c.serveVolume(data, 0)
	for ; c.now < 10*time.Second; c.now += 500 * time.Millisecond {
		c.settle([]*contestant{one}, c.acceptors[:3])
		c.settle([]*contestant{other}, c.acceptors[3:])
	}
	first, _ := c.offer(c.acceptors[0], one, partIn(0, 1))
	if second, _ := c.offer(c.acceptors[3], other, partIn(1, 2)); first && second {
		t.Error("both begin work")
	}
}

func TestNoWorkBeginsWhileALackedPartMayHaveCommitted(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(1)
	lacked := nthPart(1)
	c.accept(lacked, c.acceptors...)
	c.loses = func(m protocol.Message) bool { _, is := m.(protocol.Decision); return is }
	n := c.serveVolume(data, 0)
	c.run(10 * time.Second)
	for _, part := range []protocol.Part{nthPart(2), lacked} {
		if began, refusal := c.offer(c.acceptors[0], n, part); began || !strings.Contains(refusal, "an earlier transaction") {
			t.Errorf("before the outcome, whether work begins is %t, and the refusal is %q", began, refusal)
		}
	}
	c.hand(c.acceptors[0], n, protocol.Decision{ID: lacked.ID, Outcome: protocol.Aborted})
	n.Machine.(*participant.Participant).Finished(c.now, lacked, true)
	c.heal()
	if began, _ := c.offer(c.acceptors[0], n, nthPart(3)); !began {
		t.Error("the part has aborted, and no work begins")
	}
}

func TestAStoreAnswersOnlyTheGroupsThatHaveCheckedIt(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	n := c.serveVolume(data, 0)
	c.runAmong(5*time.Second, c.acceptors[:3])
	c.need(c.acceptors[0], n, c.acceptors[:3])
	for g := range protocol.GroupID(2) {
		part, before := partIn(g, 1), n.marker.recoveries
		c.hand(c.acceptors[3*g], n, protocol.Inquiry{ID: part.ID, Service: part.Service})
		if asked := n.marker.recoveries > before; asked != (g == 0) {
			t.Errorf("whether the store is told to veto a part for group %d is %t", g, asked)
		}
	}
}

// The application may write outside any transaction, and only a mark can stand for that.
func TestABackupOfAServiceWithoutTransactionsIsRefused(t *testing.T) {
	t.Parallel()
	c, data := newContest(1, 1), volume{}
	n := c.serveVolume(data, 0)
	c.heal()
	backup := maps.Clone(data)
	c.pass(6 * time.Second)
	c.remove(n)
	old, next := c.serveVolume(backup, 0), c.serveVolume(data, 0)
	if c.pass(3 * time.Second); !old.refused || !next.hasEveryKey() {
		t.Errorf("whether the backup is refused is %t, and whether the store is served is %t", old.refused, next.hasEveryKey())
	}
}

// A logical dump has the store's latest mark, and none of the parts that it holds.
func TestALostCommitIsFoundThoughItWasHeldWhenTheMarksRose(t *testing.T) {
	t.Run("every commit is looked for", func(t *testing.T) { loseAHeldCommit(t, false) })
	t.Run("the store is private, so none is", func(t *testing.T) { loseAHeldCommit(t, true) })
}

func loseAHeldCommit(t *testing.T, private bool) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		c.private = private
		n := c.serveVolume(data, 0)
		n.marker.held = []protocol.Part{part}
		c.heal()
		c.accept(part, c.acceptors...)
		c.run(5 * time.Second)
		c.remove(n)
		defer c.heal()
		return c.serveVolume(data, 0)
	})
}

// The backup is made just after a replica has written its mark. The first process works on, and the replica then takes over, and dies.
func TestABackupIsRefusedThoughOldMarksReturn(t *testing.T) {
	t.Parallel()
	c, data := newContest(1, 1), volume{}
	mark := func(n uint64, state protocol.MarkState) protocol.StoreMark {
		data[protocol.MarkSeries(n)] = 1
		return protocol.StoreMark{Service: "vessel", Writer: protocol.MarkSeries(n), Count: 1, State: state}
	}
	var old []protocol.StoreMark
	for n := range uint64(10) {
		old = append(old, mark(100+n, protocol.Superseded))
	}
	replica, backup := mark(1, protocol.Serving), maps.Clone(data)
	for i, a := range c.acceptors {
		c.hand(c.acceptors[(i+1)%3], a, protocol.Marks{All: append([]protocol.StoreMark{replica, mark(2, protocol.Superseded)}, old...)})
	}
	twin := c.serveVolume(backup, 0)
	if c.pass(3 * time.Second); twin.spoke {
		t.Fatal("the backup is served")
	}
	c.remove(twin)
	n := c.serveVolume(data, 0)
	c.pass(6 * time.Second)
	c.remove(n)
	next := c.serveVolume(data, 0)
	if c.heal(); !next.hasEveryKey() || next.marker.reads > 5 {
		t.Errorf("once a later mark has followed them, whether the store is served is %t, after %d questions", next.hasEveryKey(), next.marker.reads)
	}
}

// No call fails, no mark is lost, and later commits are all there.
func TestALostCommitIsFoundThoughItsTablesWentBackBetweenTwoMarks(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data := afterADeath(1)
		n := c.serveVolume(data, 0)
		p := n.Machine.(*participant.Participant)
		c.heal()
		const commits = 500
		for i := range uint32(commits) {
			part := nthPart(i)
			c.now += time.Millisecond
			c.offer(c.acceptors[0], n, part)
			p.Prepared(c.now, part, nil)
			p.SyncBegan()
			p.Synced(c.now)
			c.hand(c.acceptors[0], n, protocol.Decision{ID: part.ID, Outcome: protocol.Committed})
			if p.Finished(c.now, part, true); !lost || i < 105 || i > 126 {
				data[seriesOf(part)] = 1
			}
		}
		c.loses = func(protocol.Message) bool { return true }
		if c.pass(time.Second); n.hasEveryKey() == lost || n.marker.reads > commits+1 {
			t.Errorf("whether commits are lost is %t, and whether a key is free is %t, after %d questions", lost, n.hasEveryKey(), n.marker.reads)
		}
	}
}

func TestNoVoteRestsOnAStandbyThatHasYetToBeChecked(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		c, data := afterADeath(1)
		n, part, vetoed := c.serveVolume(data, 0), nthPart(1), false
		p := n.Machine.(*participant.Participant)
		c.heal()
		if c.hand(c.acceptors[0], n, protocol.Inquiry{ID: part.ID, Service: part.Service}); failsOver {
			p.FailedOver()
		}
		n.marker.hangs = true
		p.Recovered(c.now, part, protocol.Record{State: protocol.PartVetoed}, true)
		n.step()
		p.Synced(c.now)
		c.loses = func(m protocol.Message) bool {
			_, is := m.(protocol.Report)
			vetoed = vetoed || is
			return is
		}
		if c.heal(); vetoed == failsOver {
			t.Errorf("whether the store has failed over is %t, and so is whether its veto is sent", failsOver)
		}
	}
}

// The part was prepared, and its sync was under way, when the server was resumed from a snapshot.
func TestNoVoteRestsOnAPartThatAnOutageHasLost(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data := afterADeath(1)
		n, part := c.serveVolume(data, 0), showable
		p := n.Machine.(*participant.Participant)
		c.heal()
		c.open(part.ID.Epoch)
		c.offer(c.acceptors[0], n, part)
		if p.Prepared(c.now, part, nil); !lost {
			data[seriesOf(part)] = 1
		}
		p.Reviewed(c.now, nil, false)
		p.Reviewed(c.now, nil, true)
		c.heal()
		if p.Synced(c.now); c.untilAYes() == lost {
			t.Errorf("whether the part is lost is %t, and so is whether it votes prepared", lost)
		}
	}
}

func TestACheckThatWaitsForAFailingStoreDoesNotBlameTheAcceptors(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	n := c.serveVolume(data, 0)
	p := n.Machine.(*participant.Participant)
	c.runAmong(3*time.Second, c.acceptors[:3])
	if why := p.Awaits(); !strings.Contains(why, "majority") { // the control
		t.Fatalf("with a group away, it awaits %q", why)
	}
	p.StoreError = "the database is read-only"
	if p.Reviewed(c.now, nil, false); !strings.Contains(p.Awaits(), "read-only") {
		t.Errorf("after a review that failed, it awaits %q", p.Awaits())
	}
}

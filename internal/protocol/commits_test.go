package protocol_test

import (
	"encoding/binary"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// In these stories a store has every mark, and lacks one part that has committed. In each control it has that too.

func nthPart(n uint32) protocol.Part {
	part := protocol.Part{Service: "vessel"}
	binary.BigEndian.PutUint32(part.ID.Digest[:], n)
	return part
}

// logged has an acceptor take a record as if it had written that itself.
func (n *contestant) logged(record protocol.Message) {
	n.Machine.(*acceptor.Acceptor).Replay(n.Append(record), record)
}

func (c *contest) accept(part protocol.Part, by ...*contestant) {
	for _, a := range by {
		a.logged(recordOf(part))
	}
}

// run lets some time go by, with everything healed and the acceptors' timers running.
func (c *contest) run(d time.Duration) { c.runAmong(d, c.acceptors) }

func (c *contest) runAmong(d time.Duration, acceptors []*contestant) {
	for end := c.now + d; c.now < end; c.now += 10 * time.Millisecond {
		for _, a := range acceptors {
			a.Tick(c.now)
		}
		c.settle(c.stores, acceptors)
	}
}

// hand gives a process a message from another.
func (c *contest) hand(from, to *contestant, m protocol.Message) {
	c.connect(from, to)
	between := func(l *contestLink) bool { return slices.Contains(l.ends[:], from) && slices.Contains(l.ends[:], to) }
	to.Receive(c.now, c.links[slices.IndexFunc(c.links, between)].peer, m)
}

func (n *contestant) hasEveryKey() bool { return n.Machine.(*participant.Participant).HasEveryKey() }

// withLoss runs a story about a process that has served and died, and returns to it the one that has taken its place.
func withLoss(t *testing.T, groups int, story func(c *contest, data volume, part protocol.Part) *contestant) {
	t.Helper()
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data, part := newContest(1, groups), volume{}, nthPart(1)
		first := c.serveVolume(data, 0)
		c.heal()
		if c.remove(first); !lost {
			data[seriesOf(part)] = 1
		}
		next := story(c, data, part)
		if next.hasEveryKey() == lost {
			t.Errorf("whether the part is lost is %t, and so is whether a key may be called free", lost)
		}
		c.hand(c.acceptors[len(c.acceptors)-1], next, protocol.Decision{ID: part.ID, Outcome: protocol.Committed})
		next.step()
		if noticed := next.refused || slices.Contains(next.marker.finishes, part); noticed != lost {
			t.Errorf("whether the part is lost is %t, and whether that is noticed is %t", lost, noticed)
		}
	}
}

func TestALostCommitIsFoundHoweverManyHaveOvertakenIt(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors...)
		for n := range uint32(10_000) {
			data[seriesOf(nthPart(n+2))] = 1
			c.accept(nthPart(n+2), c.acceptors...)
		}
		c.run(12 * time.Second)
		defer c.heal()
		return c.serveVolume(data, 0)
	})
}

// The coordinator was paused with the dead process's vote in hand. It proposes, and is not heard of again.
func TestALostCommitIsFoundThoughItIsSavedOnlyAfterTheStart(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		paused, others := c.acceptors[0], c.acceptors[1:]
		next := c.serveVolume(data, 0)
		c.runAmong(time.Second, others)
		for _, a := range others {
			c.hand(paused, a, protocol.Phase2a{ID: part.ID, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"vessel"}}}})
		}
		c.runAmong(3*time.Second, others)
		return next
	})
}

func TestALostVoteIsFoundThoughItsTransactionStillWaitsForAnother(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data := newContest(1, 1), volume{}
		voter, a := c.serveVolume(data, 0), c.acceptors[0]
		slow := &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}}}
		client := &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleClient}}
		c.connect(slow, a)
		c.heal()
		c.run(time.Second)
		c.connect(client, a)
		submit := protocol.Submit{Ops: []protocol.Op{{Service: "vessel"}, {Service: "yard"}}}
		for _, m := range c.links[len(c.links)-1].inbox[0] {
			if notice, is := m.(protocol.Notice); is {
				submit.ID = submit.Roster().ID(notice.Epoch)
			}
		}
		c.hand(client, a, submit)
		c.hand(voter, a, protocol.Vote{ID: submit.ID, Service: "vessel", Prepared: true})
		if c.remove(voter); !lost {
			data[seriesOf(protocol.Part{ID: submit.ID})] = 1
		}
		next := c.serveVolume(data, 0)
		if c.heal(); next.hasEveryKey() == lost {
			t.Errorf("whether the part is lost is %t, and so is whether a key may be called free", lost)
		}
	}
}

// A mute process says nothing but what a test hands on for it.
type mute struct{ protocol.Machine }

func (mute) Connected(protocol.Time, protocol.Peer, protocol.Identity) {}
func (mute) Disconnected(protocol.Time, protocol.Peer)                 {}
func (mute) Receive(protocol.Time, protocol.Peer, protocol.Message)    {}

func TestNoKeyIsFreeUntilEveryGroupHasShownItsCommits(t *testing.T) {
	withLoss(t, 2, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors[3:]...)
		next := c.serveVolume(data, 0)
		if c.need(c.acceptors[0], next, c.acceptors[:3]); !next.speaks() || next.hasEveryKey() {
			t.Errorf("with one group away, whether it works is %t, and whether it calls keys free is %t", next.speaks(), next.hasEveryKey())
		}
		c.heal()
		return next
	})
}

func TestALostCommitIsFoundThoughItsGroupHasRetired(t *testing.T) {
	withLoss(t, 2, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors[:3]...)
		retiring := c.layout.Groups[0]
		retiring.Stage, retiring.Successor = protocol.Retiring, 1
		c.hand(c.acceptors[1], c.acceptors[0], protocol.Layout{Groups: []protocol.Group{retiring}})
		c.heal()
		c.run(time.Second)
		next := c.serveVolume(data, 0)
		c.runAmong(100*time.Millisecond, c.acceptors[3:])
		return next
	})
}

func TestALostCommitIsFoundThoughEveryDiskHasSinceBeenReplaced(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors...)
		for _, a := range c.acceptors {
			a.synced = 0
			c.restart(a)
			c.heal()
		}
		defer c.heal()
		return c.serveVolume(data, 0)
	})
}

// The process still runs, on a primary that has been replaced.
func TestTheVoteOfAProcessThatHasBeenSupersededDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, superseded := range []string{"never", "before its vote", "after its vote"} {
		c, id := newContest(1, 1), nthPart(1).ID
		voter, a := c.serveVolume(volume{}, 0), c.acceptors[1]
		slow := &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}}}
		c.heal()
		c.hand(c.acceptors[0], a, protocol.Series{ID: id.Epoch.Series, Incarnations: c.incarnations(), Reach: 1})
		c.hand(c.acceptors[0], a, protocol.Gather{ID: id, Services: []string{"vessel", "yard"}})
		for i, when := range []string{"before its vote", "after its vote"} {
			if when == superseded {
				voter.marker.hangs = true
				c.serveVolume(maps.Clone(voter.volume), 0)
				c.pass(3 * time.Second)
			}
			n := []*contestant{voter, slow}[i]
			c.hand(n, a, protocol.DirectVote{Vote: protocol.Vote{ID: id, Service: n.who.Services[0], Prepared: true}})
		}
		if _, accepted := a.log[len(a.log)-1].(protocol.Phase2a); accepted != (superseded == "never") {
			t.Errorf("it is superseded %s, and whether the vote counts is %t", superseded, accepted)
		}
	}
}

// A store that had the floor could no longer say that it lacks the part.
func TestNoFloorPassesACommitThatNoMarkCovers(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	part := nthPart(1)
	part.ID.Epoch = n.Machine.(*participant.Participant).ContactOf(0).Notice.Epoch
	c.accept(part, c.acceptors[0])
	n.volume[seriesOf(part)], c.storeTime = 1, time.Minute
	for _, covered := range []bool{false, true} {
		for range 40 {
			c.run(time.Second)
			n.Machine.(*participant.Participant).Reviewed(c.now, nil, true)
		}
		if passed := n.marker.floors.Of(part.ID.Epoch.Series) > part.ID.Epoch.Number; passed != covered || len(n.marker.floors) == 0 {
			t.Errorf("whether a mark covers %v is %t, and the floors are %v", part.ID, covered, n.marker.floors)
		}
		c.storeTime = 0
	}
}

func TestNoFloorPassesWhatAnAcceptorInReachHoldsBack(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	p := n.Machine.(*participant.Participant)
	c.heal()
	floor := protocol.Epoch{Series: 1, Number: 9}
	for i, a := range c.acceptors {
		c.hand(a, n, protocol.Floors{Below: []protocol.Epoch{floor}})
		p.Reviewed(c.now, nil, true)
		c.pass(10 * time.Second)
		if passed := n.marker.floors.Of(floor.Series) > 0; passed != (i == 2) {
			t.Errorf("%d of three acceptors have given the floor, and whether it is raised is %t", i+1, passed)
		}
	}
}

func (c *contest) incarnations() (all []protocol.Incarnation) {
	for _, a := range c.acceptors {
		for _, record := range slices.Backward(a.log) {
			if disk, is := record.(protocol.DiskRecord); is {
				all = append(all, disk.Incarnations[len(disk.Incarnations)-1].Incarnation)
				break
			}
		}
	}
	return all
}

// This is what the rule costs a service at work.
func TestAMarkCoversCommitsWithoutAQuestionOnlyIfNobodyElseCanWriteToTheStore(t *testing.T) {
	t.Parallel()
	const commits = 1000
	for kind, want := range map[string]int{"private": 0, "counted": commits, "uncounted": commits} {
		c, data := newContest(1, 1), volume{}
		c.private, c.uncounted = kind == "private", kind == "uncounted"
		n := c.serveVolume(data, 0)
		c.heal()
		backup := maps.Clone(data)
		for i := range uint32(commits) {
			data[seriesOf(nthPart(i))] = 1
			if c.accept(nthPart(i), c.acceptors...); i%2 == 0 {
				c.run(10 * time.Millisecond)
			}
		}
		if c.run(4 * time.Second); n.marker.reads != want {
			t.Errorf("the store is asked %d questions, and should be asked %d", n.marker.reads, want)
		}
		c.remove(n)
		old, next := c.serveVolume(backup, 0), c.serveVolume(data, 0)
		if c.heal(); !old.refused || !next.hasEveryKey() || next.marker.reads > 3 {
			t.Errorf("whether a backup is refused is %t; whether the store is served is %t, after %d questions", old.refused, next.hasEveryKey(), next.marker.reads)
		}
	}
}

// The server is resumed from a snapshot, so the store counts no failover.
func TestALostCommitIsFoundWhenAStoreAnswersAgain(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		n := c.serveVolume(data, 0)
		c.heal()
		c.accept(part, c.acceptors...)
		for _, ok := range []bool{false, true} {
			n.Machine.(*participant.Participant).Reviewed(c.now, nil, ok)
		}
		c.heal()
		return n
	})
}

func TestNoKeyIsFreeWhileASlowAcceptorMayYetAnswer(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(1)
	n, slow := c.serveVolume(data, 0), &contestant{c: c, Machine: mute{}, who: c.acceptors[0].who}
	c.connect(n, slow)
	if c.settle(c.stores, c.acceptors[1:]); !n.speaks() || n.hasEveryKey() {
		t.Errorf("at first, whether it works is %t, and whether it calls keys free is %t", n.speaks(), n.hasEveryKey())
	}
	if c.runAmong(3*time.Second, c.acceptors[1:]); !n.hasEveryKey() {
		t.Error("one acceptor holds the keys up for good")
	}
}

// The old server has done a job, whose result comes only after the new one has been checked.
func TestNoVoteRestsOnAServerThatHasGone(t *testing.T) {
	t.Parallel()
	part := protocol.Part{ID: vesselAlone.ID(protocol.Epoch{}), Service: "vessel"}
	for name, job := range map[string]struct {
		request protocol.Message
		result  func(*participant.Participant, protocol.Time)
	}{
		"a prepare": {protocol.Prepare{ID: part.ID, Op: protocol.Op{Service: part.Service}, Roster: vesselAlone}, func(p *participant.Participant, now protocol.Time) {
			p.Prepared(now, part, nil)
		}},
		"an inquiry": {protocol.Inquiry{ID: part.ID, Service: part.Service}, func(p *participant.Participant, now protocol.Time) {
			p.Recovered(now, part, protocol.Record{State: protocol.PartHeld, Roster: vesselAlone}, true)
		}},
	} {
		for _, failsOver := range []bool{false, true} {
			c := newContest(1, 1)
			n := c.serveVolume(volume{}, 0)
			p := n.Machine.(*participant.Participant)
			c.heal()
			c.open(part.ID.Epoch)
			if c.hand(c.acceptors[0], n, job.request); failsOver {
				p.FailedOver()
			}
			c.heal()
			job.result(p, c.now)
			n.step()
			p.Synced(c.now)
			if voted := c.untilAYes(); voted == failsOver {
				t.Errorf("%s: whether the store has failed over is %t, and so is whether it votes prepared", name, voted)
			}
		}
	}
}

func (c *contest) isAYesInFlight() bool {
	return slices.ContainsFunc(c.links, func(l *contestLink) bool {
		return slices.ContainsFunc(l.inbox[1], func(m protocol.Message) bool {
			vote, _ := m.(protocol.Vote)
			report, _ := m.(protocol.Report)
			return vote.Prepared || report.State == protocol.PartHeld
		})
	})
}

// The vote died with its coordinator, and another asks for it after the failover. A replica knows nothing of that part, and
// may have given its key away.
func TestAVoteIsNotRepeatedForAPartThatTheStoreHasLost(t *testing.T) {
	t.Parallel()
	part := showable
	prepare := protocol.Prepare{ID: part.ID, Op: protocol.Op{Service: part.Service}, Roster: vesselAlone}
	for sign, give := range map[string]func(*participant.Participant, protocol.Time){
		"a failover": func(p *participant.Participant, _ protocol.Time) { p.FailedOver() },
		"an outage": func(p *participant.Participant, now protocol.Time) {
			p.Reviewed(now, nil, false)
			p.Reviewed(now, nil, true)
		},
	} {
		for _, lost := range []bool{false, true} {
			c := newContest(1, 1)
			n := c.serveVolume(volume{seriesOf(part): 1}, 0)
			p := n.Machine.(*participant.Participant)
			c.heal()
			c.open(part.ID.Epoch)
			c.hand(c.acceptors[0], n, prepare)
			p.Prepared(c.now, part, nil)
			n.step()
			p.Synced(c.now)
			c.untilAYes()
			if c.isolate(c.acceptors[0]); lost {
				delete(n.volume, seriesOf(part))
			}
			give(p, c.now)
			c.pass(5 * time.Second)
			c.hand(c.acceptors[1], n, prepare)
			if voted := c.isAYesInFlight(); voted == lost || !n.speaks() {
				t.Errorf("after %s, whether the part is lost is %t, whether it votes prepared is %t, and whether it serves is %t", sign, lost, voted, n.speaks())
			}
		}
	}
}

func TestAServiceThatReachesOnlyAMajorityStillSettles(t *testing.T) {
	t.Parallel()
	for name, inReach := range map[string]int{"control": 3, "one link is cut": 2} {
		t.Run(name, func(t *testing.T) {
			c := newContest(1, 1)
			c.heal()
			n := c.serveVolume(volume{}, 0)
			c.runReaching(time.Minute, c.acceptors[:inReach])
			if len(n.marker.floors) == 0 {
				t.Error("no floor has risen in a minute")
			}
		})
	}
}

// acceptedAlone returns a contest whose first acceptor has accepted a part's commit, and has been cut off before any other heard
// of it. The process that voted has died.
func acceptedAlone(data volume) (*contest, protocol.Part) {
	c, part := newContest(1, 1), nthPart(1)
	first := c.serveVolume(data, 0)
	c.heal()
	c.run(time.Second)
	part.ID.Epoch = first.Machine.(*participant.Participant).ContactOf(0).Notice.Epoch
	c.remove(first)
	c.isolate(c.acceptors[0])
	c.acceptors[0].logged(protocol.Phase2a{ID: part.ID, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{part.Service}}}})
	return c, part
}

// runReaching lets the acceptors reach each other, and the stores reach only some.
func (c *contest) runReaching(d time.Duration, inReach []*contestant) {
	for end := c.now + d; c.now < end; c.now += 50 * time.Millisecond {
		for _, a := range c.acceptors {
			a.Tick(c.now)
		}
		c.settle(c.acceptors, c.acceptors)
		c.settle(c.stores, inReach)
		for _, n := range c.stores {
			n.Machine.(*participant.Participant).Reviewed(c.now-time.Second, nil, true)
		}
	}
}

func TestACommitThatOnlyAClosingChoseIsShownByTheOtherMembers(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		for _, lost := range []bool{false, true} {
			data := volume{}
			c, part := acceptedAlone(data)
			if !lost {
				data[seriesOf(part)] = 1
			}
			if c.acceptors[0].sync(); restarts {
				c.restart(c.acceptors[0])
			}
			c.runReaching(time.Minute, c.acceptors[1:])
			next := c.serveVolume(data, 0)
			if c.settle(c.stores, c.acceptors[1:]); next.refused != lost {
				t.Errorf("whether the part is lost is %t, and whether the store is refused is %t (after a restart: %t)", lost, next.refused, restarts)
			}
			c.runReaching(30*time.Second, c.acceptors[1:])
			if passed := next.marker.floors.Of(part.ID.Epoch.Series) > part.ID.Epoch.Number; passed == lost {
				t.Errorf("whether the part is lost is %t, and so is whether a floor has passed it (after a restart: %t)", lost, restarts)
			}
		}
	}
}

func TestACloserPassesOnTheCommitOfAMemberThatOnlyItReaches(t *testing.T) {
	t.Parallel()
	c, part := acceptedAlone(volume{})
	for ; c.now < time.Minute; c.now += 50 * time.Millisecond {
		c.acceptors[1].Tick(c.now)
		c.settle(c.acceptors, c.acceptors[1:2])
	}
	if !slices.ContainsFunc(c.acceptors[2].log, func(m protocol.Message) bool { return reflect.DeepEqual(m, recordOf(part)) }) {
		t.Error("the third member has not listed it")
	}
}

func TestACommitThatEveryMemberHasIsNotListedAgainAtItsClosing(t *testing.T) {
	t.Parallel()
	c, _ := acceptedAlone(volume{})
	log := c.acceptors[0].log
	for _, a := range c.acceptors[1:] {
		a.logged(log[len(log)-1])
	}
	c.runReaching(time.Minute, nil)
	for _, a := range c.acceptors {
		for _, m := range a.log {
			if _, is := m.(protocol.Request); is {
				t.Errorf("acceptor %d has written %+v", a.who.Member, m)
			}
		}
	}
}

func TestOlderCommitsThatArePassedOnPushOutNoLaterOne(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors...)
		for second := range uint32(20) {
			var older identity.Commits
			for n := range uint32(600) {
				other := nthPart(2 + 600*second + n)
				data[seriesOf(other)] = 1
				older.Add(other.ID, 0)
			}
			for i, a := range c.acceptors {
				c.hand(c.acceptors[(i+1)%3], a, protocol.Entrust{Commits: older.Records(part.Service)})
			}
			c.run(time.Second)
		}
		defer c.heal()
		return c.serveVolume(data, 0)
	})
}

// The acceptor had missed the commit, and a lookup brings it there after the restore.
func TestOneWordCoversACommitThatIsRecoveredLater(t *testing.T) {
	t.Parallel()
	for _, word := range []uint64{0, 1} { // 0 is the control
		c, data, part := newContest(1, 1), volume{}, nthPart(1)
		first := c.serveVolume(data, 0)
		c.heal()
		c.run(time.Second)
		part.ID.Epoch = first.Machine.(*participant.Participant).ContactOf(0).Notice.Epoch
		c.remove(first)
		next := c.serveVolume(data, word)
		c.run(2 * time.Second)
		c.acceptors[0].logged(protocol.Phase2a{ID: part.ID, Proposal: protocol.Proposal{Ballot: protocol.Ballot{Round: 1}, Votes: protocol.Votes{Services: []string{"vessel"}}}})
		c.restart(next)
		if c.heal(); next.hasEveryKey() != (word > 0) {
			t.Errorf("with the word %d, whether the store lacks nothing is %t", word, next.hasEveryKey())
		}
	}
}

// A write of the mark takes effect, and reports an error. The standby has that write, and not the commit that came next.
func TestAMarkThatIsTriedAgainHidesNoLoss(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c, data, part := newContest(1, 1), volume{}, nthPart(1)
		n := c.serveVolume(data, 0)
		c.heal()
		c.run(2 * time.Second)
		n.marker.fails = true
		c.prepare(n)
		c.heal()
		standby := maps.Clone(data)
		data[seriesOf(part)], n.marker.fails = 1, false
		c.accept(part, c.acceptors...)
		for _, a := range c.acceptors {
			c.hand(a, n, protocol.Cover{Position: uint64(len(a.log))})
		}
		c.pass(time.Second)
		if c.remove(n); lost {
			data = standby
		}
		next := c.serveVolume(data, 0)
		if c.heal(); next.hasEveryKey() == lost {
			t.Errorf("whether the part is lost is %t, and so is whether a key may be called free", lost)
		}
	}
}

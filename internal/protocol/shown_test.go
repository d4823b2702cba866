package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

var vesselAlone = (&protocol.Submit{Ops: []protocol.Op{{Service: "vessel"}}}).Roster()

// showable is a part that the acceptors list, once its epoch is open.
var showable = protocol.Part{ID: vesselAlone.ID(protocol.Epoch{}), Service: "vessel"}

// open tells every acceptor that an epoch exists.
func (c *contest) open(e protocol.Epoch) {
	for i, a := range c.acceptors[:3] {
		c.hand(c.acceptors[(i+1)%3], a, protocol.Series{ID: e.Series, Incarnations: c.incarnations()[:3], Reach: e.Number + 1})
	}
}

// untilAYes delivers what is in flight, and stops as soon as that includes a vote of prepared.
func (c *contest) untilAYes() bool {
	for busy := true; busy; {
		busy = false
		for _, a := range c.acceptors {
			a.sync()
		}
		for _, l := range c.links {
			if c.isAYesInFlight() {
				return true
			}
			busy = c.deliver(l, 0) || c.deliver(l, 1) || busy
		}
	}
	return c.isAYesInFlight()
}

// A keyedStory is about a part that claims a key, whose coordinator is the first acceptor.
type keyedStory struct {
	*contest
	voter *contestant
	p     *participant.Participant
	part  protocol.Part
}

func newKeyedStory() keyedStory {
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	p := n.Machine.(*participant.Participant)
	id := vesselAlone.ID(p.ContactOf(0).Notice.Epoch)
	return keyedStory{c, n, p, protocol.Part{ID: id, Service: "vessel"}}
}

// waysToVote each make the part durable, and leave in flight whatever its process then says.
var waysToVote = map[string]func(keyedStory){
	"a prepare": func(k keyedStory) {
		k.hand(k.acceptors[0], k.voter, protocol.Prepare{ID: k.part.ID, Op: protocol.Op{Service: "vessel"}, Roster: vesselAlone, Client: "desk"})
		k.p.Prepared(k.now, k.part, nil)
		k.p.Tick(k.now)
		k.p.Synced(k.now)
	},
	"an inquiry": func(k keyedStory) {
		k.hand(k.acceptors[0], k.voter, protocol.Inquiry{ID: k.part.ID, Service: "vessel"})
		k.p.Recovered(k.now, k.part, protocol.Record{State: protocol.PartHeld, Roster: vesselAlone}, true)
		k.p.Tick(k.now)
		k.p.Synced(k.now)
	},
}

// The coordinator has the vote, accepts the commit, and is cut off. The store loses the part. Later the coordinator returns, and its
// commit comes to the others as a proposal, or only in a closing's list.
func TestNoLostPartCommitsOnceItsKeyHasBeenFree(t *testing.T) {
	t.Parallel()
	for way, vote := range waysToVote {
		for _, proposes := range []bool{false, true} {
			k := newKeyedStory()
			away, others := k.acceptors[0], k.acceptors[1:]
			if vote(k); !k.untilAYes() {
				t.Fatalf("%s: there is no vote", way)
			}
			k.remove(k.voter)
			k.isolate(away)
			commit := protocol.Phase2a{ID: k.part.ID, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"vessel"}}}}
			away.logged(commit)

			next := k.serveVolume(k.voter.volume, 0)
			if k.runAmong(100*time.Millisecond, others); !next.speaks() {
				t.Errorf("%s: work without a key waits too", way)
			}
			for range 10 {
				if k.runAmong(time.Second, others); next.hasEveryKey() {
					t.Fatalf("%s: the key is free, and its part is undecided", way)
				}
			}
			for _, a := range others {
				if proposes {
					k.hand(away, a, commit)
				}
			}
			wasFree := false
			for end := k.now + time.Minute; k.now < end; k.runReaching(50*time.Millisecond, others) {
				wasFree = wasFree || next.hasEveryKey()
			}
			if list, _ := others[0].List(k.part.ID.Epoch); list.Outcome(k.part.ID.Digest) != protocol.Committed {
				t.Errorf("%s: the part has not committed, so nothing is shown", way)
			} else if wasFree || next.hasEveryKey() {
				t.Errorf("%s: a lost part has committed, and its key has been free", way)
			}
		}
	}
}

func TestAKeyIsFreeAfterAPlainCrashThoughAnAcceptorIsAway(t *testing.T) {
	t.Parallel()
	k := newKeyedStory()
	waysToVote["a prepare"](k)
	k.untilAYes()
	k.remove(k.voter)
	k.isolate(k.acceptors[0])
	k.voter.volume[seriesOf(k.part)] = 1
	next := k.serveVolume(k.voter.volume, 0)
	if k.runAmong(100*time.Millisecond, k.acceptors[1:]); !next.hasEveryKey() {
		t.Error("keys wait, and the store lacks nothing")
	}
}

func TestAKeyGetsNoVoteThatASuccessorCouldMiss(t *testing.T) {
	t.Parallel()
	for way, vote := range waysToVote {
		for story, meanwhile := range map[string]func(keyedStory){
			"control: one acceptor is away": func(k keyedStory) {
				k.isolate(k.acceptors[2])
				vote(k)
			},
			"it reaches only the coordinator": func(k keyedStory) {
				k.isolate(k.acceptors[1])
				k.isolate(k.acceptors[2])
				vote(k)
			},
			"its store fails over": func(k keyedStory) {
				vote(k)
				k.p.FailedOver()
				k.voter.marker.hangs = true
			},
			"it has been superseded": func(k keyedStory) {
				k.voter.marker.hangs = true
				k.serveVolume(maps.Clone(k.voter.volume), 0)
				k.pass(3 * time.Second)
				vote(k)
			},
		} {
			k := newKeyedStory()
			if meanwhile(k); k.untilAYes() != (story[:7] == "control") {
				t.Errorf("%s, where %s: whether it votes is %t", way, story, k.isAYesInFlight())
			}
		}
	}
}

func TestAnInventedPartKeepsNoKeyWaiting(t *testing.T) {
	t.Parallel()
	k := newKeyedStory()
	epoch, others := k.part.ID.Epoch, (&protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}).Roster()
	for _, a := range k.acceptors {
		show := func(roster protocol.Roster, e protocol.Epoch) {
			k.hand(k.voter, a, protocol.Show{Part: protocol.Part{ID: roster.ID(e), Service: "vessel"}, Roster: roster, Board: 1 << 20})
		}
		show(others, epoch)
		show(vesselAlone, protocol.Epoch{Series: epoch.Series, Number: 1 << 20})
	}
	k.remove(k.voter)
	next := k.serveVolume(k.voter.volume, 0)
	if k.heal(); !next.hasEveryKey() {
		t.Error("keys wait for another service's transaction, or for one in an epoch that does not exist")
	}
}

// workOf counts the calls, of many, that the first acceptor passes on to a replica, and the same for parts. None arrives.
func (c *contest) workOf(n *contestant) (calls, parts int) {
	a := c.acceptors[0].Machine.(*acceptor.Acceptor)
	c.peers++
	a.Connected(c.now, c.peers, protocol.Identity{Role: protocol.RoleClient})
	for i := range 16 {
		a.Receive(c.now, c.peers, protocol.Request{Service: "vessel", Affinity: uint16(i)})
		m := protocol.Submit{Nonce: protocol.Nonce{byte(i), byte(c.peers)}, Ops: []protocol.Op{{Service: "vessel"}}}
		m.ID = protocol.Mint(a.Status().Notice.Epoch, m.Nonce, m.Ops)
		a.Receive(c.now, c.peers, m)
	}
	for _, l := range c.links {
		l.inbox[0] = slices.DeleteFunc(l.inbox[0], func(m protocol.Message) bool {
			_, isCall := m.(protocol.Request)
			_, isPart := m.(protocol.Prepare)
			if isCall && l.ends[0] == n {
				calls++
			} else if isPart && l.ends[0] == n {
				parts++
			}
			return isCall || isPart
		})
	}
	return calls, parts
}

// One of two replicas keeps its link to the first acceptor, and loses some of the others.
func TestAReplicaThatCannotShowItsPartsIsTheLastToGetWork(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		cut             []int
		alone, getsWork bool
	}{
		"it reaches a minority":                   {cut: []int{1, 2}},
		"it reaches a majority":                   {cut: []int{2}, getsWork: true},
		"it reaches a minority of another group":  {cut: []int{4, 5}, getsWork: true},
		"it reaches a minority, and has no other": {cut: []int{1, 2}, alone: true, getsWork: true},
	} {
		c, data := newContest(1, 2), volume{}
		c.voteDeadline = time.Second / 2
		c.restart(c.acceptors[0])
		n, other := c.serveVolume(data, 0), c.serveVolume(data, 0)
		c.runReaching(5*time.Second, c.acceptors)
		c.hand(n, c.acceptors[0], protocol.Introduce{Replica: 1})
		if c.hand(other, c.acceptors[0], protocol.Introduce{Replica: 2}); story.alone {
			c.remove(other)
		}
		inReach := slices.Clone(c.acceptors)
		for _, i := range slices.Backward(story.cut) {
			inReach = slices.Delete(inReach, i, i+1)
			c.cut(c.links[slices.IndexFunc(c.links, func(l *contestLink) bool { return l.ends == [2]*contestant{n, c.acceptors[i]} })])
		}
		c.runReaching(2*time.Second, inReach)
		if calls, parts := c.workOf(n); calls > 0 != story.getsWork || parts > 0 != story.getsWork {
			t.Errorf("%s: it gets %d calls and %d parts", name, calls, parts)
		}
		c.runReaching(time.Second, c.acceptors)
		if calls, parts := c.workOf(n); calls == 0 || parts == 0 {
			t.Errorf("%s: after the cut it gets %d calls and %d parts", name, calls, parts)
		}
	}
}

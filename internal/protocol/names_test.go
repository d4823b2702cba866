package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

func (n *contestant) mayBegin() bool { return n.Machine.(*participant.Participant).MayBegin() }
func (n *contestant) awaits() string { return n.Machine.(*participant.Participant).Awaits() }

// startAmong has a process run for a while beside some of the acceptors. It is heard before they hear each other.
func (c *contest) startAmong(
	inReach []*contestant, store protocol.StoreID, data volume, word uint64, names ...string,
) *contestant {
	n := c.serve(store, word)
	if n.volume = data; len(names) > 0 {
		n.who.Services = names
	}
	c.restart(n)
	c.runAmong(time.Second, inReach)
	c.settle(inReach, inReach)
	c.runAmong(time.Second, inReach)
	return n
}

// A store asks for its name, perhaps while the third member is down. The second then forgets that, and another store
// asks it and the third.
func TestAMemberThatForgetsANameGivesItToNoOtherStore(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ neverWhole, rolledBack bool }{
		"its disk is emptied":                                {},
		"its disk goes back in time":                         {rolledBack: true},
		"its disk is emptied, and the group was never whole": {neverWhole: true},
	} {
		for _, members := range []int{2, 3} {
			t.Run(fmt.Sprint(name, ", and the first store met ", members), func(t *testing.T) {
				c := newContest(0, 1)
				if story.neverWhole {
					for _, a := range c.acceptors {
						a.synced = 0
						c.restart(a)
					}
				}
				second, data := c.acceptors[1], volume{}
				backup := slices.Clone(second.log)
				right := c.startAmong(c.acceptors[:members], 1, data, 0)
				began := right.mayBegin()
				if !right.speaks() || members == 3 && !began {
					t.Fatal("the first store did not get the name")
				}
				c.remove(right)
				c.isolate(c.acceptors[0])
				if second.synced = 0; story.rolledBack {
					second.log, second.synced = backup, len(backup)
				}
				c.restart(second)
				wrong := c.startAmong(c.acceptors[1:], 2, volume{}, 0)
				if wrong.mayBegin() || began && wrong.spoke {
					t.Error("two stores have served under one name")
				}
				c.remove(wrong)
				c.connect(second, c.acceptors[0]) // which hands it the record, and is away again
				c.settle(nil, nil)
				if c.isolate(c.acceptors[0]); began && !c.startAmong(c.acceptors[1:], 1, data, 0).mayBegin() {
					t.Error("the right store takes no work beside a bare majority")
				}
			})
		}
	}
}

// A backup has its original's number, so only the generation and the marks keep the original out.
func TestAMemberThatForgetsARestoreLetsOnlyOneOfTheStoresWork(t *testing.T) {
	t.Parallel()
	for _, members := range []int{2, 3} {
		c, data := afterADeath(1)
		second := c.acceptors[1]
		before := slices.Clone(second.log)
		for _, a := range c.acceptors {
			c.isolate(a)
		}
		restored := c.startAmong(c.acceptors[:members], 1, volume{}, 1)
		began := restored.mayBegin()
		c.remove(restored)
		c.isolate(c.acceptors[0])
		second.log, second.synced = before, len(before)
		c.restart(second)
		original := c.startAmong(c.acceptors[1:], 1, data, 0)
		if original.mayBegin() == began || began != (members == 3) {
			t.Errorf("of %d members, the backup began work: %t, its original: %t", members, began, original.mayBegin())
		}
	}
}

func TestAMajorityLetsANewStoreVetoAndTheRestLetItBegin(t *testing.T) {
	withControl(t, "a member only restarts", func(t *testing.T, isControl bool) {
		c := newContest(0, 1)
		if !isControl {
			c.acceptors[1].synced = 0
		}
		c.restart(c.acceptors[1])
		n := c.startAmong(c.acceptors[1:], 1, volume{}, 0)
		began, refusal := c.offer(c.acceptors[1], n, nthPart(1))
		if want := map[bool]string{true: "1 more of the acceptors [0]", false: "[1] are new or old"}[isControl]; began || !strings.Contains(refusal, want) {
			t.Errorf("whether it has begun work is %t, and its reason is %q", began, refusal)
		}
		c.hand(c.acceptors[1], n, protocol.Inquiry{ID: nthPart(1).ID, Service: "vessel"})
		if c.runAmong(time.Second, c.acceptors[1:]); n.marker.recoveries == 0 {
			t.Error("it cannot veto, so the other services keep their locks")
		}
		if c.heal(); !n.mayBegin() || n.awaits() != "" {
			t.Errorf("every member is back, and it awaits %q", n.awaits())
		}
	})
}

// Each story returns a process that starts while the first member is away.
func TestOnlyANameThatIsNewToItsStoreWaitsForAnAbsentMember(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		before       func(c *contest, data volume) // follows a process that has served with every member
		word         uint64
		names        []string
		waits        bool
		questionsFor int // so many names
	}{
		"a restart":                   {questionsFor: 1},
		"an upgrade from no notes":    {before: dropNotes},
		"a word that is repeated":     {word: 1, before: serveOnce(3, 1)},
		"one of its two names":        {before: serveOnce(3, 0, "vessel", "yard"), names: []string{"yard"}},
		"a restore":                   {word: 1, waits: true},
		"a restore with no notes":     {word: 1, before: dropNotes, waits: true},
		"a restore, restarted":        {word: 1, before: serveOnce(2, 1), waits: true},
		"a restore, after a newcomer": {word: 1, before: setANewcomerAside, waits: true},
		"a new neighbour":             {names: []string{"yard"}, waits: true},
		"a new neighbour, restarted":  {before: serveOnce(2, 0, "yard"), names: []string{"yard"}, waits: true},
		"a further name":              {names: []string{"vessel", "yard"}, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, data := afterADeath(1)
			if story.before != nil {
				story.before(c, data)
			}
			for life := range 2 {
				n := c.startAmong(c.acceptors[1:], 1, data, story.word, story.names...)
				if !n.speaks() || n.mayBegin() == story.waits || (n.awaits() != "") != story.waits {
					t.Fatalf("life %d finishes: %t, begins: %t, awaits %q", life, n.speaks(), n.mayBegin(), n.awaits())
				}
				if story.questionsFor > 0 && n.marker.noteReads != 2*story.questionsFor {
					t.Errorf("the store is asked %d times for its notes", n.marker.noteReads)
				}
				c.remove(n)
			}
		})
	}
}

func dropNotes(_ *contest, data volume) {
	for _, series := range nameNotes {
		delete(data, series)
	}
}

// setANewcomerAside is from the simulator's seed 3082000286. A process with the word has been superseded before it served.
func setANewcomerAside(c *contest, data volume) {
	mark := stranger(1, protocol.Superseded, 1)
	mark.Service, data[mark.Writer] = "vessel", 1
	for i, a := range c.acceptors {
		c.hand(c.acceptors[(i+1)%3], a, protocol.Marks{All: []protocol.StoreMark{mark}})
	}
}

// serveOnce has a process meet the last few of the members.
func serveOnce(members int, word uint64, names ...string) func(*contest, volume) {
	return func(c *contest, data volume) {
		c.remove(c.startAmong(c.acceptors[3-members:], 1, data, word, names...))
	}
}

func TestAReplicaThatCannotReachAMemberBeginsOnceAnotherHas(t *testing.T) {
	t.Parallel()
	c, data := newContest(0, 1), volume{}
	cutOff := c.startAmong(c.acceptors[1:], 1, data, 0)
	c.settle([]*contestant{c.serveVolume(data, 0)}, c.acceptors)
	if c.runAmong(6*time.Second, c.acceptors[1:]); !cutOff.mayBegin() {
		t.Errorf("it awaits %q", cutOff.awaits())
	}
}

// A store that is moved keeps its notes, and the other cluster has never heard of it.
func TestANoteOfOneClusterCountsInNoOther(t *testing.T) {
	t.Parallel()
	_, data := afterADeath(1)
	c := newContest(0, 1)
	n := c.serveVolume(data, 0)
	n.Machine.(*participant.Participant).SetCluster("another")
	if c.runAmong(2*time.Second, c.acceptors[1:]); !n.speaks() || n.mayBegin() {
		t.Errorf("beside a bare majority it may finish: %t, and may begin: %t", n.speaks(), n.mayBegin())
	}
}

// This is the argument of journal/a-first-start-needs-only-a-majority.md. Those who run say the same things whether or
// not another store has had the name. So whatever let a new service begin work beside a bare majority would let the
// second store begin too.
func TestASecondStoreLooksLikeAFirstStart(t *testing.T) {
	history := func(t *testing.T, neverWhole, emptied, anotherHasServed bool) (said []protocol.Message) {
		c := newContest(0, 1)
		first, second, third := c.acceptors[0], c.acceptors[1], c.acceptors[2]
		if neverWhole {
			for _, a := range c.acceptors {
				a.synced = 0
				c.restart(a)
			}
		} else {
			c.heal()
		}
		c.isolate(third)
		var backup []protocol.Message
		if !emptied {
			backup = slices.Clone(second.log)
		}
		if anotherHasServed {
			earlier := c.serve(1, 0)
			if c.settle([]*contestant{earlier, first, second}, c.acceptors[:2]); !earlier.speaks() {
				t.Fatal("a bare majority has not served a first start")
			}
			c.remove(earlier)
		}
		second.log, second.synced = backup, len(backup)
		c.isolate(first)

		c.Rand, c.peers = rand.New(rand.NewPCG(1, 0)), 100
		c.loses = func(m protocol.Message) bool { said = append(said, m); return false }
		c.restart(second)
		c.restart(third)
		c.settle([]*contestant{c.serve(2, 0), second, third}, c.acceptors[1:])
		return said
	}
	for name, story := range map[string]struct{ neverWhole, emptied bool }{
		"a disk goes back in time":           {},
		"a disk of a new group is emptied":   {neverWhole: true, emptied: true},
		"a disk of a whole group is emptied": {emptied: true},
	} {
		t.Run(name, func(t *testing.T) {
			asFirst, asSecond := history(t, story.neverWhole, story.emptied, false), history(t, story.neverWhole, story.emptied, true)
			isClaim := func(m protocol.Message) bool { _, is := m.(protocol.Claim); return is }
			if !slices.ContainsFunc(asFirst, isClaim) {
				t.Fatal("no name was claimed, so nothing is shown")
			}
			if !reflect.DeepEqual(asFirst, asSecond) {
				t.Errorf("the histories can be told apart, so the second store can be refused:\n%+v\n%+v", asFirst, asSecond)
			}
		})
	}
}

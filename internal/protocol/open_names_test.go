package protocol_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A store gets its name while the third member is down. The second then forgets that, and another store asks it and the third.
func TestAMemberThatForgetsANameGivesItToNoOtherStore(t *testing.T) {
	for name, story := range map[string]struct {
		neverWhole, rolledBack bool
		bug                    string
	}{
		"control: its disk is emptied":                       {},
		"its disk goes back in time":                         {rolledBack: true, bug: "guard-3103"},
		"its disk is emptied, and the group was never whole": {neverWhole: true, bug: "core-3105"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newContest(0, 1)
			if story.neverWhole {
				for _, a := range c.acceptors {
					a.synced = 0
					c.restart(a)
				}
			}
			second := c.acceptors[1]
			backup, right := slices.Clone(second.log), c.serve(1, 0)
			if c.settle(append([]*contestant{right}, c.acceptors[:2]...), c.acceptors[:2]); !right.speaks() {
				t.Fatal("the first store did not get the name")
			}
			if story.bug != "" {
				knownbug.Fails(t, story.bug)
			}
			if second.synced = 0; story.rolledBack {
				second.log, second.synced = backup, len(backup)
			}
			c.restart(second)
			if c.settle(append([]*contestant{c.serve(2, 0)}, c.acceptors[1:]...), c.acceptors[1:]); c.served[2] {
				t.Error("two stores have served under one name")
			}
		})
	}
}

func TestAMajorityGivesANewServiceItsName(t *testing.T) {
	for name, emptied := range map[string]bool{"control: a member restarts": false, "a member's disk is emptied": true} {
		t.Run(name, func(t *testing.T) {
			c := newContest(0, 1)
			if emptied {
				knownbug.Fails(t, "core-4402")
				c.acceptors[1].synced = 0
			}
			c.restart(c.acceptors[1])
			first := c.serve(1, 0)
			if c.settle(append([]*contestant{first}, c.acceptors[1:]...), c.acceptors[1:]); !first.speaks() {
				t.Error("the only store that has ever claimed the name did not get it")
			}
		})
	}
}

// This is the argument of journal/a-first-start-needs-only-a-majority.md. Those who run say the same things whether or not another
// store has had the name. So whatever serves a new service beside a bare majority serves the second store too.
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

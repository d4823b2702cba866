package protocol_test

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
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

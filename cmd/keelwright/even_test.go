package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestSixAcceptorsLoseAZoneAndAreReplacedRestartedAndRetired(t *testing.T) {
	c := newFleet(t, 6, "east", "west", "north")
	defer c.participate("yard.toml", nil)()
	client := c.dial("client.toml")
	const whole = "Group 0 can lose any 2 of its acceptors, or any one zone."
	c.eventually(fleetStatus, whole)
	c.ok(fleetStatus, "deciding takes 4", "@north")
	commits := []keelwright.ID{c.commit(client)}

	c.kill(1)
	c.eventually(fleetStatus, "can lose any 1 of its acceptors, but not the zone east or north")
	c.kill(4)
	c.eventually(fleetStatus, "has no acceptor to spare")
	commits = append(commits, c.commit(client))

	for i, id := range []int{1, 4} { // the first catches up without the second
		replace := fmt.Sprintf("replace c --acceptor %d --with %s", id, c.spare[i])
		c.eventually(replace+"@east", `losing the zone "east" would stop it`)
		c.interrupt(replace+"@south", "starting")
		c.serve(id, "-replacement-1")
		c.ok(replace+"@south", "has caught up")
	}
	c.eventually(fleetStatus, whole)
	c.fails("serve -p c/acceptor-1/acceptor.toml", "another machine has taken this acceptor's place")

	for _, id := range []int{0, 2} { // as in an upgrade
		c.kill(id)
		commits = append(commits, c.commit(client))
		c.serve(id, "")
		c.awaitCaughtUp()
	}

	add := "add c --acceptors " + strings.Join(c.spare[2:], ",")
	c.interrupt(add, "starting")
	for id := 16; id < 20; id++ {
		c.serve(id, "")
	}
	c.ok(add, "group 1 is taking transactions")
	c.eventually("retire c --group 0", "the keys of acceptor/acceptor-0, acceptor/acceptor-1, acceptor/acceptor-2, acceptor/acceptor-3, acceptor/acceptor-4, acceptor/acceptor-5")
	for _, id := range []int{0, 1, 2, 3, 4, 5, 16} {
		c.kill(id)
	}
	for _, id := range append(commits, c.commit(client)) {
		if outcome, err := client.Lookup(c.ctx, id); outcome != keelwright.Committed {
			t.Errorf("%v was committed, and is now %v (%v)", id, outcome, err)
		}
	}
}

func TestHalfOfAGroupIsNoMajorityForAnyCommand(t *testing.T) {
	c := newFleet(t, 4)
	const revoke = "revoke service/vessel --authority c/authority.toml"
	c.kill(2)
	c.kill(3)
	c.eventually(fleetStatus, "0 of 4 acceptors are serving; deciding takes 3")
	c.fails(revoke, "no majority of group 0")
	c.fails("replace c --acceptor 3 --with "+c.spare[0], "refused: no acceptor is serving")
	c.serve(2, "")
	c.eventually(revoke, "saved by acceptors 0, 1, 2")
}

func TestALayoutThatOneZoneCanStopIsMadeOnlyIfAskedFor(t *testing.T) {
	s := newShell(t)
	const twoZones = "init c --acceptors a:1@x,b:1@x,c:1@x,d:1@y,e:1@y,f:1@y"
	s.fails(twoZones, "deciding takes 4 of the group's 6 acceptors")
	s.ok(twoZones+" --accept-zone-risk", "with 2 of its 6 acceptors down")
}

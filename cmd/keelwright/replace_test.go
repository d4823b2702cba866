package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// callOff has acceptor 0 hang, and interrupts its replacement because it has woken up.
// It reports whether the machine is a member again. If not, it finishes the replacement.
func (c *fleet) callOff(replace string) (back bool) {
	c.signal(0, syscall.SIGSTOP)
	c.interrupt(replace, "prepared")
	c.signal(0, syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	back = !strings.Contains(c.logOf(0), "another machine has taken")
	if !back {
		c.kill(0)
		c.serve(0, "-replacement-1")
		c.ok(replace, "has caught up")
	}
	c.awaitCaughtUp()
	return back
}

// growing.md: replace "can be interrupted and run again", and "is refused if the old machine still
// answers, if the others are not a majority, …".
func TestAReplacementThatIsRunAgainLooksAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control: never run before", "interrupted before"} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t, 3)
			defer c.participate("yard.toml", nil)()
			c.commit(c.dial("client.toml")) // a new service needs every acceptor once
			replace, old := "replace c --acceptor 0 --with "+c.spare[0], true
			if name == "interrupted before" {
				old = c.callOff(replace)
			}

			// Acceptors 0 and 1 save a commit. Then 1 loses its disk, which is the group's only bad one.
			c.kill(2)
			id := c.commit(c.dial("client.toml"))
			c.kill(1)
			if err := os.RemoveAll(filepath.Join(c.dir, "c/acceptor-1/data")); err != nil {
				t.Fatal(err)
			}
			c.serve(2, "")
			c.eventually(fleetStatus, "2 of 3 acceptors are serving")

			said, _ := c.try(replace, 4*time.Second)
			if old && strings.Contains(c.logOf(0), "another machine has taken") {
				t.Errorf("acceptor 0 answered and 1 was down, yet the command stopped 0 for good:\n%s\n%s", said, c.logOf(0))
				c.kill(0)
				c.serve(0, "-replacement-1") // all that is left to do
			}
			c.ok("rejoin -p c/acceptor-1/acceptor.toml")
			c.serve(1, "")
			c.eventually(fleetStatus, "3 of 3 acceptors are serving")
			c.mustStillBeCommitted(id)
		})
	}
}

func TestRevokingAServiceAfterAnInterruptedReplacementShutsOutNoAcceptor(t *testing.T) {
	c := newFleet(t, 3)
	c.callOff("replace c --acceptor 0 --with " + c.spare[0])
	c.ok("revoke service/vessel --authority c/authority.toml")
	time.Sleep(3 * time.Second)
	if status, _ := c.try(fleetStatus, 5*time.Second); !strings.Contains(status, "3 of 3 acceptors are serving") {
		t.Errorf("after revoking a service:\n%s", status)
	}
}

// growing.md: a group of five outvotes two lost disks, and replace "is refused … if that many of them
// have lost writes and cannot catch up without it".
func TestAThirdOfFiveIsNotReplacedWhileTwoHaveYetToCatchUp(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control: both new machines run", "one new machine runs"} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t, 5)
			defer c.participate("yard.toml", nil)()
			c.commit(c.dial("client.toml")) // a new service needs every acceptor once
			c.kill(3)
			c.kill(4)
			id := c.commit(c.dial("client.toml")) // saved by 0, 1 and 2
			c.kill(0)
			c.kill(1)
			c.serve(3, "")
			c.serve(4, "")
			c.eventually(fleetStatus, "3 of 5 acceptors are serving")
			replace := func(id int) string { return fmt.Sprintf("replace c --acceptor %d --with %s", id, c.spare[id]) }
			c.interrupt(replace(0), "starting")
			c.interrupt(replace(1), "starting")
			c.kill(2) // its disk is whole, and has the only copy
			c.serve(0, "-replacement-1")
			running := 3
			if strings.HasPrefix(name, "control") {
				c.serve(1, "-replacement-1")
				running++
			}
			c.eventually(fleetStatus, fmt.Sprint(running, " of 5 acceptors are serving"))

			said, _ := c.try(replace(2), 5*time.Second)
			if strings.Contains(said, "refused") {
				c.serve(2, "")
			} else {
				t.Errorf("the third replacement was not refused:\n%s", said)
				c.serve(2, "-replacement-1")
			}
			if c.machines[1] == nil {
				c.serve(1, "-replacement-1")
			}
			c.eventually(fleetStatus, "5 of 5 acceptors are serving")
			c.mustStillBeCommitted(id)
		})
	}
}

func TestAnEmptyDiskStartsFromTheCurrentMembership(t *testing.T) {
	c := newFleet(t, 3)
	c.copyFile("c/acceptor-1/acceptor.toml", "c/acceptor-1/old.toml")
	c.kill(0)
	c.interrupt("replace c --acceptor 0 --with "+c.spare[0], "starting")
	c.kill(1)
	if err := os.RemoveAll(filepath.Join(c.dir, "c/acceptor-1/data")); err != nil {
		t.Fatal(err)
	}
	c.ok("rejoin -p c/acceptor-1/old.toml")

	// The profile lists the old machine, and whoever knew better has gone.
	c.kill(2)
	c.run(1, "serve -p c/acceptor-1/old.toml")
	c.eventually(fleetStatus, c.spare[0])
	c.fails("serve -p c/acceptor-0/acceptor.toml", "another machine has taken this acceptor's place")
}

func TestALostReplacementIsNotTakenForAnInterruptedOne(t *testing.T) {
	c := newFleet(t, 3)
	replace := "replace c --acceptor 0 --with " + c.spare[0]
	c.kill(0)
	c.interrupt(replace, "prepared")
	c.serve(0, "-replacement-1")
	c.ok(replace, "has caught up")
	c.kill(0)
	for _, folder := range []string{"in place", "moved"} {
		if said, _ := c.try(replace, 20*time.Second); !strings.Contains(said, "another address") {
			t.Errorf("with the folder %s, the command did not refuse:\n%s", folder, said)
		}
		if err := os.RemoveAll(filepath.Join(c.dir, "c/acceptor-0-replacement-1")); err != nil {
			t.Fatal(err)
		}
	}
}

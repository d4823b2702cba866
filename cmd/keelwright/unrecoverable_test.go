package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

func TestAGroupThatLostTwoDisksCanStillBeChanged(t *testing.T) {
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // retiring alone takes over 20 s
	t.Cleanup(cancel)
	s.ctx = ctx
	s.found(3)
	machines := map[int]*exec.Cmd{}
	serve := func(id int, suffix string) {
		machines[id] = s.start(fmt.Sprintf("serve -p c/acceptor-%d%s/acceptor.toml", id, suffix), nil)
	}
	for id := range 3 {
		serve(id, "")
	}
	const admin = " -p c/admin.toml"
	awaitNoMissingLists := func() {
		for strings.Count(s.ok("status --json"+admin), `"missing_lists": 0`) < 3 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	s.eventually("status"+admin, "3 of 3")
	stop := s.participate("c/services/yard.toml", nil)
	s.eventually("status"+admin, "0, 1, 2")
	committed := must(s.dial("c/client.toml").Commit(s.ctx, op("yard", ""))).String()
	stop()

	for id := range 3 {
		s.terminate(machines[id])
	}
	for lost := range 2 {
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprintf("c/acceptor-%d/data", lost))); err != nil {
			t.Fatal(err)
		}
		s.ok(fmt.Sprintf("rejoin -p c/acceptor-%d/acceptor.toml --authority c/authority.toml", lost))
	}
	for id := range 3 {
		serve(id, "")
	}
	s.eventually("tx --read-only "+committed+admin, "unknown for good")
	awaitNoMissingLists()

	// Acceptor 1 restarts while 0 is gone, and so cannot see for itself that two disks were lost.
	s.terminate(machines[0])
	s.terminate(machines[1])
	serve(1, "")
	s.eventually("status"+admin, "2 of 3")
	addresses := must(localcluster.FreeAddresses(5))
	replace := "replace c --acceptor 0 --with " + addresses[3]
	s.interrupt(replace, "starting")
	serve(0, "-replacement-1")
	s.ok(replace, "has caught up")
	s.ok("status"+admin, "lost for good")

	add := "add c --acceptors " + strings.Join(addresses[:3], ",")
	s.interrupt(add, "starting")
	for id := 16; id < 19; id++ {
		serve(id, "")
	}
	s.ok(add, "group 1 is taking transactions")
	s.eventually("retire c --group 0", "safe to switch off")
	for id := range 3 {
		s.terminate(machines[id])
	}

	// The successor guesses nothing, has nothing left to copy, and can still release a part that turns up.
	s.eventually("tx "+committed+admin, "unknown for good")
	awaitNoMissingLists()
	s.eventually("force --commit "+committed+admin, "were told")

	// If the successor then loses every disk, nobody is left to tell it that it was ever let in.
	for id := 16; id < 19; id++ {
		s.terminate(machines[id])
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprintf("c/acceptor-%d/data", id))); err != nil {
			t.Fatal(err)
		}
		s.ok(fmt.Sprintf("rejoin -p c/acceptor-%d/acceptor.toml --authority c/authority.toml", id))
	}
	for id := 16; id < 19; id++ {
		serve(id, "")
	}
	s.eventually("status"+admin, "3 of 3")
	s.ok(add, "group 1 is taking transactions")
}

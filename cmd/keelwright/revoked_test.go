package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
)

// The acceptors start only once the old CA has expired, so the test does not race with that date.
func TestAKeyIsRevokedAndARotationEndsThoughTheOldCAHasExpired(t *testing.T) {
	s, end := newShell(t), time.Now().Add(10*time.Second)
	s.companyCAUntil(end)
	const authority = " --authority c/authority.toml"
	s.ok("init c --services yard --ca-cert chain.pem --ca-key key.pem --acceptors " + freeAddress())
	time.Sleep(time.Until(end) + time.Second)
	s.fails("rotate-ca"+authority, "run this again")
	s.ok("rotate c/client.toml c/services/yard.toml c/admin.toml c/acceptor-0/acceptor.toml" + authority)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")

	s.dial("c/client.toml")
	s.ok("revoke client/client"+authority, "saved by acceptors 0")
	s.shutOut("c/client.toml")
	s.ok("rotate-ca --finish"+authority, "Only the CA")
}

func TestACancelledMachineCannotJoin(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	const status = "status -p c/admin.toml"
	s.eventually(status, "1 of 1 acceptors are serving")
	add := "add c --acceptors " + freeAddress()
	s.interrupt(add, "starting")
	if err := os.Rename(filepath.Join(s.dir, "c/acceptor-16"), filepath.Join(s.dir, "forgotten")); err != nil {
		t.Fatal(err)
	}
	s.ok(add + " --cancel")

	s.start("serve -p forgotten/acceptor.toml", nil)
	s.await("the machine to be turned away, or to join", func() bool {
		out, _ := s.command(status + " --json").Output()
		return regexp.MustCompile(`"revoked": [1-9]|joining`).Match(out)
	})
	if out, _ := s.command(status).Output(); strings.Contains(string(out), "joining") {
		t.Fatalf("the cancelled group is back:\n%s", out)
	}
	s.interrupt("add c --acceptors "+freeAddress(), "starting")
	if _, err := os.Stat(filepath.Join(s.dir, "c/acceptor-32")); err != nil {
		t.Errorf("the next group has the cancelled one's number: %v", err)
	}
}

func TestACommandWithAnOldProfileDoesNotBelieveARevokedAcceptor(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.serveThree()
	s.copyFile("c/admin.toml", "old.toml")
	s.eventually("status -p old.toml", "3 of 3 acceptors are serving")
	running := must(admin.NewClient(must(config.Load(filepath.Join(s.dir, "old.toml")))))
	if silent := admin.Silent(running.Status(s.ctx)); len(silent) > 0 {
		t.Fatal(silent)
	}
	s.ok("revoke acceptor/acceptor-2 --authority c/authority.toml")
	for name, client := range map[string]*admin.Client{"running": running, "new": must(admin.NewClient(running.Profile()))} {
		if silent := admin.Silent(client.Status(s.ctx)); len(silent) != 1 || silent[0].Acceptor != 2 || !strings.Contains(silent[0].Error, "revoked") {
			t.Errorf("a %s client believes all but %+v", name, silent)
		}
	}
}

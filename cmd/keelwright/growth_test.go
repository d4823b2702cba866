package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/protocol"
)

// interrupt begins a change, and kills it once it has got as far as a step.
func (s shell) interrupt(line, step string) {
	s.Helper()
	cmd := s.command(line)
	out := must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	var said []byte
	for chunk := make([]byte, 1024); !strings.Contains("\n"+string(said), "\n"+step); {
		n, err := out.Read(chunk)
		if said = append(said, chunk[:n]...); err != nil {
			_ = cmd.Wait()
			s.Fatalf("keelwright %s never reached %q:\n%s%s", line, step, said, cmd.Stderr)
		}
	}
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

func groupOf(id keelwright.ID) protocol.GroupID { return protocol.SeriesID(id.Epoch().Series).Group() }

func TestEveryMachineIsExchangedWhileItRuns(t *testing.T) {
	s := newShell(t)
	s.found(3)
	machines := map[int]*exec.Cmd{}
	serve := func(id int, folder string) { machines[id] = s.start("serve -p c/"+folder+"/acceptor.toml", nil) }
	for id := range 3 {
		serve(id, fmt.Sprint("acceptor-", id))
	}
	const status = "status -p c/admin.toml"
	s.eventually(status, "3 of 3 acceptors are serving")
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually(status, "0, 1, 2")

	// The client is given one seed, and learns of everything else.
	seeded := must(config.Load(filepath.Join(s.dir, "c/client.toml")))
	seeded.Acceptors = seeded.Acceptors[1:2]
	if err := seeded.Save(filepath.Join(s.dir, "seeded.toml")); err != nil {
		t.Fatal(err)
	}
	client := s.dial("seeded.toml")
	first := must(client.Commit(s.ctx, op("yard", "")))
	s.fails("retire c --group 0", "no active group is younger than 0")
	s.fails("retire c --group 7", "there is no group 7")

	addresses := must(localcluster.FreeAddresses(5))
	add := fmt.Sprintf("add c --acceptors %s@east,%s@east,%s@west", addresses[0], addresses[1], addresses[2])
	s.fails("add c --acceptors "+addresses[0]+","+addresses[1], "odd number of acceptors, not 2")
	s.fails(add, "--accept-zone-risk")
	add += " --accept-zone-risk"
	s.interrupt(add, "starting")
	for id := 16; id < 19; id++ {
		serve(id, fmt.Sprint("acceptor-", id))
	}
	s.ok(add, `losing the zone "east" would stop it`, "group 1 is taking transactions")
	s.ok(add+" --json", `{"step":"active"`)
	s.eventually(status, "6 of 6 acceptors are serving")
	for groupOf(must(client.Commit(s.ctx, op("yard", "")))) != 1 {
	}
	s.ok("pause -p c/admin.toml yard -- true")

	// The last member is the one that dials none of the others.
	replace := "replace c --acceptor 18 --with " + addresses[3]
	s.fails(replace, "stop it first")
	s.terminate(machines[18])
	s.fails("retire c --group 0", "has 2 acceptors serving and needs 3")
	s.interrupt(replace, "starting")
	serve(18, "acceptor-18-replacement-1")
	s.ok(replace, "has caught up")
	s.fails("serve -p c/acceptor-18/acceptor.toml", "another machine has taken this acceptor's place")

	s.interrupt("retire c --group 0", "closing")
	s.ok(status, "retiring")
	s.ok("retire c --group 0", "safe to switch off")
	ledger := s.ok("credentials --authority c/authority.toml")
	for id, want := range map[int]bool{0: true, 1: true, 2: true, 16: false} {
		if revoked := regexp.MustCompile(fmt.Sprintf(`acceptor/acceptor-%d .*revoked`, id)).MatchString(ledger); revoked != want {
			t.Errorf("after group 0 has retired, acceptor %d's key is revoked: %v\n%s", id, revoked, ledger)
		}
	}
	for id := range 3 {
		s.terminate(machines[id])
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("c/acceptor-", id))); err != nil {
			t.Fatal(err)
		}
	}
	s.ok(status, "3 of 3 acceptors are serving", "retired", addresses[3])
	s.ok("tx -p c/admin.toml --read-only "+first.String(), "committed: every service")
	for _, c := range []*keelwright.Client{client, s.dial("c/client.toml")} {
		if outcome, err := c.Lookup(s.ctx, first); outcome != keelwright.Committed {
			t.Errorf("the retired group's commit is now %v (%v)", outcome, err)
		}
		if id, err := c.Commit(s.ctx, op("yard", "")); err != nil || groupOf(id) != 1 {
			t.Errorf("a commit after the retirement: %v, %v", id, err)
		}
	}
}

func TestAMistypedAdditionIsCalledOff(t *testing.T) {
	s := newShell(t)
	founder := s.found(1)[0]
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	const status, revoke = "status -p c/admin.toml", "revoke service/yard --authority c/authority.toml"
	s.eventually(status, "1 of 1 acceptors are serving")

	add := "add c --acceptors " + freeAddress()
	s.interrupt(add, "starting")
	s.fails(revoke, "no majority of group 1")
	s.fails("add c --cancel --acceptors "+founder, "group 0 has been started")
	s.ok(add+" --cancel", "group 1 is out of the profiles")
	s.fails(add+" --cancel", "no group has those addresses")
	s.ok(status, "1 of 1 acceptors are serving")
	s.ok(revoke, "saved by acceptors 0.")
}

// ops-22011. The control is the group's second loss, which leaves it no majority.
func TestAnOlderCopyOfTheAuthorityRevokesWhileAMemberOfANewerGroupIsDown(t *testing.T) {
	c := newFleet(t, 1)
	if err := os.WriteFile(filepath.Join(c.dir, "backup.toml"), must(os.ReadFile(filepath.Join(c.dir, "c/authority.toml"))), 0o600); err != nil {
		t.Fatal(err)
	}
	add := "add c --acceptors " + strings.Join(c.spare[:3], ",")
	c.interrupt(add, "starting")
	for id := 16; id < 19; id++ {
		c.serve(id, "")
	}
	c.ok(add, "is taking transactions")
	c.kill(18)
	c.ok("revoke service/yard --authority backup.toml", "saved by acceptors 0, 16, 17")
	c.kill(17)
	c.fails("revoke service/vessel --authority backup.toml", "no majority of group 1")
}

func TestStatusFailsUnlessAnActiveGroupServes(t *testing.T) {
	s := newShell(t)
	s.found(1)
	founder := s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	const status = "status -p c/admin.toml"
	s.eventually(status, "1 of 1 acceptors are serving")
	s.interrupt("add c --acceptors "+freeAddress(), "starting")
	metrics := freeAddress()
	s.start("serve -p c/acceptor-16/acceptor.toml --metrics "+metrics, nil)
	s.eventually(status, "2 of 2 acceptors are serving")
	s.get("http://"+metrics+"/metrics", http.StatusOK, `keelwright_group_stage{acceptor="16",group="1",of="0"} 1`, `of="1"} 0`)
	s.ok(status)
	s.terminate(founder)
	s.fails(status, "no acceptor of an active group")
}

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/ops/provision"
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

// An image of the acceptor's machine, from before its key was revoked, is all that the restarted client can reach.
func TestARestartedClientDoesNotBelieveARevokedAcceptor(t *testing.T) {
	for _, profile := range []string{"in a file", "as text"} {
		t.Run(profile, func(t *testing.T) {
			s := newShellAlone(t) // it sets a variable
			s.found(1)
			if err := os.CopyFS(filepath.Join(s.dir, "old"), os.DirFS(filepath.Join(s.dir, "c"))); err != nil {
				t.Fatal(err)
			}
			dial := func(ctx context.Context) (*keelwright.Client, error) {
				path := filepath.Join(s.dir, "old/client.toml")
				if profile == "as text" {
					return keelwright.Dial(ctx, "", keelwright.WithProfile(must(os.ReadFile(path))))
				}
				return keelwright.Dial(ctx, path)
			}
			s.ok("rotate c/acceptor-0/acceptor.toml --authority c/authority.toml")
			acceptor := s.start("serve -p c/acceptor-0/acceptor.toml", nil)
			s.eventually("revoke --replaced --authority c/authority.toml", "saved by acceptors 0")
			saved := s.dir + "/old/client.toml?*"
			if profile == "as text" {
				if _, err := dial(s.ctx); !strings.Contains(fmt.Sprint(err), config.StateDirVariable) {
					t.Fatalf("with nowhere to save a revocation, Dial gave %v", err)
				}
				state := t.TempDir()
				t.Setenv(config.StateDirVariable, state)
				saved = state + "/*.revoked"
			}
			first := must(dial(s.ctx))
			s.await("the client to save the revocation", func() bool { return len(must(filepath.Glob(saved))) > 0 })
			first.Close()
			s.terminate(acceptor)

			s.start("serve -p old/acceptor-0/acceptor.toml", nil)
			state := os.Getenv(config.StateDirVariable)
			t.Setenv(config.StateDirVariable, "") // or this command would know of the revocation too
			s.eventually("status -p old/admin.toml", "1 of 1 acceptors are serving")
			t.Setenv(config.StateDirVariable, state)
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			defer cancel()
			if client, err := dial(ctx); err == nil {
				client.Close()
				t.Error("the client has connected to the revoked acceptor")
			}
		})
	}
}

// The commands are the guide's.
func TestAMachineWhoseAddressWasGivenToAnotherStaysOut(t *testing.T) {
	s := newShell(t)
	s.found(3)
	acceptors := s.serveThree()
	const status = "status -p c/admin.toml"
	s.eventually(status, "3 of 3 acceptors are serving")
	s.terminate(acceptors[2])
	if err := os.Rename(filepath.Join(s.dir, "c/acceptor-2"), filepath.Join(s.dir, "old")); err != nil {
		t.Fatal(err)
	}
	s.copyFile("old/acceptor.toml", "c/acceptor-2/acceptor.toml")

	_, recipe, _ := strings.Cut(deployed("../docs/guides/growing.md"), "point the name at the new machine")
	recipe, _, _ = strings.Cut(recipe, "\n#")
	for _, command := range regexp.MustCompile(`(?m)^    keelwright (.*)`).FindAllStringSubmatch(recipe, -1) {
		s.ok(strings.ReplaceAll(command[1], "prod/", "c/"))
	}
	s.ok("rejoin -p c/acceptor-2/acceptor.toml")
	newer := s.start("serve -p c/acceptor-2/acceptor.toml", nil)
	s.eventually(status, "3 of 3 acceptors are serving")
	s.terminate(newer)

	s.start("serve -p old/acceptor.toml", nil)
	s.await("the old machine to be turned away", func() bool {
		out, _ := s.command(status + " --json").Output()
		if strings.Contains(string(out), `"serving": 3`) {
			t.Fatal("the old machine serves")
		}
		return regexp.MustCompile(`"revoked": [1-9]`).Match(out)
	})
}

// The client asks as a console does.
func TestAnAdminsOldKeyIsNotRevokedWhileItIsInUse(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.copyFile("c/admin.toml", "console.toml")
	s.eventually("status -p console.toml", "1 of 1 acceptors are serving")
	const authority = " --authority c/authority.toml"
	s.ok("rotate c/admin.toml" + authority)

	console := must(admin.NewClient(must(config.Load(filepath.Join(s.dir, "console.toml")))))
	console.Status(s.ctx)
	ctx, stop := context.WithCancel(s.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	asking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			console.Status(ctx)
		}
	})
	s.fails("revoke --replaced"+authority, "admin/admin still uses its old key")
	s.copyFile("c/admin.toml", "console.toml")
	s.eventually("revoke --replaced"+authority, "saved by acceptors 0")
}

// Were it activated, its keys would be revoked while it takes transactions.
func TestAGroupThatIsBeingCancelledIsNotActivated(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	add := "add c --acceptors " + freeAddress()
	adding := s.start(add, nil)
	s.eventually("credentials --authority c/authority.toml", "acceptor/acceptor-16")
	s.withdrawGroup1()
	s.start("serve -p c/acceptor-16/acceptor.toml", nil)
	if err := adding.Wait(); err == nil || !strings.Contains(fmt.Sprint(adding.Stderr), "is being cancelled") {
		t.Fatalf("add gave %v:\n%s", err, adding.Stderr)
	}
	s.ok(add, "group 1 is taking transactions")
}

// withdrawGroup1 does as much as a cancellation that is killed after its first step.
func (s shell) withdrawGroup1() {
	folder := provision.Folder(filepath.Join(s.dir, "c"))
	if err := folder.Withdraw(s.ctx, config.InGroup(must(config.LoadAuthority(folder.Authority())).Acceptors, 1)); err != nil {
		s.Fatal(err)
	}
}

func TestACancellationIsFinishedByRunningItAgain(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	s.copyFile("c/authority.toml", "other/authority.toml")
	s.copyFile("c/admin.toml", "other/admin.toml")
	add := "add c --acceptors " + freeAddress()
	s.interrupt(add, "starting")
	s.withdrawGroup1()
	s.fails(add+" --cancel", "no group has those addresses")
	s.ok("credentials --authority c/authority.toml", "revoked")

	s.interrupt("add other --acceptors "+freeAddress(), "starting")
	if _, err := os.Stat(filepath.Join(s.dir, "other/acceptor-32")); err != nil {
		t.Errorf("another copy of the folder has used the cancelled number: %v", err)
	}
}

func TestAServiceThatWasRevokedByItsFileCanBeRemovedAfterARotation(t *testing.T) {
	removeAfterARotation(t, "reefer")
}

func TestARevokedServiceCanBeRemovedThoughItsCredentialHadAnotherName(t *testing.T) {
	knownbug.Fails(t, "guard-2103")
	removeAfterARotation(t, "depot reefer")
}

func removeAfterARotation(t *testing.T, names string) {
	s := newShell(t)
	s.found(1)
	const authority, status = " --authority c/authority.toml", "status -p c/admin.toml"
	acceptor := s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.ok("issue service " + names + " --out reefer.toml" + authority)
	stop := s.participate("reefer.toml", nil)
	s.await("reefer to connect", func() bool { return s.command(status+" reefer").Run() == nil })
	stop()
	s.ok("revoke reefer.toml" + authority)
	s.ok("rotate-ca" + authority)
	s.ok("rotate c/client.toml c/services/yard.toml c/admin.toml c/acceptor-0/acceptor.toml" + authority)
	s.eventually("rotate-ca --finish"+authority, "Only the CA")
	s.ok("revoke service/" + strings.Fields(names)[0] + " --force" + authority)
	s.terminate(acceptor)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually(status, "1 of 1 acceptors are serving")
	if out := s.ok(status); strings.Contains(out, "reefer") {
		t.Errorf("the service is still listed:\n%s", out)
	}
}

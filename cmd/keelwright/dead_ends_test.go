package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/store/embedded"
)

// In TestAMistypedAdditionIsCalledOff no machine starts.
func TestAMistypedAdditionIsFinishedOnceOneMachineHasStarted(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const serve = "serve -p c/acceptor-0/acceptor.toml"
	founder := s.start(serve, nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	addresses := must(localcluster.FreeAddresses(5))
	add := "add c --acceptors " + strings.Join(addresses[:3], ",")
	s.interrupt(add, "starting")
	s.start("serve -p c/acceptor-16/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "joining")
	s.fails(add+" --cancel", "keelwright replace")

	// Only the groups in service can tell that it has never been active.
	s.terminate(founder)
	s.fails("replace c --acceptor 17 --with "+addresses[3], "refused")
	s.start(serve, nil)

	var replacements []*exec.Cmd
	for i, address := range addresses[3:] {
		replacements = append(replacements, s.start(fmt.Sprintf("replace c --acceptor %d --with %s", 17+i, address), nil))
		s.await("the new machine's folder", func() bool {
			return must(config.LoadAuthority(filepath.Join(s.dir, "c/authority.toml"))).Acceptors[2+i].Address == address
		})
		s.start(fmt.Sprintf("serve -p c/acceptor-%d-replacement-1/acceptor.toml", 17+i), nil)
	}
	for _, replace := range replacements {
		if err := replace.Wait(); err != nil {
			t.Fatal(err, replace.Stderr)
		}
	}
	s.ok("add c --acceptors "+strings.Join(slices.Delete(addresses, 1, 3), ","), "group 1 is taking transactions")
	s.ok("revoke service/yard --authority c/authority.toml")
	s.ok("retire c --group 0", "safe to switch off")
}

// The older groups are left as by an add, from another copy of the folder, whose activation reached none of them.
func TestAGroupThatMayBeActiveIsNotReplacedAsAJoiningOne(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	addresses := must(localcluster.FreeAddresses(5))
	client, authority := must(admin.NewClient(must(config.Load(filepath.Join(s.dir, "c/admin.toml"))))), filepath.Join(s.dir, "c/authority.toml")
	begin := func(id protocol.GroupID, at []string) (add string, notice pki.KeyID) {
		add = "add c --acceptors " + strings.Join(at, ",")
		s.interrupt(add, "starting")
		s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id.Acceptor(0)), nil)
		s.await("the group to be known", func() bool { client.Status(s.ctx); return client.Layout().Size(id) > 0 })
		g, _ := client.Layout().Group(id)
		return add, pki.Activating(uint16(id), g.Token)
	}
	add, notice := begin(1, addresses[:1])
	s.ok(add)
	if client.Status(s.ctx); !client.HasHeard(notice) {
		t.Fatal("add activated a group, and left no notice")
	}

	_, notice = begin(2, addresses[1:4])
	a := must(config.LoadAuthority(authority))
	if err := a.Revoke(notice); err != nil {
		t.Fatal(err)
	}
	client.Trust(s.ctx, a.Trust().Signed)
	s.fails("replace c --acceptor 33 --with "+addresses[4], "may hold the only copy")
}

func TestAHeldPartIsReleasedOrListedByPending(t *testing.T) {
	for name, lost := range map[string]bool{"control, the disk is kept": false, "the disk is lost": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.found(1)
			const serve = "serve -p c/acceptor-0/acceptor.toml"
			acceptor := s.start(serve, nil)
			db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
			defer db.Close()
			profile := filepath.Join(s.dir, "c/services/yard.toml")
			part := keelwright.Part{Tx: must(s.dial("c/client.toml").Begin(s.ctx, op("yard", ""))).ID(), Service: "yard"}
			if err := errors.Join(s.serveUntilReady(profile, db), db.Prepare(s.ctx, keelwright.Request{Part: part})); err != nil {
				t.Fatal(err)
			}
			if lost {
				s.terminate(acceptor)
				if err := os.RemoveAll(filepath.Join(s.dir, "c/acceptor-0/data")); err != nil {
					t.Fatal(err)
				}
				s.start(serve+" --rejoin-if-empty", nil)
			}
			defer must(keelwright.Start(s.ctx, profile, db)).Close()
			for ; len(must(db.Held(s.ctx))) > 0; time.Sleep(200 * time.Millisecond) {
				if out, _ := s.command("pending -p c/admin.toml").Output(); strings.Contains(string(out), part.Tx.String()) {
					return
				} else if s.ctx.Err() != nil {
					t.Fatalf("the part keeps its locks, and pending says:\n%s", out)
				}
			}
		})
	}
}

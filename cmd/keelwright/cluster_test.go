package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

var unusedID = keelwright.ID{1}.String()

func freeAddress() string { return must(localcluster.FreeAddresses(1))[0] }

// participate serves a profile until the test ends. Its service declines the payload "no", and
// does not vote on "wait" until release is closed.
func (s shell) participate(profile string, release <-chan struct{}) (stop func()) {
	db := must(embedded.Open(s.TempDir(), func(ctx context.Context, _ *embedded.Tx, req keelwright.Request) error {
		switch string(req.Payload) {
		case "no":
			return keelwright.Decline("the reefers are full")
		case "never":
			return keelwright.Decline("a%s", strings.Repeat("é", 300))
		case "slow":
			time.Sleep(800 * time.Millisecond)
		case "clash":
			return keelwright.ErrConflict
		case "fail":
			return errors.New("the printer is on fire")
		case "wait":
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(s.ctx)
	served := make(chan error)
	go func() { served <- keelwright.Serve(ctx, filepath.Join(s.dir, profile), db) }()
	return func() {
		cancel()
		if err := errors.Join(<-served, db.Close()); err != nil {
			s.Error(err)
		}
	}
}

func (s shell) dial(profile string) *keelwright.Client {
	client := must(keelwright.Dial(s.ctx, filepath.Join(s.dir, profile)))
	s.Cleanup(func() { client.Close() })
	return client
}

func op(service, payload string) keelwright.Op {
	return keelwright.Op{Service: service, Payload: []byte(payload)}
}

func TestAnOperatorsDay(t *testing.T) {
	s := newShell(t)
	s.found(3)
	var acceptors []*exec.Cmd
	for id := range 3 {
		// As if to its own machine.
		if err := os.Rename(fmt.Sprint(s.dir, "/c/acceptor-", id), fmt.Sprint(s.dir, "/machine-", id)); err != nil {
			t.Fatal(err)
		}
		acceptors = append(acceptors, s.start(fmt.Sprintf("serve -p machine-%d/acceptor.toml", id), nil))
	}
	const status, tx = "status -p c/admin.toml", "tx -p c/admin.toml "
	s.eventually(status, "3 of 3 acceptors are serving")
	s.ok(status+" --json", `"serving": 3`, `"name": "yard"`)

	// A new service and client join with no restart.
	s.ok("issue service reefer --authority c/authority.toml", "c/services/reefer.toml")
	s.ok("issue client cold reefer --authority c/authority.toml --json", `"profile": "c/clients/cold.toml"`)
	release := make(chan struct{})
	defer s.participate("c/services/reefer.toml", release)()
	s.eventually(status, "0, 1, 2")
	client := s.dial("c/clients/cold.toml")
	if _, err := client.Commit(s.ctx, op("yard", "")); !errors.Is(err, keelwright.ErrInvalid) {
		t.Errorf("addressing a service that the credential does not name: %v", err)
	}

	slow := must(client.Begin(s.ctx, op("reefer", "wait")))
	told := make(chan error, 1)
	go func() { told <- client.Submit(s.ctx, slow) }()
	s.eventually(tx+slow.ID().String(), "is waiting for reefer to vote")
	close(release)
	if err := <-told; err != nil {
		t.Fatal(err)
	}
	s.ok(tx+slow.ID().String(), "committed: every service")
	declined := must(client.Begin(s.ctx, op("reefer", "no")))
	if err := client.Submit(s.ctx, declined); !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	s.ok(tx+declined.ID().String()+" --json", `"outcome": "aborted"`, "the reefers are full")
	s.ok(tx+unusedID, "not an abort")

	// A disk is lost and replaced.
	s.terminate(acceptors[2])
	s.ok(status, "2 of 3 acceptors are serving", "Acceptor 2 did not answer")
	s.fails("rejoin -p machine-2/acceptor.toml", "machine-2/data")
	if err := os.RemoveAll(filepath.Join(s.dir, "machine-2/data")); err != nil {
		t.Fatal(err)
	}
	s.fails("serve -p machine-2/acceptor.toml", "keelwright rejoin --profile machine-2/acceptor.toml")
	s.ok("rejoin -p machine-2/acceptor.toml")
	s.start("serve -p machine-2/acceptor.toml", nil)
	s.eventually(status, "3 of 3 acceptors are serving")
	s.ok(tx+slow.ID().String(), "committed: every service")
}

func TestDevResumesAndLeavesNoChildren(t *testing.T) {
	s := newShell(t)
	var first, second listing
	dev := s.start("dev --json", &first)
	s.ok("status", "3 of 3 acceptors are serving", "customs")
	s.fails("dev", "already running")
	stop := s.participate(first.Services["yard"], nil)
	s.eventually("status", "0, 1, 2")
	id := must(s.dial(first.Client).Commit(s.ctx, op("yard", "")))
	stop()

	if err := dev.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = dev.Wait()
	for _, a := range first.Acceptors {
		// Until the acceptor has gone, this finds the directory locked.
		s.eventually("rejoin -p "+a.Profile, "usable as it is")
	}

	s.fails("dev --acceptors 5", "a cluster of 3 acceptors")
	dev = s.start("dev --json --services yard,reefer", &second)
	if second.Cluster != first.Cluster {
		t.Errorf("resumed cluster %s, want %s", second.Cluster, first.Cluster)
	}
	if _, err := os.Stat(filepath.Join(s.dir, second.Services["reefer"])); err != nil {
		t.Error(err)
	}
	s.ok("revoke service/reefer", "Revoked")
	// Every coordinator has restarted, so this takes a lookup.
	s.ok("tx "+id.String(), "committed: every service")
	s.terminate(dev)
	for _, a := range second.Acceptors {
		if err := syscall.Kill(a.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("acceptor %d outlived dev: %v", a.ID, err)
		}
	}
}

func TestDevResumesAClusterThatHasGrown(t *testing.T) {
	s := newShell(t)
	var resumed listing
	dev := s.start("dev --json --acceptors 1", new(listing))
	add := "add keelwright-dev --acceptors " + freeAddress()
	s.interrupt(add, "starting")
	s.terminate(dev)
	s.start("dev --json", &resumed)
	if len(resumed.Acceptors) != 2 || resumed.Acceptors[1].ID != 16 || resumed.Acceptors[1].PID == 0 {
		t.Fatalf("resumed %+v", resumed.Acceptors)
	}
	s.ok(add, "group 1 is taking transactions")
}

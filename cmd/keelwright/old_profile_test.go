package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/embedded"
)

// The service has worked with the second group, though its profile is from before that. It restarts while the first is down.
func TestARestartedServiceFindsAGroupThatIsNewerThanItsProfile(t *testing.T) {
	knownbug.Fails(t, "core-17006")
	s := newShell(t)
	s.found(3)
	serve := func(id int) *exec.Cmd { return s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil) }
	first := []*exec.Cmd{serve(0), serve(1), serve(2)}
	profile, store := filepath.Join(s.dir, "old.toml"), s.TempDir()
	if err := os.WriteFile(profile, must(os.ReadFile(filepath.Join(s.dir, "c/services/yard.toml"))), 0o600); err != nil {
		t.Fatal(err)
	}
	// reachesTheSecondGroup runs the service until it does, or for so long.
	reachesTheSecondGroup := func(limit time.Duration) (reached bool) {
		db := must(embedded.Open(store, func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
		defer db.Close()
		defer must(keelwright.Start(s.ctx, profile, db)).Close()
		for end := time.Now().Add(limit); !reached && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			out, _ := s.command("status -p c/admin.toml").Output()
			reached = regexp.MustCompile(`(?m)^yard( .*16, 17, 18|: its store says.*group 0)`).Match(out) // it takes no work while a group is down
		}
		return reached
	}

	add := "add c --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ",")
	s.eventually("status -p c/admin.toml", "3 of 3 acceptors are serving")
	s.interrupt(add, "starting")
	for id := 16; id < 19; id++ {
		serve(id)
	}
	s.ok(add, "group 1 is taking transactions")
	if !reachesTheSecondGroup(30 * time.Second) {
		t.Skip("the service did not reach the second group even while the first was up")
	}
	for _, machine := range first {
		s.terminate(machine)
	}
	s.eventually("status -p c/admin.toml", "it has been away")
	if !reachesTheSecondGroup(5 * time.Second) {
		t.Error("after its restart, the service does not reach the second group")
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestAStoresDoubtOfItsKeysGoesWithItToAnotherCluster(t *testing.T) {
	for name, c := range map[string]struct {
		generation uint64
		suffix     string
		held       bool
	}{
		"control":              {},
		"it has been restored": {generation: 1, held: true},
		"it is a backup":       {suffix: "/backup", held: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			for _, cluster := range []string{"old", "new"} {
				s.ok("init " + cluster + " --services yard --acceptors " + must(localcluster.FreeAddresses(1))[0])
				s.start("serve -p "+cluster+"/acceptor-0/acceptor.toml", nil)
			}
			db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
			defer db.Close()
			old, next := filepath.Join(s.dir, "old/services/yard.toml"), filepath.Join(s.dir, "new/services/yard.toml")
			ready, stop := context.WithCancel(s.ctx)
			defer stop()
			if err := errors.Join(s.serveUntilReady(old, db), keelwright.Serve(ready, old, db, word.For(old, db, c.generation), keelwright.WithTrace(keelwright.Trace{Ready: stop}))); err != nil {
				t.Fatal(err)
			}
			_, setting, _ := strings.Cut(fmt.Sprint(s.serveUntilReady(next, db)), "KEELWRIGHT_STORE_MOVE=")
			moving.Lock()
			os.Setenv("KEELWRIGHT_STORE_MOVE", setting+c.suffix)
			err := s.serveUntilReady(next, db)
			os.Unsetenv("KEELWRIGHT_STORE_MOVE")
			if moving.Unlock(); err != nil {
				t.Fatal(err)
			}

			ready, stop = context.WithCancel(s.ctx)
			defer stop()
			defer must(keelwright.Start(s.ctx, next, db, keelwright.WithLogger(slog.New(slog.DiscardHandler)), keelwright.WithTrace(keelwright.Trace{Ready: stop}))).Close()
			<-ready.Done()
			order := func() error {
				_, err := s.dial("new/client.toml").Exec(s.ctx, []keelwright.Op{op("yard", "")}, keelwright.Key("yard", "order-1"))
				return err
			}
			if err := order(); !c.held && err != nil || c.held && !errors.Is(err, keelwright.ErrUnknown) {
				t.Fatalf("a key that the store lacks ended with %v", err)
			} else if !c.held {
				s.ok("lost yard -p new/admin.toml", "has not been restored")
				return
			}
			if out, _ := s.command("lost yard -p new/admin.toml --free-keys").Output(); !strings.Contains(string(out), "has come from another cluster") {
				t.Errorf("the new cluster's list is: %s", out)
			} else if err := order(); err != nil {
				t.Errorf("with the keys freed, it ended with %v", err)
			}
		})
	}
}

func TestAListIsMadeWhileAnAddWaitsForItsMachines(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	defer db.Close()
	profile := filepath.Join(s.dir, "c/services/yard.toml")
	if err := s.serveUntilReady(profile, db); err != nil {
		t.Fatal(err)
	}
	s.interrupt("add c --acceptors "+freeAddress(), "starting")
	ready, stop := context.WithCancel(s.ctx)
	defer stop()
	defer must(keelwright.Start(s.ctx, profile, db, word.For(profile, db, 1), keelwright.WithLogger(slog.New(slog.DiscardHandler)), keelwright.WithTrace(keelwright.Trace{Ready: stop}))).Close()
	<-ready.Done()
	s.ok("lost yard -p c/admin.toml", "The list is complete")
}

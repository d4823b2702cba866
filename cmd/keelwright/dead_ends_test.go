package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/embedded"
)

// TestAMistypedAdditionIsCalledOff is the control, in which no machine starts.
func TestAnAdditionIsCalledOffThoughOneMachineHasStarted(t *testing.T) {
	s := newShell(t)
	knownbug.Fails(t, "ops-1002")
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1 acceptors are serving")
	add := "add c --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ",")
	s.interrupt(add, "starting")
	s.start("serve -p c/acceptor-16/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "joining")
	s.ok(add + " --cancel")
	s.ok("revoke service/yard --authority c/authority.toml")
}

func TestAHeldPartIsReleasedOrListedByPending(t *testing.T) {
	for name, lost := range map[string]bool{"control, the disk is kept": false, "the disk is lost": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			if lost {
				knownbug.Fails(t, "limit-31")
			}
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
			for began := time.Now(); len(must(db.Held(s.ctx))) > 0; time.Sleep(200 * time.Millisecond) {
				if out, _ := s.command("pending -p c/admin.toml").Output(); strings.Contains(string(out), part.Tx.String()) {
					return
				} else if lost && time.Since(began) > 8*time.Second || s.ctx.Err() != nil {
					t.Fatalf("the part keeps its locks, and pending says:\n%s", out)
				}
			}
		})
	}
}

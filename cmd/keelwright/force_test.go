package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestForcingWhatTwoLostDisksLeftLocked(t *testing.T) {
	s := newShell(t)
	s.ok("init c --services yard --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	serve := func(id int) *exec.Cmd { return s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil) }
	acceptors := []*exec.Cmd{serve(0), serve(1), serve(2)}
	const admin = " -p c/admin.toml"
	s.eventually("status"+admin, "3 of 3")

	// The service is left holding a part, as by a crash just after its vote.
	client := s.dial("c/client.toml")
	id := must(client.Begin(s.ctx, op("yard", ""))).ID()
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	if err := db.Prepare(s.ctx, keelwright.Request{Part: keelwright.Part{Tx: id, Service: "yard"}}); err != nil {
		t.Fatal(err)
	}
	force := "force " + id.String() + admin
	s.fails(force+" --abort", "nothing was forced")
	s.fails(force, "[commit abort]")

	for _, acceptor := range acceptors {
		s.terminate(acceptor)
	}
	for lost := range 2 {
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprintf("c/acceptor-%d/data", lost))); err != nil {
			t.Fatal(err)
		}
		s.ok(fmt.Sprintf("rejoin -p c/acceptor-%d/acceptor.toml", lost))
		serve(lost)
	}
	s.eventually("status"+admin, "2 of 3")
	s.fails(force+" --abort", "nothing was forced") // the last disk may know
	serve(2)

	finished := make(chan keelwright.Outcome, 1)
	ctx, cancel := context.WithCancel(s.ctx)
	served := make(chan error)
	go func() {
		served <- keelwright.Serve(ctx, filepath.Join(s.dir, "c/services/yard.toml"), finishes{db, finished})
	}()
	s.eventually("pending"+admin, id.String())
	s.eventually("tx "+id.String()+admin, "unknown for good")
	s.eventually(force+" --commit", "were told")
	select {
	case outcome := <-finished:
		if outcome != keelwright.Committed {
			t.Errorf("the service's part was %v", outcome)
		}
	case <-s.ctx.Done():
		t.Error("the service still holds its part")
	}
	cancel()
	if err := errors.Join(<-served, db.Close()); err != nil {
		t.Error(err)
	}
}

// finishes is a store that reports what it is told to do with its one part.
type finishes struct {
	keelwright.Store
	outcome chan<- keelwright.Outcome
}

func (f finishes) Commit(ctx context.Context, part keelwright.Part) error {
	f.outcome <- keelwright.Committed
	return f.Store.Commit(ctx, part)
}

func (f finishes) Abort(ctx context.Context, part keelwright.Part) error {
	f.outcome <- keelwright.Aborted
	return f.Store.Abort(ctx, part)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestForcingWhatTwoLostDisksLeftLocked(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4} {
		t.Run(fmt.Sprint("of ", size), func(t *testing.T) { forceWhatTwoLostDisksLeftLocked(t, size) })
	}
}

func forceWhatTwoLostDisksLeftLocked(t *testing.T, size int) {
	s := newShell(t)
	s.found(size)
	serve := func(id int) *exec.Cmd { return s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil) }
	var acceptors []*exec.Cmd
	for id := range size {
		acceptors = append(acceptors, serve(id))
	}
	const admin = " -p c/admin.toml"
	s.eventually("status"+admin, fmt.Sprint(size, " of ", size))

	// The service is left holding a part, as by a crash just after its vote.
	client := s.dial("c/client.toml")
	id := must(client.Begin(s.ctx, op("yard", ""))).ID()
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	if err := s.serveUntilReady(filepath.Join(s.dir, "c/services/yard.toml"), db); err != nil {
		t.Fatal(err)
	}
	if err := db.Prepare(s.ctx, keelwright.Request{Part: keelwright.Part{Tx: id, Service: "yard"}}); err != nil {
		t.Fatal(err)
	}
	force := "force " + id.String() + admin
	s.fails(force+" --abort", "nothing was forced")
	s.fails(force, "exactly one of --commit and --abort")

	for _, acceptor := range acceptors {
		s.terminate(acceptor)
	}
	for lost := range 2 {
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprintf("c/acceptor-%d/data", lost))); err != nil {
			t.Fatal(err)
		}
		s.ok(fmt.Sprintf("rejoin -p c/acceptor-%d/acceptor.toml --authority c/authority.toml", lost))
		serve(lost)
	}
	for id := 2; id < size-1; id++ {
		serve(id)
	}
	s.eventually("status"+admin, fmt.Sprint(size-1, " of ", size))
	s.fails(force+" --abort", "nothing was forced") // the last disk may know
	serve(size - 1)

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
	s.fails(force+" --abort", "it has been forced before")
	s.eventually("tx "+id.String()+admin, "an operator has had its services told that it committed")
	cancel()
	if err := errors.Join(<-served, db.Close()); err != nil {
		t.Error(err)
	}
}

// No acceptor knows of the transaction, and an embedded store has no tool that lists what it holds.
func TestAnOperatorLearnsTheIDOfAPartWhoseEpochIsLost(t *testing.T) {
	s := newShell(t)
	s.ok("init c --services yard --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	const admin = " -p c/admin.toml"
	serveAll := func() (acceptors []*exec.Cmd) {
		for id := range 3 {
			acceptors = append(acceptors, s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil))
		}
		s.eventually("status"+admin, "3 of 3")
		return acceptors
	}
	acceptors := serveAll()
	live, backup, profile := filepath.Join(s.dir, "yard"), filepath.Join(s.dir, "backup"), filepath.Join(s.dir, "c/services/yard.toml")
	book := func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("booked", 1) }
	db := must(embedded.Open(live, book))
	service := must(keelwright.Start(s.ctx, profile, backsUp{db, live, backup}))
	s.eventually("status -p c/admin.toml", "0, 1, 2") // Start does not wait for the acceptors
	client := s.dial("c/client.toml")
	id := must(client.Commit(s.ctx, op("yard", "")))
	must(client.Await(s.ctx, id, "yard"))
	if err := errors.Join(client.Close(), service.Close(), db.Close()); err != nil {
		t.Fatal(err)
	}
	for lost, acceptor := range acceptors {
		s.terminate(acceptor)
		if err := os.RemoveAll(filepath.Join(s.dir, fmt.Sprintf("c/acceptor-%d/data", lost))); err != nil {
			t.Fatal(err)
		}
		s.ok(fmt.Sprintf("rejoin -p c/acceptor-%d/acceptor.toml --authority c/authority.toml", lost))
	}
	serveAll()

	db = must(embedded.Open(backup, book))
	defer db.Close()
	log := must(os.Create(filepath.Join(s.dir, "yard.log")))
	defer log.Close()
	defer must(keelwright.Start(s.ctx, profile, db, word.For(profile, db, 1), keelwright.WithLogger(slog.New(slog.NewTextHandler(log, nil))))).Close()
	s.await("the service to name the part in its log", func() bool { return strings.Contains(string(must(os.ReadFile(log.Name()))), id.String()) })
	s.await("the part to be forced and applied", func() bool {
		s.eventually("force "+id.String()+" --commit"+admin, "were told")
		return must(db.Count("yard", "booked")) == 1
	})
}

func (s shell) await(what string, done func() bool) {
	s.Helper()
	for ; !done(); time.Sleep(50 * time.Millisecond) {
		if s.ctx.Err() != nil {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

// A backup holds a part that committed, and is restored once the acceptors have dropped its outcome.
func TestForcingWhatARestoredStoreHolds(t *testing.T) {
	s := newShell(t)
	s.ok("init c --services yard --retention 1s --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	serveAll := func() (acceptors []*exec.Cmd) {
		for id := range 3 {
			acceptors = append(acceptors, s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil))
		}
		s.eventually("status -p c/admin.toml", "3 of 3")
		return acceptors
	}
	restartAll := func(acceptors []*exec.Cmd) []*exec.Cmd {
		for _, acceptor := range acceptors {
			s.terminate(acceptor)
		}
		return serveAll()
	}
	acceptors := serveAll()
	live, backup := filepath.Join(s.dir, "yard"), filepath.Join(s.dir, "backup")
	open := func(dir string) *embedded.DB {
		return must(embedded.Open(dir, func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("booked", 1) }))
	}
	profile := filepath.Join(s.dir, "c/services/yard.toml")

	db := open(live)
	service := must(keelwright.Start(s.ctx, profile, backsUp{db, live, backup}))
	s.eventually("status -p c/admin.toml", "0, 1, 2") // Start does not wait for the acceptors
	id := must(s.dial("c/client.toml").Commit(s.ctx, op("yard", "")))
	force := "force " + id.String() + " -p c/admin.toml"
	s.fails(force+" --abort", "the acceptors know its outcome")
	acceptors = restartAll(acceptors) // which closes the epoch early
	s.eventually("tx "+id.String()+" -p c/admin.toml", "expired:")
	if err := errors.Join(service.Close(), db.Close()); err != nil {
		t.Fatal(err)
	}

	db = open(backup)
	defer db.Close()
	log := must(os.Create(filepath.Join(s.dir, "yard.log")))
	defer log.Close()
	defer must(keelwright.Start(s.ctx, profile, db, word.For(profile, db, 1), keelwright.WithLogger(slog.New(slog.NewTextHandler(log, nil))))).Close()
	s.await("the service to name the part in its log", func() bool {
		text := string(must(os.ReadFile(log.Name())))
		return strings.Contains(text, "keelwright force") && strings.Contains(text, id.String())
	})
	if held := must(db.Held(s.ctx)); len(held) != 1 {
		t.Fatalf("the restored store holds %v", held)
	}
	s.await("the part to be forced and applied", func() bool {
		s.eventually(force+" --commit", "were told")
		return must(db.Count("yard", "booked")) == 1
	})
	restartAll(acceptors)
	s.eventually("tx "+id.String()+" -p c/admin.toml --json", `"forced": "committed"`)
	s.fails(force+" --abort", "it has been forced before")
}

// backsUp is a store that is copied just before it applies a commit.
type backsUp struct {
	keelwright.Store
	live, backup string
}

func (b backsUp) Commit(ctx context.Context, part keelwright.Part) error {
	if err := os.CopyFS(b.backup, os.DirFS(b.live)); errors.Is(err, os.ErrNotExist) {
		return errors.Join(err, os.RemoveAll(b.backup)) // its log renamed a file meanwhile, and the service tries again
	} else if err != nil {
		return err
	}
	return b.Store.Commit(ctx, part)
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

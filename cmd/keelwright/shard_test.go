package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
)

type slowToGuard struct {
	*embedded.DB
	done chan struct{}
}

func (s slowToGuard) GuardRows(ctx context.Context, name string) error {
	select {
	case <-s.done:
		return s.DB.GuardRows(ctx, name)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A new cluster cannot know whether the store is a backup from before a move.
func TestAShardThatJoinsAnotherClusterServesNothingUntilItIsRepaired(t *testing.T) {
	s := newShell(t)
	moving.Lock()
	defer moving.Unlock()
	db := openEmptyStore(t)
	slow := slowToGuard{db, make(chan struct{})}
	start := func(cluster string) *keelwright.Service {
		service := must(keelwright.Start(s.ctx, filepath.Join(s.dir, cluster, "services/yard.toml"), slow, keelwright.WithShards(1)))
		t.Cleanup(func() { _ = service.Close() }) // one is refused
		return service
	}
	update := func(ctx context.Context) error {
		return db.Update(ctx, "yard", func(tx *embedded.Tx) error { return tx.Add("bay", 1) })
	}
	for _, site := range []string{"lost", "new"} {
		s.ok("init " + site + " --services yard --acceptors " + must(localcluster.FreeAddresses(1))[0])
		s.start("serve -p "+site+"/acceptor-0/acceptor.toml", nil)
	}
	first := start("lost")
	if err := errors.Join(update(s.ctx), first.Close()); err != nil {
		t.Fatal(err)
	}

	_, word, _ := strings.Cut(start("new").Wait().Error(), "KEELWRIGHT_STORE_MOVE=")
	os.Setenv("KEELWRIGHT_STORE_MOVE", word)
	defer os.Unsetenv("KEELWRIGHT_STORE_MOVE")
	start("new")
	if err := update(s.ctx); !errors.Is(err, shard.ErrDoubt) {
		t.Errorf("before the repair, an update gave %v", err)
	}
	for began := time.Now(); !strings.Contains(s.ok("status -p new/admin.toml"), "shard repair"); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("while its guard is waiting, the shard is called well")
		}
	}
	close(slow.done)
	s.ok("issue client " + shard.Mover + " yard --authority new/authority.toml --out mover.toml")
	s.ok("shard repair yard --shards 1 --profile mover.toml")
	if err := update(s.ctx); err != nil {
		t.Error(err)
	}
}

func TestTheMoverIsToldWhichAcceptorANewShardWaitsFor(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.start(serve0, nil)
	s.start(serve1, nil)
	s.ok("issue client " + shard.Mover + " yard --authority c/authority.toml --out mover.toml")
	profile := filepath.Join(s.dir, "c/services/yard.toml")
	service := must(keelwright.Start(s.ctx, profile, openEmptyStore(t), keelwright.WithShards(1)))
	defer service.Close()
	s.await("the reason", func() bool {
		status := s.command("shard status yard --profile mover.toml")
		return status.Run() != nil && strings.Contains(fmt.Sprint(status.Stderr), "acceptors [2] can save its name")
	})
}

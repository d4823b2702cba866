package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

// A balanced store is one address that leads to two databases. Once it is mixed, every check reaches staging's, and
// all that concerns a part reaches the live one.
type balanced struct {
	keelwright.Store
	live  keelwright.Store
	mixed *atomic.Bool
}

func (s balanced) either() keelwright.Store {
	if s.mixed.Load() {
		return s.live
	}
	return s.Store
}

func (s balanced) Held(ctx context.Context) ([]keelwright.Part, error) { return s.either().Held(ctx) }

func (s balanced) Abort(ctx context.Context, part keelwright.Part) error {
	return s.either().Abort(ctx, part)
}

func (s balanced) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	return s.either().Recover(ctx, part, raise)
}

// An unfinished store never applies a commit.
type unfinished struct{ keelwright.Store }

func (unfinished) Commit(context.Context, keelwright.Part) error { return errors.New("not now") }

func openEmptyStore(t *testing.T) *embedded.DB {
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	t.Cleanup(func() { db.Close() })
	return db
}

func TestAnotherClustersPartIsNeverAborted(t *testing.T) {
	s := newShell(t)
	start := func(profile string, store keelwright.Store) *keelwright.Service {
		ready := make(chan struct{})
		ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
		service := must(keelwright.Start(ctx, filepath.Join(s.dir, profile), store, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }})))
		t.Cleanup(func() { cancel(); _ = service.Wait() })
		<-ready
		return service
	}
	for _, cluster := range []string{"live", "staging"} {
		s.ok("init " + cluster + " --services yard,vessel --acceptors " + must(localcluster.FreeAddresses(1))[0])
		s.start("serve -p "+cluster+"/acceptor-0/acceptor.toml", nil)
		start(cluster+"/services/vessel.toml", openEmptyStore(t))
	}
	store := balanced{openEmptyStore(t), openEmptyStore(t), new(atomic.Bool)}
	start("live/services/yard.toml", unfinished{store.live})
	must(s.dial("live/client.toml").Commit(s.ctx, op("yard", ""), op("vessel", "")))

	staging := start("staging/services/yard.toml", store)
	store.mixed.Store(true)
	if err := staging.Wait(); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("the service ended with %v", err)
	}
	held := must(store.live.Held(s.ctx))
	if len(held) != 1 {
		t.Fatal("a part that had committed has been discarded")
	}
	if r := must(store.live.Recover(s.ctx, held[0], keelwright.Register{})); r.Register != (keelwright.Register{}) {
		t.Errorf("another cluster has written the ballots %q in the part's register", r.Register)
	}
}

func TestAPartInAStoreThatNamesNoClusterNeedsAnOperatorsWord(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1") // or the test can end before the acceptor handles signals
	db := openEmptyStore(t)
	if err := db.Prepare(s.ctx, keelwright.Request{Part: keelwright.Part{Tx: keelwright.ID{1}, Service: "yard"}}); err != nil {
		t.Fatal(err)
	}
	if err := s.serveUntilReady(filepath.Join(s.dir, "c/services/yard.toml"), db); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("Serve returned %v", err)
	}
}

// Left to itself, the new cluster would commit a part whose every service holds it, whatever the old one had told the client.
func TestAMoveDiscardsThePartsThatItGivesUp(t *testing.T) {
	s := newShell(t)
	moving.Lock()
	defer moving.Unlock()
	for _, cluster := range []string{"old", "new"} {
		s.ok("init " + cluster + " --services yard --acceptors " + must(localcluster.FreeAddresses(1))[0])
		s.start("serve -p "+cluster+"/acceptor-0/acceptor.toml", nil)
	}
	db, profile := openEmptyStore(t), filepath.Join(s.dir, "new/services/yard.toml")
	old := must(keelwright.Start(s.ctx, filepath.Join(s.dir, "old/services/yard.toml"), unfinished{db}))
	id := must(s.dial("old/client.toml").Commit(s.ctx, op("yard", "")))
	old.Close()

	_, word, _ := strings.Cut(s.serveUntilReady(profile, db).Error(), "KEELWRIGHT_STORE_MOVE=")
	os.Setenv("KEELWRIGHT_STORE_MOVE", word)
	defer os.Unsetenv("KEELWRIGHT_STORE_MOVE")
	if err := s.serveUntilReady(profile, db); err != nil {
		t.Fatal(err)
	}
	if err := db.Confirm(s.ctx, keelwright.Part{Tx: id, Service: "yard"}); !errors.Is(err, keelwright.ErrLost) {
		t.Errorf("the part was to be aborted, and the store's Confirm returns %v", err)
	}
}

package failstop

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func openDB(fs vfs.FS, opts pebble.Options) (*DB, error) {
	return Open(fs, "db", &opts, func(err error) error { return err })
}

func has(db *DB, key string) (found bool, err error) {
	err = db.Get([]byte(key), func([]byte) error {
		found = true
		return nil
	})
	return found, err
}

func set(db *DB, key string) error {
	return db.Use(func(p *pebble.DB) error { return p.Set([]byte(key), nil, pebble.NoSync) })
}

func TestOpenWaitsForNoSyncAndAwaitOpenDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		db, err := openDB(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				<-released
			}
			return nil
		})), pebble.Options{})
		if err != nil {
			t.Fatal(err)
		}
		err = set(db, "key")
		if found, getErr := has(db, "key"); !found || err != nil {
			t.Errorf("it cannot be used while its syncs wait: %v", errors.Join(err, getErr))
		}
		awaited := make(chan error, 1)
		go func() { awaited <- db.AwaitOpen() }()
		if synctest.Wait(); len(awaited) > 0 {
			t.Error("AwaitOpen returned before any sync had")
		}
		close(released)
		if err := errors.Join(<-awaited, db.Close()); err != nil {
			t.Error(err)
		}
	})
}

// The power is cut before every change to the disk, from Open through a flush to Close, and each cut
// keeps a different part of what was not synced.
func TestPowerCutDuringTheOpening(t *testing.T) {
	for name, c := range map[string]struct {
		disk    *vfs.MemFS
		opts    pebble.Options
		flushed bool // the disk has "key"
	}{
		"new":        {vfs.NewCrashableMem(), pebble.Options{}, false},
		"quiet":      {dueForCompaction(t), pebble.Options{DisableAutomaticCompactions: true}, true},
		"compacting": {dueForCompaction(t), pebble.Options{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mu sync.Mutex
			var cuts []*vfs.MemFS
			random := rand.New(rand.NewPCG(1, 2))
			db, err := openDB(errorfs.Wrap(c.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					for _, kept := range []int{0, 50, 50, 100} {
						cuts = append(cuts, c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
					}
				}
				return nil
			})), c.opts)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(set(db, "later"), db.Flush()); err != nil {
				t.Fatal(err)
			}
			afterFlush := c.disk.CrashClone(vfs.CrashCloneCfg{})
			if err := db.Close(); err != nil {
				t.Fatal(err)
			}
			check := func(cut *vfs.MemFS, key string, want bool) {
				db, err := openDB(cut, pebble.Options{})
				if err != nil {
					t.Fatalf("%v\n%s", err, cut)
				}
				found, err := has(db, key)
				if err = errors.Join(err, db.Close()); err != nil || found != want {
					t.Fatalf("found %q: %v, want %v (%v)", key, found, want, err)
				}
			}
			for _, cut := range cuts {
				check(cut, "key", c.flushed)
			}
			check(afterFlush, "later", true)
		})
	}
}

package embedded

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// history returns a closed store's files at two times, between which its log was trimmed.
func history(t *testing.T) (early, late *vfs.MemFS) {
	late = vfs.NewCrashableMem()
	for range 2 {
		early = late.CrashClone(vfs.CrashCloneCfg{})
		db := open(t, late, nil)
		for range 8 {
			check(t, db.Update(t.Context(), "s", func(tx *Tx) error { return tx.Put("k", make([]byte, 32<<10)) }))
			check(t, db.flushAndFree())
		}
		check(t, errors.Join(db.Update(t.Context(), "s", add(1)), db.Close()))
	}
	return early, late
}

func TestDamageIsAnError(t *testing.T) {
	early, late := history(t)
	remove := func(dir string) func(vfs.FS) error { return func(fs vfs.FS) error { return fs.RemoveAll(dir) } }
	rollBack := func(dir string) func(vfs.FS) error {
		return func(fs vfs.FS) error {
			check(t, fs.RemoveAll(dir))
			_, err := vfs.Clone(early, fs, dir, dir)
			return err
		}
	}
	emptyTables := func(fs vfs.FS) error {
		names, err := fs.List("db/tables")
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				f, err := fs.Create("db/tables/"+name, vfs.WriteCategoryUnspecified)
				check(t, err)
				check(t, f.Close())
			}
		}
		return err
	}
	for name, harm := range map[string]func(vfs.FS) error{
		"empty tables":     emptyTables,
		"no log":           remove("db/log"),
		"no tables":        remove("db/tables"),
		"an old log":       rollBack("db/log"),
		"old tables":       rollBack("db/tables"),
		"a garbled log":    func(fs vfs.FS) error { return garble(fs, "db/log", "") },
		"garbled tables":   func(fs vfs.FS) error { return garble(fs, "db/tables", ".sst") },
		"garbled manifest": func(fs vfs.FS) error { return garble(fs, "db/tables", "MANIFEST") },
	} {
		t.Run(name, func(t *testing.T) {
			fs := late.CrashClone(vfs.CrashCloneCfg{})
			check(t, harm(fs))
			db, err := Open("db", nil, WithFS(fs), small)
			if err == nil { // rows are only read when wanted
				_, err = db.Get("s", "k")
				wantErr(t, db.Sync(t.Context()), ErrDamaged)
				wantErr(t, db.Close(), ErrDamaged)
			}
			wantErr(t, err, ErrDamaged)
		})
	}
}

// garble flips a bit in every hundred bytes of the files whose names contain pattern.
func garble(fs vfs.FS, dir, pattern string) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.Contains(name, pattern) {
			continue
		}
		f, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		data, err := io.ReadAll(f)
		for i := 20; i < len(data); i += 100 {
			data[i] ^= 1
		}
		_, writeErr := f.WriteAt(data, 0)
		if err := errors.Join(err, writeErr, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs, nil)
	var newer checkpoint
	newer.set([]byte{keyCheckpoint}, []byte{formatVersion + 1})
	check(t, errors.Join(db.tables.write(&newer), db.Close()))
	if _, err := Open("db", nil, WithFS(fs)); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 5") {
		t.Fatalf("Open = %v, want it to name the format", err)
	}
}

func TestAFailingDiskStopsTheStore(t *testing.T) {
	for _, dir := range []string{"db/log", "db/tables"} {
		t.Run(dir, func(t *testing.T) {
			ctx, mem := t.Context(), vfs.NewMem()
			var failing atomic.Bool
			db, err := Open("db", scripted, small, WithFS(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, dir) {
					return errorfs.ErrInjected
				}
				return nil
			}))))
			check(t, err)
			check(t, errors.Join(prepare(ctx, db, 1, add(1)), db.Sync(ctx)))
			failing.Store(true)
			for err == nil {
				err = db.Update(ctx, "s", func(tx *Tx) error { return tx.Put("filler", make([]byte, 4<<10)) })
			}
			wantErr(t, err, errorfs.ErrInjected)
			failing.Store(false)
			wantErr(t, db.Sync(ctx), errorfs.ErrInjected)
			wantErr(t, db.Commit(ctx, part(1)), errorfs.ErrInjected)
			wantErr(t, db.Close(), errorfs.ErrInjected)

			db = open(t, mem, nil)
			check(t, db.Commit(ctx, part(1)))
			wantCount(t, db, "k", 1)
		})
	}
}

// Left to itself, Pebble answers some of these with a panic and others by retrying for ever.
func TestADiskThatFillsAtAnyWriteLosesNothing(t *testing.T) {
	intact := vfs.NewCrashableMem()
	db := open(t, intact, nil)
	check(t, errors.Join(db.Update(t.Context(), "s", add(1)), db.Close()))
	for room := int64(0); ; room++ {
		mem := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		var writes atomic.Int64
		db, err := Open("db", nil, small, WithFS(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > room {
				return errorfs.ErrInjected
			}
			return nil
		}))))
		durable := int64(1)
		if err == nil {
			if err = db.Update(t.Context(), "s", add(1)); err == nil {
				durable++
			}
			err = errors.Join(err, db.Close())
		}
		if err != nil {
			wantErr(t, err, errorfs.ErrInjected)
		}
		db = open(t, mem, nil)
		count, err := db.Count("s", "k")
		check(t, errors.Join(err, db.Close()))
		if count < durable {
			t.Fatalf("the disk was full after %d writes, and %d of %d updates are left", room, count, durable)
		}
		if writes.Load() <= room {
			return
		}
	}
}

func TestOneOwnerAtATime(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, fs, scripted)
	if _, err := Open("db", nil, WithFS(fs)); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("a second Open returned %v", err)
	}
	check(t, db.Close())
	wantErr(t, prepare(t.Context(), db, 1, lock), ErrClosed)
	wantErr(t, db.Sync(t.Context()), ErrClosed)
	open(t, fs, nil)
}

// ErrDamaged: "The store stops rather than guess, since it may have lost a vote or a commit."
func TestAFlippedBitInASyncedVoteIsNoticed(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]bool{"control: something was synced after it": true, "nothing was synced after it": false} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			db := openOnDisk(t, dir)
			check(t, errors.Join(db.Prepare(t.Context(), keelwright.Request{Part: part(1)}), db.Sync(t.Context())))
			if later {
				check(t, db.Update(t.Context(), "yard", func(tx *Tx) error { return tx.Add("other", 1) }))
			}
			time.Sleep(2 * time.Second) // the store's upkeep has long finished
			crashed := copyAsKilled(t, dir)
			flip(t, filepath.Join(crashed, "log", "*.wal"), func(data []byte) int { return bytes.Index(data, []byte("booked")) })

			db, err := Open(crashed, nil)
			if errors.Is(err, ErrDamaged) {
				return
			}
			check(t, err)
			defer db.Close()
			if held, err := db.Held(t.Context()); len(held) != 1 {
				t.Errorf("Open reported nothing, and the part for which the service voted is gone: it holds %d parts (%v)", len(held), err)
			}
		})
	}
}

// The crash comes at once, so nothing in the log or its manifest says that the vote's sync had returned.
func TestADamagedBlockLosesNoVoteHoweverSoonTheCrashComes(t *testing.T) {
	crashed, path, vote := crashAfterAVote(t)
	for name, block := range map[string]int{"its first block": vote, "the next": vote + blockBytes} {
		t.Run(name, func(t *testing.T) { wantVoteOrDamage(t, erase(t, crashed, path, block, blockBytes), false) })
	}
}

// A disk that loses all that was written for the last sync is, bit for bit, one that crashed before that write.
func TestTheLossOfAWholeSyncedWriteIsNoticed(t *testing.T) {
	t.Run("once the store has been idle", func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		db := open(t, fs, scripted)
		manifest := contents(t, fs, "db/log/manifest")
		check(t, errors.Join(prepare(t.Context(), db, 1, book), db.Sync(t.Context())))
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		for giveUp := time.Now().Add(30 * time.Second); bytes.Equal(manifest, contents(t, crashed, "db/log/manifest")) && time.Now().Before(giveUp); {
			time.Sleep(10 * time.Millisecond)
			crashed = fs.CrashClone(vfs.CrashCloneCfg{})
		}
		path, vote := findVote(t, crashed)
		wantVoteOrDamage(t, erase(t, crashed, path, vote, 2*blockBytes), true)
	})
	t.Run("a part that is lost so is never confirmed", func(t *testing.T) {
		crashed, path, vote := crashAfterAVote(t)
		db := open(t, erase(t, crashed, path, vote, 2*blockBytes), scripted)
		if commit, confirm := db.Commit(t.Context(), part(1)), db.Confirm(t.Context(), part(1)); !errors.Is(commit, keelwright.ErrLost) || !errors.Is(confirm, keelwright.ErrLost) {
			t.Errorf("Commit = %v, and Confirm = %v", commit, confirm)
		}
		check(t, db.Forget(t.Context(), []keelwright.Epoch{{Number: 1}}))
		if err := db.Confirm(t.Context(), part(1)); !errors.Is(err, keelwright.ErrForgotten) {
			t.Errorf("below the floor, Confirm = %v", err)
		}
	})
	// The disk is then that of a crash before the write, so Open cannot know. The acceptors do.
	t.Run("straight after the sync, if the part has committed", func(t *testing.T) {
		fs, cluster := vfs.NewCrashableMem(), keelwrighttest.New(t)
		handler := func(_ context.Context, tx *Tx, _ keelwright.Request) error { return book(tx) }
		db := open(t, fs, handler)
		store := &crashing{Store: db, fs: fs}
		stop := cluster.Serve(store, "yard")
		db.checkpointer.Lock() // holds up the store's upkeep
		_, err := cluster.Client().Commit(t.Context(), keelwright.Op{Service: "yard"})
		db.checkpointer.Unlock()
		stop()
		check(t, err)

		crashed := store.crashed.Load()
		path, vote := findVote(t, crashed)
		for _, lost := range []int{2 * blockBytes, 0} { // and then the control
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			err := keelwright.Serve(ctx, cluster.ServiceProfile("yard"), open(t, erase(t, crashed, path, vote, lost), handler), keelwright.WithTrace(keelwright.Trace{Ready: cancel}))
			if cancel(); errors.Is(err, keelwright.ErrWrongStore) != (lost > 0) {
				t.Errorf("with %d bytes lost, Serve returned %v", lost, err)
			}
		}
	})
}

// A crashing store keeps its disk as it was when its first vote's sync returned. From that Prepare on it writes no mark.
type crashing struct {
	keelwright.Store
	fs       *vfs.MemFS
	prepared atomic.Bool
	crashed  atomic.Pointer[vfs.MemFS]
}

func (s *crashing) Prepare(ctx context.Context, req keelwright.Request) error {
	s.prepared.Store(true)
	err := errors.Join(s.Store.Prepare(ctx, req), s.Store.Sync(ctx))
	s.crashed.CompareAndSwap(nil, s.fs.CrashClone(vfs.CrashCloneCfg{}))
	return err
}

func (s *crashing) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if s.prepared.Load() {
		return errors.New("the store has crashed")
	}
	return s.Store.Forget(ctx, floors)
}

const blockBytes = 4 << 10

func book(tx *Tx) error { return tx.Add("booked", 1) }

// crashAfterAVote returns the disk as it was when a vote's sync returned, and where the vote is.
func crashAfterAVote(t *testing.T) (crashed *vfs.MemFS, path string, offset int) {
	fs := vfs.NewCrashableMem()
	db := open(t, fs, scripted)
	db.checkpointer.Lock() // holds up the store's upkeep
	defer db.checkpointer.Unlock()
	check(t, errors.Join(prepare(t.Context(), db, 1, book), db.Sync(t.Context())))
	crashed = fs.CrashClone(vfs.CrashCloneCfg{})
	path, offset = findVote(t, crashed)
	return crashed, path, offset
}

func findVote(t *testing.T, fs vfs.FS) (path string, offset int) {
	path = "db/log/00000001.wal"
	if offset = bytes.Index(contents(t, fs, path), []byte("booked")); offset < 0 {
		t.Fatal("the vote is not in the log")
	}
	return path, offset / blockBytes * blockBytes
}

func contents(t *testing.T, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	check(t, err)
	data, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	return data
}

// erase returns a copy of the disk, with zeros in part of a file.
func erase(t *testing.T, fs *vfs.MemFS, path string, offset, length int) *vfs.MemFS {
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt(make([]byte, length), int64(offset))
	check(t, errors.Join(err, f.Close()))
	return fs
}

func wantVoteOrDamage(t *testing.T, fs vfs.FS, mayRefuse bool) {
	db, err := Open("db", nil, WithFS(fs), small)
	if mayRefuse && errors.Is(err, ErrDamaged) {
		return
	}
	check(t, err)
	defer db.Close()
	if held, err := db.Held(t.Context()); len(held) != 1 {
		t.Errorf("Open reported nothing, and the part for which the service voted is gone: it holds %d parts (%v)", len(held), err)
	}
}

// The store is a service's only copy of its data. When it finds damage it should stop, and destroy nothing.
func TestAnOpenThatFindsDamageDeletesNoTable(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(t *testing.T, tables string){
		"one bit of the manifest is wrong": func(t *testing.T, tables string) {
			flip(t, filepath.Join(tables, "MANIFEST-*"), func(data []byte) int { return len(data) / 4 })
		},
		"the log is missing too": func(t *testing.T, tables string) {
			flip(t, filepath.Join(tables, "MANIFEST-*"), func(data []byte) int { return len(data) / 4 })
			check(t, os.RemoveAll(filepath.Join(tables, "..", "log")))
		},
		"the empty file that names the manifest is missing": func(t *testing.T, tables string) {
			for _, path := range glob(t, filepath.Join(tables, "marker.manifest.*")) {
				check(t, os.Remove(path))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			db := openOnDisk(t, dir)
			for i := range 24 { // enough for a few flushes and for the log to be trimmed, but not for a compaction
				check(t, db.Update(t.Context(), "yard", func(tx *Tx) error {
					return errors.Join(tx.Add(strconv.Itoa(i), 1), tx.Put("filler", make([]byte, 1<<20)))
				}))
				time.Sleep(50 * time.Millisecond)
			}
			check(t, db.Close())
			tables := filepath.Join(dir, "tables")
			before := glob(t, filepath.Join(tables, "*.sst"))
			harm(t, tables)

			_, err := Open(dir, nil)
			if err == nil {
				t.Fatal("the set-up failed: Open succeeded")
			}
			if after := glob(t, filepath.Join(tables, "*.sst")); len(after) < len(before) {
				t.Errorf("Open left %d of the %d tables, which were intact, and failed: %v", len(after), len(before), err)
			}
		})
	}
}

// flip flips one bit in each file in which where finds a place.
func flip(t *testing.T, pattern string, where func([]byte) int) {
	flipped := false
	for _, path := range glob(t, pattern) {
		data, err := os.ReadFile(path)
		check(t, err)
		if i := where(data); i >= 0 {
			data[i], flipped = data[i]^1, true
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
	if !flipped {
		t.Fatalf("found nothing to damage in %s", pattern)
	}
}

func glob(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	check(t, err)
	return paths
}

package embedded

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
	for name, harm := range map[string]func(vfs.FS) error{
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
	if _, err := Open("db", nil, WithFS(fs)); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 3") {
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

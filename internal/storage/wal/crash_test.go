package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A workload takes a log through rolls with and without Maintain, trims,
// recycling and restarts, and keeps track of what the log has promised.
type workload struct {
	created bool
	durable uint64
	trim    uint64
}

func (w *workload) run(t *testing.T, fs vfs.FS) error {
	if err := Create(fs, dir); err != nil {
		return err
	}
	w.created = true
	for boot := range 3 {
		l, got, err := reopen(t, fs)
		if err != nil {
			return err
		}
		w.durable = got.last
		for i := range 24 {
			through, err := appendAndSync(l, 1+i%4)
			w.durable = through
			if err == nil && i%5 == 4 {
				w.trim = through - 8
				err = l.Trim(w.trim)
			}
			if err == nil && boot != 1 {
				err = l.Maintain()
			}
			if err != nil {
				if again, err := appendAndSync(l, 1); err == nil || again != through {
					t.Fatalf("a failed log synced through %d: %v", again, err)
				}
				return errors.Join(err, l.Close())
			}
		}
		if boot != 0 { // The first boot is killed.
			if err := l.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

// check recovers a disk, and then crashes it again with and without more records.
func (w *workload) check(t *testing.T, fs *vfs.MemFS) {
	t.Helper()
	l, got, err := reopen(t, fs)
	if !w.created && errors.Is(err, ErrMissing) {
		must(t, Create(fs, dir))
		return
	}
	if err != nil || got.last < w.durable || got.first > max(w.trim, 1) {
		t.Fatalf("replayed %v, with %+v promised: %v", got, *w, err)
	}
	for range 2 {
		if _, again, err := reopen(t, crash(fs)); err != nil || again.last != got.last {
			t.Fatalf("replayed %v, but %v was durable: %v", again, got, err)
		}
		got.last, err = appendAndSync(l, 1)
		must(t, err)
	}
}

func TestCrashAtEveryCall(t *testing.T) {
	mem := vfs.NewCrashableMem()
	rng := rand.New(rand.NewPCG(1, 2))
	var w workload
	must(t, w.run(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			w.check(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}))
		}
		return nil
	}))))
}

func TestFailureOfEveryCall(t *testing.T) {
	for nth := 1; ; nth++ {
		mem := vfs.NewCrashableMem()
		var w workload
		calls := 0
		err := w.run(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if calls++; calls == nth {
				return errorfs.ErrInjected
			}
			return nil
		})))
		if calls < nth {
			must(t, err)
			return
		}
		if !errors.Is(err, errorfs.ErrInjected) || errors.Is(err, ErrDamaged) {
			t.Fatalf("call %d failed, and was reported as: %v", nth, err)
		}
		w.check(t, crash(mem))
		w.check(t, mem)
	}
}

// recycled returns a log that is writing over stale batches.
func recycled(t testing.TB, batches int) (*vfs.MemFS, *Log) {
	fs, l := fresh(t)
	for range batches {
		through, err := appendAndSync(l, 2)
		must(t, errors.Join(err, l.Trim(max(through, 12)-12), l.Maintain()))
	}
	return fs, l
}

// lastWrite syncs a batch of several blocks, and returns where it went and what it replaced.
func lastWrite(t *testing.T, fs *vfs.MemFS, l *Log) (path string, offset int, old []byte) {
	before := crash(fs)
	_, err := appendAndSync(l, 5)
	must(t, err)
	path = l.path(l.current().number)
	old, err = readFile(before, path, nil)
	must(t, err)
	offset = int(l.offset) - len(l.buffer)
	return path, offset, append(old, make([]byte, len(l.buffer))...)[offset:l.offset]
}

func TestEveryTearOfTheLastBatch(t *testing.T) {
	block := int(tiny.BlockBytes)
	for batches := 40; batches < 48; batches++ { // Some of these tear the first batch of a segment.
		fs, l := recycled(t, batches)
		w := workload{created: true, durable: l.Last(), trim: l.trimBelow}
		path, offset, old := lastWrite(t, fs, l)
		for lost := range 1 << (len(old) / block) {
			torn := crash(fs)
			for i, b := range slices.Collect(slices.Chunk(old, block)) {
				if lost>>i&1 == 1 {
					overwrite(t, torn, path, offset+i*block, b)
				}
			}
			w.check(t, torn)
		}
	}
}

// After a failed fdatasync Linux marks the pages clean. They can be read until
// they are evicted, and no later sync writes them.
func TestReplayedBatchThatOnlyTheCacheHeld(t *testing.T) {
	fs, l := recycled(t, 41)
	path, offset, old := lastWrite(t, fs, l)
	_, got, err := reopen(t, fs)
	must(t, err)
	overwrite(t, fs, path, offset, old)
	if _, again, err := reopen(t, crash(fs)); err != nil || again != got || got.last != l.Last() {
		t.Errorf("replayed %v and then %v: %v", got, again, err)
	}
}

// An acceptor answers nobody until its log is open, and locks may be waiting for it.
func TestOpenWaitsForOnlyTwoSyncsInARow(t *testing.T) {
	for parallel, want := range map[bool]time.Duration{false: 4 * time.Second, true: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			mem, l := fresh(t)
			through, err := appendAndSync(l, 3)
			must(t, err)
			var syncing atomic.Int32
			slow := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				switch op.Kind {
				case errorfs.OpFileSync, errorfs.OpFileSyncData:
					syncing.Add(1)
					time.Sleep(time.Second)
					syncing.Add(-1)
				case errorfs.OpRename:
					if syncing.Load() > 0 {
						t.Error("the manifest was replaced before all that it lists was durable")
					}
				}
				return nil
			}))
			opts, began := tiny, time.Now()
			opts.Parallel = parallel
			_, err = Open(slow, dir, opts, func(uint64, []byte) error { return nil })
			must(t, err)
			if took := time.Since(began); took != want {
				t.Errorf("with Parallel %v and syncs of a second, it took %v", parallel, took)
			}
			if _, got, err := reopen(t, crash(mem)); err != nil || got.last != through {
				t.Errorf("replayed %v of %d records: %v", got, through, err)
			}
		})
	}
}

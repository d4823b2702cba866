package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const dir = "data/archive"

func list(series uint64, number uint32, size int) []byte {
	var seed [32]byte
	copy(seed[:], key(series, number))
	b := make([]byte, size)
	rand.NewChaCha8(seed).Read(b)
	return b
}

func smallList(number uint32) []byte { return list(1, number, []int{0, 48, 600}[number%3]) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS) *Archive {
	t.Helper()
	a, err := Open(fs, dir)
	must(t, err)
	return a
}

// fill flushes lists 0 to 17, three at a time, and returns how many are durable.
func fill(fs vfs.FS) (flushed uint32, err error) {
	a, err := Open(fs, dir)
	if err != nil {
		return 0, err
	}
	for n := uint32(0); n < 18 && err == nil; n++ {
		if err = a.Put(1, n, smallList(n)); err == nil && n%3 == 2 {
			if err = a.Flush(); err == nil {
				flushed = n + 1
			}
		}
	}
	if err != nil && a.Put(2, 0, nil) == nil {
		err = errors.New("a Put succeeded after a failure")
	}
	return flushed, errors.Join(err, a.Close())
}

// verify returns the error, if any, that keeps it from reading the first lists.
func verify(t *testing.T, fs vfs.FS, lists uint32) error {
	t.Helper()
	a, err := Open(fs, dir)
	if err != nil {
		return err
	}
	defer a.Close()
	for n := range lists {
		blob, err := a.Get(1, n)
		if err != nil {
			return err
		}
		if !bytes.Equal(blob, smallList(n)) {
			t.Fatalf("list %d came back wrong", n)
		}
	}
	return nil
}

func TestDropRemovesOnlyItsRange(t *testing.T) {
	fs := vfs.NewCrashableMem()
	a := open(t, fs)
	for series := range uint64(3) {
		for n := range uint32(5) {
			must(t, a.Put(series, n, list(series, n, 1000)))
		}
	}
	must(t, errors.Join(a.Flush(), a.Drop(1, 1, 3), a.Drop(0, 0, 1), a.Drop(2, 4, 4), a.Flush()))
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, a.Close())
	if _, err := a.Get(1, 0); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: %v", err)
	}

	a = open(t, crashed)
	defer a.Close()
	for series := range uint64(3) {
		for n := range uint32(5) {
			blob, err := a.Get(series, n)
			if series == 1 && (n == 1 || n == 2) || series == 0 && n == 0 {
				if !errors.Is(err, ErrNotFound) {
					t.Errorf("dropped list %d/%d: %v", series, n, err)
				}
			} else if err != nil || !bytes.Equal(blob, list(series, n, 1000)) {
				t.Errorf("list %d/%d is wrong or lost: %v", series, n, err)
			}
		}
	}
}

func TestFailureOfAnyCallLosesNothingFlushed(t *testing.T) {
	for nth := int64(1); ; nth++ {
		mem := vfs.NewCrashableMem()
		var calls atomic.Int64
		flushed, err := fill(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpGetDiskUsage && calls.Add(1) == nth {
				return syscall.ENOSPC
			}
			return nil
		})))
		if calls.Load() < nth {
			must(t, err)
			return
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged)) {
			t.Fatalf("call %d failed, and was reported as: %v", nth, err)
		}
		for name, fs := range map[string]vfs.FS{"crash": mem.CrashClone(vfs.CrashCloneCfg{}), "restart": mem} {
			if err := verify(t, fs, flushed); err != nil {
				t.Fatalf("after call %d failed and a %s: %v", nth, name, err)
			}
		}
	}
}

// Pebble's Open waits for a flush, which it retries for as long as it fails.
func TestOpenGivesUpOnADiskThatStaysFull(t *testing.T) {
	intact := vfs.NewCrashableMem()
	lists, err := fill(intact)
	must(t, err)
	for room := int64(0); ; room++ {
		mem := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		var writes atomic.Int64
		a, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), dir)
		if err == nil {
			err = a.Close()
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged)) {
			t.Fatalf("the disk was full after %d writes, which was reported as: %v", room, err)
		}
		must(t, verify(t, mem, lists))
		if writes.Load() <= room {
			return
		}
	}
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	intact := vfs.NewCrashableMem()
	lists, err := fill(intact)
	must(t, err)
	intact = intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	names, err := intact.List(dir)
	must(t, err)

	reported := 0
	check := func(what string, fs vfs.FS) {
		// A second Open must not find the evidence tidied away.
		for range 2 {
			if err := verify(t, fs, lists); errors.Is(err, ErrDamaged) {
				reported++
			} else if err != nil {
				t.Fatalf("%s: %v", what, err)
			}
		}
	}
	for _, name := range names {
		path := intact.PathJoin(dir, name)
		fs := intact.CrashClone(vfs.CrashCloneCfg{})
		must(t, fs.Remove(path))
		check("without "+name, fs)

		f, err := intact.Open(path)
		must(t, err)
		data, err := io.ReadAll(f)
		must(t, errors.Join(err, f.Close()))
		for at := len(data) - 1; at >= 0; at -= 23 {
			fs := intact.CrashClone(vfs.CrashCloneCfg{})
			f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.WriteAt([]byte{data[at] ^ 0x14}, int64(at))
			must(t, errors.Join(err, f.Close()))
			check(fmt.Sprintf("byte %d of %s", at, name), fs)
		}
	}
	if reported == 0 {
		t.Error("no damage was ever reported")
	}
}

// The owner sets a damaged archive aside, since it may be the only copy.
func TestAnOpenThatFindsDamageDeletesNoTable(t *testing.T) {
	intact := vfs.NewCrashableMem()
	_, err := fill(intact)
	must(t, err)
	names, err := intact.List(dir)
	must(t, err)
	check := func(what string, damage func(vfs.FS) error) {
		fs := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		must(t, damage(fs))
		a, err := Open(fs, dir)
		if err == nil {
			must(t, a.Close())
			return
		}
		if left, _ := fs.List(dir); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") && !slices.Contains(left, name) }) {
			t.Fatalf("%s: Open deleted tables, and then said: %v", what, err)
		}
	}
	for _, name := range names {
		path := intact.PathJoin(dir, name)
		if strings.HasPrefix(name, "marker.") {
			check("without "+name, func(fs vfs.FS) error { return fs.Remove(path) })
		} else if strings.HasPrefix(name, "MANIFEST") {
			info, err := intact.Stat(path)
			must(t, err)
			for at := int64(0); at < info.Size(); at += 7 {
				check(fmt.Sprintf("byte %d of %s", at, name), func(fs vfs.FS) error {
					f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
					must(t, err)
					_, err = f.WriteAt([]byte{0xA5}, at)
					return errors.Join(err, f.Close())
				})
			}
		}
	}
}

// A crash came between a flush and the renaming of the file that counts them. The next flush must
// not take the same number, or its loss would not show.
func TestALostFlushShowsAfterAnUncountedOne(t *testing.T) {
	fs := vfs.NewCrashableMem()
	counter := func() string {
		names, err := fs.List(dir)
		must(t, err)
		return dir + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, flushesPrefix) })]
	}
	a := open(t, fs)
	must(t, errors.Join(a.Put(1, 0, nil), a.Flush()))
	first := counter()
	must(t, errors.Join(a.Put(1, 1, nil), a.Flush(), a.Close()))
	older, second := fs.CrashClone(vfs.CrashCloneCfg{}), counter()
	must(t, fs.Rename(second, first))

	a = open(t, fs)
	must(t, errors.Join(a.Put(1, 2, nil), a.Flush(), a.Close()))
	must(t, older.Rename(second, counter()))
	if err := verify(t, older, 0); !errors.Is(err, ErrDamaged) {
		t.Errorf("without its last flush, the archive opened with: %v", err)
	}
}

func TestStuckDiskNeitherBlocksPutNorFillsMemory(t *testing.T) {
	release := make(chan struct{})
	a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-release
			return syscall.EIO
		}
		return nil
	})))
	defer a.Close()
	defer close(release)
	blob := make([]byte, 1<<20)
	for n := range uint32(maxBacklogBytes >> 20) {
		must(t, a.Put(1, n, blob))
	}
	if a.Put(2, 0, blob) == nil {
		t.Error("the backlog is unbounded")
	}
}

func usage(fs vfs.FS, dir string) (bytes int64) {
	names, _ := fs.List(dir)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// slide writes three interleaved series, as three acceptors close them, and
// retains the last window epochs of each.
func slide(t testing.TB, a *Archive, epochs, window uint32, listBytes int) {
	blob := list(0, 0, listBytes)
	for n := range epochs {
		for series := range uint64(3) {
			must(t, a.Put(series, n, blob))
			if n >= window {
				must(t, a.Drop(series, n-window, n-window+1))
			}
		}
		if n%10 == 9 {
			must(t, a.Flush())
		}
	}
}

func TestASmallArchiveLevelsOff(t *testing.T) {
	const window, listBytes = 200, 16 << 10
	fs := vfs.NewMem()
	a := open(t, fs)
	defer a.Close()
	slide(t, a, 5*window, window, listBytes)
	awaitUsage(t, fs, 3*window*listBytes*3/2)
	for series := range uint64(3) {
		must(t, a.Drop(series, 0, 5*window))
	}
	must(t, a.Flush())
	awaitUsage(t, fs, window*listBytes)
}

func TestDiskLevelsOff(t *testing.T) {
	const window, listBytes = 200, 64 << 10
	// Whatever the window, a table of 2 MB at each end of each series may be mostly dropped lists.
	const slack = 12 << 20
	fs := vfs.NewMem()
	a := open(t, fs)
	defer a.Close()
	slide(t, a, 2*window, window, listBytes)
	awaitUsage(t, fs, 3*window*listBytes+slack)
	for series := range uint64(3) {
		must(t, a.Drop(series, 0, 2*window))
	}
	must(t, a.Flush())
	awaitUsage(t, fs, slack)
}

// gatedFS keeps compactions from writing until its gate is closed. Flushes pass.
type gatedFS struct {
	vfs.FS
	arrive func()
	gate   chan struct{}
}

func (fs gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		fs.arrive()
		<-fs.gate
	}
	return fs.FS.Create(name, category)
}

func TestListsThatAreDroppedDuringTheirCompactionAreFreed(t *testing.T) {
	const epochs, listBytes = 20, 64 << 10
	arrived := make(chan struct{})
	fs := gatedFS{vfs.NewMem(), sync.OnceFunc(func() { close(arrived) }), make(chan struct{})}
	a := open(t, fs)
	defer a.Close()
	release := sync.OnceFunc(func() { close(fs.gate) })
	defer release()
	slide(t, a, epochs, epochs, listBytes)
	select {
	case <-arrived:
	case <-time.After(time.Minute):
		t.Fatal("two flushes began no compaction")
	}
	for series := range uint64(3) {
		must(t, a.Drop(series, 0, epochs))
	}
	must(t, a.Flush())
	release()
	awaitUsage(t, fs, epochs*listBytes)
}

// These are a server's first five minutes at peak. Larger or hastier flushes would hide the fault.
func TestAFlushDoesNotRewriteWhatIsRetained(t *testing.T) {
	const series, epochs, epochsPerFlush, listBytes = 5, 900, 15, 32 << 10
	fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
	a := open(t, fs)
	defer a.Close()
	blob := list(0, 0, listBytes)
	for n := range uint32(epochs) {
		for s := range uint64(series) {
			must(t, a.Put(s, n, blob))
		}
		if (n+1)%epochsPerFlush == 0 {
			must(t, a.Flush())
			awaitCompactions(t, a)
		}
	}
	if put, written := int64(series*epochs*listBytes), fs.written.Load(); written > 7*put {
		t.Errorf("%d MB of lists caused %d MB of writes", put>>20, written>>20)
	}
}

func awaitCompactions(t *testing.T, a *Archive) {
	for busy := true; busy; time.Sleep(5 * time.Millisecond) {
		must(t, a.db.Use(func(db *pebble.DB) error {
			busy = db.Metrics().Compact.NumInProgress > 0
			return nil
		}))
	}
}

// awaitUsage gives Pebble time, since it compacts and deletes in the background.
func awaitUsage(t *testing.T, fs vfs.FS, budget int64) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); usage(fs, dir) > budget; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes on disk, with a budget of %d", usage(fs, dir), budget)
		}
	}
}

type countingFS struct {
	vfs.FS
	written *atomic.Int64
}

type countingFile struct {
	vfs.File
	written *atomic.Int64
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return countingFile{f, fs.written}, err
}

func (f countingFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

// BenchmarkRetention writes an hour of lists at peak, which is 2 GB, and then
// another hour while the first expires.
func BenchmarkRetention(b *testing.B) {
	const window, listBytes = 20_000, 32 << 10
	for b.Loop() {
		dir := b.TempDir()
		fs := countingFS{vfs.Default, new(atomic.Int64)}
		a, err := Open(fs, dir)
		must(b, err)
		slide(b, a, 2*window, window, listBytes)
		must(b, a.Close())
		b.ReportMetric(float64(fs.written.Load())/(6*window*listBytes), "written/put")
		b.ReportMetric(float64(usage(fs, dir))/(3*window*listBytes), "disk/retained")
		start := time.Now()
		a, err = Open(fs, dir)
		must(b, err)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
		must(b, a.Close())
	}
}

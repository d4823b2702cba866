package failstop

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// watchedScheduler tells whether Pebble may start compactions.
type watchedScheduler struct {
	pebble.CompactionScheduler
	active bool
}

func (s *watchedScheduler) Register(goroutines int, db pebble.DBForCompaction) {
	s.active = true
	s.CompactionScheduler.Register(goroutines, db)
}

func (s *watchedScheduler) Unregister() {
	s.active = false
	s.CompactionScheduler.Unregister()
}

type silent struct{}

func (silent) Infof(string, ...any)  {}
func (silent) Errorf(string, ...any) {}
func (silent) Fatalf(string, ...any) {}

// dueForCompaction returns a disk whose database has many overlapping tables.
func dueForCompaction(t *testing.T) *vfs.MemFS {
	t.Helper()
	mem := vfs.NewCrashableMem()
	db, err := pebble.Open("db", &pebble.Options{FS: mem, Logger: silent{}, DisableWAL: true, DisableAutomaticCompactions: true})
	if err != nil {
		t.Fatal(err)
	}
	for range 8 {
		err = errors.Join(err, db.Set([]byte("key"), nil, pebble.NoSync), db.Flush())
	}
	if err = errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	return mem
}

func TestAFailedOpenLeavesNoCompactionBehind(t *testing.T) {
	intact := dueForCompaction(t)
	for nth := int64(1); ; nth++ {
		var calls atomic.Int64
		fs := newFS(errorfs.Wrap(intact.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpGetDiskUsage && calls.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})))
		scheduler := &watchedScheduler{CompactionScheduler: new(scheduler)}
		opts := &pebble.Options{FS: fs, Logger: silent{}, DisableWAL: true}
		opts.Experimental.CompactionScheduler = scheduler
		db, err := pebble.Open("db", opts)
		if err == nil {
			_ = db.Close() // It may report the failure too.
		}
		if scheduler.active {
			t.Errorf("call %d failed, and Open returned %q with compactions still allowed", nth, err)
		}
		if calls.Load() < nth {
			return
		}
	}
}

// tornFile takes half of each write.
type tornFile struct{ vfs.File }

func (f tornFile) Write(p []byte) (int, error) {
	n, _ := f.File.Write(p[:len(p)/2])
	return n, syscall.ENOSPC
}

// tornLogs makes such files for Pebble's write-ahead log.
type tornLogs struct{ vfs.FS }

func (fs tornLogs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".log") {
		f = tornFile{f}
	}
	return f, err
}

// The first write is cut short as the database closes. The next start is killed before it has removed that file.
func TestAShortWriteToTheUnusedLogIsNoDamage(t *testing.T) {
	mem := vfs.NewMem()
	keepsLogs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".log") || op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "marker.manifest") {
			return syscall.ENOSPC
		}
		return nil
	}))
	asItIs := func(err error) error { return err }
	for _, fs := range []vfs.FS{mem, tornLogs{mem}, keepsLogs, mem} {
		db, err := Open(fs, "db", &pebble.Options{}, asItIs)
		if err == nil {
			err = errors.Join(db.AwaitOpen(), db.Close())
		}
		if err != nil && (fs == vfs.FS(mem) || !errors.Is(err, syscall.ENOSPC)) {
			t.Fatal(err)
		}
	}
}

package failstop

import (
	"errors"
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
		scheduler := &watchedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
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

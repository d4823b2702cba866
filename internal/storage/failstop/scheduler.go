package failstop

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler lets one compaction run at a time, and has the end of each start the next. Pebble's own wakes
// ten times a second to see whether it may run more, which an idle process should not.
type scheduler struct {
	db      pebble.DBForCompaction
	running atomic.Bool
	stopped atomic.Bool
	calling sync.Mutex // is held during calls to db, which Unregister must wait for
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	s.stopped.Store(true)
	s.calling.Lock()
	defer s.calling.Unlock()
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) { return s.take(), s }

func (s *scheduler) take() bool { return !s.stopped.Load() && s.running.CompareAndSwap(false, true) }

// Done gives up the turn before it looks for a compaction that waits. Pebble does not ask again
// once it has been refused, so one that was refused between the two would wait for ever.
func (s *scheduler) Done() {
	s.calling.Lock()
	defer s.calling.Unlock()
	for s.running.Store(false); !s.stopped.Load(); s.running.Store(false) {
		if waiting, _ := s.db.GetWaitingCompaction(); !waiting || !s.take() || s.db.Schedule(s) {
			return
		}
	}
}

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

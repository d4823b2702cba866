package baselines

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/storage/wal"
)

// OpenLog begins a boot of the classic coordinator, whose log holds the ids that it committed.
func OpenLog(fs vfs.FS, dir string) (_ Decisions, err error) {
	l := &localLog{boot: rand.Uint64(), committed: map[keelwright.ID]struct{}{}}
	l.log, err = wal.Open(fs, dir, wal.Options{}, func(_ uint64, record []byte) error {
		for id := range slices.Chunk(record, len(keelwright.ID{})) {
			l.committed[keelwright.ID(id)] = struct{}{}
		}
		return nil
	})
	return l, err
}

type localLog struct {
	boot      uint64
	log       *wal.Log
	committed map[keelwright.ID]struct{} // by earlier boots
	record    []byte
}

func (l *localLog) series() uint64 { return l.boot }
func (l *localLog) depth() int     { return 1 }
func (l *localLog) close() error   { return l.log.Close() }

func (l *localLog) save(_ context.Context, batch []decided) error {
	l.record = l.record[:0]
	for _, d := range batch {
		if d.outcome == keelwright.Committed {
			l.record = append(l.record, d.id[:]...)
		}
	}
	l.log.Append(l.record)
	_, err := l.log.Sync()
	return err
}

func (l *localLog) past(_ context.Context, id keelwright.ID) keelwright.Outcome {
	if _, ok := l.committed[id]; ok {
		return keelwright.Committed
	}
	return keelwright.Aborted
}

func (l *localLog) maintain(ctx context.Context) error {
	for ticks := time.Tick(100 * time.Millisecond); ; {
		if err := l.log.Maintain(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

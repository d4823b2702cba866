package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeInterval is short enough to meet any stall that would show in a p99, and long enough to add
// little to the thousands of syncs that a run makes each second.
const probeInterval = 20 * time.Millisecond

// withProbe gives use a function that overwrites and syncs a block, as a log does in a prewritten file.
func withProbe(fs vfs.FS, dir string, use func(sync func() error) error) error {
	path := filepath.Join(dir, "sync-probe")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	block := make([]byte, 4096)
	sync := func() error {
		if _, err := file.WriteAt(block, 0); err != nil {
			return err
		}
		return file.SyncData()
	}
	if err = sync(); err == nil { // the first also allocates the block
		err = use(sync)
	}
	return errors.Join(err, file.Close(), fs.Remove(path))
}

func measureSync(fs vfs.FS, dir string) (typical time.Duration, err error) {
	err = withProbe(fs, dir, func(sync func() error) (err error) {
		typical, err = median(sync)
		return err
	})
	return typical, err
}

// probeDisk records the slowest sync under dir in each second of the window. No fault of the
// scenario reaches it, so a stall that it sees is the machine's own.
func (r *run) probeDisk(ctx context.Context, dir string) error {
	err := withProbe(vfs.Default, dir, func(sync func() error) error {
		for at := max(r.now(), 0); at < r.scenario.Duration.Duration && r.sleepUntil(ctx, at); at = r.now() + probeInterval {
			began := r.now()
			if err := sync(); err != nil {
				return err
			}
			r.noteStall(int(at/time.Second), r.now()-began)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("probing the disk: %w", err)
	}
	return nil
}

func (r *run) noteStall(second int, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &r.record.Machine
	for len(m.DiskStalls) <= second {
		m.DiskStalls = append(m.DiskStalls, 0)
	}
	m.DiskStalls[second] = max(m.DiskStalls[second], took)
}

func (r *run) diskStalls() []time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.record.Machine.DiskStalls)
}

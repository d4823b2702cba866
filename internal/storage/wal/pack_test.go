package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func packing(t *testing.T, opts Options) (*vfs.MemFS, *Log) {
	fs := vfs.NewCrashableMem()
	must(t, Create(fs, dir))
	opts.Pack, opts.Twice = true, true
	l, err := Open(fs, dir, opts, nil)
	must(t, err)
	return fs, l
}

func TestSmallBatchesTakeLittleMoreRoomThanTheirRecords(t *testing.T) {
	_, l := packing(t, Options{})
	const syncs = 170
	for range syncs {
		_, err := appendAndSync(l, 2)
		must(t, err)
	}
	if unpacked := syncs * 2 * l.opts.BlockBytes; l.offset > unpacked/8 {
		t.Errorf("%d syncs took %d bytes, and would take %d unpacked", syncs, l.offset, unpacked)
	}
}

// The batches are of every size, so that runs are begun, continued, packed and abandoned, in new and recycled segments.
func TestNoTornWriteAndNoDamagedBlockLosesARecordOfAPackedLog(t *testing.T) {
	const block = 512
	fs, l := packing(t, Options{SegmentBytes: 64 * block, BlockBytes: block})
	rng, garbage := rand.New(rand.NewPCG(1, 2)), bytes.Repeat([]byte{0xdb}, block)
	packed, abandoned := 0, 0
	for range 150 {
		w, run := workload{created: true, durable: l.Last(), trim: l.trimBelow}, l.run
		through, err := appendAndSync(l, []int{1, 1, 1, 1, 2, 2, 3, 20, 42, 60}[rng.IntN(10)])
		must(t, err)
		path, end := l.path(l.current().number), int(l.offset)
		start := end - len(l.buffer)
		if run.batches > 0 && start == int(run.gap) {
			packed++
		} else if run.batches > 0 && l.run.batches == 0 {
			abandoned++
		}

		for _, odds := range []int{1, 2} {
			torn := crash(fs)
			for at := start; at < end; at += block {
				if rng.IntN(odds) == 0 {
					overwrite(t, torn, path, at, garbage)
				}
			}
			w.check(t, torn)
		}
		for at := max(end-24*block, 0); at < end; at += block {
			damaged := crash(fs)
			overwrite(t, damaged, path, at, garbage)
			if _, last, err := Check(damaged, dir); err != nil || last != through {
				t.Fatalf("without the block at %d, the log ends at record %d of %d: %v", at, last, through, err)
			}
		}
		must(t, errors.Join(l.Trim(max(through, 12)-12), l.Maintain()))
	}
	if packed < 5 || abandoned < 5 {
		t.Errorf("only %d runs were packed, and %d abandoned", packed, abandoned)
	}
}

func TestTheLossOfAWholePackedBatchIsDamageOnceAnotherFollows(t *testing.T) {
	fs, l := packing(t, Options{})
	for range maxRunBatches + 2 {
		_, err := appendAndSync(l, 1)
		must(t, err)
	}
	fs = crash(fs)
	overwrite(t, fs, l.path(l.current().number), 0, make([]byte, 2*l.opts.BlockBytes))
	if _, got, err := reopen(t, fs); !errors.Is(err, ErrDamaged) {
		t.Errorf("replayed %v of %d records: %v", got, l.Last(), err)
	}
}

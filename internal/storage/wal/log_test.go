package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/storage/wal/direct"
)

const dir = "data/log"

var tiny = Options{SegmentBytes: 1024, BlockBytes: 64}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// record is what the tests write at an index: 0 to 89 bytes that depend on it.
func record(index uint64) []byte { return bytes.Repeat([]byte{byte(index) | 1}, int(index*37%90)) }

// span is the range of indexes that Open replayed; zero if there were none.
type span struct{ first, last uint64 }

// reopen opens the log, and fails the test if it replays a wrong record or skips one.
func reopen(t testing.TB, fs vfs.FS) (*Log, span, error) {
	t.Helper()
	var s span
	l, err := Open(fs, dir, tiny, func(index uint64, got []byte) error {
		if s.first == 0 {
			s = span{index, index - 1}
		}
		if s.last++; index != s.last || !bytes.Equal(got, record(index)) {
			t.Fatalf("replayed %x as record %d, when record %d was due", got, index, s.last)
		}
		return nil
	})
	if err == nil && l.Last() != s.last {
		t.Fatalf("Last is %d after replaying through %d", l.Last(), s.last)
	}
	return l, s, err
}

func fresh(t testing.TB) (*vfs.MemFS, *Log) {
	t.Helper()
	fs := vfs.NewCrashableMem()
	must(t, Create(fs, dir))
	l, _, err := reopen(t, fs)
	must(t, err)
	return fs, l
}

func appendAndSync(l *Log, records int) (uint64, error) {
	for range records {
		l.Append(record(l.Last() + 1))
	}
	return l.Sync()
}

func crash(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func overwrite(t testing.TB, fs vfs.FS, path string, offset int, data []byte) {
	t.Helper()
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, errors.Join(direct.From(f).WriteDurably(data, int64(offset), 0), f.Close()))
}

func TestMissingAndExisting(t *testing.T) {
	if _, _, err := reopen(t, vfs.NewMem()); !errors.Is(err, ErrMissing) {
		t.Errorf("Open without a log: %v", err)
	}
	fs, _ := fresh(t)
	if err := Create(fs, dir); !errors.Is(err, os.ErrExist) {
		t.Errorf("Create over a log: %v", err)
	}
}

func TestUnknownVersionIsNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	must(t, Create(fs, dir))
	b := append(binary.LittleEndian.AppendUint32([]byte(magic), version+1), "a format yet to come"...)
	overwrite(t, fs, fs.PathJoin(dir, manifestName), 0, binary.LittleEndian.AppendUint32(b, checksum(b)))
	if _, _, err := reopen(t, fs); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestReplayErrorStopsOpen(t *testing.T) {
	fs, l := fresh(t)
	l.Append(nil)
	must(t, l.Close())
	stop := errors.New("stop")
	if _, err := Open(fs, dir, tiny, func(uint64, []byte) error { return stop }); !errors.Is(err, stop) {
		t.Error(err)
	}
}

func TestLargestRecord(t *testing.T) {
	dir := t.TempDir()
	must(t, Create(vfs.Default, dir))
	l, err := Open(vfs.Default, dir, Options{}, nil)
	must(t, err)
	large := bytes.Repeat([]byte{7}, MaxRecordBytes+1)
	l.Append(large[1:])
	_, err = l.Sync()
	must(t, err)
	l.Append(large)
	if through, err := l.Sync(); through != 1 || err == nil || l.Close() == nil {
		t.Errorf("an oversized record was synced through %d: %v", through, err)
	}
	var got []byte
	l, err = Open(vfs.Default, dir, Options{}, func(_ uint64, r []byte) error { got = append(got, r...); return nil })
	must(t, err)
	must(t, l.Close())
	if !bytes.Equal(got, large[1:]) {
		t.Errorf("replayed %d bytes", len(got))
	}
}

func TestTrimBoundsTheDisk(t *testing.T) {
	for _, maintained := range []bool{true, false} {
		t.Run(fmt.Sprint("maintained=", maintained), func(t *testing.T) {
			fs, l := fresh(t)
			for range 500 {
				through, err := appendAndSync(l, 2)
				must(t, errors.Join(err, l.Trim(max(through, 20)-20)))
				if maintained {
					must(t, l.Maintain())
				}
			}
			files, _, err := list(fs, dir)
			must(t, err)
			if len(files) > 8 || maintained && l.lastFile > 8 {
				t.Errorf("%d files exist, of %d created", len(files), l.lastFile)
			}
			_, got, err := reopen(t, crash(fs))
			if err != nil || got.first > 980 || got.first < 900 || got.last != 1000 {
				t.Errorf("replayed %v: %v", got, err)
			}
		})
	}
}

func TestSegmentsGrowOnlyIfTheyFillQuickly(t *testing.T) {
	for syncsPerRound, want := range map[int]int64{1: firstSegmentBytes, 100: 8 << 20} {
		fs := vfs.NewMem()
		must(t, Create(fs, dir))
		l, err := Open(fs, dir, Options{}, nil)
		must(t, err)
		for i := 1; i <= 3000; i++ {
			through, err := appendAndSync(l, 1)
			must(t, errors.Join(err, l.Trim(through)))
			if i%syncsPerRound == 0 {
				must(t, l.Maintain())
			}
		}
		if size := l.current().size; size != want || l.lastFile > 5 {
			t.Errorf("%d syncs a round led to segments of %d bytes, and %d files", syncsPerRound, size, l.lastFile)
		}
		must(t, l.Close())
	}
}

func TestTrimWaitsForTheCheckpoint(t *testing.T) {
	fs, l := fresh(t)
	for range 40 {
		_, err := appendAndSync(l, 1)
		must(t, errors.Join(err, l.Maintain()))
	}
	must(t, errors.Join(l.Trim(l.Append(record(41))), l.Maintain()))
	if _, got, err := reopen(t, crash(fs)); err != nil || got != (span{1, 40}) {
		t.Errorf("replayed %v: %v", got, err)
	}
}

func TestRestartsDoNotPileUpSegments(t *testing.T) {
	fs, l := fresh(t)
	_, err := appendAndSync(l, 3)
	for range 10 {
		must(t, err)
		_, _, err = reopen(t, fs)
	}
	if files, _, err := list(fs, dir); err != nil || len(files) != 1 {
		t.Errorf("files %v: %v", files, err)
	}
}

func TestConcurrentUse(t *testing.T) {
	fs, l := fresh(t)
	var order sync.Mutex // makes each record match its index
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for range 500 {
				order.Lock()
				index := l.Append(record(l.Last() + 1))
				order.Unlock()
				through, err := l.Sync()
				if err = errors.Join(err, l.Trim(index/2), l.Maintain()); err != nil || through < index {
					t.Errorf("record %d was synced through %d: %v", index, through, err)
				}
			}
		})
	}
	wg.Wait()
	if _, got, err := reopen(t, crash(fs)); err != nil || got.first > 1000 || got.last != 2000 {
		t.Errorf("replayed %v: %v", got, err)
	}
}

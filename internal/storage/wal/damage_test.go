package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// aged returns a log with recycled segments, a restart in its past and a spare,
// whose last batch holds two records.
func aged(t testing.TB) (*vfs.MemFS, *Log, []string) {
	fs, _ := recycled(t, 40)
	l, _, err := reopen(t, fs)
	must(t, err)
	for range 9 {
		must(t, l.Maintain())
		_, err := appendAndSync(l, 2)
		must(t, err)
	}
	paths := []string{fs.PathJoin(dir, manifestName), l.path(l.spare.number)}
	for _, s := range l.segments {
		paths = append(paths, l.path(s.number))
	}
	return fs, l, paths
}

func TestEveryFlippedByte(t *testing.T) {
	for _, closed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", closed), func(t *testing.T) {
			fs, l, paths := aged(t)
			if closed {
				must(t, l.Close())
			}
			_, want, err := reopen(t, crash(fs))
			must(t, err)
			for _, path := range paths {
				data, err := readFile(fs, path, nil)
				must(t, err)
				for at, b := range data {
					flipped := crash(fs)
					overwrite(t, flipped, path, at, []byte{b ^ 1<<(at%8)})
					_, got, err := reopen(t, flipped)
					inLastBatch := path == paths[len(paths)-1] && at >= int(l.offset)-len(l.buffer) && at < int(l.offset)
					switch {
					case errors.Is(err, ErrDamaged):
					case err == nil && got == want:
					case err == nil && inLastBatch && !closed && got == span{want.first, want.last - 2}:
					default:
						t.Fatalf("byte %d of %s: replayed %v of %v: %v", at, path, got, want, err)
					}
				}
			}
		})
	}
}

func TestMissingOrEmptiedFileIsDamage(t *testing.T) {
	fs, _, paths := aged(t)
	for _, path := range paths {
		missing, emptied := crash(fs), crash(fs)
		must(t, errors.Join(missing.Remove(path), emptied.Remove(path)))
		overwrite(t, emptied, path, 0, nil)
		for _, fs := range []vfs.FS{missing, emptied, missing, emptied} {
			if _, _, err := reopen(t, fs); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

// FuzzReader feeds Open any manifest, with a good checksum, and any segment.
// With sealed set, the segment is a good batch around any records.
func FuzzReader(f *testing.F) {
	s := segment{number: 1, salt: 2, first: 1, block: 64}
	m := manifest{segments: []segment{s}}.encode()
	finishBatch := func(records []byte) []byte {
		return new(blockBuffer).layOut(s, s.finishBatch(append(make([]byte, headerBytes), records...), 1), 1)
	}
	f.Add(m[:len(m)-4], []byte("\x03one\x00\x03two"), true)
	f.Add(m[:len(m)-4], []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"), true)
	f.Add(m[:len(m)-4], append(finishBatch([]byte("\x01a")), finishBatch([]byte("\x01b"))...), false)
	f.Fuzz(func(t *testing.T, m, data []byte, sealed bool) {
		fs := vfs.NewMem()
		must(t, fs.MkdirAll(dir, 0o700))
		if sealed {
			data = finishBatch(data)
		}
		overwrite(t, fs, fs.PathJoin(dir, manifestName), 0, binary.LittleEndian.AppendUint32(m[:len(m):len(m)], checksum(m)))
		overwrite(t, fs, fs.PathJoin(dir, segmentName(1)), 0, data)
		var replayed [2]string
		for i := range replayed {
			_, err := Open(fs, dir, tiny, func(index uint64, record []byte) error {
				replayed[i] += fmt.Sprintf("%d:%x ", index, record)
				return nil
			})
			if i == 0 && (errors.Is(err, ErrDamaged) || errors.Is(err, ErrVersion)) {
				return
			}
			must(t, err)
		}
		if replayed[0] != replayed[1] {
			t.Errorf("replayed %s and then %s", replayed[0], replayed[1])
		}
	})
}

func TestALogThatWritesTwiceSurvivesEveryFlippedByteOfABatch(t *testing.T) {
	fs, l := fresh(t)
	l.opts.Twice = true
	for range 3 {
		_, err := appendAndSync(l, 2)
		must(t, err)
	}
	flipEach := func(when string) {
		path := l.path(l.current().number)
		data, err := readFile(fs, path, nil)
		must(t, err)
		for at, b := range data {
			flipped := crash(fs)
			overwrite(t, flipped, path, at, []byte{b ^ 1<<(at%8)})
			if _, got, err := reopen(t, flipped); err != nil || got != (span{1, l.Last()}) {
				t.Fatalf("%s, byte %d: replayed %v of %d records: %v", when, at, got, l.Last(), err)
			}
		}
	}
	flipEach("after a sync")

	fs = crash(fs)
	l, err := Open(fs, dir, l.opts, func(uint64, []byte) error { return nil })
	must(t, err)
	flipEach("after Open has copied the last batch")
}

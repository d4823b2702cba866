package diskfault

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/storage/wal/direct"
)

// BenchmarkDurableWrite shows whether the model of a disk costs its process as much as a real one.
// TMPDIR must be on a real disk.
func BenchmarkDurableWrite(b *testing.B) {
	const block, blocks = 4 << 10, 256
	for _, c := range []struct {
		name, parent string
		model        time.Duration
		blocking     bool
	}{
		{"real", "", 0, false}, {"modelled", "/dev/shm", 200 * time.Microsecond, false},
		{"real, blocking", "", 0, true}, {"modelled, blocking", "/dev/shm", 200 * time.Microsecond, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			check := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			dir, err := os.MkdirTemp(c.parent, "keelwright-")
			check(err)
			defer os.RemoveAll(dir)
			disk, err := Open(filepath.Join(dir, "disk"))
			check(err)
			defer disk.Close()
			disk.ForgoUndo()
			disk.Model(c.model)
			f, err := disk.FS().OpenReadWrite(filepath.Join(dir, "disk", "log"), vfs.WriteCategoryUnspecified)
			check(err)
			defer f.Close()
			if c.blocking {
				f = struct{ vfs.File }{f} // without its WriteDurably
			}
			data := make([]byte, block*blocks)
			check(direct.From(struct{ vfs.File }{f}).WriteDurably(data, 0, 0))

			var before, after syscall.Rusage
			check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			for i := 0; b.Loop(); i++ {
				check(direct.From(f).WriteDurably(data[:block], int64(i%blocks*block), 0))
			}
			check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(cpu)/1000/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(after.Nvcsw+after.Nivcsw-before.Nvcsw-before.Nivcsw)/float64(b.N), "switches/op")
		})
	}
}

package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func onDisk(b *testing.B) (*Log, string) {
	dir := b.TempDir()
	must(b, Create(vfs.Default, dir))
	l, err := Open(vfs.Default, dir, Options{}, nil)
	must(b, err)
	return l, dir
}

// BenchmarkSync times syncs of 1.5 KB, by logs that share the real disk.
func BenchmarkSync(b *testing.B) {
	for _, logs := range []int{1, 19} {
		for _, mode := range []string{"growing", "prewritten", "recycled"} {
			b.Run(fmt.Sprintf("logs=%d/%s", logs, mode), func(b *testing.B) {
				took := make([][]time.Duration, logs)
				var wg sync.WaitGroup
				for i := range logs {
					l, _ := onDisk(b)
					wg.Go(func() { took[i] = timeSyncs(b, l, mode) })
				}
				wg.Wait()
				all := slices.Concat(took...)
				slices.Sort(all)
				for unit, q := range map[string]int{"p50-µs": 500, "p99-µs": 990, "p999-µs": 999} {
					b.ReportMetric(float64(all[len(all)*q/1000].Microseconds()), unit)
				}
			})
		}
	}
}

func timeSyncs(b *testing.B, l *Log, mode string) (took []time.Duration) {
	if mode != "growing" {
		go func() {
			for l.Maintain() == nil {
				time.Sleep(100 * time.Millisecond)
			}
		}()
	}
	var err error
	record := make([]byte, 1500)
	for i := 0; i < b.N && err == nil; i++ {
		start := time.Now()
		index := l.Append(record)
		_, err = l.Sync()
		took = append(took, time.Since(start))
		if mode == "recycled" && err == nil {
			err = l.Trim(index)
		}
	}
	if err := errors.Join(err, l.Close()); err != nil {
		b.Error(err)
	}
	return took[len(took)/2:] // The first half lets the segments reach their full size.
}

// BenchmarkReplay opens a log of 150 MB in records of 60 bytes.
func BenchmarkReplay(b *testing.B) {
	l, dir := onDisk(b)
	record := make([]byte, 60)
	for range 2500 {
		for range 1000 {
			l.Append(record)
		}
		_, err := l.Sync()
		must(b, err)
	}
	must(b, l.Close())
	for b.Loop() {
		l, err := Open(vfs.Default, dir, Options{}, func(uint64, []byte) error { return nil })
		must(b, err)
		must(b, l.Close())
	}
}

package booking_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkBookings shows what adoption costs, with no faults. Each order is sent once.
func BenchmarkBookings(b *testing.B) {
	for _, version := range []string{"before", "after"} {
		b.Run(version, func(b *testing.B) {
			c, refs := newCrowd(startHarbor(b, version)), new(atomic.Int64)
			for _, atOnce := range []int{1, 16} {
				b.Run(fmt.Sprint(atOnce, "-customers"), func(b *testing.B) { c.measure(b, atOnce, refs) })
			}
		})
	}
}

func (c *crowd) measure(b *testing.B, atOnce int, refs *atomic.Int64) {
	waits := make([]time.Duration, b.N)
	var next, failed atomic.Int64
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				began := time.Now()
				status, body := c.put(newOrder(fmt.Sprint("booking-", refs.Add(1))))
				if waits[i] = time.Since(began); status != http.StatusOK && status != http.StatusUnprocessableEntity && failed.Add(1) <= 3 {
					b.Logf("%d: %s", status, body)
				}
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "orders/s")
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(100*float64(failed.Load())/float64(b.N), "%failed")
}

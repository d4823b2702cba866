//go:build unix

package embedded

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

// BenchmarkBookings drives a store on the real disk as one participant process would: an open
// loop of bookings over 25 services of a million Zipf keys, with syncs back to back. The wait
// runs from a booking's arrival to the end of the Sync that covers its Prepare.
func BenchmarkBookings(b *testing.B) {
	for _, rate := range []int{10_000, 30_000, 100_000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) { benchmarkBookings(b, rate) })
	}
}

func benchmarkBookings(b *testing.B, rate int) {
	const perEpoch, epochsFenced = 2000, 250
	ctx, dir := b.Context(), b.TempDir()
	db, err := Open(dir, func(_ context.Context, tx *Tx, req keelwright.Request) error {
		tx.Record(nil)
		return tx.TakeDownTo(string(req.Payload), 1, math.MinInt64)
	})
	check(b, err)
	random := rand.New(rand.NewPCG(1, 2))
	services, keys := rand.NewZipf(random, 1.01, 1, 24), rand.NewZipf(random, 1.01, 1, 999_999)
	var names [25]string
	for i := range names {
		names[i] = "s" + strconv.Itoa(i)
	}
	draws := make([]struct{ service, key uint64 }, b.N) // without pointers for the collector to scan
	for i := range draws {
		draws[i].service, draws[i].key = services.Uint64(), keys.Uint64()
	}
	part := func(i int) keelwright.Part {
		p := keelwright.Part{Service: names[draws[i].service]}
		binary.BigEndian.PutUint32(p.Tx[8:], uint32(i/perEpoch))
		binary.BigEndian.PutUint64(p.Tx[12:], uint64(i)*0x9e3779b97f4a7c15) // scattered, like a digest
		return p
	}
	roster := make([]byte, 70)
	waits := make([]time.Duration, b.N)

	b.ReportAllocs()
	b.ResetTimer()
	start, cpu := time.Now(), cpuTime(b)
	for next := 0; next < b.N; {
		// A millisecond's arrivals come together, as they do in a packet.
		tick := time.Duration(next*1000/rate) * time.Millisecond
		time.Sleep(tick - time.Since(start))
		began, first := time.Now(), next
		next = min(b.N, int(began.Sub(start).Milliseconds()+1)*rate/1000)
		for i := first; i < next; i++ {
			check(b, db.Prepare(ctx, keelwright.Request{Part: part(i), Roster: roster, Payload: strconv.AppendUint(nil, draws[i].key, 10)}))
		}
		check(b, db.Sync(ctx))
		synced := time.Since(start)
		for i := first; i < next; i++ {
			waits[i] = synced - time.Duration(i*1000/rate)*time.Millisecond
			check(b, db.Commit(ctx, part(i)))
			if i%perEpoch == 0 && i/perEpoch > epochsFenced {
				check(b, db.Forget(ctx, []keelwright.Epoch{{Number: uint32(i/perEpoch - epochsFenced)}}))
			}
		}
	}
	b.StopTimer()
	b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(waits[b.N*999/1000].Seconds()*1000, "p99.9-ms")
	check(b, db.Close())
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

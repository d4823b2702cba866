package stream_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// BenchmarkAgent compares the Go SDK with the reference library and agents, at the client and at all of
// three services, whose stores do nothing. One caller shows the wait, and many show the rate. Everything is
// in this process, but talks through real sockets, and the acceptors sync their logs.
func BenchmarkAgent(b *testing.B) {
	cluster := keelwrighttest.New(b)
	payload := make([]byte, 64)
	var direct []keelwright.Op
	var behind []stream.Op
	for i := range 3 {
		direct = append(direct, keelwright.Op{Service: fmt.Sprint("direct-", i), Payload: payload})
		cluster.Serve(idleStore{}, direct[i].Service)
		behind = append(behind, stream.Op{Service: fmt.Sprint("behind-", i), Payload: payload})
		socket, _ := serve(b, cluster, behind[i].Service)
		connect(b, socket, func(_ *reference.Scope, payload []byte) ([]byte, error) { return payload, nil })
	}
	socket, _ := serve(b, cluster)
	client, lib := cluster.Client(), connect(b, socket, nil)

	ways := []struct {
		name string
		book func(context.Context) (ok bool)
	}{
		{"commit/sdk", func(ctx context.Context) bool {
			_, err := client.Commit(ctx, direct...)
			return err == nil
		}},
		{"commit/agent", func(context.Context) bool { return lib.Do(stream.Request{Op: "commit", Ops: behind}, nil).Error == nil }},
		{"steps/sdk", func(ctx context.Context) bool {
			_, err := client.Run(ctx, func(ctx context.Context) (err error) {
				for i := 0; i < len(direct) && err == nil; i++ {
					_, err = keelwright.Step(ctx, direct[i].Service, payload)
				}
				return err
			})
			return err == nil
		}},
		{"steps/agent", func(context.Context) bool {
			return lib.Do(stream.Request{Op: "run"}, func(s *reference.Scope) (err error) {
				for i := 0; i < len(behind) && err == nil; i++ {
					_, err = s.Step(behind[i].Service, payload)
				}
				return err
			}).Error == nil
		}},
	}
	for _, callers := range []int{1, 64, 512} {
		for _, way := range ways {
			b.Run(fmt.Sprintf("callers=%d/%s", callers, way.name), func(b *testing.B) { measure(b, callers, way.book) })
		}
	}
}

func measure(b *testing.B, callers int, book func(context.Context) bool) {
	waits := make([]time.Duration, b.N)
	var next, failed atomic.Int64
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				began := time.Now()
				if !book(context.Background()) {
					failed.Add(1)
				}
				waits[i] = time.Since(began)
			}
		})
	}
	all.Wait()
	b.StopTimer()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(int64(b.N)-failed.Load())/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(waits[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(failed.Load()), "failed")
}

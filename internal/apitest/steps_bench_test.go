package apitest_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// BenchmarkStyles has the allocations of the client and of five services, for one transaction in each style.
func BenchmarkStyles(b *testing.B) {
	var ops []keelwright.Op
	var services []string
	for range 5 {
		services = append(services, fmt.Sprint("service-", shared.services.Add(1)))
		ops = append(ops, keelwright.Op{Service: services[len(services)-1], Payload: make([]byte, 64)})
	}
	p := participate(func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if err := tx.Add("slots", 1); err != nil {
			return err
		}
		return req.SetResult(req.Payload[:8])
	}, services)
	defer p.close()
	client := must(keelwright.Dial(b.Context(), testCluster().Client()))
	defer client.Close()
	inSteps := func(ctx context.Context) (err error) {
		for i := 0; i < len(ops) && err == nil; i++ {
			_, err = keelwright.Step(ctx, ops[i].Service, ops[i].Payload)
		}
		return err
	}
	run := func(name string, book func(context.Context)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(16)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					book(b.Context())
				}
			})
		})
	}
	run("Commit", func(ctx context.Context) { must(client.Commit(ctx, ops...)) })
	run("Exec", func(ctx context.Context) { must(client.Exec(ctx, ops)) })
	run("Run", func(ctx context.Context) { must(client.Run(ctx, inSteps)) })
}

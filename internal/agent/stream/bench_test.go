package stream_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

// BenchmarkAgent compares the Go SDK with the reference library and agents, at the client and at all of
// three services, whose stores do nothing. One caller shows the wait, and many show the rate. Each acceptor,
// service, agent and application is a process of its own, and the callers are in this one.
func BenchmarkAgent(b *testing.B) {
	dir := b.TempDir()
	binary, err := localcluster.Build(dir)
	check(b, err)
	services := []string{"direct-0", "direct-1", "direct-2", "behind-0", "behind-1", "behind-2"}
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{Binary: binary, Dir: dir + "/c", Services: services})
	check(b, err)
	defer func() { check(b, cluster.Stop()) }()
	spawn := func(role, profile, name string) {
		_, err := cluster.SpawnProgram(role+"-"+name, os.Args[0], child, role, profile, cluster.Join(name))
		check(b, err)
	}
	payload := make([]byte, 64)
	var direct []keelwright.Op
	var behind []stream.Op
	for i, service := range services[:3] {
		direct = append(direct, keelwright.Op{Service: service, Payload: payload})
		spawn("service", cluster.Service(service), service)
		service = services[3+i]
		behind = append(behind, stream.Op{Service: service, Payload: payload})
		spawn("service's agent", cluster.Service(service), service)
		spawn("application", "", service)
	}
	spawn("client's agent", cluster.Client(), "client")
	check(b, cluster.Await(b.Context(), services...))
	client, err := keelwright.Dial(b.Context(), cluster.Client())
	check(b, err)
	defer client.Close()
	lib := connect(b, cluster.Join("client"), nil)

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

// child marks the arguments of a process that the benchmark has started.
const child = "child"

func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != child {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := play(ctx, os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func play(ctx context.Context, role, profile, socket string) (err error) {
	server := stream.NewServer(slog.Default())
	switch role {
	case "service":
		return keelwright.Serve(ctx, profile, new(idleStore))
	case "application":
		reference.Open(ctx, socket, nil, func(s *reference.Scope, payload []byte) ([]byte, error) {
			s.MayDoNothing()
			return payload, nil
		})
		<-ctx.Done()
		return nil
	case "service's agent":
		stream.LimitThreads()
		server.Service, err = keelwright.Start(ctx, profile, server.Store(new(idleStore)))
	case "client's agent":
		stream.LimitThreads()
		server.Client, err = keelwright.Dial(ctx, profile, stream.ClientTrace())
	}
	if err != nil {
		return err
	}
	ln, err := net.Listen("unix", socket)
	if err == nil {
		server.Serve(ctx, ln)
	}
	return err
}

//go:build unix

package transport_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// BenchmarkFanIn has eight Loops send to one, which echoes, over real sockets
// for two seconds:
//
//	go test -run '^$' -bench FanIn -benchtime 1x ./internal/transport
//
// The CPU is that of all nine, for each packet that any of them sent.
func BenchmarkFanIn(b *testing.B) {
	for _, loss := range []float64{0, 0.05} {
		for _, rate := range []int{8000, 80_000} {
			b.Run(fmt.Sprint("loss=", 100*loss, "/rate=", rate), func(b *testing.B) {
				for b.Loop() {
					fanIn(b, loss, rate)
				}
			})
		}
	}
}

func fanIn(b *testing.B, loss float64, rate int) {
	const clients, seconds = 8, 2
	network := netfault.New(netip.MustParseAddr("127.0.0.1"), 1)
	network.Set(netfault.Conditions{Loss: loss}, nil)
	ctx, a := transport.WithEnv(b.Context(), network.Env()), newAuthority(b)
	server := start(ctx, b, "", transport.Config{TLS: a.config(b, listenerName), Listen: true}, echo)

	each, gap := seconds*rate/clients, clients*time.Second/time.Duration(rate)
	origin, cpuBefore := time.Now(), cpuTime(b)
	trips := make([][]time.Duration, clients)
	var done sync.WaitGroup
	done.Add(clients * each)
	for i := range clients {
		p := &process{connected: make(chan transport.Peer, 1), disconnected: make(chan transport.Peer, 1)}
		p.onMessage = func(_ *process, _ transport.Peer, msg []byte) {
			trips[i] = append(trips[i], time.Since(origin)-time.Duration(binary.BigEndian.Uint64(msg)))
			done.Done()
		}
		p.endpoint = transport.NewEndpoint(transport.Config{TLS: a.config(b, "dialer.test")}, p)
		p.endpoint.Dial(server.Addr(), listenerName)
		var peer transport.Peer
		var due time.Duration
		msg, left := make([]byte, 200), 0
		loop, err := transport.Listen(ctx, "", p.endpoint, func(now time.Duration) time.Duration {
			if len(p.connected) > 0 {
				peer, due, left = <-p.connected, now, each
			}
			for ; left > 0 && due <= now; left, due = left-1, due+gap {
				binary.BigEndian.PutUint64(msg, uint64(time.Since(origin)))
				p.endpoint.Send(peer, msg)
			}
			if left == 0 {
				return transport.Never
			}
			return due
		})
		check(b, err)
		defer loop.Close()
	}
	done.Wait()

	all := slices.Concat(trips...)
	slices.Sort(all)
	packets, _ := network.Sent()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(all[len(all)/2]/us), "p50-µs")
	b.ReportMetric(float64(all[len(all)*99/100]/us), "p99-µs")
	b.ReportMetric(float64(packets)/seconds, "packets/s")
	b.ReportMetric(float64((cpuTime(b)-cpuBefore)/us)/float64(packets), "cpu-µs/packet")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

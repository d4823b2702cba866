package transport_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// BenchmarkLink measures, in virtual time, what loss costs a message:
//
//	go test -run '^$' -bench Link -benchtime 1x ./internal/transport
//
// Both ends send 50 to 600 bytes at the given rate. Packets and bytes are given
// as multiples of what the same load needs with no loss. path-p99 is for twelve
// messages in series, about what a transaction waits for.
func BenchmarkLink(b *testing.B) {
	for _, network := range []struct {
		name string
		netfault.Conditions
	}{
		{"loss=5", netfault.Conditions{Loss: 0.05}},
		{"loss=5,burst=4", netfault.Conditions{Loss: 0.05, LossBurst: 4}},
		{"loss=20", netfault.Conditions{Loss: 0.2}},
		{"loss=5,delay=5ms", netfault.Conditions{Loss: 0.05, Delay: 5 * ms}},
	} {
		for _, rate := range []float64{50, 500, 2000, 8000} {
			b.Run(fmt.Sprint(network.name, "/rate=", rate), func(b *testing.B) {
				var clean, lossy linkCost
				for b.Loop() {
					clean = measureLink(b, netfault.Conditions{Delay: network.Delay}, rate, 240_000)
					lossy = measureLink(b, network.Conditions, rate, 240_000)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(lossy.percentile(1, 0.99), "p99-ms")
				b.ReportMetric(lossy.percentile(1, 0.999), "p999-ms")
				b.ReportMetric(lossy.percentile(12, 0.99), "path-p99-ms")
				b.ReportMetric(lossy.packets/clean.packets, "x-packets")
				b.ReportMetric(lossy.bytes/clean.bytes, "x-bytes")
				b.ReportMetric(float64(lossy.suspicions), "suspicions")
			})
		}
	}
}

type linkCost struct {
	latencies      []time.Duration // shuffled
	packets, bytes float64         // for each message
	suspicions     int
}

func measureLink(t testing.TB, c netfault.Conditions, rate, messages float64) linkCost {
	return measureTraffic(connected(t, 1, c), rate, messages)
}

func measureTraffic(n *network, rate, messages float64) linkCost {
	var cost linkCost
	duration := time.Duration(messages / 2 / rate * float64(time.Second))
	hosts := []*host{n.dialer, n.listener}
	for _, h := range hosts {
		msg := make([]byte, 600)
		n.poisson(rate, duration, func() {
			binary.BigEndian.PutUint64(msg, uint64(n.now))
			h.send(msg[:50+n.rand.IntN(551)])
		})
		h.onMessage = func(msg []byte) {
			cost.latencies = append(cost.latencies, n.now-time.Duration(binary.BigEndian.Uint64(msg)))
		}
	}
	n.run(duration + time.Second)
	for _, h := range hosts {
		cost.packets += float64(h.Stats().PacketsSent) / float64(len(cost.latencies))
		cost.bytes += float64(h.Stats().BytesSent) / float64(len(cost.latencies))
		cost.suspicions += h.suspicions
	}
	n.rand.Shuffle(len(cost.latencies), func(i, j int) {
		cost.latencies[i], cost.latencies[j] = cost.latencies[j], cost.latencies[i]
	})
	return cost
}

// percentile is of the time, in milliseconds, for hops messages in series.
func (c linkCost) percentile(hops int, p float64) float64 {
	sums := make([]time.Duration, len(c.latencies)/hops)
	for i, latency := range c.latencies[:len(sums)*hops] {
		sums[i/hops] += latency
	}
	slices.Sort(sums)
	return float64(sums[int(p*float64(len(sums)))]) / float64(ms)
}

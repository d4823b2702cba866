package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	coreacceptor "github.com/keelwright/keelwright/internal/protocol/acceptor"
	coreclient "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// BenchmarkDistance reports a client's wait in round trips of 10 ms, with 5% loss. Time is simulated and
// CPU is free, but the model stores take about a fifth of a round trip.
func BenchmarkDistance(b *testing.B) {
	for _, c := range []struct {
		name     string
		zones    int     // 0 if every link is long
		declines float64 // share of prepares
	}{{"everywhere", 0, 0}, {"everywhere, half declined", 0, 0.14}, {"three zones", 3, 0}, {"three zones, half declined", 3, 0.14}} {
		b.Run(c.name, func(b *testing.B) {
			var waits []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				waits = append(waits, waitsAtADistance(seed, c.zones, c.declines)...)
			}
			slices.Sort(waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(waits[len(waits)/2])/float64(10*ms), "p50-round-trips")
			b.ReportMetric(float64(waits[len(waits)*99/100])/float64(10*ms), "p99-round-trips")
		})
	}
}

func waitsAtADistance(seed uint64, zones int, declines float64) (waits []time.Duration) {
	w := newWorld(seed, nil, func(p *plan) {
		*p = plan{
			size: 3, groupCount: 1, storeCount: 15, clientCount: 6, keys: 1, sharedLocks: 1, declines: declines,
			voteDeadline: 3 * time.Second, retention: time.Hour, checkpointInterval: time.Hour, epochs: coreacceptor.DefaultEpochs,
			log: p.log, link: netfault.Conditions{Delay: 5 * ms, Loss: 0.05}, syncTime: 200 * us,
		}
	})
	w.healEverything()
	zone := func(p *process) int { return p.index % zones }
	for _, from := range w.processes {
		for _, to := range w.processes {
			if zones > 0 && zone(from) == zone(to) {
				w.links[from.index][to.index].Delay = 50 * us
			}
		}
	}
	w.runFor(2 * time.Second)
	for i := range 12_000 {
		c := pick(w.dice, w.clients...)
		epoch := pick(w.dice, c.epochs...)
		for _, e := range c.epochs { // as the SDK does, it prefers a near coordinator
			if zones > 0 && zone(w.acceptors[e.Series.Opener()].process) == zone(c.process) {
				epoch = e
			}
		}
		t, began := w.mint(epoch, shuffled(w.dice, w.services)[:2+w.rand.IntN(7)]), w.now
		c.do(func() {
			c.machine.Start(c.clock(), &coreclient.Call{Submit: t.Submit, Done: func(r coreclient.Result) {
				wait := w.now - began
				if r.Outcome == protocol.Undecided {
					wait = time.Hour
				}
				if i >= 4000 { // the links have measured their loss by then
					waits = append(waits, wait)
				}
			}})
		})
		w.runFor(w.around(250 * us))
	}
	w.runFor(settleTime)
	return waits
}

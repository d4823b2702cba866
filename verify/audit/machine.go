//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// starvation is the worst that the machine did in a stretch of about a second.
type starvation struct {
	Wake, Sync time.Duration // how late the rig's timer came, and how long its fsync took
	Queued     time.Duration // how long the threads of one process waited for a processor, in sum
	Who        string        // that process
}

// watchForStalls records as an outage any half second in which the machine did not run this
// process, since no packet was forwarded then.
func (r *rig) watchForStalls(ctx context.Context) {
	for last := now(); ctx.Err() == nil; {
		time.Sleep(20 * time.Millisecond)
		t := now()
		if t-last > 500*time.Millisecond {
			r.record.add(event{Kind: down, Node: network, Since: last, At: last})
			r.record.add(event{Kind: up, Node: network, Since: last, At: t})
		}
		last = t
	}
}

// watchMachine notes when this machine's disk or processors are slow, and how many packets pass.
// That excuses nothing, but helps to read a failure.
func (r *rig) watchMachine(ctx context.Context) {
	const slow = 200 * time.Millisecond
	probe, err := os.Create(filepath.Join(r.dir, "probe"))
	must(err)
	defer probe.Close()
	var worst starvation
	queued, sampledAt := map[string]time.Duration{}, now()
	for i := 1; ctx.Err() == nil; i++ {
		since := now()
		_, err := probe.WriteAt([]byte{0}, 0)
		must(err)
		must(probe.Sync())
		worst.Sync = max(worst.Sync, now()-since)
		if now()-since > slow {
			r.record.add(event{Kind: slowSync, Since: since})
		}
		since = now()
		time.Sleep(50 * time.Millisecond)
		worst.Wake = max(worst.Wake, now()-since-50*time.Millisecond)
		if now()-since > slow {
			r.record.add(event{Kind: slowWake, Since: since})
		}
		if i%20 == 0 {
			worst.Who, worst.Queued = r.mostQueued(queued)
			text := fmt.Sprint(r.proxy.packets.Swap(0), " packets, and ", time.Duration(r.proxy.finding.Swap(0)), " to find their senders")
			r.record.add(event{Kind: sampled, Node: network, Since: sampledAt, Starved: &worst, Text: text})
			worst, sampledAt = starvation{}, now()
		}
	}
}

// mostQueued finds the process that has waited longest for a processor since the totals, which it
// keeps by thread, were last brought up to date.
func (r *rig) mostQueued(totals map[string]time.Duration) (who string, longest time.Duration) {
	for _, p := range r.running() {
		var sum time.Duration
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.cmd.Process.Pid))
		for _, thread := range threads {
			var ran, queued time.Duration
			text, _ := os.ReadFile(thread) // it may have ended
			if _, err := fmt.Sscanf(string(text), "%d %d", &ran, &queued); err == nil {
				sum += queued - totals[thread]
				totals[thread] = queued
			}
		}
		if sum > longest {
			who, longest = p.name, sum
		}
	}
	return who, longest
}

// machineDuring describes the worst samples of a stretch, for whoever reads a violation.
func (c *checker) machineDuring(from, to time.Duration) string {
	var worst starvation
	for _, e := range c.machine {
		if e.Since < to && e.At > from {
			worst.Wake, worst.Sync = max(worst.Wake, e.Starved.Wake), max(worst.Sync, e.Starved.Sync)
			if perSecond := e.Starved.Queued * 1000 / (e.At - e.Since) * time.Millisecond; perSecond > worst.Queued {
				worst.Queued, worst.Who = perSecond, e.Starved.Who
			}
		}
	}
	return fmt.Sprintf(" (at %v; at worst a timer was %v late, an fsync took %v, and %s queued for a processor %v a second)",
		to.Round(time.Millisecond), worst.Wake.Round(time.Millisecond), worst.Sync.Round(time.Millisecond), worst.Who, worst.Queued)
}

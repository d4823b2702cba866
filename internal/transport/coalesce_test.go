package transport

import (
	"testing"
	"time"
)

func TestMessagesAreCoalescedOnlyWhenThatCanHelp(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		demand         float64
		peers          int
		queueing, want time.Duration
	}{
		"a saturated machine":                 {2, 400, 5 * ms / 4, 5 * ms},
		"a machine that is far beyond that":   {5, 400, 50 * ms, maxCoalescing},
		"and that has thousands of services":  {5, 3200, 50 * ms, maxSwampedHold},
		"a jittery network, and CPU to spare": {0.5, 400, 5 * ms, 0},
		"a busy machine that serves us well":  {2, 400, ms / 4, 0},
		"too few peers for it to save much":   {2, 16, 5 * ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var g coalescer
			var now time.Duration
			machine := cpuMonitor{cpuGauges: cpuGauges{func() float64 { return c.demand }, func() time.Duration { return time.Hour + now }}}
			run := func() {
				for end := now + 5*time.Second; now < end; now += ms {
					g.observe(now, new(Account), c.queueing, machine.at(now), c.peers)
				}
			}
			if run(); (g.interval-c.want).Abs() > c.want/20 || g.announced != (c.want > 0) {
				t.Errorf("the interval is %v, want %v; announced: %v", g.interval, c.want, g.announced)
			}
			if g.swamped != (c.want > maxCoalescing) {
				t.Errorf("swamped: %v", g.swamped)
			}
			c.queueing = 0
			if g.swamped {
				run() // the longest interval takes longer to wear off
			}
			if run(); g.interval != 0 || g.announced || g.swamped {
				t.Errorf("the interval is still %v after the queue has gone; announced: %v", g.interval, g.announced)
			}
		})
	}
}

// A fleet is the peers of one coalescer, which are all short of CPU.
type fleet struct {
	coalescer
	accounts [400]Account
	now      time.Duration
	next     int
}

// run has the peers answer in turn, so many times a second in all.
func (f *fleet) run(d time.Duration, rate int, queueing time.Duration) {
	for end := f.now + d; f.now < end; f.now += time.Second / time.Duration(rate) {
		f.next = (f.next + 1) % len(f.accounts)
		f.observe(f.now, &f.accounts[f.next], queueing, true, len(f.accounts))
	}
}

func TestTheIntervalRestsWhileThereIsAnyQueueAndStillFollowsALongOne(t *testing.T) {
	const us, ms = time.Microsecond, time.Millisecond
	var f fleet
	for _, phase := range []struct {
		name           string
		rate           int
		queueing, want time.Duration
	}{
		{"a peak", 40_000, 700 * us, restingInterval},
		{"cheaper services", 40_000, 450 * us, restingInterval},
		{"half the CPU", 40_000, 2250 * us, 10 * ms},
		{"all of it again", 40_000, 450 * us, restingInterval},
		{"CPU to spare", 40_000, 200 * us, 0},
		{"a light load on machines that are busy with other work", 1000, 450 * us, ms},
	} {
		if f.run(5*time.Second, phase.rate, phase.queueing); (f.interval - phase.want).Abs() > phase.want/20 {
			t.Errorf("with %s the interval is %v, want %v", phase.name, f.interval, phase.want)
		}
	}
}

func TestOneStallDoesNotLengthenTheInterval(t *testing.T) {
	for windows, rises := range map[time.Duration]bool{1: false, 3: true} {
		var f fleet
		f.run(5*time.Second, 40_000, 500*time.Microsecond)
		f.run(windows*coalescingWindow, 40_000, 5*time.Millisecond)
		f.run(coalescingWindow, 40_000, 500*time.Microsecond)
		if f.interval > restingInterval != rises {
			t.Errorf("after a queue in %d windows the interval is %v", int(windows), f.interval)
		}
	}
}

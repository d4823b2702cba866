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
			machine := cpuMonitor{demand: func() float64 { return c.demand }}
			var now time.Duration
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

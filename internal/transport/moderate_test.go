package transport

import (
	"testing"
	"time"
)

func TestReadsAreSpacedOnlyWhenThatCanHelp(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		demand              float64
		queueing, gap, want time.Duration
	}{
		"a saturated machine":                  {2, ms, ms, 8 * ms},
		"a machine that is far beyond that":    {5, 50 * ms, ms, maxReadInterval},
		"a jittery network, and CPU to spare":  {0.5, 5 * ms, ms, 0},
		"a busy machine that serves us well":   {2, ms / 4, ms, 0},
		"too few packets for it to save wakes": {2, ms, 10 * ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := moderator{demand: func() float64 { return c.demand }}
			m.queueing = func() time.Duration { return c.queueing }
			var now time.Duration
			run := func() {
				for end := now + 5*time.Second; now < end; now += c.gap {
					m.noteRead(now, 1)
				}
			}
			if run(); (m.interval - c.want).Abs() > c.want/20 {
				t.Errorf("the interval is %v, want %v", m.interval, c.want)
			}
			c.queueing = 0
			if run(); m.interval != 0 {
				t.Errorf("the interval is still %v after the queue has gone", m.interval)
			}
		})
	}
}

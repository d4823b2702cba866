package transport

import (
	"testing"
	"time"
)

func TestShardsShareAThreadOnlyWhileThatIsWorthPollingAndCanKeepUp(t *testing.T) {
	const many = int64(2 * togetherWindow / pollInterval)
	var shards together
	var now time.Duration
	for i, window := range []struct {
		events   int64
		percent  time.Duration
		together bool
	}{{5, 1, false}, {many, 30, true}, {many, 65, true}, {many, 90, false}, {many, 65, false}, {many, 250, false}, {many, 50, true}, {0, 10, false}} {
		shards.events.Add(window.events)
		shards.worked.Add(int64(togetherWindow * window.percent / 100))
		now += togetherWindow
		if got := shards.review(now, pollInterval); got != window.together {
			t.Errorf("window %d, with %d events and %d%% of a thread: together is %v", i, window.events, int(window.percent), got)
		}
	}
}

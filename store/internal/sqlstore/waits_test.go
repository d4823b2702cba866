package sqlstore

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright"
)

func TestTheWaitHalvesForEachWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := Waits{Longest: 16 * time.Millisecond}
		want := func(why string, want time.Duration) {
			t.Helper()
			wait, end := w.Begin(1)
			if end(); wait != want {
				t.Errorf("%s, the wait is %v, want %v", why, wait, want)
			}
		}
		_, endFirst := w.Begin(1)
		w.Begin(1)
		time.Sleep(waitingAfter)
		want("with slow handlers and no conflict", 16*time.Millisecond)
		_ = w.Note(true)
		for range 5 {
			w.Begin(1)
		}
		want("with two waiters, and five that have just begun", 4*time.Millisecond)
		endFirst()
		want("with one waiter", 8*time.Millisecond)
		time.Sleep(waitingAfter)
		want("with six waiters", shortestWait)
		wait, end := w.Begin(2)
		if end(); wait != w.Longest {
			t.Errorf("for a part that outranks them all, the wait is %v", wait)
		}
		time.Sleep(alertFor)
		want("long after the conflict", 16*time.Millisecond)
	})
}

func TestOnlyLastingContentionStopsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Waits
		// A part comes each half millisecond, and the last of every so many conflicts.
		run := func(why string, d time.Duration, every int, want bool) {
			t.Helper()
			var last error
			for n, end := 1, time.Now().Add(d); time.Now().Before(end); n++ {
				time.Sleep(time.Millisecond / 2)
				if err := w.Note(n%every == 0); err != nil {
					last = err
				}
			}
			if !errors.Is(last, keelwright.ErrConflict) || errors.Is(last, keelwright.ErrContended) != want {
				t.Errorf("%s, the vote is: %v", why, last)
			}
		}
		run("with conflicts that retries can absorb", time.Second, 20, false)
		run("in a failover", 150*time.Millisecond, 1, false)
		run("after it", 200*time.Millisecond, 20, false)
		run("in a burst", time.Second, 5, true)
		run("once the retries have stopped", time.Second, 20, true)
		run("after the burst", 500*time.Millisecond, 100, false)
		run("in another burst", time.Second, 5, true)
		time.Sleep(time.Second)
		run("after an idle spell", time.Millisecond, 1, false)
	})
}

func TestConflictsInASurgeStopRetriesAtOnce(t *testing.T) {
	const retry = 1 << 56
	for name, c := range map[string]struct {
		calm, stall time.Duration
		priority    uint64 // of three parts in four, when the load rises
		lasts       time.Duration
		want        bool
	}{
		"a burst":                   {calm: 5 * time.Second, lasts: 150 * time.Millisecond, want: true},
		"as many retries":           {calm: 5 * time.Second, lasts: 150 * time.Millisecond, priority: retry},
		"the backlog after a stall": {calm: 5 * time.Second, lasts: 60 * time.Millisecond, stall: 180 * time.Millisecond},
		"the store's start":         {lasts: 150 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w Waits
			for end := time.Now().Add(c.calm); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				w.Arrive(0)
				_ = w.Note(false)
			}
			time.Sleep(c.stall)
			var got bool
			for end := time.Now().Add(c.lasts); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				for i, priority := range []uint64{0, c.priority, c.priority, c.priority} {
					w.Arrive(priority)
					got = errors.Is(w.Note(i == 0), keelwright.ErrContended) || got
				}
			}
			if got != c.want {
				t.Errorf("in %s, contention began: %v", name, got)
			}
		})
	}
}

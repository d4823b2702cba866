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

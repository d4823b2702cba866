package sqlstore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWaitHalvesForEachWaiterBeyondTheFirstFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := Waits{Longest: 16 * time.Millisecond}
		want := func(why string, want time.Duration) {
			t.Helper()
			wait, end := w.Begin(1)
			if end(); wait != want {
				t.Errorf("%s, the wait is %v, want %v", why, wait, want)
			}
		}
		for range freeWaiters {
			w.Begin(1)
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
		wait, end = w.Begin(2 << 56)
		if end(); wait != orderedFactor*w.Longest {
			t.Errorf("for a part that takes its locks in order, the wait is %v", wait)
		}
		time.Sleep(alertFor)
		want("long after the conflict", 16*time.Millisecond)
	})
}

func TestOfTwoPartsInADeadlockTheLowerGivesUpFirst(t *testing.T) {
	const retry, ms = 1 << 56, time.Millisecond
	for priority, want := range map[uint64]time.Duration{0: 20 * ms, retry / 2: 25 * ms, retry: 30 * ms, 7 * retry: 90 * ms, 255 * retry: 100 * ms} {
		if got := Ranked(LongestWait, priority); got != want {
			t.Errorf("with the priority %#x the wait is %v, want %v", priority, got, want)
		}
	}
}

func TestALongWaitForAConnectionIsAConflictOnlyWhileRowsAreScarce(t *testing.T) {
	for name, c := range map[string]struct {
		waited             time.Duration
		commits, conflicts int
		retries            uint64
		refused            bool
	}{
		"behind waiters":           {waited: 100 * time.Millisecond, commits: 20, conflicts: 5, refused: true},
		"a short wait":             {waited: 10 * time.Millisecond, commits: 20, conflicts: 5},
		"a burst":                  {waited: time.Second, commits: 500, conflicts: 5},
		"a retry that is in order": {waited: 100 * time.Millisecond, commits: 20, conflicts: 5, retries: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := Waits{Longest: LongestWait}
			check := w.Queue(c.retries << 56)
			for i := range c.commits + c.conflicts {
				_ = w.Note(i < c.conflicts)
			}
			time.Sleep(c.waited)
			if err := check(); (err != nil) != c.refused {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

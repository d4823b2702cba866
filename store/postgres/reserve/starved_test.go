//go:build unix

package reserve_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// The parts get their votes while the server is quick. Then its session is stopped after each millisecond, for five seconds.
// No store could finish in that time. But it must make progress, and finish within five seconds of the server's recovery.
func TestAStarvedServerKeepsNoLockPastFiveGoodSeconds(t *testing.T) {
	t.Parallel()
	const held = 1500 // a participant may have that many in flight
	commitAll := func(t *testing.T, pause time.Duration) {
		h := newHarbor(t)
		h.ok(h.store.Close())
		h.neverShorten("bookings")
		h.configure("application_name = starved")
		h.store = h.open(book, slots, bookings)
		var preparing errgroup.Group
		preparing.SetLimit(100)
		for n := range held {
			preparing.Go(func() error { return h.prepare(n, order{Vessel: "borealis"}) })
		}
		h.ok(preparing.Wait())

		session := int(h.Number(`SELECT pid FROM pg_stat_activity WHERE application_name = 'starved' ORDER BY query_start DESC LIMIT 1`))
		var starving sync.WaitGroup
		starving.Go(func() {
			for began, lives := time.Now(), true; pause > 0 && time.Since(began) < 5*time.Second; {
				lives = lives && syscall.Kill(session, syscall.SIGSTOP) == nil // the store may end a session whose batch is overdue
				time.Sleep(pause)
				lives = lives && syscall.Kill(session, syscall.SIGCONT) == nil
				time.Sleep(time.Millisecond)
			}
		})
		for n := range held {
			h.keepTrying(func() error { return h.commit(n) })
		}
		if starving.Wait(); pause > 0 && h.Number(booked) == 0 {
			t.Error("no commit was applied while the server was starved")
		}
		if !within(5*time.Second, func() bool { return h.Number(booked) == held }) {
			t.Errorf("after 5 s, %d of %d commits are applied", h.Number(booked), held)
		}
	}
	t.Run("control", func(t *testing.T) { commitAll(t, 0) })
	t.Run("starved", func(t *testing.T) {
		commitAll(t, 200*time.Millisecond)
	})
}

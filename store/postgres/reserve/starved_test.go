//go:build unix

package reserve_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The parts get their votes while the server is quick. Then its session is stopped after each millisecond.
func TestAStarvedServerKeepsNoLockPastFiveSeconds(t *testing.T) {
	t.Parallel()
	const held = 1500 // a participant may have that many in flight
	commitAll := func(t *testing.T, pause time.Duration) {
		h := newHarbor(t)
		h.ok(h.store.Close())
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
		t.Cleanup(starving.Wait)
		starving.Go(func() {
			for pause > 0 && t.Context().Err() == nil && syscall.Kill(session, syscall.SIGSTOP) == nil {
				time.Sleep(pause)
				_ = syscall.Kill(session, syscall.SIGCONT) // it may have ended
				time.Sleep(time.Millisecond)
			}
		})
		for n := range held {
			h.keepTrying(func() error { return h.commit(n) })
		}
		if !within(5*time.Second, func() bool { return h.Number(booked) == held }) {
			t.Errorf("after 5 s, %d of %d commits are applied", h.Number(booked), held)
		}
	}
	t.Run("control", func(t *testing.T) { commitAll(t, 0) })
	t.Run("starved", func(t *testing.T) {
		knownbug.MayFail(t, "part-44")
		commitAll(t, 200*time.Millisecond)
	})
}

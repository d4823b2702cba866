package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A hotStore commits 1,000 tries a second at best, which takes eight in flight. Beyond that each takes longer,
// and a growing share meet a conflict.
type hotStore struct {
	*testing.T
	Turns
	stuckEvery       int64 // one piece of work in so many wants a row whose holder is stuck
	slowerBy         time.Duration
	works, tries     atomic.Int64
	commits, refused atomic.Int64
	slowRefusals     atomic.Int64
}

var atVessel = []protocol.Op{{Service: "vessel"}}

func (s *hotStore) book() {
	stuck := s.stuckEvery > 0 && s.works.Add(1)%s.stuckEvery == 0
	for retries, began := uint8(0), time.Now(); retries < MaxTries; retries++ {
		turn, ok := s.Take(s.Context(), atVessel, retries)
		if !ok {
			if s.refused.Add(1); time.Since(began) > 0 {
				s.slowRefusals.Add(1)
			}
			return
		}
		crowd := max(int64(s.inFlight.Load()), 8)
		if s.stuckEvery > 0 { // its waiters use no CPU
			crowd = 8
		}
		conflict := stuck || s.tries.Add(37)%100 < crowd-8
		if time.Sleep(time.Duration(crowd)*time.Millisecond + s.slowerBy); stuck {
			time.Sleep(40 * time.Millisecond)
		}
		if s.End(turn, Ending{Finished: !conflict, Conflict: conflict, Service: "vessel"}); !conflict {
			s.commits.Add(1)
			return
		}
	}
}

// second offers so much work, and returns how much was committed and refused meanwhile.
func (s *hotStore) second(rate int) (commits, refused int64) {
	for range rate {
		go s.book()
		time.Sleep(time.Second / time.Duration(rate))
	}
	return s.commits.Swap(0), s.refused.Swap(0)
}

func TestTwiceTheLoadOnHotRowsCostsOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := hotStore{T: t}
		s.second(700)
		s.second(2000)
		for range 3 {
			if commits, _ := s.second(2000); commits < 900 {
				t.Errorf("under overload, %d of a possible 1,000 committed", commits)
			}
		}
		began := time.Now()
		turn, ok := s.Take(t.Context(), []protocol.Op{{Service: "port"}}, 0)
		if s.End(turn, Ending{}); !ok || time.Since(began) > 0 {
			t.Error("work for another service had to queue")
		}
		s.second(700)
		if commits, refused := s.second(700); commits < 690 || commits > 710 || refused > 0 {
			t.Errorf("a second after it, %d of 700 committed, and %d were refused", commits, refused)
		}
		if time.Sleep(time.Minute); s.slowRefusals.Load() > 0 || s.taken != 0 {
			t.Errorf("%d were refused only after a wait, and %d turns have not ended", s.slowRefusals.Load(), s.taken)
		}
	})
}

func TestARowWhoseHolderIsStuckHoldsUpNoOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := hotStore{T: t, stuckEvery: 10}
		for range 5 {
			if commits, refused := s.second(800); commits < 700 || refused > 0 {
				t.Errorf("%d of 720 committed, and %d were refused", commits, refused)
			}
		}
		time.Sleep(time.Minute)
	})
}

// Commits take 30 ms, as in a SQL store or on a busy machine, so conflicts look like the work of queues.
func TestManyRowsWhoseHoldersAreStuckHoldUpNoOtherWork(t *testing.T) {
	for _, every := range []int64{4, 10} {
		synctest.Test(t, func(t *testing.T) {
			s := hotStore{T: t, stuckEvery: every, slowerBy: 22 * time.Millisecond}
			s.second(800) // by when the first of that work has kept failing
			s.second(800)
			for range 5 {
				if commits, refused := s.second(800); commits < 780-800/every || refused > 0 {
					t.Errorf("with one in %d stuck, %d of 800 committed, and %d were refused", every, commits, refused)
				}
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestATryThatHangsLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Turns
		for range 20 {
			turn, _ := q.Take(t.Context(), nil, 0)
			q.End(turn, Ending{Conflict: true})
		}
		q.Take(t.Context(), nil, 0)
		began := time.Now()
		if _, ok := q.Take(t.Context(), nil, 0); !ok || time.Since(began) != 250*time.Millisecond {
			t.Errorf("the next had its turn: %t, after %v", ok, time.Since(began))
		}
	})
}

func TestNobodyQueuesWhileAStoreShedsItsOwnHotKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Turns
		for n := range 40 {
			turn, _ := q.Take(t.Context(), atVessel, 0)
			q.End(turn, Ending{Conflict: n != 20, Contended: n == 20, Service: "vessel"})
		}
		began := time.Now()
		for range 100 {
			if _, ok := q.Take(t.Context(), atVessel, 0); !ok || time.Since(began) > 0 {
				t.Fatal("a try had to queue")
			}
		}
	})
}

// The bound rises by rounds of commits, so where tries are slow it would stay low long after its cause had gone.
func TestNobodyIsRefusedForConflictsThatHaveStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Turns
		var refused atomic.Int64
		offer := func(tries int, conflict bool) {
			for range tries {
				go func() {
					turn, ok := q.Take(t.Context(), nil, 0)
					if !ok {
						refused.Add(1)
						return
					}
					time.Sleep(200 * time.Millisecond)
					q.End(turn, Ending{Finished: !conflict, Conflict: conflict})
				}()
				time.Sleep(20 * time.Millisecond)
			}
		}
		offer(200, true)
		if offer(250, false); refused.Swap(0) == 0 {
			t.Error("the conflicts held nothing back, so nothing is shown")
		}
		offer(250, false)
		if time.Sleep(time.Minute); refused.Load() > 0 {
			t.Errorf("%d were refused, seconds after the last conflict", refused.Load())
		}
	})
}

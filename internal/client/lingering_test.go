package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/steps"
)

// A slowFleet has rows that tries of Run lock one step at a time. One piece of work in four also calls a service that takes 2 s.
type slowFleet struct {
	*testing.T
	Client
	locked         [1500]atomic.Bool
	others, failed atomic.Int64
}

func (f *slowFleet) try(rows []int, slowAt int, retries uint8) (last tried, err error) {
	turn, ok := f.conn.Turns.Take(f.Context(), nil, retries)
	if !ok {
		return last, noTurn()
	}
	defer func() { f.conn.Turns.End(turn, endingOf(err)); last.took = time.Since(turn.began) }()
	defer f.conn.Turns.watch()()
	for i, row := range rows {
		if time.Sleep(3 * time.Millisecond); i == slowAt {
			time.Sleep(2 * time.Second)
		} else if f.locked[row].Swap(true) {
			return last, &api.AbortedError{Cause: api.CauseConflict}
		} else {
			defer f.locked[row].Store(false)
		}
	}
	return last, nil
}

// book tries as tryUntilDone does.
func (f *slowFleet) book(rows []int, slowAt int, outwaits bool) {
	p := plan{watch: f.newStopwatch("")}
	f.conn.Retries.Earn()
	for retries := uint8(0); ; retries++ {
		last, err := f.try(rows, slowAt, retries)
		for err != nil && outwaits && f.outwaitLingering(f.Context(), &p, last, err) {
			last, err = f.try(rows, slowAt, max(retries, flow.HopelessRetries))
		}
		pause, again := f.pauseBeforeRetry(&p, last, err, retries)
		if err != nil && again && retries+1 < MaxTries {
			time.Sleep(pause)
			continue
		}
		if slowAt < 0 {
			if f.others.Add(1); err != nil {
				f.failed.Add(1)
			}
		}
		return
	}
}

func TestASlowServiceDelaysTheWorkThatWantsItsCallersRowsAndFailsHardlyAny(t *testing.T) {
	for _, outwaits := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, random := &slowFleet{T: t}, rand.New(rand.NewPCG(1, 2))
			f.conn.origin, f.conn.caller = time.Now(), new(steps.Caller)
			var bookings sync.WaitGroup
			for n := range 3000 {
				rows, slowAt := random.Perm(len(f.locked))[:5], -1
				if n%4 == 0 {
					slowAt = random.IntN(len(rows))
				}
				bookings.Go(func() { f.book(rows, slowAt, outwaits) })
				time.Sleep(10 * time.Millisecond)
			}
			bookings.Wait()
			share := float64(f.failed.Load()) / float64(f.others.Load())
			if t.Log(outwaits, share); outwaits && share > 0.01 || !outwaits && share < 0.1 {
				t.Errorf("%.2f%% of the other work failed, and whether it could wait was %t", 100*share, outwaits)
			}
		})
	}
}

func TestOnlyAFewPromptTriesWaitAndOnlyWhileOthersLinger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Turns
		waits := func(ctx context.Context, tries int, took time.Duration) int32 {
			var waited atomic.Int32
			var all sync.WaitGroup
			for range tries {
				all.Go(func() {
					if q.outwait(ctx, took, 0) {
						waited.Add(1)
					}
				})
			}
			all.Wait()
			return waited.Load()
		}
		var stops []func()
		for range fewLingering {
			stops = append(stops, q.watch())
		}
		if waits(t.Context(), 1, 0) > 0 {
			t.Error("a try waited before any lingered")
		}
		time.Sleep(2 * lingerAfter)
		if n := waits(t.Context(), 100, 0); n != fewLingering*waitersPerLingering {
			t.Errorf("%d tries waited for %d that linger", n, fewLingering)
		}
		hurried, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if waits(t.Context(), 1, promptTry) > 0 || waits(hurried, 1, 0) > 0 {
			t.Error("a try waited though it had met a queue, or had no time")
		}
		if stops[0](); waits(t.Context(), 1, 0) > 0 {
			t.Error("a try waited though too few linger")
		}
	})
}

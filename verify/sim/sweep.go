package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Summary is what a range of seeds showed.
type Summary struct {
	Seeds     int
	Failed    []Result // by seed
	Simulated time.Duration
	Counters  Counters
}

// Sweep runs the seeds from first to last inclusive, or until ctx ends. onFailure, if not nil,
// hears of each failed seed at once.
func Sweep(ctx context.Context, first, last uint64, workers int, onFailure func(Result)) Summary {
	var (
		sum   = Summary{Counters: Counters{}}
		mu    sync.Mutex
		taken atomic.Uint64
		wg    sync.WaitGroup
	)
	for range workers {
		wg.Go(func() {
			for i := taken.Add(1) - 1; i <= last-first && ctx.Err() == nil; i = taken.Add(1) - 1 {
				r := Run(first+i, nil)
				mu.Lock()
				if sum.add(r); r.Violation != nil && onFailure != nil {
					onFailure(r)
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	slices.SortFunc(sum.Failed, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return sum
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Simulated += r.Simulated
	for name, n := range r.Counters {
		s.Counters[name] += n
	}
	if r.Violation != nil {
		s.Failed = append(s.Failed, r)
	}
}

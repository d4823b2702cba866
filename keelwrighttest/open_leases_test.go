package keelwrighttest_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A slowServer stands for a database that takes time to prepare or to roll back, and cannot be hurried.
type slowServer struct {
	*embedded.DB
	delay   func()
	open    sync.WaitGroup
	overdue atomic.Int64 // work that was open for over three seconds
}

type slowWork struct {
	keelwright.Work
	end func()
}

func (s *slowServer) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.DB.Begin(ctx, service, info)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	s.open.Add(1)
	return slowWork{work, sync.OnceFunc(func() {
		if s.delay(); time.Since(began) > 3*time.Second {
			s.overdue.Add(1)
		}
		s.open.Done()
	})}, nil
}

func (w slowWork) Discard() {
	w.end()
	w.Work.Discard()
}

func (w slowWork) Prepare(ctx context.Context, req keelwright.Request) error {
	w.end()
	return w.Work.Prepare(ctx, req)
}

// demandLeases makes so many calls, each of which takes a step, spends two seconds, and returns the result.
func (s *slowServer) demandLeases(t *testing.T, n int, result error) {
	cluster := keelwrighttest.New(t)
	cluster.Serve(s, "vessel")
	client := cluster.Client()
	var calls sync.WaitGroup
	for range n {
		calls.Go(func() {
			_, _ = client.Run(patiently(t), func(ctx context.Context) error {
				_, _ = keelwright.Step(ctx, "vessel", nil)
				time.Sleep(2 * time.Second)
				return result
			})
		})
	}
	calls.Wait()
	if s.open.Wait(); s.overdue.Load() > 0 {
		t.Errorf("%d of %d pieces of work were neither prepared nor discarded within three seconds", s.overdue.Load(), n)
	}
}

// TestUnpreparedWorkHoldsItsLocksForThreeSecondsAtMost, in the root package, is the control of both.
func TestALeaseEndsInTimeOnAServerThatItsOwnWorkHasSwamped(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "check-50")
	turns := time.Tick(20 * time.Millisecond)
	(&slowServer{DB: openVessel(t), delay: func() { <-turns }}).demandLeases(t, 100, errors.ErrUnsupported)
}

func TestWorkIsPreparedWithinItsLeaseOnASlowDisk(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "open-30")
	(&slowServer{DB: openVessel(t), delay: func() { time.Sleep(1200 * time.Millisecond) }}).demandLeases(t, 1, nil)
}

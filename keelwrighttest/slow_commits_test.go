package keelwrighttest_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A slowCommitter prepares at once, and commits at a fixed rate.
type slowCommitter struct {
	*embedded.DB
	turns         <-chan time.Time
	over          chan struct{}
	owed, longest atomic.Int64
}

func (s *slowCommitter) Commit(ctx context.Context, part keelwright.Part) error {
	s.longest.Store(max(s.longest.Load(), s.owed.Add(1)))
	defer s.owed.Add(-1)
	select {
	case <-s.turns:
	case <-s.over:
	}
	return s.DB.Commit(ctx, part)
}

// For five seconds a store that commits 160 parts a second is offered 500.
func TestWorkInStepsLeavesAStoreNoMoreThanItCanCommitInTime(t *testing.T) {
	t.Parallel()
	const capacity, offered = 160, 500
	cluster := keelwrighttest.New(t)
	store := &slowCommitter{DB: openVessel(t), turns: time.Tick(time.Second / capacity), over: make(chan struct{})}
	cluster.Serve(store, "vessel")
	client, pace := dialMany(cluster, 1)[0], time.Tick(time.Second/offered)
	var calls sync.WaitGroup
	underWay := make(chan struct{}, 64) // so that a stall of the machine makes no burst
	for range 5 * offered {
		<-pace
		underWay <- struct{}{}
		calls.Go(func() {
			defer func() { <-underWay }()
			_, _ = client.Run(patiently(t), func(ctx context.Context) error {
				_, err := keelwright.Step(ctx, "vessel", nil)
				return err
			})
		})
	}
	close(store.over)
	if calls.Wait(); store.longest.Load() > 5*capacity {
		t.Errorf("%d commits waited for the store at once", store.longest.Load())
	}
}

package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// A vanishingStore is one whose database's machine can go away, so that calls get no answer.
type vanishingStore struct {
	*embedded.DB
	gone atomic.Bool
	back chan struct{}
}

func (s *vanishingStore) await(ctx context.Context) {
	if s.gone.Load() {
		select {
		case <-s.back:
		case <-ctx.Done():
		}
	}
}

func (s *vanishingStore) Held(ctx context.Context) ([]keelwright.Part, error) {
	s.await(ctx)
	return s.DB.Held(ctx)
}

func (s *vanishingStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	s.await(ctx)
	return s.DB.Begin(ctx, service, info)
}

// A try would hold its locks in other services for a whole lease, if its step waited for such a store.
func TestStepsDoNotWaitForAStoreThatHasGoneSilent(t *testing.T) {
	ctx, client := dial(t)
	cluster, name := testCluster(), fmt.Sprint("service-", shared.services.Add(1))
	profile := cluster.Join(name + ".toml")
	check(must(cluster.Issuer.Service(name)).Save(profile))
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	defer db.Close()
	store := &vanishingStore{DB: db, back: make(chan struct{})}
	defer must(keelwright.Start(ctx, profile, store)).Close()
	check(cluster.Await(ctx, name))
	step := func() error {
		_, err := client.Run(ctx, func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, name, nil)
			return err
		})
		return err
	}

	store.gone.Store(true)
	var turnedAway atomic.Bool
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for ctx.Err() == nil && !turnedAway.Load() {
				aborted, ok := errors.AsType[*keelwright.AbortedError](step())
				if ok && aborted.Cause == keelwright.CauseUnreachable && aborted.Reason == "its store does not answer" {
					turnedAway.Store(true)
				}
			}
		})
	}
	callers.Wait()
	close(store.back)
	if !turnedAway.Load() {
		t.Fatal("every step waited for the store")
	}
	for err := step(); err != nil; err = step() {
		if ctx.Err() != nil {
			t.Fatal("no step has committed since the store came back:", err)
		}
	}
}

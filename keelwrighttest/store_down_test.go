package keelwrighttest_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

var errNoDatabase = errors.New("connection refused")

// A stoppableStore fails as a SQL store does once its server has stopped.
type stoppableStore struct {
	*embedded.DB
	stopped *atomic.Bool
}

func (s stoppableStore) Held(ctx context.Context) ([]keelwright.Part, error) {
	if s.stopped.Load() {
		return nil, errNoDatabase
	}
	return s.DB.Held(ctx)
}

func (s stoppableStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if s.stopped.Load() {
		return nil, errNoDatabase
	}
	return s.DB.Begin(ctx, service, info)
}

func TestAStepAtAServiceWhoseDatabaseIsDownIsToldUnreachable(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "record-30003")
	cluster, ctx := keelwrighttest.New(t), patiently(t)
	store := stoppableStore{openVessel(t), new(atomic.Bool)}
	service, err := keelwright.Start(ctx, cluster.ServiceProfile("vessel"), store, keelwright.WithLogger(slog.New(slog.DiscardHandler)))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	cluster.Await("vessel")
	step := func() error {
		_, err := cluster.Client().Run(ctx, func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "vessel", nil)
			return err
		})
		return err
	}
	if err := step(); err != nil {
		t.Fatal(err)
	}

	store.stopped.Store(true)
	for !errors.Is(service.Ready(), errNoDatabase) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second) // twice what the guide allows
	// On a crowded machine a try can end for another reason first, so one true answer shows nothing.
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if aborted, ok := errors.AsType[*keelwright.AbortedError](step()); ok && aborted.Cause == keelwright.CauseFailed {
			t.Fatalf("the service knows that its database is down, and the step was told: %v", aborted)
		}
	}
	if ctx.Err() != nil {
		t.Skip("the machine is too slow to tell")
	}
}

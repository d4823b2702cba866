package sqltest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A hindered store can be kept from raising marks, so that its parts stay listed, or from settling a part that it does not hold.
type hindered struct {
	keelwright.WorkStore
	markless, unsettled atomic.Bool
}

var errHindered = errors.New("not now")

func (s *hindered) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if s.markless.Load() {
		return errHindered
	}
	return s.WorkStore.Forget(ctx, floors)
}

func (s *hindered) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if s.unsettled.Load() {
		return keelwright.Record{}, errHindered
	}
	return s.WorkStore.Recover(ctx, part, raise)
}

// ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied restarts a service while the acceptors still list an aborted part.
// If the new process took that for a loss, it could never settle it, as when its group cannot tell the outcome.
func ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t *testing.T, inner keelwright.WorkStore, payload []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cluster, store, voted := keelwrighttest.New(t), &hindered{WorkStore: inner}, make(chan struct{})
	yard, err := embedded.Open(t.TempDir(), func(ctx context.Context, _ *embedded.Tx, _ keelwright.Request) error {
		select {
		case <-voted:
		case <-ctx.Done():
		}
		return keelwright.Decline("full")
	})
	Check(t, err)
	defer yard.Close()
	defer cluster.Serve(yard, "yard")()
	profile, onVote := cluster.ServiceProfile("vessel"), sync.OnceFunc(func() { close(voted) })
	first, err := keelwright.Start(ctx, profile, store, keelwright.WithTrace(keelwright.Trace{Vote: func(keelwright.Part, bool) { onVote() }}))
	Check(t, err)
	defer first.Close()
	cluster.Await("vessel", "yard")

	store.markless.Store(true)
	ops := []keelwright.Op{{Service: "vessel", Payload: payload}, {Service: "yard"}}
	if _, err := cluster.Client().Exec(ctx, ops, keelwright.Key("vessel", "order-1")); !errors.Is(err, keelwright.ErrAborted) {
		t.Fatalf("the yard has declined, and Exec = %v", err)
	}
	Check(t, first.Close())

	store.markless.Store(false)
	store.unsettled.Store(true)
	next, err := keelwright.Start(ctx, profile, store)
	Check(t, err)
	defer next.Close()
	cluster.Await("vessel")
	if _, err := cluster.Client().Exec(ctx, ops[:1], keelwright.Key("vessel", "order-2")); err != nil {
		t.Errorf("the store has lost nothing, and a new key gets %v", err)
	}
	store.unsettled.Store(false)
}

package keelwrighttest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// Two services have a profile each, and one store. That goes back by one commit of the vessel's, and the yard is started first.
func TestAnotherServicesFloorHidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"control, it lacks nothing": false, "it lacks a commit": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			cluster, store := keelwrighttest.New(t), newReplicated(t)
			profile := cluster.ServiceProfile("vessel")
			vessel := mustStart(t, profile, store)
			cluster.Await("vessel")
			store.stall()
			id, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"})
			if vessel.Close(); err != nil {
				t.Fatal(err)
			}
			store.promoted.Store(lost)

			cluster.Serve(store.now(), "yard")
			for !errors.Is(store.now().Confirm(ctx, keelwright.Part{Tx: id, Service: "yard"}), keelwright.ErrForgotten) {
				if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
					t.Fatal("the yard's floor waits for the vessel")
				}
			}
			if _, err := start(t, profile, store.now()); lost != (err != nil) || lost && !needsGeneration(err, "1") {
				t.Errorf("Serve returned %v", err)
			}
		})
	}
}

package keelwrighttest_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// awaitAfterARestart commits a transaction, restarts its service on what restore returns, and asks whether that has applied its part.
func awaitAfterARestart(t *testing.T, restore func(live, backup *embedded.DB, id keelwright.ID) *embedded.DB) error {
	cluster, live, backup := keelwrighttest.New(t), openVessel(t), openVessel(t)
	for _, db := range []*embedded.DB{live, backup} { // so the backup is what the store was at first
		if _, err := db.Identity(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	stop := cluster.Serve(live, "vessel")
	result, err := cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.ReadYourWrites())
	if stop(); err != nil {
		t.Fatal(err)
	}
	cluster.Serve(restore(live, backup, result.ID), "vessel")
	_, err = cluster.Client().Await(patiently(t), result.ID, "vessel")
	return err
}

func TestARestoredStoreDoesNotConfirmAPartThatItHasLost(t *testing.T) {
	t.Parallel()
	if err := awaitAfterARestart(t, func(live, _ *embedded.DB, _ keelwright.ID) *embedded.DB { return live }); err != nil {
		t.Errorf("the store is whole, and Await returned %v", err)
	}
	wantUnapplied := func(t *testing.T, err error) {
		if _, ok := errors.AsType[*keelwright.UnappliedError](err); !ok || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the store has lost the part, and Await returned %v", err)
		}
	}
	wantUnapplied(t, awaitAfterARestart(t, func(_, backup *embedded.DB, _ keelwright.ID) *embedded.DB { return backup }))

	t.Run("once its floor has passed the part", func(t *testing.T) {
		knownbug.Fails(t, "part-6")
		wantUnapplied(t, awaitAfterARestart(t, func(_, backup *embedded.DB, id keelwright.ID) *embedded.DB {
			floor := id.Epoch()
			floor.Number++
			if err := backup.Forget(t.Context(), []keelwright.Epoch{floor}); err != nil {
				t.Fatal(err)
			}
			return backup
		}))
	})
}

package keelwrighttest_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// serveFrom serves one service from a directory, until the function that it returns is called.
func serveFrom(t *testing.T, profile, dir string, generation uint64) (stop func()) {
	db, err := embedded.Open(dir, func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("booked", 1) })
	if err != nil {
		t.Fatal(err)
	}
	service, err := keelwright.Start(context.Background(), profile, db, word.For(profile, db, generation))
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := service.Close(); err != nil {
			t.Error(err)
		}
		if err := db.Close(); err != nil {
			t.Error(err)
		}
	}
}

// After a blackout two acceptors of three are back, with whole disks. One service is restored from a backup.
// That may cost it its own part, but "that outcome never changes" (P2).
func TestRestoringOneServiceDoesNotChangeASavedOutcome(t *testing.T) {
	for name, restore := range map[string]bool{"control, its store is whole": false, "its store is restored": true} {
		t.Run(name, func(t *testing.T) {
			cluster := keelwrighttest.New(t)
			profile, dir := cluster.ServiceProfile("vessel"), t.TempDir()
			live, backup := filepath.Join(dir, "vessel"), filepath.Join(dir, "backup")
			serveFrom(t, profile, live, 0)()
			if err := snapshot(backup, live); err != nil {
				t.Fatal(err)
			}
			defer serveFrom(t, cluster.ServiceProfile("billing"), filepath.Join(dir, "billing"), 0)()
			stopVessel := serveFrom(t, profile, live, 0)
			cluster.Await("vessel", "billing")

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			id, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"}, keelwright.Op{Service: "billing"})
			if stopVessel(); err != nil {
				t.Fatal(err)
			}

			for i := range keelwrighttest.Acceptors {
				cluster.StopAcceptor(i)
			}
			var generation uint64
			if restore {
				live, generation = backup, 1
			}
			defer serveFrom(t, profile, live, generation)()
			cluster.StartAcceptor(0)
			cluster.StartAcceptor(1)

			soon, cancel := context.WithTimeout(ctx, 8*time.Second)
			defer cancel()
			if outcome, _ := cluster.Client().Lookup(soon, id); outcome == keelwright.Aborted { // to wait is allowed
				t.Error("the client was told committed, and with two acceptors back a lookup says aborted")
			}
			cluster.StartAcceptor(2)
			cluster.Await("vessel", "billing")
			if outcome, err := cluster.Client().Lookup(ctx, id); outcome != keelwright.Committed {
				t.Errorf("with all three back, a lookup says %v (%v)", outcome, err)
			}
		})
	}
}

package keelwrighttest_test

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

func TestTurningShardsOnAcceptsNoLoss(t *testing.T) {
	t.Parallel()
	for _, wrong := range []string{"an empty store", "a backup"} {
		t.Run(wrong, func(t *testing.T) {
			t.Parallel()
			cluster, dir, other := keelwrighttest.New(t), t.TempDir(), t.TempDir()
			profile, db := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
			whole := mustStart(t, profile, db)
			if wrong == "a backup" {
				if err := snapshot(other, dir); err != nil {
					t.Fatal(err)
				}
			}
			cluster.Await("vessel")
			sell(t, cluster)

			if _, err := start(t, profile, openVesselIn(t, other), keelwright.WithShards(1)); !errors.Is(err, keelwright.ErrWrongStore) {
				t.Fatalf("it lacks a commit, and its start gave %v", err)
			}
			if wrong == "an empty store" { // which stops nobody
				sell(t, cluster)
			}
			whole.Close()
			mustStart(t, profile, db, keelwright.WithShards(1))
			cluster.Await("vessel")
			if _, err := cluster.Client().Commit(patiently(t), keelwright.Op{Service: "vessel", By: "sold"}); err != nil {
				t.Errorf("the right store became the first shard, and then gave %v", err)
			}
		})
	}
}

package keelwrighttest_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// Sixteen clients each lock the same four rows, one in each step.
func TestSeparateClientsCommitThoughTheyTakeRowsInDifferentOrders(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "open-32")
	db, err := embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		return tx.Put(string(req.Payload), req.Payload)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	cluster := keelwrighttest.New(t)
	cluster.Serve(db, "vessel")
	var calls sync.WaitGroup
	var failed atomic.Int64
	for n, client := range dialMany(cluster, 16) {
		rows := rand.New(rand.NewPCG(1, uint64(n))).Perm(4)
		calls.Go(func() {
			if _, err := client.Run(patiently(t), func(ctx context.Context) error {
				for _, row := range rows {
					if _, err := keelwright.Step(ctx, "vessel", fmt.Append(nil, "row-", row)); err != nil {
						return err
					}
				}
				return nil
			}); errors.Is(err, keelwright.ErrConflict) {
				failed.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	if calls.Wait(); failed.Load() > 0 {
		t.Errorf("%d of 16 calls failed with a conflict", failed.Load())
	}
}

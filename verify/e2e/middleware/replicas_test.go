package middleware_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The load balancer sends a transaction's first call to one replica, and all later calls to another.
func TestALaterCallFindsItsWorkWhicheverReplicaItReaches(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, second int) {
		forEachProtocol(t, func(w *world) {
			yard := w.start("yard", 2, record)
			first, later := w.dial(w.T, "yard", yard.addresses[0]), w.dial(w.T, "yard", yard.addresses[second])
			if err := w.run(func(ctx context.Context) error { return errors.Join(first(ctx, "box"), later(ctx, "last")) }); err != nil {
				w.Fatal(err)
			}
			w.want(yard, "desk:box desk:last")
		})
	}
	t.Run("control, both reach the same", func(t *testing.T) { play(t, 0) })
	t.Run("it reaches another", func(t *testing.T) {
		knownbug.Fails(t, "limit-33")
		play(t, 1)
	})
}

package sqltest

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
)

// AReviewTakesNoRoundTripForEachFloor has as many floors as a few rolling restarts of the acceptors leave. A dead replica's
// locks last until the second review after its death.
func (d *Dialect) AReviewTakesNoRoundTripForEachFloor(t *testing.T) {
	db, ctx := d.Database(t), t.Context()
	store, proxy := db.Proxied()
	var floors []keelwright.Epoch
	for series := range uint64(500) {
		floors = append(floors, keelwright.Epoch{Series: series + 1, Number: Above[0].Number})
	}
	first, second, above, held := Request(1, "a"), Request(2, "b"), Request(3, "c"), Request(4, "d")
	second.Tx[7], above.Tx[11] = 200, byte(Above[0].Number)
	for _, req := range []keelwright.Request{first, second, above} {
		Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
	Check(t, store.Prepare(ctx, held))

	before := proxy.Traffic()
	if Check(t, store.Forget(ctx, floors)); !Holds(t, store, held.Part) {
		t.Error("the held part is not listed")
	}
	if trips := proxy.Traffic().Since(before).RoundTrips; trips >= len(floors) {
		t.Errorf("a review of %d floors took %d round trips", len(floors), trips)
	}
	if left := db.Number(`SELECT COUNT(*) FROM keelwright_fence`); left != 1 {
		t.Errorf("the fence has %d committed rows, and not only the one above its floor", left)
	}
}

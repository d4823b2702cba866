package reserve_test

import "testing"

// A commit waits a moment for the outcomes of other held parts, and must not wait for one that never comes.
func TestACommitIsAppliedThoughAnotherPartStaysHeld(t *testing.T) {
	h := newHarbor(t)
	h.serve(takeAndBook, slots, bookings)
	h.ok(h.send(1, "a"), h.send(2, "b"), h.commit(1))
	if n := h.Number(`SELECT count(*) FROM bookings`); n != 1 {
		t.Errorf("there are %d bookings", n)
	}
}

package restore

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The vessel keeps the key, and is restored and repaired. Billing has lost nothing.
func TestARepeatAfterARepairSucceedsOnlyWithEveryValue(t *testing.T) {
	t.Parallel()
	for name, n := range map[string]int{"control, by Exec": 1, "by Run": 2} {
		t.Run(name, func(t *testing.T) {
			if name == "by Run" {
				knownbug.Fails(t, "record-30005")
			}
			w := newWorld(t, time.Hour)
			vessel := newEmbedded(w)
			stop := w.serve("vessel", vessel)
			restore := vessel.backUp(nil, func(copy func()) {
				stop()
				copy()
				stop = w.serve("vessel", vessel)
			})
			first := must(w.book(n))
			must(w.desk.Await(w.ctx, first.ID, "vessel"))
			stop()
			restore()
			w.acceptLoss(vessel)
			w.lost()
			must(w.repair(first.ID, n))

			// To say that a value is missing would be true too, but an Exec's are all there.
			if again, err := w.book(n); err != nil && name != "by Run" {
				t.Errorf("the repeat ended with %v", err)
			} else if err == nil && string(again.Values["billing"]) != string(first.Values["billing"]) {
				t.Errorf("the order had the values %s, and its repeat succeeds with %s", first.Values, again.Values)
			}
		})
	}
}

package restore

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestNoPauseHoldsBesideARestoredStoreUntilItIsRepaired(t *testing.T) {
	w := newWorld(t, 0)
	vessel := newEmbedded(w)
	stop := w.serve("vessel", vessel)
	restore := vessel.backUp(nil, func(copy func()) {
		stop()
		copy()
		stop = w.serve("vessel", vessel)
	})
	var booked keelwright.Result
	w.eventually("a booking commits", func() bool {
		var err error
		booked, err = w.book(1)
		return err == nil
	})
	w.eventually("the vessel has applied it", func() bool { return vessel.count(1) == 1 })
	stop()
	restore()
	w.acceptLoss(vessel)

	pause := func() (string, bool) {
		return w.keelwright("pause", "vessel", "billing", "--timeout", "3s", "--", "echo", "copied")
	}
	wantRefused := func(when string) {
		w.eventually("the pause names the restore "+when, func() bool {
			out, held := pause()
			if held || strings.Contains(out, "copied") {
				t.Fatalf("%s, a pause let half of a booking be copied", when)
			}
			return strings.Contains(out, "vessel has been restored")
		})
	}
	wantRefused("before the loss is listed")
	w.eventually("the list is complete", func() bool { return w.lost().Complete })
	wantRefused("before the loss is repaired")

	must(w.repair(booked.ID, 1))
	w.eventually("a pause holds", func() bool { _, held := pause(); return held })
}

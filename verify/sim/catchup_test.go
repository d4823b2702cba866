//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// Six idle acceptors restart together, with whole disks.
func TestAGroupCatchesUpWithinFiveSecondsOfABlackout(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, roundTrip time.Duration) {
		playSeedAsDeployed(t, 1, func(p *plan) { p.size, p.link.Delay = 6, roundTrip/2 }, func(w *world) {
			w.killFor(time.Second, w.acceptors...)
			w.runFor(time.Second)
			inTouch := w.now
			for {
				w.runFor(statusInterval)
				away, behind := w.groups[0].survey()
				if away != "" {
					inTouch = w.now
				} else if behind == "" && w.now >= inTouch+steadyTime {
					break
				}
				if w.now > catchUpTime {
					t.Fatal(away, behind)
				}
			}
			if took := w.now - inTouch; took > 5*time.Second {
				t.Errorf("the group caught up %v after its members were in touch", took)
			}
		})
	}
	t.Run("control, at 2 ms", func(t *testing.T) { play(t, 2*ms) })
	t.Run("at 400 ms", func(t *testing.T) {
		knownbug.Fails(t, "record-30004")
		play(t, 400*ms)
	})
}

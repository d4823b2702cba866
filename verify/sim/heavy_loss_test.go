//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

// The oracle takes such links for cut, and the guarantees do not. A tenth of the handlers hang, and the coordinator dies.
func TestP4HoldsOnLinksThatLoseMuch(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, link netfault.Conditions) {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				playSeedAsDeployed(t, seed, unadjusted, func(w *world) {
					w.link.Loss, w.link.LossBurst, w.link.Jitter = link.Loss, link.LossBurst, link.Jitter
					w.enforce()
					w.restartCoordinatorAmongHungHandlers(t, 4*time.Second, time.Hour, settleTime)
				})
			})
		}
	}
	for _, link := range []netfault.Conditions{{Loss: 0.6}, {Loss: 0.3, LossBurst: 10}, {Loss: 0.6, LossBurst: 10}} {
		t.Run(fmt.Sprintf("loss=%v,burst=%v", link.Loss, link.LossBurst), func(t *testing.T) { play(t, link) })
	}
	t.Run("round trips that vary up to the bound", func(t *testing.T) {
		knownbug.MayFail(t, "time-18")
		play(t, netfault.Conditions{Loss: 0.05, Jitter: 290 * ms})
	})
}

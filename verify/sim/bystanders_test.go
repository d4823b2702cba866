//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Eight clients submit 3,000 transactions a second. The service that nearly half of them need takes two seconds for a while.
func TestASlowServiceFailsNoTransactionThatDoesNotNeedIt(t *testing.T) {
	playAsDeployed(t, func(p *plan) { p.storeCount, p.moreServices, p.clientCount, p.link.Loss = 4, 4, 8, 0.05 }, func(w *world) {
		var bystanders []*transaction
		for began := w.now; w.now < began+6*time.Second; w.runFor(time.Second / 3000) {
			c, services, needsIt := pick(w.dice, w.clients...), shuffled(w.dice, w.services[1:])[:2], w.chance(0.45)
			if needsIt {
				services[0] = w.services[0]
			}
			tx := w.mint(pick(w.dice, c.epochs...), services)
			if !needsIt {
				bystanders = append(bystanders, tx)
			} else if w.now > began+time.Second && w.now < began+5*time.Second {
				tx.takes = 2 * time.Second
			}
			c.do(func() { c.submit(tx) })
		}
		w.runFor(3 * time.Second)
		failed := slices.DeleteFunc(bystanders, func(tx *transaction) bool { return tx.saved == protocol.Committed })
		if len(failed) > 0 || w.counters[toldRefused] == 0 {
			t.Errorf("%d bystanders failed, and %d transactions were refused in all; want none, and some", len(failed), w.counters[toldRefused])
		}
	})
}

package protocol

import (
	"math/rand/v2"
	"testing"
)

// A peer may name any of our boots in a series that we have yet to hear of.
func TestALineageHoldsEveryBootInBoundedSpace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, first := range []Boot{1, 1<<64 - 1<<44 + 1} { // the second wraps around
		d, boots := disk{lineage: []Position{{}}, boot: first}, []Boot{0}
		for range 4 * maxLineage {
			d.lineage, boots = append(d.lineage, Position{Boot: d.boot}), append(boots, d.boot)
			d.drawBoot(random)
		}
		m := memberDisk{Standing: Standing{Boot: d.boot, Earlier: d.earlier}}
		for _, p := range d.lineage {
			m.Lineage = append(m.Lineage, p.Boot)
		}
		if len(m.Lineage) > maxLineage+1 {
			t.Errorf("the lineage lists %d boots", len(m.Lineage))
		}
		for i, b := range boots {
			if !m.holds(b) {
				t.Fatalf("boot %d of %d is not held", i, len(boots))
			}
		}
		if m.holds(first-2) || m.holds(d.boot+2) {
			t.Error("it holds a boot that never ran on this disk")
		}
	}
}

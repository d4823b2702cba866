package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A peer may name any of our incarnations in a series that we have yet to hear of.
func TestALineageHoldsEveryIncarnationInBoundedSpace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, first := range []protocol.Incarnation{1, 1<<64 - 1<<44 + 1} { // the second wraps around
		d, incarnations := Disk{lineage: []protocol.Position{{}}, incarnation: first}, []protocol.Incarnation{0}
		for range 4 * maxLineage {
			d.lineage, incarnations = append(d.lineage, protocol.Position{Incarnation: d.incarnation}), append(incarnations, d.incarnation)
			d.drawIncarnation(random)
		}
		m := Member{Hello: protocol.Hello{Incarnation: d.incarnation, Earlier: d.earlier}}
		for _, p := range d.lineage {
			m.Lineage = append(m.Lineage, p.Incarnation)
		}
		if len(m.Lineage) > maxLineage+1 {
			t.Errorf("the lineage lists %d incarnations", len(m.Lineage))
		}
		for i, b := range incarnations {
			if !m.Holds(b) {
				t.Fatalf("incarnation %d of %d is not held", i, len(incarnations))
			}
		}
		if m.Holds(first-2) || m.Holds(d.incarnation+2) {
			t.Error("it holds an incarnation that never ran on this disk")
		}
	}
}

package acceptor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestATableOfCoordinationsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, digests := range []int{7, 60, 250} {
		var table byDigest
		want := map[protocol.Digest]*coordination{}
		for range 20_000 {
			d := protocol.Digest{23: byte(random.IntN(digests))}
			if table.get(d) != want[d] || table.len() != len(want) {
				t.Fatalf("of %d it has %d, and the wrong one for %x", len(want), table.len(), d)
			}
			if random.IntN(2) == 0 {
				want[d] = &coordination{id: protocol.ID{Digest: d}}
				table.put(want[d])
			} else {
				delete(want, d)
				table.remove(d)
			}
		}
		all := slices.Collect(table.all())
		if len(all) != len(want) || slices.ContainsFunc(all, func(c *coordination) bool { return want[c.id.Digest] != c }) {
			t.Errorf("it yields %d of %d", len(all), len(want))
		}
	}
}

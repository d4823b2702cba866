//go:build !race

package sim

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// Any change to the protocol moves which seeds show this.
func TestAnOldDiskGivesNoSeatToADiskThatIsLongGone(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "core-4401")
	for _, seed := range []uint64{13000000019, 13000000064} {
		if r := Run(seed, nil); r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	}
}

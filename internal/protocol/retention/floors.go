package retention

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Floors has at most one epoch of each series, and stands for all the epochs below those. A
// participant raises it to what the acceptors have closed, lowers it to what it still holds, and
// claims the rest as settled.
type Floors []protocol.Epoch

// Raise adds the epochs below a floor.
func (f *Floors) Raise(floor protocol.Epoch) {
	if i := f.index(floor.Series); i >= 0 {
		(*f)[i].Number = max((*f)[i].Number, floor.Number)
	} else {
		*f = append(*f, floor)
	}
}

// Withhold takes out an epoch, and all that follow it in its series.
func (f Floors) Withhold(e protocol.Epoch) {
	if i := f.index(e.Series); i >= 0 {
		f[i].Number = min(f[i].Number, e.Number)
	}
}

// Of returns the floor of a series, or 0.
func (f Floors) Of(s protocol.SeriesID) uint32 {
	if i := f.index(s); i >= 0 {
		return f[i].Number
	}
	return 0
}

func (f Floors) index(s protocol.SeriesID) int {
	return slices.IndexFunc(f, func(e protocol.Epoch) bool { return e.Series == s })
}

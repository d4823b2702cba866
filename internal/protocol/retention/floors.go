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

// RaiseAll is Raise for many floors. A crash loop leaves thousands, which is too many to search once for each.
func (f *Floors) RaiseAll(floors []protocol.Epoch) {
	highest := f.BySeries()
	for _, e := range floors {
		if _, known := highest[e.Series]; !known {
			*f = append(*f, e)
		}
		highest[e.Series] = max(highest[e.Series], e.Number)
	}
	for i, e := range *f {
		(*f)[i].Number = highest[e.Series]
	}
}

// BySeries is Of for every series.
func (f Floors) BySeries() map[protocol.SeriesID]uint32 {
	all := make(map[protocol.SeriesID]uint32, len(f))
	for _, e := range f {
		all[e.Series] = e.Number
	}
	return all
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

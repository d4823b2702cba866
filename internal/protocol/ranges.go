package protocol

import (
	"cmp"
	"slices"
	"sort"
)

// A Range is the epoch numbers from From up to, but not including, To.
type Range struct{ From, To uint32 }

// Ranges is a set of epoch numbers: sorted ranges that neither touch nor overlap. It is never
// changed in place.
type Ranges []Range

// Only returns the set of one number.
func Only(n uint32) Ranges { return Ranges{{n, n + 1}} }

// Has reports whether a number is in the set.
func (r Ranges) Has(n uint32) bool { return r.NextGap(n) != n }

// NextGap returns the lowest number from n on that is not in the set.
func (r Ranges) NextGap(n uint32) uint32 {
	if i := sort.Search(len(r), func(i int) bool { return r[i].To > n }); i < len(r) && r[i].From <= n {
		return r[i].To
	}
	return n
}

// Count is the size of the set.
func (r Ranges) Count() (n int) {
	for _, x := range r {
		n += int(x.To - x.From)
	}
	return n
}

// Plus returns the union of two sets.
func (r Ranges) Plus(other Ranges) Ranges {
	all := slices.Concat(r, other)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	sum := all[:0]
	for _, x := range all {
		if last := len(sum) - 1; last >= 0 && x.From <= sum[last].To {
			sum[last].To = max(sum[last].To, x.To)
		} else {
			sum = append(sum, x)
		}
	}
	return sum
}

// Minus returns the numbers that are not in the other set.
func (r Ranges) Minus(other Ranges) (rest Ranges) {
	for _, x := range r {
		for len(other) > 0 && other[0].To <= x.From {
			other = other[1:]
		}
		for _, hole := range other {
			if hole.From >= x.To {
				break
			}
			if x.From < hole.From {
				rest = append(rest, Range{x.From, hole.From})
			}
			x.From = hole.To
		}
		if x.From < x.To {
			rest = append(rest, x)
		}
	}
	return rest
}

// A Mark says that something was true of every epoch below a number by a certain uptime.
type Mark struct {
	Below uint32
	At    Time
}

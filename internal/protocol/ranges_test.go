package protocol

import (
	"math/bits"
	"slices"
	"testing"
)

const universe = 7

// rangesOf turns a bit set into the one Ranges that means the same.
func rangesOf(set uint) (r Ranges) {
	for n := range uint32(universe) {
		switch last := len(r) - 1; {
		case set>>n&1 == 0:
		case last >= 0 && r[last].To == n:
			r[last].To++
		default:
			r = append(r, Range{n, n + 1})
		}
	}
	return r
}

func TestRangesAgreeWithBitSets(t *testing.T) {
	for x := range uint(1 << universe) {
		a := rangesOf(x)
		if a.Count() != bits.OnesCount(x) {
			t.Errorf("%v counts %d", a, a.Count())
		}
		for n := range uint32(universe + 1) {
			if gap := n + uint32(bits.TrailingZeros(^(x >> n))); a.Has(n) != (gap > n) || a.NextGap(n) != gap {
				t.Errorf("%v at %d: has is %v, and the next gap is %d", a, n, a.Has(n), a.NextGap(n))
			}
		}
		for y := range uint(1 << universe) {
			b := rangesOf(y)
			if got := a.Plus(b); !slices.Equal(got, rangesOf(x|y)) {
				t.Errorf("%v plus %v is %v", a, b, got)
			}
			if got := a.Minus(b); !slices.Equal(got, rangesOf(x&^y)) {
				t.Errorf("%v minus %v is %v", a, b, got)
			}
			if !slices.Equal(a, rangesOf(x)) || !slices.Equal(b, rangesOf(y)) {
				t.Fatalf("%v and %v were changed in place", rangesOf(x), rangesOf(y))
			}
		}
	}
}

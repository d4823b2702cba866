package load

import (
	"math"
	"math/rand/v2"
)

// A zipf draws rank r of n with a probability proportional to (r+1)^-skew.
//
// The standard library's needs a skew above 1. This is rejection-inversion (Hörmann and
// Derflinger, 1996), which takes any and needs no table, so that a change of load or a restart
// does not hold up the arrivals.
type zipf struct {
	n         int
	skew      float64
	low, high float64 // the range of area from which to draw
}

func newZipf(n int, skew float64) zipf {
	z := zipf{n: n, skew: skew}
	z.low, z.high = z.area(1.5)-1, z.area(float64(n)+0.5)
	return z
}

func (z zipf) weight(rank int) float64 { return math.Exp(-z.skew * math.Log(float64(rank+1))) }

// area integrates x^-skew from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.skew)*math.Log(x)) / (1 - z.skew)
}

// abscissa is the inverse of area.
func (z zipf) abscissa(area float64) float64 {
	if z.skew == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.skew), -1)) / (1 - z.skew))
}

// draw picks a point under the curve. The curve is convex, so the strip around each whole number
// has at least that number's weight, and a point in the excess is drawn again.
func (z zipf) draw(rng *rand.Rand) int {
	for {
		area := z.low + rng.Float64()*(z.high-z.low)
		x := z.abscissa(area)
		k := min(max(math.Round(x), 1), float64(z.n))
		// The excess lies at the left of a strip, so the right half needs no test.
		if rank := int(k) - 1; x >= k || area >= z.area(k+0.5)-z.weight(rank) {
			return rank
		}
	}
}

package panel

import (
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
)

// LogAxis makes an axis logarithmic, over whole decades that hold the values. It returns where to
// draw a value: infinity gets a tick of its own, above the rest.
func LogAxis(axis *plot.Axis, values []float64) (place func(float64) float64) {
	finite := slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v <= 0 || math.IsInf(v, 1) })
	if len(finite) == 0 {
		finite = []float64{1}
	}
	low := math.Floor(math.Log10(slices.Min(finite)))
	high := max(math.Ceil(math.Log10(slices.Max(finite))), low+1)
	var ticks plot.ConstantTicks
	for decade := low; decade < high; decade++ {
		for digit := 1.0; digit < 10; digit++ {
			tick := plot.Tick{Value: digit * math.Pow(10, decade)}
			if digit == 1 || high-low <= 2 && (digit == 2 || digit == 5) {
				tick.Label = Short(tick.Value)
			}
			ticks = append(ticks, tick)
		}
	}
	axis.Min, axis.Max = math.Pow(10, low), math.Pow(10, high)
	ticks = append(ticks, plot.Tick{Value: axis.Max, Label: Short(axis.Max)})
	infinity := math.Pow(10, high+(high-low)/7)
	if slices.Contains(values, math.Inf(1)) {
		axis.Max = math.Pow(10, high+(high-low)/5)
		ticks = append(ticks, plot.Tick{Value: infinity, Label: "∞"})
	}
	axis.Scale, axis.Tick.Marker = plot.LogScale{}, ticks
	return func(v float64) float64 { return max(min(v, infinity), math.Pow(10, low)) }
}

// LinearAxis runs from zero to high, in steps of 1, 2 or 5 times a power of ten.
func LinearAxis(axis *plot.Axis, high float64, label func(float64) string) {
	if high <= 0 {
		high = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(high))-1)
	for i := 0; high/step > 7; i++ {
		step *= [...]float64{2, 2.5, 2}[i%3]
	}
	var ticks plot.ConstantTicks
	for i := 0.0; i*step <= high; i++ {
		ticks = append(ticks, plot.Tick{Value: i * step, Label: label(i * step)})
	}
	axis.Min, axis.Max, axis.Tick.Marker = 0, high, ticks
}

// Short labels a tick, in thousands if it is large.
func Short(v float64) string {
	if v >= 1000 {
		return strconv.FormatFloat(v/1000, 'g', 4, 64) + "k"
	}
	return strconv.FormatFloat(v, 'g', 4, 64)
}

// Percent labels a tick that is a share.
func Percent(v float64) string { return Short(100*v) + "%" }

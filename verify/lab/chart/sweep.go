package chart

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"

	"github.com/keelwright/keelwright/verify/lab/panel"
)

const infinityNote = "∞: enough bookings failed to reach the percentile."

var axisLabels = map[string]string{
	"rate": "bookings offered a second", "loss": "packets lost",
	"p50_ms": "median wait, ms", "p99_ms": "p99 wait, ms", "p999_ms": "p99.9 wait, ms", "lock_p99_ms": "p99 lock time, ms",
	"packets": "packets a booking", "acceptor_cpu_us": "acceptor CPU a booking, µs", "total_cpu_us": "CPU a booking, µs",
}

// Sweep draws figures against "rate" or "loss", each in a panel. Every run is a point, and a
// label's line joins its worst runs.
func Sweep(title string, runs []Run, x string, figures []string) ([]byte, error) {
	if len(runs) == 0 || len(figures) == 0 {
		return nil, errors.New("there is nothing to draw")
	}
	pg := page{
		title: title, groups: group(runs), points: true, panels: make([][]*plot.Plot, 1), panelHeight: 280,
		note: "Each point is a run, and lines join the worst.",
	}
	if err := pg.checkComparable(x); err != nil {
		return nil, err
	}
	xs, err := values(runs, x)
	if err != nil {
		return nil, err
	}
	infinite := false
	for _, y := range figures {
		ys, err := values(runs, y)
		if err != nil {
			return nil, err
		}
		infinite = infinite || slices.Contains(ys, math.Inf(1))
		p := panel.New(cmp.Or(axisLabels[y], y))
		p.X.Label.Text = axisLabels[x]
		sweptAxis(&p.X, x, xs)
		place := panel.LogAxis(&p.Y, ys)
		for i, runs := range pg.groups {
			addLine(p, i, runs, x, y, place)
		}
		pg.panels[0] = append(pg.panels[0], p)
	}
	if infinite {
		pg.note += " " + infinityNote
	}
	return pg.svg()
}

func values(runs []Run, key string) (all []float64, err error) {
	for _, r := range runs {
		v, ok := r.Figures[key]
		if !ok {
			return nil, fmt.Errorf("a run of %s has no number for %q", r.Label, key)
		}
		all = append(all, v)
	}
	return all, nil
}

// checkComparable keeps one line from mixing runs that differ in more than what is swept.
func (pg page) checkComparable(x string) error {
	other := map[string]string{"rate": "loss", "loss": "rate"}[x]
	for _, runs := range pg.groups {
		for _, r := range runs {
			if a, b := runs[0].Figures[other], r.Figures[other]; a != b {
				return fmt.Errorf("%s has runs with %s %v and %v: keep one with --where, or label them apart", r.Label, other, a, b)
			}
		}
	}
	return nil
}

func sweptAxis(axis *plot.Axis, x string, xs []float64) {
	low, high := slices.Min(xs), slices.Max(xs)
	switch {
	case x == "loss":
		panel.LinearAxis(axis, 1.03*high, panel.Percent)
		axis.Min = -0.03 * axis.Max
	case low > 0 && high > 20*low:
		panel.LogAxis(axis, xs)
		axis.Min, axis.Max = low/1.25, high*1.25
		axis.Tick.Marker = slices.DeleteFunc(axis.Tick.Marker.(plot.ConstantTicks), func(t plot.Tick) bool {
			return t.Value < axis.Min || t.Value > axis.Max // or their labels would still take room
		})
	default:
		panel.LinearAxis(axis, 1.03*high, panel.Short)
	}
}

// addLine dashes the steps to and from infinity, which have no slope to speak of.
func addLine(p *plot.Plot, group int, runs []Run, x, y string, place func(float64) float64) {
	var points plotter.XYs
	worst := map[float64]float64{}
	for _, r := range runs {
		at, v := r.Figures[x], r.Figures[y]
		points, worst[at] = append(points, plotter.XY{X: at, Y: place(v)}), max(worst[at], v)
	}
	xs := slices.Sorted(maps.Keys(worst))
	for i := 1; i < len(xs); i++ {
		from, to, style := xs[i-1], xs[i], lineStyle(group)
		if math.IsInf(worst[from]+worst[to], 1) {
			style.Width, style.Dashes = 1, []vg.Length{3, 3}
		}
		p.Add(&plotter.Line{XYs: plotter.XYs{{X: from, Y: place(worst[from])}, {X: to, Y: place(worst[to])}}, LineStyle: style})
	}
	p.Add(&plotter.Scatter{XYs: points, GlyphStyle: glyphStyle(group)})
}

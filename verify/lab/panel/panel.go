// Package panel is the look that the lab's charts share: those in a run's report, and those that
// compare runs.
package panel

import (
	"bytes"
	"image/color"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// The colours of all but the data.
var (
	Ink   = color.NRGBA{0x24, 0x29, 0x2f, 0xff}
	Grey  = color.NRGBA{0x6e, 0x77, 0x81, 0xff}
	faint = color.NRGBA{0xe4, 0xe7, 0xeb, 0xff}
	shade = color.NRGBA{0x6e, 0x77, 0x81, 0x22}
)

// Text returns the style of all lettering.
func Text(size vg.Length, c color.Color) text.Style {
	return text.Style{Color: c, Font: font.Font{Typeface: "Liberation", Variant: "Sans", Size: size}, Handler: plot.DefaultTextHandler}
}

// New returns an empty panel.
func New(yLabel string) *plot.Plot {
	p := plot.New()
	p.BackgroundColor, p.Y.Label.Text = nil, yLabel
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Label.TextStyle.Font, axis.Tick.Label.Font = Text(10, Ink).Font, Text(10, Ink).Font
		axis.Color, axis.Tick.Color, axis.Padding, axis.Tick.Length, axis.Label.Padding = Grey, Grey, 0, 5, 4
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, faint
	p.Add(grid)
	return p
}

// A Series has a value for each second. There must be at least one.
type Series struct {
	Name   string // for the panel's own legend, if it is to have one
	Color  color.Color
	Values []float64
}

// Timeline returns a panel in which each series is a line of steps, with the last on top.
func Timeline(yLabel string, logarithmic bool, bands Bands, all []Series) *plot.Plot {
	p := New(yLabel)
	p.Add(bands)
	var ys []float64
	seconds := 0
	for _, s := range all {
		ys, seconds = append(ys, s.Values...), max(seconds, len(s.Values))
	}
	LinearAxis(&p.X, float64(seconds), Short)
	place := func(y float64) float64 { return y }
	if logarithmic {
		place = LogAxis(&p.Y, ys)
	} else {
		LinearAxis(&p.Y, 1.1*slices.Max(ys), Short)
	}
	for _, s := range all {
		steps := &plotter.Line{LineStyle: draw.LineStyle{Color: s.Color, Width: 1.2}}
		for n, y := range s.Values {
			steps.XYs = append(steps.XYs, plotter.XY{X: float64(n), Y: place(y)}, plotter.XY{X: float64(n + 1), Y: place(y)})
		}
		if p.Add(steps); s.Name != "" {
			p.Legend.Add(s.Name, steps)
		}
	}
	return p
}

// A Band shades some seconds of a timeline.
type Band struct {
	Start, End float64
	Label      string
}

// Bands are in order of their start. A label that would overlap the one before is left out.
type Bands []Band

// Plot implements [plot.Plotter].
func (bands Bands) Plot(c draw.Canvas, p *plot.Plot) {
	x, _ := p.Transforms(&c)
	style, free := Text(8, Ink), c.Min.X
	for _, b := range bands {
		left := x(min(max(b.Start, 0), p.X.Max))
		right := max(x(min(b.End, p.X.Max)), left+1)
		c.FillPolygon(shade, []vg.Point{{X: left, Y: c.Min.Y}, {X: right, Y: c.Min.Y}, {X: right, Y: c.Max.Y}, {X: left, Y: c.Max.Y}})
		if b.Label != "" && left >= free {
			c.FillText(style, vg.Point{X: left, Y: c.Max.Y + 2}, b.Label)
			free = left + style.Width(b.Label) + 4
		}
	}
}

// SVG draws rows of panels on a canvas, spaced as the tiles say, and returns all that is on it.
func SVG(canvas *vgsvg.Canvas, rows [][]*plot.Plot, tiles draw.Tiles) ([]byte, error) {
	tiles.Rows, tiles.Cols = len(rows), len(rows[0])
	places := plot.Align(rows, tiles, draw.New(canvas))
	for i, row := range rows {
		for j, p := range row {
			p.Draw(places[i][j])
		}
	}
	var out bytes.Buffer
	_, err := canvas.WriteTo(&out)
	return bytes.ReplaceAll(out.Bytes(), []byte("Liberation Sans"), []byte("Liberation Sans,Arial,sans-serif")), err
}

package report

import (
	"bytes"
	"fmt"
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/keelwright/keelwright/verify/lab/panel"
)

var (
	grey  = color.NRGBA{0x9a, 0xa5, 0xb1, 0xff}
	blue  = color.NRGBA{0x1f, 0x6f, 0xb5, 0xff}
	green = color.NRGBA{0x1a, 0x7f, 0x4b, 0xff}
	red   = color.NRGBA{0xc6, 0x28, 0x28, 0xff}
)

// A Figure is one of the numbers in a [Second].
type Figure func(Second) float64

// Of returns the figure for each of the seconds.
func (f Figure) Of(seconds []Second) (values []float64) {
	for _, s := range seconds {
		values = append(values, f(s))
	}
	return values
}

// A chart is one panel of the timeline.
type chart struct {
	title       string
	logarithmic bool
	series      []series
}

type series struct {
	name  string
	color color.Color
	value Figure
}

var charts = []chart{
	{"bookings a second", false, []series{
		{"offered", grey, func(s Second) float64 { return float64(s.Offered) }},
		{"committed", green, func(s Second) float64 { return float64(s.Committed) }},
		{"failed", red, func(s Second) float64 { return float64(s.Failed) }},
	}},
	{"wait, ms", true, []series{
		{"p50", grey, func(s Second) float64 { return float64(s.P50) }},
		{"bystanders' p99", green, func(s Second) float64 { return float64(s.BystanderP99) }},
		{"p99", blue, func(s Second) float64 { return float64(s.P99) }},
	}},
	{"transactions", false, []series{
		{"in doubt", blue, func(s Second) float64 { return float64(s.InDoubt) }},
	}},
	{"largest acceptor, MB", false, []series{
		{"memory", blue, func(s Second) float64 { return s.AcceptorRSS }},
		{"disk", grey, func(s Second) float64 { return s.AcceptorDisk }},
	}},
}

// timeline returns the charts, one above another, as an svg element.
func (r *Report) timeline() ([]byte, error) {
	const width, rowHeight, legendWidth = 740, 150, 100
	var rows [][]*plot.Plot
	for i, c := range charts {
		var all []panel.Series
		for _, s := range c.series {
			all = append(all, panel.Series{Name: s.name, Color: s.color, Values: s.value.Of(r.Seconds)})
		}
		p := panel.Timeline(c.title, c.logarithmic, r.bands(i == 0), all)
		p.Legend.TextStyle.Font, p.Legend.Top, p.Legend.XOffs = panel.Text(9, panel.Ink).Font, true, legendWidth
		p.Legend.ThumbnailWidth, p.Legend.Padding = 14, 3
		rows = append(rows, []*plot.Plot{p})
	}
	rows[len(rows)-1][0].X.Label.Text = "seconds"
	svg, err := panel.SVG(vgsvg.New(width, vg.Length(rowHeight*len(rows))), rows, draw.Tiles{PadTop: 16, PadY: 14, PadRight: legendWidth})
	if err != nil {
		return nil, err
	}
	return svg[bytes.Index(svg, []byte("<svg")):], nil
}

func (r *Report) bands(labelled bool) panel.Bands {
	bands := make(panel.Bands, len(r.Faults))
	for i, f := range r.Faults {
		if bands[i] = (panel.Band{Start: f.Start, End: f.End}); labelled {
			bands[i].Label = f.label()
		}
	}
	return bands
}

func (f Fault) label() string {
	switch len(f.Targets) {
	case 0:
		return f.Do
	case 1:
		return f.Do + " " + f.Targets[0]
	}
	return fmt.Sprintf("%s ×%d", f.Do, len(f.Targets))
}

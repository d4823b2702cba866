package chart

import (
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/keelwright/keelwright/verify/lab/panel"
)

var (
	// Okabe and Ito's colours, which the colour-blind can tell apart.
	palette = []color.NRGBA{
		{0x00, 0x72, 0xb2, 0xff}, {0xd5, 0x5e, 0x00, 0xff}, {0x00, 0x9e, 0x73, 0xff},
		{0xcc, 0x79, 0xa7, 0xff}, {0xe6, 0x9f, 0x00, 0xff}, {0x56, 0xb4, 0xe9, 0xff},
	}
	shapes = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}, draw.PyramidGlyph{}, diamond{}, draw.RingGlyph{}}
)

type diamond struct{}

// DrawGlyph implements [draw.GlyphDrawer].
func (diamond) DrawGlyph(c *draw.Canvas, style draw.GlyphStyle, at vg.Point) {
	r := 1.25 * style.Radius
	c.FillPolygon(style.Color, []vg.Point{{X: at.X - r, Y: at.Y}, {X: at.X, Y: at.Y - r}, {X: at.X + r, Y: at.Y}, {X: at.X, Y: at.Y + r}})
}

func lineStyle(group int) draw.LineStyle {
	return draw.LineStyle{Color: palette[group%len(palette)], Width: 1.5}
}

func glyphStyle(group int) draw.GlyphStyle {
	return draw.GlyphStyle{Color: palette[group%len(palette)], Radius: 2.6, Shape: shapes[group%len(shapes)]}
}

// A page is panels under a title and a legend. It has a background, so it reads on a dark one too.
type page struct {
	title, note string
	groups      [][]Run
	points      bool // the legend shows each line's point
	panels      [][]*plot.Plot
	panelHeight vg.Length
}

func (pg page) svg() ([]byte, error) {
	const width, margin, row = 660, 12, 18
	height := pg.panelHeight*vg.Length(len(pg.panels)) + 4*row
	canvas := vgsvg.New(width, height)
	c := draw.New(canvas)
	c.FillPolygon(color.White, []vg.Point{{}, {X: width}, {X: width, Y: height}, {Y: height}})
	c.FillText(panel.Text(9, panel.Grey), vg.Point{X: margin, Y: margin / 2}, pg.note)

	at := vg.Point{X: margin, Y: height - margin/2}
	if pg.title != "" {
		at.Y -= row
		c.FillText(panel.Text(13, panel.Ink), at, pg.title)
	}
	at.Y -= row
	for i, runs := range pg.groups {
		style, label := panel.Text(10, panel.Ink), runs[0].Label
		if at.X > margin && at.X+26+style.Width(label) > width-margin {
			at = vg.Point{X: margin, Y: at.Y - row}
		}
		c.StrokeLine2(lineStyle(i), at.X, at.Y+4, at.X+20, at.Y+4)
		if pg.points {
			c.DrawGlyph(glyphStyle(i), vg.Point{X: at.X + 10, Y: at.Y + 4})
		}
		c.FillText(style, vg.Point{X: at.X + 26, Y: at.Y}, label)
		at.X += 44 + style.Width(label)
	}

	return panel.SVG(canvas, pg.panels, draw.Tiles{
		PadX: 20, PadY: 12, PadLeft: margin, PadRight: margin, PadTop: height - at.Y + margin, PadBottom: row + margin/2,
	})
}

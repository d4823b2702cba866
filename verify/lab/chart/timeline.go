package chart

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/plot"

	"github.com/keelwright/keelwright/verify/lab/panel"
	"github.com/keelwright/keelwright/verify/lab/report"
)

var timelinePanels = []struct {
	label       string
	logarithmic bool
	value       report.Figure
}{
	{"commits a second", false, func(s report.Second) float64 { return float64(s.ToldCommitted) }},
	{"p99 wait, ms", true, func(s report.Second) float64 { return float64(s.P99) }},
	{"transactions in doubt", true, func(s report.Second) float64 { return float64(s.InDoubt) }},
}

// Timeline draws each run second by second, with the faults shaded.
func Timeline(title string, runs []Run, faults []report.Fault) ([]byte, error) {
	if len(runs) == 0 {
		return nil, errors.New("there is nothing to draw")
	}
	pg := page{title: title, groups: group(runs), panelHeight: 150, note: "Each line is a run. Waits are by second of arrival."}
	for _, r := range runs {
		if len(r.Seconds) == 0 {
			return nil, fmt.Errorf("a run of %s has no seconds", r.Label)
		}
		if !slices.ContainsFunc(r.Seconds, func(s report.Second) bool { return s.ToldCommitted > 0 }) {
			for n := range r.Seconds { // a result may count commits only by arrival
				r.Seconds[n].ToldCommitted = r.Seconds[n].Committed
			}
		}
	}
	var bands panel.Bands
	for _, f := range faults {
		bands = append(bands, panel.Band{Start: f.Start, End: f.End})
	}
	for _, figure := range timelinePanels {
		var all []panel.Series
		for i, runs := range slices.Backward(pg.groups) { // so that the first is on top
			for _, r := range runs {
				all = append(all, panel.Series{Color: lineStyle(i).Color, Values: figure.value.Of(r.Seconds)})
			}
		}
		if slices.ContainsFunc(all, func(s panel.Series) bool { return slices.Contains(s.Values, math.Inf(1)) }) {
			pg.note += " " + infinityNote
		}
		pg.panels = append(pg.panels, []*plot.Plot{panel.Timeline(figure.label, figure.logarithmic, bands, all)})
	}
	pg.panels[len(pg.panels)-1][0].X.Label.Text = "seconds"
	if len(faults) > 0 {
		pg.note += " Faults are shaded."
	}
	return pg.svg()
}

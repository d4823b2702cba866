package main

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// A score is a trial's row in the last table.
type score struct {
	held  int    // the highest rate
	given result // at the last rate or number of callers that -rate spells out
}

// printTable shows each trial beside its floor: the nearest trial of that system with the same settings.
func printTable(out io.Writer, trials []*trial) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "\nsystem\theld/s\tshare\tgiven/s\tCPU ms\tx floor\n")
	for i, t := range trials {
		held, share, times := "-", "-", "-"
		if t.held > 0 {
			held = fmt.Sprint(t.held)
		}
		if floor := floorOf(trials, i); floor != nil {
			if times = fmt.Sprintf("%.1f", t.given.cost()/floor.given.cost()); floor.held > 0 {
				share = fmt.Sprintf("%.2f", float64(t.held)/float64(floor.held))
			}
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%.0f\t%.2f\t%s\n", t.label, held, share, t.given.rate(), t.given.cost(), times)
	}
	w.Flush()
}

func floorOf(trials []*trial, i int) *trial {
	for distance := range trials {
		for _, j := range []int{i - distance, i + distance} {
			if j >= 0 && j < len(trials) && trials[j].name == trials[i].floor && trials[j].settings == trials[i].settings {
				return trials[j]
			}
		}
	}
	return nil
}

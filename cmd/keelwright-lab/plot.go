package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab/chart"
	"github.com/keelwright/keelwright/verify/lab/report"
)

func plotCommand() *cobra.Command {
	var (
		out, title             string
		figures, where, shades []string
	)
	cmd := &cobra.Command{
		Use:   "plot rate|loss|timeline [LABEL=]RESULTS... --out CHART.svg",
		Short: "Draw several runs in one chart",
		Long: `Draw the wait against rate or loss, or the timelines of several runs.

RESULTS is a run's directory or report.json, a .csv file with a header, or any other file with a
run on each line, as a JSON object or as words: label=2pc rate=30000 loss=0.05 seed=1 p99_ms=∞`,
		Example: `  keelwright-lab plot rate results.txt --where loss=0.05 --out rate.svg
  keelwright-lab plot timeline "this version=out/a" out/2pc --out death.svg`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			runs, err := readRuns(args[1:], where)
			if err != nil {
				return err
			}
			var svg []byte
			switch args[0] {
			case "rate", "loss":
				svg, err = chart.Sweep(title, runs, args[0], figures)
			case "timeline":
				var faults []report.Fault
				if faults, err = faultsToShade(runs, shades); err == nil {
					svg, err = chart.Timeline(title, runs, faults)
				}
			default:
				err = fmt.Errorf("%q is not rate, loss or timeline", args[0])
			}
			if err != nil {
				return err
			}
			return os.WriteFile(out, svg, 0o644)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the SVG `file` to write")
	flags.StringVar(&title, "title", "", "a line above the chart")
	flags.StringSliceVar(&figures, "figures", []string{"p50_ms", "p99_ms"}, "the `keys` to draw against rate or loss, each in a panel")
	flags.StringSliceVar(&where, "where", nil, "keep only the runs with this `key=number`")
	flags.StringSliceVar(&shades, "fault", nil, "shade these seconds of a timeline, as `FROM-TO`, instead of the first report's faults")
	require(cmd, "out")
	return cmd
}

func readRuns(sources, where []string) (runs []chart.Run, err error) {
	for _, source := range sources {
		label, path, labelled := strings.Cut(source, "=")
		if _, err := os.Stat(source); err == nil || !labelled {
			label, path = "", source
		}
		more, err := chart.Read(path, label)
		if err != nil {
			return nil, err
		}
		runs = append(runs, more...)
	}
	for _, condition := range where {
		key, text, _ := strings.Cut(condition, "=")
		want, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return nil, fmt.Errorf("--where %s is not key=number", condition)
		}
		runs = slices.DeleteFunc(runs, func(r chart.Run) bool {
			v, ok := r.Figures[key]
			return !ok || v != want
		})
	}
	return runs, nil
}

func faultsToShade(runs []chart.Run, shades []string) (faults []report.Fault, err error) {
	if len(shades) == 0 && len(runs) > 0 {
		return runs[0].Faults, nil
	}
	for _, shade := range shades {
		var f report.Fault
		if _, err := fmt.Sscanf(shade, "%f-%f", &f.Start, &f.End); err != nil {
			return nil, fmt.Errorf("--fault %s is not FROM-TO, in seconds", shade)
		}
		faults = append(faults, f)
	}
	return faults, nil
}

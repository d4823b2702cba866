package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab"
)

func mergeCommand() *cobra.Command {
	var opts lab.MergeOptions
	cmd := &cobra.Command{
		Use:   "merge RUN RESULT... --out DIR",
		Short: "Check the results of all hosts, given as paths or URLs, and write the reports",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if opts.Skew < 0 {
				return errors.New("--skew cannot be negative")
			}
			r, err := lab.Merge(cmd.Context(), args[0], args[1:], opts)
			if err != nil {
				return err
			}
			return conclude(cmd, r)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&opts.Out, "out", "", "the `directory` for the reports, the history and the logs")
	flags.DurationSliceVar(&opts.Ahead, "ahead", nil, "by how much each machine's clock was ahead, as `durations` in the machines' order")
	flags.DurationVar(&opts.Skew, "skew", 100*time.Millisecond, "the most by which two machines' clocks differed, once --ahead is taken off")
	flags.StringVar(&opts.Faults, "faults", "", "a `file` that declares the cuts and pauses done from outside")
	require(cmd, "out")
	return cmd
}

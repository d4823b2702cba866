package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

func runCommand() *cobra.Command {
	var (
		opts      lab.Options
		overrides []string
		seed      int64
	)
	cmd := &cobra.Command{
		Use:     "run SCENARIO.toml --out DIR",
		Short:   "Run a scenario, and write DIR/report.json and DIR/report.html",
		Example: "  keelwright-lab run scenarios/peak.toml --out out/peak --set load.rate=3000 --set duration=10s",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("seed") {
				overrides = append(overrides, fmt.Sprint("seed=", seed))
			}
			s, err := scenario.ReadFile(args[0], overrides...)
			if err != nil {
				return err
			}
			opts.Progress = cmd.ErrOrStderr()
			// The first signal has the run clean up after itself, and a second ends the program.
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			context.AfterFunc(ctx, stop)
			r, err := lab.Run(ctx, s, opts)
			if err != nil {
				return err
			}
			return conclude(cmd, r)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&opts.Out, "out", "", "the `directory` for the reports, the history and the logs")
	flags.Int64Var(&seed, "seed", 0, "replace the scenario's seed")
	flags.StringArrayVar(&overrides, "set", nil, "replace a `key=value` of the scenario; may be repeated")
	// [lab.Options] says what these two gain, why they are off and when to use them. See journal/lab-runner.md.
	flags.BoolVar(&opts.Keep, "keep", false, "keep the processes' disks")
	flags.BoolVar(&opts.Profile, "profile", false, "write a CPU profile of each process beside its log")
	require(cmd, "out")
	return cmd
}

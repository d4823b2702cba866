package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/sim"
)

func simCommand() *cobra.Command {
	var (
		seeds   string
		seed    uint64
		workers int
		verbose bool
	)
	cmd := &cobra.Command{
		Use:     "sim",
		Short:   "Run the protocol in the deterministic simulator",
		Example: "  keelwright-lab sim --seeds 1..100000\n  keelwright-lab sim --seed 42 -v | less",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("seed") {
				return replaySeed(cmd.OutOrStdout(), seed, verbose)
			}
			var first, last uint64
			if _, err := fmt.Sscanf(seeds, "%d..%d", &first, &last); err != nil || first > last {
				return fmt.Errorf("--seeds takes a range such as 1..1000, not %q", seeds)
			}
			if verbose || workers < 1 {
				return errors.New("-v needs --seed, and --workers must be at least 1")
			}
			return sweepSeeds(cmd, first, last, workers)
		},
	}
	cmd.Flags().StringVar(&seeds, "seeds", "1..1000", "the seeds to run, both ends included")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "one seed to replay")
	cmd.Flags().IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "seeds to run at once")
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "print every fault, message and synced record of --seed")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	return cmd
}

func replaySeed(stdout io.Writer, seed uint64, verbose bool) error {
	out := bufio.NewWriter(stdout)
	defer out.Flush()
	var trace io.Writer
	if verbose {
		trace = out
	}
	r := sim.Run(seed, trace)
	fmt.Fprintf(out, "seed=%d simulated=%v fingerprint=%08x\n", seed, r.Simulated.Round(time.Millisecond), r.Fingerprint)
	if r.Violation != nil {
		fmt.Fprintln(out, r.Violation)
		return errBroken
	}
	return nil
}

// sweepSeeds still sums up if it is interrupted.
func sweepSeeds(cmd *cobra.Command, first, last uint64, workers int) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt)
	defer stop()
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // runs keep little and allocate much
	out, began := cmd.OutOrStdout(), time.Now()
	sum := sim.Sweep(ctx, first, last, workers, func(r sim.Result) { fmt.Fprintf(out, "seed %d: %v\n", r.Seed, r.Violation) })
	for _, name := range slices.Sorted(maps.Keys(sum.Counters)) {
		fmt.Fprintf(out, "%12d %s\n", sum.Counters[name], name)
	}
	if missing := sum.Counters.Missing(); len(missing) > 0 {
		fmt.Fprintln(out, "never happened:", missing)
	}
	fmt.Fprintf(out, "seeds=%d failed=%d simulated=%v took=%v\n", sum.Seeds, len(sum.Failed), sum.Simulated.Round(time.Second), time.Since(began).Round(time.Millisecond))
	if len(sum.Failed) > 0 {
		return errBroken
	}
	return ctx.Err()
}

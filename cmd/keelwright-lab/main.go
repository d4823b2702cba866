// Command keelwright-lab runs a real cluster under load and faults, and checks its promises from
// outside. It exits 0 when every promise held, 1 when one broke, and 2 when it could not tell.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/report"
)

var errBroken = errors.New("a promise was broken")

func main() {
	child.Main()
	os.Exit(execute(os.Args[1:], os.Stdout, os.Stderr))
}

func execute(args []string, stdout, stderr io.Writer) (exitCode int) {
	root := &cobra.Command{
		Use:               "keelwright-lab",
		Short:             "Run a real cluster under load and faults, and check its promises",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(runCommand(), checkCommand(), historyCommand(), drawCommand(), simCommand(), plotCommand())
	root.AddCommand(prepareCommand(), hostCommand(), mergeCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	switch err := root.Execute(); {
	case err == nil:
		return 0
	case errors.Is(err, errBroken):
		return 1
	default:
		fmt.Fprintln(stderr, "keelwright-lab:", err)
		return 2
	}
}

// conclude prints a report's summary and then one line for scripts, and turns its verdict into the
// exit code.
func conclude(cmd *cobra.Command, r *report.Report) error {
	fmt.Fprint(cmd.OutOrStdout(), r.Summary())
	fmt.Fprintf(cmd.OutOrStdout(), "violations=%d offered=%d failed=%d p50_ms=%v p99_ms=%v p999_ms=%v lock_p99_ms=%v settle_ms=%v packets=%.1f acceptor_cpu_us=%.0f total_cpu_us=%.0f context_switches=%.1f disk_stall_ms=%v disk=%s\n",
		r.ViolationsTotal, r.Offered, r.Failed, r.Wait.P50, r.Wait.P99, r.Wait.P999, r.Lock.P99, r.Settle,
		r.PerBooking.Packets, r.PerBooking.AcceptorCPU, r.PerBooking.TotalCPU, r.PerBooking.ContextSwitches, r.Machine.DiskStall, r.Disk)
	if len(r.Violations) > 0 {
		return errBroken
	}
	return nil
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

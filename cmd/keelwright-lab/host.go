package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab"
)

func hostCommand() *cobra.Command {
	var (
		opts  lab.HostOptions
		start int64
	)
	cmd := &cobra.Command{
		Use:   "host RUN --machine N --start TIME --data DIR --records DIR",
		Short: "Run one machine's share of a prepared run, and print the path of its result",
		Long: "Run one machine's share of a prepared run, and print the path of its result.\n\n" +
			"Killing the command kills its processes. Run it again, unchanged, to restart them on the same disks.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			opts.Start, opts.Progress = time.Unix(start, 0), cmd.ErrOrStderr()
			result, err := lab.Host(cmd.Context(), args[0], opts)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), result)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Machine, "machine", 0, "this machine's `number`")
	flags.Int64Var(&start, "start", 0, "when the measured part starts, in Unix `seconds`; the same on every machine")
	flags.StringVar(&opts.Data, "data", "", "the `directory` for the processes' disks")
	flags.StringVar(&opts.Records, "records", "", "the `directory` for the history, the logs and the result")
	flags.StringVar((*string)(&opts.Only), "only", "", "run only the machine's processes of one `role`: acceptor, service or client")
	// [lab.Options] says what these two gain, why they are off and when to use them. See journal/lab-runner.md.
	flags.BoolVar(&opts.Keep, "keep", false, "keep the processes' disks")
	flags.BoolVar(&opts.Profile, "profile", false, "write a CPU profile of each process beside its log")
	require(cmd, "machine", "start", "data", "records")
	return cmd
}

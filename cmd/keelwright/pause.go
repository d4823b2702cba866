package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/pki"
)

func pauseCommand() *cobra.Command {
	var (
		flags adminFlags
		limit time.Duration
	)
	cmd := &cobra.Command{
		Use:   "pause SERVICE... -- COMMAND [ARGUMENT...]",
		Short: "Run a command while some services agree and stand still",
		Long: `Hold back new transactions for the services, wait until their stores hold no part, run the
command, and let go. Copies or snapshots that the command takes have all of each transaction or
none of it, and a migration meets no held part. Callers wait for as long as their contexts allow.

If this process dies, the pause ends by itself within about five seconds. If the command
outlasts --limit, it is killed and the pause ends, though its children may still be running.

The pause holds while clients and services restart, if each service and shard has a replica running
before and after the command. It holds while a minority of four or six acceptors is down, which can
delay its start by three seconds. It fails if an acceptor of three or five is down or restarts, if
a majority restarts, if a group is added or retired, or if a transaction gets through an acceptor
that has not heard of it.

The exit status is 0 only if the pause held throughout and the command succeeded. With --json,
the command's output goes to standard error.`,
		Example: `  keelwright pause vessel yard -- zfs snapshot -r tank/db@nightly
  keelwright pause yard --profile prod/admin.toml -- timeout 10 psql -f migration.sql`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash < 1 || dash == len(args) {
				return errors.New("pause takes the services, then --, then a command (see `keelwright pause --help`)")
			} else if limit < 0 {
				return errors.New("--limit cannot be negative")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			services, words := args[:cmd.ArgsLenAtDash()], args[cmd.ArgsLenAtDash():]
			running, kill := context.WithCancelCause(cmd.Context())
			defer kill(nil)
			command := exec.CommandContext(running, words[0], words[1:]...)
			command.Stdin, command.Stdout, command.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
			if flags.asJSON {
				command.Stdout = command.Stderr
			}
			client, err := flags.client()
			for _, name := range services {
				err = errors.Join(err, pki.CheckServiceName(name))
			}
			if err = errors.Join(err, command.Err); err != nil {
				return err
			}

			var failure error
			result, err := pause.Run(cmd.Context(), client.Profile(), services, flags.timeout, func() {
				if limit > 0 {
					defer time.AfterFunc(limit, func() { kill(fmt.Errorf("it was killed after %v; if it needs longer, raise --limit", limit)) }).Stop()
				}
				if err := command.Run(); err != nil {
					failure = fmt.Errorf("the command failed: %w", cmp.Or(context.Cause(running), err))
				}
			})
			if flags.asJSON {
				err = errors.Join(err, printJSON(cmd.OutOrStdout(), struct {
					pause.Result
					ExitStatus int `json:"exit_status"`
				}{result, command.ProcessState.ExitCode()}))
			} else if result.Held {
				fmt.Fprintf(cmd.ErrOrStderr(), "The pause held, and lasted %s.\n", milliseconds(result.Paused))
			}
			return errors.Join(err, failure)
		},
	}
	flags.register(cmd)
	cmd.Flags().DurationVar(&limit, "limit", 5*time.Minute, "how long the command may run; 0 is for ever")
	timeout := cmd.Flags().Lookup("timeout")
	flags.timeout = 10 * time.Second // twice the time in which locks are released
	timeout.DefValue, timeout.Usage = flags.timeout.String(), "how long to wait for the acceptors and the services, before the command and after it; 0 is for ever"
	return cmd
}

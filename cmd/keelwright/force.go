package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

func forceCommand() *cobra.Command {
	var (
		flags         adminFlags
		commit, abort bool
	)
	cmd := &cobra.Command{
		Use:   "force ID (--commit | --abort)",
		Short: "Release a transaction whose outcome the acceptors have lost, or no longer keep",
		Long: `Have the services commit or abort a transaction that the acceptors can never decide.

That is one whose outcome was lost with a majority of the disks, one of which they have no record
after that majority restarted, while one of its services is away or says that it has applied its part,
or one that a store still holds after its outcome has expired.
It is refused for any other, and unless every acceptor of the group answers.
Keelwright cannot check the outcome that you give, and it cannot be changed afterwards.
So first ask the transaction's client and ALL of its services:

  --commit  if the client was told "committed"; or if it was told nothing, and a service
            has applied its part
  --abort   otherwise

The acceptors save the order, and a service that was away is told when it returns.
Lookups stay unknown, or expired.`,
		Example: `  keelwright force 9f3c61d2a07b45e8-0000002a-5be1c0d47a9e4f6c31d80a6e97c2f45b8d2b7310e6f4a9c5 --abort`,
		Args:    oneArgument("the transaction's id"),
		PreRunE: func(*cobra.Command, []string) error {
			if commit == abort { // by their values, since a script may write --abort=false
				return errors.New("nothing was forced: give exactly one of --commit and --abort")
			}
			return nil
		},
		RunE: flags.withTransaction(func(cmd *cobra.Command, client *admin.Client, id keelwright.ID) error {
			outcome := keelwright.Aborted
			if commit {
				outcome = keelwright.Committed
			}
			if err := client.Force(cmd.Context(), id, outcome); err != nil {
				return err
			}
			if flags.asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]any{"id": id, "forced": outcome.String()})
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The services that are connected were told that %s %s.\n", id, outcome)
			return nil
		}),
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&commit, "commit", false, "every service that holds its part applies it")
	cmd.Flags().BoolVar(&abort, "abort", false, "every service that holds its part discards it")
	return cmd
}

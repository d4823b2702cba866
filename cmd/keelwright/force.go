package main

import (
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
		Short: "Release a transaction whose outcome was lost with a majority of the disks",
		Long: `Have the services commit or abort a transaction that the acceptors can never decide.

It is refused unless every acceptor of the group answers, none knows the outcome, and a majority
have lost their disks since the transaction's series opened. The outcome may have been saved on
those disks, and Keelwright cannot check yours. So first ask its client and ALL of its services:

  --commit  if the client was told "committed", or any service has applied its part
  --abort   otherwise

Only the services that are connected are told, and nothing is saved. One that was away puts the
transaction back in "keelwright pending": force it again, the same way. Lookups stay unknown.`,
		Example: `  keelwright force 9f3c61d2a07b45e8-0000002a-5be1c0d47a9e4f6c8d2b7310e6f4a9c5 --abort`,
		Args:    oneArgument("the transaction's id"),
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
	cmd.MarkFlagsOneRequired("commit", "abort")
	cmd.MarkFlagsMutuallyExclusive("commit", "abort")
	return cmd
}

package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

func abortCommand() *cobra.Command {
	var flags adminFlags
	cmd := &cobra.Command{
		Use:   "abort ID",
		Short: "Push a stalled transaction to abort, unless it has committed",
		Long: `Stop waiting for a transaction's votes, and have the acceptors run a higher ballot for it.

That is what they do by themselves at the vote deadline, and it overrules nothing. If the
transaction has committed, or its last vote arrives in time, the ballot finds that. Without a
majority it cannot finish, and nothing can: the transaction may have committed.

The exit status is 0 only if the transaction is aborted, and the abort is saved.`,
		Example: `  keelwright abort 9f3c61d2a07b45e8-0000002a-5be1c0d47a9e4f6c31d80a6e97c2f45b8d2b7310e6f4a9c5
  keelwright abort "$id" --profile prod/admin.toml --json | jq -r .outcome`,
		Args: oneArgument("the transaction's id"),
		RunE: flags.withTransaction(func(cmd *cobra.Command, client *admin.Client, id keelwright.ID) error {
			outcome, err := client.Abort(cmd.Context(), id)
			if flags.asJSON {
				if err := printJSON(cmd.OutOrStdout(), map[string]any{"id": id, "outcome": outcome.String()}); err != nil {
					return err
				}
			} else if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Transaction %s\n%s\n", id, admin.Verdict{Outcome: outcome.String()}.Summary())
			}
			switch {
			case err != nil:
				return fmt.Errorf("the outcome is unknown, and the transaction may have committed: do not release its locks by hand\n%w", err)
			case outcome == keelwright.Committed:
				return errors.New("not aborted: it committed, and an outcome never changes")
			case outcome == keelwright.Expired:
				return errors.New("it was decided long ago, and only the services' own data can tell how")
			}
			return nil
		}),
	}
	flags.register(cmd)
	return cmd
}

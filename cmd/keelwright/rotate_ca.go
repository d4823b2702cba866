package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/credentials"
	"github.com/keelwright/keelwright/internal/pki"
)

func rotateCACommand() *cobra.Command {
	var (
		flags         trustFlags
		own           caFlags
		finish, force bool
	)
	cmd := &cobra.Command{
		Use:   "rotate-ca",
		Short: "Move the cluster to a new CA while it runs",
		Long: `Move the cluster to a new CA, generated or your own, in three steps:

  1. "keelwright rotate-ca" has every process trust both CAs, and the new one issue.
  2. "keelwright rotate" each profile. Do the acceptors' last: a process that starts with a
     profile from before step 1 cannot recognise an acceptor that has been rotated.
  3. "keelwright rotate-ca --finish" shuts out all that the old CA signed. It refuses while any
     of that is in use, or has been neither rotated nor revoked.

Either command can be run again if it was interrupted.`,
		Example: `  keelwright rotate-ca --authority prod/authority.toml
  keelwright rotate-ca --authority prod/authority.toml --ca-cert chain.pem --ca-key key.pem
  keelwright rotate-ca --authority prod/authority.toml --finish`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			next, err := own.load()
			if err != nil {
				return err
			}
			var (
				issuing   pki.KeyID
				published credentials.Publication
			)
			if finish {
				issuing, published, err = flags.FinishRotation(cmd.Context(), force)
			} else {
				issuing, published, err = flags.BeginRotation(cmd.Context(), next)
			}
			switch {
			case err != nil:
				return err
			case flags.asJSON:
				return printJSON(cmd.OutOrStdout(), map[string]any{"ca": issuing, "finished": finish, "trust": published})
			case finish:
				fmt.Fprintf(cmd.OutOrStdout(), "Only the CA %s is trusted. %s\n", issuing, describePublication(published))
			default:
				fmt.Fprintf(cmd.OutOrStdout(), "The CA %s issues from now on, and both are trusted. %s\n\nNext, `keelwright rotate` each profile, the acceptors' last. Then run this with --finish.\n", issuing, describePublication(published))
			}
			return nil
		},
	}
	own.register(cmd)
	cmd.Flags().BoolVar(&finish, "finish", false, "stop trusting the old CA")
	// --force ends a rotation without waiting for every holder; the time saved was not measured. It is off because those
	// that are left are shut out. Turn it on if the old CA's key has leaked. See journal/credentials.md.
	cmd.Flags().BoolVar(&force, "force", false, "with --finish, even if that shuts out a service, a client or an admin")
	cmd.MarkFlagsMutuallyExclusive("finish", "ca-cert")
	flags.register(cmd)
	return cmd
}

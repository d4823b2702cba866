package main

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/server"
)

func rejoinCommand() *cobra.Command {
	var (
		flags  acceptorFlags
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "rejoin",
		Short: "Make a new data directory for an acceptor that lost its disk",
		Long: `Make a new data directory for an acceptor whose old one is gone. A usable one is refused.

The directory records that earlier votes were lost, so that their absence is never taken for
"never voted". Once started, the acceptor takes part in new transactions and copies past
outcomes from the others. A group of three survives one lost disk at a time, and one of five
survives two. Before you replace more, wait until "keelwright status"
shows every acceptor serving, and no missing lists.`,
		Example: `  keelwright rejoin --profile acceptor-1/acceptor.toml
  keelwright serve --profile acceptor-1/acceptor.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := flags.load()
			if err != nil {
				return err
			}
			if err := server.Rejoin(vfs.Default, p); err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]any{"acceptor": p.Identity.Acceptor, "dir": p.Server.Dir})
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Acceptor %d has a new data directory in %s. Start it:\n\n  keelwright serve --profile %s\n", p.Identity.Acceptor, p.Server.Dir, flags.profile)
			return nil
		},
	}
	flags.register(cmd)
	jsonFlag(cmd, &asJSON)
	return cmd
}

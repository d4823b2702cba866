package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/console"
)

func consoleCommand() *cobra.Command {
	var (
		flags  adminFlags
		listen string
	)
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Watch the cluster in a browser",
		Long: `Serve a page that shows the acceptors, the rate and the wait, the slowest services, the
transactions in doubt, and any one transaction's votes and ballots. It changes nothing.

It listens on loopback until Ctrl-C. The address that it prints holds a token, without which
the page shows nothing.`,
		Example: `  keelwright console
  keelwright console --profile prod/admin.toml --listen 127.0.0.1:7480   # for ssh -L`,
		Args: cobra.NoArgs,
		RunE: flags.withClient(func(cmd *cobra.Command, client *admin.Client) error {
			c, err := console.Listen(listen, client)
			if err != nil {
				return err
			}
			if !flags.asJSON {
				fmt.Fprintf(cmd.OutOrStdout(), "Open %s\nCtrl-C stops the console.\n", c.URL())
			} else if err := printJSON(cmd.OutOrStdout(), map[string]string{"url": c.URL()}); err != nil {
				return err
			}
			return c.Run(cmd.Context())
		}),
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the loopback `HOST:PORT` to serve on; port 0 is any")
	return cmd
}

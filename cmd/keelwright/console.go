package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/ops/console"
)

func consoleCommand() *cobra.Command {
	var (
		flags adminFlags
		cfg   console.Config
	)
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Watch the cluster in a browser",
		Long: `Serve a page that shows the acceptors, the rate and the wait, the slowest services, the recent
and the stuck transactions, and any one transaction's votes and ballots. It changes nothing.

It listens on loopback until Ctrl-C. The address that it prints holds a token, without which
the page shows nothing.

To serve it behind an ingress or another proxy that ends TLS, give the address that browsers
will use with --url, and a token of your own with --token-file. It may then listen anywhere.`,
		Example: `  keelwright console
  keelwright console --profile prod/admin.toml --listen 127.0.0.1:7480   # for ssh -L
  keelwright console --listen :7480 --url https://ops.example.com/keelwright/ --token-file token`,
		Args: cobra.NoArgs,
		RunE: flags.withClient(func(cmd *cobra.Command, client *admin.Client) error {
			c, err := console.Listen(cfg, client)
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
	cmd.Flags().StringVar(&cfg.Listen, "listen", "127.0.0.1:0", "the `HOST:PORT` to serve on, which is loopback unless there is a --url; port 0 is any")
	cmd.Flags().StringVar(&cfg.URL, "url", "", "the https `ADDRESS` at which a proxy serves the console, with any path")
	cmd.Flags().StringVar(&cfg.TokenFile, "token-file", "", "a `FILE` with the token, which may be replaced while it runs; by default one is generated")
	return cmd
}

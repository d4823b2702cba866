package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/credentials"
)

func credentialsCommand() *cobra.Command {
	var flags trustFlags
	cmd := &cobra.Command{
		Use:   "credentials",
		Short: "List the credentials that have been issued, and which are in use",
		Long: `List each credential in the authority's ledger, and any other that an acceptor has a session with.

One is "in use" if an acceptor holds it or has a session with it. One that is "unlisted" was
signed by a trusted CA, but not through this authority file.`,
		Example: `  keelwright credentials --authority prod/authority.toml
  keelwright credentials --authority prod/authority.toml --json | jq '.credentials[] | select(.expires)'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ledger, err := flags.Ledger(cmd.Context())
			if err != nil {
				return err
			}
			if flags.asJSON {
				return printJSON(cmd.OutOrStdout(), ledger)
			}
			printLedger(cmd.OutOrStdout(), ledger)
			return nil
		},
	}
	flags.register(cmd)
	return cmd
}

func printLedger(w io.Writer, l credentials.Ledger) {
	t := newTable(w)
	t.row("HOLDER", "KEY", "CA", "EXPIRES", "STATE", "IN USE")
	for _, e := range l.Entries {
		ca, expires, inUse := "current", "never", ""
		if e.State == credentials.External {
			ca = "external"
		} else if e.CA != l.CA {
			ca = "outgoing"
		}
		if !e.Expires.IsZero() {
			expires = e.Expires.Format(time.RFC3339)
		}
		if e.InUse {
			inUse = "yes"
		}
		t.row(e.Holder, e.Key, ca, expires, e.State, inUse)
	}
	t.Flush()
	printSilent(w, l.Views)
	for _, answer := range l.Views {
		if answer.View != nil && answer.View.Version != l.TrustVersion {
			fmt.Fprintf(w, "Acceptor %d has trust list %d, and the authority has %d.\n", answer.Acceptor, answer.View.Version, l.TrustVersion)
		}
	}
}

package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
)

func initCommand() *cobra.Command {
	var (
		addresses []string
		settings  config.ServerSettings
		own       caFlags
		validFor  time.Duration
		asJSON    bool
	)
	cmd := &cobra.Command{
		Use:   "init FOLDER",
		Short: "Make a new cluster's configuration, credentials and data directories",
		Long: `Make a new cluster in FOLDER, which must be empty or not exist.

Each acceptor gets a folder of its own, with its profile and its formatted data directory.
Move that folder to the acceptor's machine. Use it once: a second copy would be an acceptor
that has forgotten its votes. After a lost disk, use "keelwright rejoin".

2F+1 acceptors keep deciding while any F are down. Each needs its port open for UDP
(commits) and TCP (the admin API).`,
		Example: `  keelwright init prod --acceptors 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 \
      --services vessel,yard,customs,billing
  keelwright init prod --acceptors 10.0.0.1:7400 --ca-cert chain.pem --ca-key key.pem --valid-for 2160h`,
		Args: oneArgument("the folder to make"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(addresses) == 0 {
				return errors.New("give the acceptors' addresses with --acceptors, or use `keelwright dev` for a local cluster")
			}
			folder := provision.Folder(args[0])
			ca, err := own.load()
			if ca == nil && err == nil {
				ca, err = pki.GenerateCA()
			}
			if err != nil {
				return err
			}
			authority, err := config.NewAuthorityWith(ca, addresses)
			if err != nil {
				return err
			}
			authority.ValidFor = validFor
			if err := provision.Populate(folder, authority, settings); err != nil {
				return err
			}
			if risk := config.ZoneRisk(authority.Acceptors); risk != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", risk)
			}
			l := newListing(folder, authority, settings.Services)
			if asJSON {
				return printJSON(cmd.OutOrStdout(), l)
			}
			printFounded(cmd.OutOrStdout(), l, settings.Services)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&addresses, "acceptors", nil, "each acceptor's `HOST:PORT`, or HOST:PORT@ZONE; 4, 6 or an odd number of them")
	flags.StringSliceVar(&settings.Services, "services", nil, "the `NAMES` of the services to issue credentials for")
	flags.DurationVar(&settings.Retention, "retention", config.DefaultRetention, "how long outcomes can be looked up")
	flags.DurationVar(&settings.VoteDeadline, "vote-deadline", config.DefaultVoteDeadline, "how long a service has to vote")

	// See lifetimeFlag for why this is off.
	flags.DurationVar(&validFor, "valid-for", 0, "how long credentials last; by default as long as the CA, which for a generated one is for ever")
	own.register(cmd)
	jsonFlag(cmd, &asJSON)
	return cmd
}

func printFounded(w io.Writer, l listing, services []string) {
	fmt.Fprintf(w, "Made cluster %s. It keeps deciding with %d of its %d acceptors down.\n\n", l.Cluster, (len(l.Acceptors)-1)/2, len(l.Acceptors))
	t := newTable(w)
	for _, a := range l.Acceptors {
		t.row("  "+filepath.Dir(a.Profile)+"/", "move this folder to the machine at "+a.Address)
	}
	for _, name := range services {
		t.row("  "+l.Services[name], "for the "+name+" service's keelwright.Serve")
	}
	t.row("  "+l.Client, "for a first keelwright.Dial; it may address any service, so issue each application its own")
	t.row("  "+l.Admin, "for keelwright status and keelwright tx")
	t.row("  "+l.Authority, "for keelwright issue, rotate and revoke; keep it off those machines")
	t.Flush()
	fmt.Fprintf(w, "\nThen, on each acceptor's machine:\n\n  keelwright serve --profile acceptor-N/acceptor.toml\n")
}

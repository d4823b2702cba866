package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

func initCommand() *cobra.Command {
	var (
		addresses, spares []string
		settings          config.ServerSettings
		own               caFlags
		validFor          time.Duration
		asJSON            bool

		acceptZoneRisk bool
	)
	cmd := &cobra.Command{
		Use:   "init FOLDER",
		Short: "Make a new cluster's configuration, credentials and data directories",
		Long: `Make a new cluster in FOLDER, which must be empty or not exist.

Each acceptor gets a folder of its own, with its profile and its formatted data directory.
Move that folder to the acceptor's machine. Use it once: a second copy would be an acceptor
that has forgotten its votes. After a lost disk, use "keelwright rejoin".

For production, give six acceptors, two in each of three zones. Any four then decide, and no
lock waits for a zone that is lost. Three also keep deciding, but a transaction can keep its
locks for as long as one of them and one of its services are both down. Each acceptor needs
its port open for UDP and TCP. Add a spare, and it takes the seat of one that dies.`,
		Example: `  keelwright init prod --services vessel,yard,customs,billing \
      --acceptors 10.0.1.1:7400@east,10.0.1.2:7400@east \
      --acceptors 10.0.2.1:7400@west,10.0.2.2:7400@west \
      --acceptors 10.0.3.1:7400@north,10.0.3.2:7400@north \
      --spares 10.0.1.3:7400@east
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
			if err := config.RefuseZoneRisk(authority.Acceptors); err != nil && !acceptZoneRisk {
				return err
			}
			authority.ValidFor = validFor
			if err := provision.Populate(folder, authority, settings, spares...); err != nil {
				return err
			}
			if risk := config.ZoneRisk(authority.Acceptors); risk != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", risk)
			} else if !quorum.Even(len(addresses)) || slices.ContainsFunc(authority.Acceptors, func(a config.Acceptor) bool { return a.Zone == "" }) {
				fmt.Fprintln(cmd.ErrOrStderr(), "Note: for production, give six acceptors as HOST:PORT@ZONE, two in each of three zones, so that a lost zone freezes no lock.")
			}
			l := newListing(folder, authority, settings.Services)
			for n, place := range spares {
				l.Spares = append(l.Spares, listedSpare{config.Place(0, place).Address, folder.Spare(pki.SpareName(0, n))})
			}
			if asJSON {
				return printJSON(cmd.OutOrStdout(), l)
			}
			printFounded(cmd.OutOrStdout(), l, settings.Services)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&addresses, "acceptors", nil, "each acceptor's `HOST:PORT`, or HOST:PORT@ZONE; 4, 6 or an odd number of them")
	flags.StringSliceVar(&spares, "spares", nil, "each spare's `HOST:PORT`, or HOST:PORT@ZONE; only with 4 or 6 acceptors")
	flags.DurationVar(&settings.SpareAfter, "spare-after", 0, "how long an acceptor is silent before a spare takes its seat; by default a minute")
	flags.StringSliceVar(&settings.Services, "services", nil, "the `NAMES` of the services to issue credentials for")
	flags.DurationVar(&settings.Retention, "retention", config.DefaultRetention, "how long outcomes can be looked up")
	flags.DurationVar(&settings.VoteDeadline, "vote-deadline", config.DefaultVoteDeadline, "how long a service has to vote")

	// See lifetimeFlag for why this is off.
	flags.DurationVar(&validFor, "valid-for", 0, "how long credentials last; by default as long as the CA, which for a generated one is for ever")
	zoneRiskFlag(cmd, &acceptZoneRisk)
	own.register(cmd)
	jsonFlag(cmd, &asJSON)
	return cmd
}

type listedSpare struct {
	Address string `json:"address"`
	Profile string `json:"profile"`
}

func printFounded(w io.Writer, l listing, services []string) {
	fmt.Fprintf(w, "Made cluster %s. It keeps deciding with %d of its %d acceptors down.\n\n", l.Cluster, (len(l.Acceptors)-1)/2, len(l.Acceptors))
	t := newTable(w)
	for _, a := range l.Acceptors {
		t.row("  "+filepath.Dir(a.Profile)+"/", "move this folder to the machine at "+a.Address)
	}
	for _, s := range l.Spares {
		t.row("  "+filepath.Dir(s.Profile)+"/", "move this folder to the spare at "+s.Address+", and serve it with --spare")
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

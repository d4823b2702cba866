package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
)

func rejoinCommand() *cobra.Command {
	var (
		flags     acceptorFlags
		asJSON    bool
		authority string
	)
	cmd := &cobra.Command{
		Use:   "rejoin",
		Short: "Make a new data directory for an acceptor that lost its disk",
		Long: `Make a new data directory for an acceptor whose old one is gone. A usable one is refused.
The other acceptors tell of any machine that has been replaced since the profile was made. If none
of them answers, give --authority, which has every revocation and every operator's replacement.
If the profile is gone too, see "keelwright issue spare" or "keelwright replace".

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
			ask := func() (protocol.Layout, error) { return currentLayout(cmd.Context(), p, authority) }
			if err := server.RejoinAfter(vfs.Default, p, ask); err != nil {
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
	cmd.Flags().StringVar(&authority, "authority", "", "the cluster's authority `FILE`, which is needed only if no other acceptor answers")
	jsonFlag(cmd, &asJSON)
	return cmd
}

// peersWait allows for a handshake over the longest links.
const peersWait = 2 * time.Second

// currentLayout is the profile's group with its latest machines. It also saves the revocations that the profile lacks.
// An empty disk that knew only an old profile would take a replaced machine for a member, and count the true ones as lost.
func currentLayout(ctx context.Context, p *config.Profile, authorityPath string) (layout protocol.Layout, _ error) {
	ctx, cancel := context.WithTimeout(ctx, peersWait)
	defer cancel()
	keyring := config.NewKeyring(p, time.Now)
	members := config.InGroup(config.Acceptors(nil, admin.AskPeers(ctx, p, keyring)), p.Group())
	if len(members) == 0 && len(p.Acceptors) > 1 && authorityPath == "" {
		return layout, errors.New("no other acceptor could say whether this profile is current, so nothing was changed: " +
			"start one of them, or give the cluster's authority.toml with --authority")
	}
	if authorityPath != "" {
		a, err := config.LoadAuthority(authorityPath)
		if err != nil {
			return layout, err
		}
		if a.Cluster != p.Cluster {
			return layout, fmt.Errorf("%s is the authority of another cluster, so nothing was changed", authorityPath)
		}
		keyring.RestoreRevoked(a.Trust().Revoked)
		members = append(members, config.InGroup(a.Acceptors, p.Group())...)
	}
	layout = p.Layout()
	hosts := layout.Groups[0].Hosts
	for _, a := range members {
		if int(a.Member()) < len(hosts) && a.Generation > hosts[a.Member()].Generation {
			hosts[a.Member()] = a.Host()
		}
	}
	return layout, keyring.SaveRevoked()
}

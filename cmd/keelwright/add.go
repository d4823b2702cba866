package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/reconfig"
)

func addCommand() *cobra.Command {
	var (
		flags  changeFlags
		places []string
		cancel bool
	)
	cmd := &cobra.Command{
		Use:   "add FOLDER",
		Short: "Add a group of acceptors to a running cluster",
		Long: `Add a group of any size. FOLDER is the one that init made. To move from three acceptors to
six, add a group of six and then retire the old one.

It makes a folder for each new machine, waits for you to start them and for the services to
connect, and then lets clients use the group. Nothing else needs restarting or reconfiguring.
If it is interrupted, run it again: to go on, or with --cancel if no new machine has been started.`,
		Example: `  keelwright add prod \
      --acceptors 10.1.1.1:7400@east,10.1.1.2:7400@east \
      --acceptors 10.1.2.1:7400@west,10.1.2.2:7400@west \
      --acceptors 10.1.3.1:7400@north,10.1.3.2:7400@north`,
		Args: oneArgument("the cluster's folder"),
		RunE: flags.withProvisioner(func(ctx context.Context, p *reconfig.Provisioner) error {
			if cancel {
				return p.CancelAdd(ctx, places)
			}
			return p.Add(ctx, places)
		}),
	}
	cmd.Flags().StringSliceVar(&places, "acceptors", nil, "each new acceptor's `HOST:PORT`, or HOST:PORT@ZONE")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "call off the addition of these acceptors")
	require(cmd, "acceptors")
	zoneRiskFlag(cmd, &flags.acceptZoneRisk)
	flags.register(cmd)
	return cmd
}

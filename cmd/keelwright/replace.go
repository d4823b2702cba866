package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/reconfig"
	"github.com/keelwright/keelwright/internal/protocol"
)

func replaceCommand() *cobra.Command {
	var (
		flags changeFlags
		id    uint16
		place string
	)
	cmd := &cobra.Command{
		Use:   "replace FOLDER",
		Short: "Give a dead acceptor's place to a new machine",
		Long: `Replace the machine of an acceptor that does not answer. FOLDER is the one that init made.

It makes a folder for the new machine, tells the cluster the new address, and waits until the
machine has been started and has copied past outcomes from its group. The old machine's key is
revoked, and if it comes back, it is turned away and stops. If this is interrupted, run it again.

The new machine may have the old one's address, as when a disk was lost with the profile on it.
A group of four or six does all this by itself if it has a spare.`,
		Example: `  keelwright replace prod --acceptor 1 --with 10.0.0.9:7400`,
		Args:    oneArgument("the cluster's folder"),
		RunE: flags.withProvisioner(func(ctx context.Context, p *reconfig.Provisioner) error {
			return p.Replace(ctx, protocol.AcceptorID(id), place)
		}),
	}
	cmd.Flags().Uint16Var(&id, "acceptor", 0, "the `ID` of the acceptor, as status shows it")
	cmd.Flags().StringVar(&place, "with", "", "the new machine's `HOST:PORT`, or HOST:PORT@ZONE")
	require(cmd, "acceptor", "with")
	zoneRiskFlag(cmd, &flags.acceptZoneRisk)
	flags.register(cmd)
	return cmd
}

package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/reconfig"
	"github.com/keelwright/keelwright/internal/protocol"
)

func retireCommand() *cobra.Command {
	var (
		flags changeFlags
		group uint16
	)
	cmd := &cobra.Command{
		Use:   "retire FOLDER",
		Short: "Take a group out of service, and say when it is safe to switch off",
		Long: `Retire a group of acceptors. FOLDER is the one that init made.

The group takes no new transactions, finishes those that it has, and copies its outcomes to a
younger group, which answers for it from then on. So to retire the youngest, first add a group.
The keys of the members that have confirmed the retirement are then revoked.

The command exits with status 0 only when the machines are safe to switch off. Interrupting it
does not stop the retirement; run it again to see how far that has got.`,
		Example: `  keelwright retire prod --group 0`,
		Args:    oneArgument("the cluster's folder"),
		RunE: flags.withProvisioner(func(ctx context.Context, p *reconfig.Provisioner) error {
			return p.Retire(ctx, protocol.GroupID(group))
		}),
	}
	cmd.Flags().Uint16Var(&group, "group", 0, "the `NUMBER` of the group, as status shows it")
	require(cmd, "group")
	flags.register(cmd)
	return cmd
}

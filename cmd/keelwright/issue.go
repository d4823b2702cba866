package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
)

func issueCommand() *cobra.Command {
	var (
		authorityPath string
		order         provision.Order
		anyService    bool
		group         uint16
		asJSON        bool
	)
	cmd := &cobra.Command{
		Use:   "issue (service NAME... | client NAME SERVICE... | admin NAME | spare HOST:PORT[@ZONE])",
		Short: "Issue a credential for a further service, client, admin or spare",
		Long: `Issue a profile: one file with the cluster's addresses and a new credential.

A service's profile votes for the services that it names, and for no other. A client's may
address only those that it names. Give each application a client's name of its own.
Two services' credentials must have all of their names in common, or none.

A spare's lets a machine at that address wait for a seat in a group of four or six. It may be the
address of an acceptor that has lost its disk together with its profile.

No acceptor needs restarting: they trust whatever the cluster's authority has signed, and know a
new service once it connects. They then remember it, until its credential is revoked and they restart.`,
		Example: `  keelwright issue service reefer --authority prod/authority.toml
  keelwright issue client quotes vessel billing --authority prod/authority.toml
  keelwright issue admin on-call --authority prod/authority.toml --out on-call.toml
  keelwright issue spare 10.0.1.3:7400@east --authority prod/authority.toml`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) < 2 {
				return errors.New("say what to issue, such as `keelwright issue service reefer` (see `keelwright issue --help`)")
			}
			order.Role, order.Names = args[0], args[1:]
			if cmd.Flags().Changed("group") {
				order.Group = new(protocol.GroupID(group))
			}
			if namesNone := order.Role == "client" && len(order.Names) == 1; namesNone != anyService {
				return errors.New("nothing was issued: after a client's name, list the services that it may address, or else give --any-service")
			}
			p, path, err := provision.Issue(cmd.Context(), authorityPath, order)
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and is never overwritten: choose another file with --out, or see `keelwright rotate`", path)
			} else if err != nil {
				return err
			}
			id := p.Identity
			if asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]any{"profile": path, "role": id.Role.String(), "name": id.Name, "services": id.Services, "key": p.Credential().Key})
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Issued %s, for the %s %s.\n", path, id.Role, id.Name)
			return nil
		},
	}
	authorityFlag(cmd, &authorityPath)
	lifetimeFlag(cmd, &order.ValidFor)
	// --any-service saves a new credential when a client comes to use another service; that was not measured. It is off because
	// a stolen key could then change every service's data. Turn it on for a gateway or a tool. See journal/operator-defaults.md.
	cmd.Flags().BoolVar(&anyService, "any-service", false, "let a client address every service, including those that are added later")
	// --replace changes a service's names with no downtime; there is no gain to measure. It is off because two credentials
	// then overlap until the old one is revoked. Turn it on to add or drop a name. See journal/bugs, core-124.
	cmd.Flags().BoolVar(&order.Replace, "replace", false, "change a service's names: mark the credentials that share any as replaced")
	cmd.Flags().Uint16Var(&group, "group", 0, "the `ID` of a spare's group, if the cluster has several")
	cmd.Flags().StringVarP(&order.Path, "out", "o", "", "the `FILE` to write; by default in services/, clients/, admins/ or a spare's own folder, beside the authority")
	jsonFlag(cmd, &asJSON)
	return cmd
}

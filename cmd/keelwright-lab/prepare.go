package main

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/verify/lab"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// maxMachines keeps a mistyped range from filling memory.
const maxMachines = 10000

func prepareCommand() *cobra.Command {
	var (
		place                               lab.Placement
		out                                 string
		hosts, services, clients, overrides []string
	)
	cmd := &cobra.Command{
		Use:     "prepare SCENARIO.toml --out RUN --acceptors HOST,... --services-on N-M --clients-on N-M",
		Short:   "Deal a scenario out to separate machines, in a folder that each needs a copy of",
		Example: "  keelwright-lab prepare scenarios/peak.toml --out run --acceptors 192.0.2.1,192.0.2.2,192.0.2.3 --services-on 3-10 --clients-on 11,12",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.ReadFile(args[0], overrides...)
			if err != nil {
				return err
			}
			for _, host := range hosts {
				ips, err := net.DefaultResolver.LookupNetIP(cmd.Context(), "ip4", host)
				if err != nil {
					return err
				}
				place.Acceptors = append(place.Acceptors, ips[0].Unmap())
			}
			if place.Services, err = parseMachines(services); err != nil {
				return err
			}
			if place.Clients, err = parseMachines(clients); err != nil {
				return err
			}
			spread, err := lab.Prepare(out, s, place)
			if err != nil {
				return err
			}
			for machine, names := range spread.Names() {
				if len(names) > 6 {
					names = append(names[:4], fmt.Sprintf("and %d more", len(names)-4))
				}
				fmt.Fprintf(cmd.OutOrStdout(), "machine %d: %s\n", machine, strings.Join(names, ", "))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The hosts stop their processes %v after the start.\n", spread.Over())
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` to write")
	flags.StringSliceVar(&hosts, "acceptors", nil, "the `addresses` of machines 0, 1 and so on, to which the acceptors are dealt")
	flags.Uint16Var(&place.Port, "port", 7400, "the UDP and TCP port of a machine's first acceptor")
	flags.StringSliceVar(&services, "services-on", nil, "the `machines` to which service processes are dealt, such as 3-10")
	flags.StringSliceVar(&clients, "clients-on", nil, "the `machines` to which clients are dealt")
	flags.StringArrayVar(&overrides, "set", nil, "replace a `key=value` of the scenario; may be repeated")
	require(cmd, "out", "acceptors", "services-on", "clients-on")
	return cmd
}

func parseMachines(ranges []string) (machines []int, err error) {
	for _, text := range ranges {
		from, to, isRange := strings.Cut(text, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || last < first || last >= maxMachines {
			return nil, fmt.Errorf("%q is neither a machine's number nor a range such as 3-10", text)
		}
		for m := first; m <= last; m++ {
			machines = append(machines, m)
		}
	}
	return machines, nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/internal/shard"
)

func statusCommand() *cobra.Command {
	var flags adminFlags
	cmd := &cobra.Command{
		Use:   "status [SERVICE...]",
		Short: "Show the groups, the acceptors and the services",
		Long: `Ask every acceptor how it is, and which services it can reach. Say what each group could
lose now and still decide, which seats are empty or being filled, and which spares wait.

The counts are of the transactions that each has coordinated since it started. A service
is "slow" when it is asked before the others, so that they hold no locks while it thinks, and
transactions are refused while it has its limit of votes in flight. Its failed tries ended
before they were submitted, as in a step; "keelwright why" has their reasons.

The exit status is 1 if no acceptor can take new transactions, or if a service that is named
is not connected to every acceptor that can, or has a shard or a replica that takes no work.`,
		Example: `  keelwright status
  keelwright status yard billing   # fails unless both can be reached
  keelwright status --profile prod/admin.toml --json | jq .serving`,
		RunE: flags.withClient(func(cmd *cobra.Command, client *admin.Client) error {
			report := newStatusReport(client.Status(cmd.Context()), client)
			if !flags.asJSON {
				report.print(cmd.OutOrStdout())
			} else if err := printJSON(cmd.OutOrStdout(), report); err != nil {
				return err
			}
			if len(admin.Silent(report.Acceptors)) == len(report.Acceptors) {
				return errors.New("no acceptor answered: they are down, or out of reach, or refuse this profile's credential")
			} else if report.Serving == 0 {
				return errors.New("no acceptor is serving: transactions are refused until a majority can talk")
			} else if !slices.ContainsFunc(report.Acceptors, report.takesWork) {
				return errors.New("no acceptor of an active group is serving, so new transactions are refused")
			}
			if err := report.require(cmd.Flags().Args()); err != nil {
				return err
			}
			return report.requireSlots(cmd.Context(), cmd.Flags().Args(), flags.timeout)
		}),
	}
	flags.register(cmd)
	return cmd
}

type statusReport struct {
	Serving   int                          `json:"serving"`
	Acceptors []admin.Answer[admin.Status] `json:"acceptors"`
	Groups    admin.Groups                 `json:"groups"`
	Services  []admin.ServiceSummary       `json:"services"`
	Slack     []config.Slack               `json:"slack"`
	Seats     []admin.SeatNote             `json:"seats,omitempty"`

	CannotConnect []admin.Rejected `json:"cannot_connect,omitempty"`

	client *admin.Client
}

func newStatusReport(answers []admin.Answer[admin.Status], client *admin.Client) statusReport {
	r := statusReport{Acceptors: answers, Groups: admin.GroupsOf(client.Layout()), Services: admin.SummariseServices(answers), Slack: client.Slack(answers), client: client}
	r.CannotConnect, r.Seats = admin.CannotConnect(answers), admin.DescribeSeats(answers)
	for _, a := range answers {
		if a.View != nil && a.View.Serving {
			r.Serving++
		}
	}
	return r
}

// takesWork reports whether an acceptor takes new transactions. One can also serve in a group that is joining or retiring.
func (r statusReport) takesWork(a admin.Answer[admin.Status]) bool {
	g, _ := r.Groups.Layout().Group(a.Group())
	return a.View != nil && a.View.Serving && g.Stage == protocol.Active
}

// require fails unless each of some services can be given work by every acceptor that takes any. Only the operator
// knows which should be running: an acceptor has not heard of one that was issued later and never got through.
func (r statusReport) require(services []string) error {
	for _, name := range services {
		for _, a := range r.Acceptors {
			if r.takesWork(a) && !slices.ContainsFunc(a.View.Services, func(s admin.Service) bool { return s.Name == name && s.Connected }) {
				return fmt.Errorf("the service %q is not connected to acceptor %d: check that it runs, and read its log", name, a.Acceptor)
			} else if r.takesWork(a) {
				if err := requireWell(a, name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// requireSlots fails if a revoked shard of one of some services has had slots, which only its other shards know.
func (r statusReport) requireSlots(ctx context.Context, services []string, patience time.Duration) error {
	var gone, connected []string
	for _, a := range r.Acceptors {
		if r.takesWork(a) {
			gone = append(gone, a.View.GoneStores...)
			for _, s := range a.View.Services {
				if s.Connected && !slices.Contains(connected, s.Name) {
					connected = append(connected, s.Name)
				}
			}
		}
	}
	for _, name := range services {
		isOther := func(store string) bool { return shard.Service(store) != name }
		absent := slices.DeleteFunc(slices.Clone(gone), isOther)
		if len(absent) == 0 {
			continue
		} else if i := slices.IndexFunc(absent, func(store string) bool { return slices.Contains(connected, store) }); i >= 0 {
			return fmt.Errorf("the shard %q is connected to some acceptors, and has never reached others: read its log", absent[i])
		}
		shards, err := pause.Shards(ctx, r.client.Profile(), slices.DeleteFunc(slices.Clone(connected), isOther), patience)
		if err != nil {
			return err
		}
		for _, store := range absent {
			switch _, n := shard.Split(store); {
			case shards == 0:
				return fmt.Errorf("the shard %q has been revoked or is not connected, and its service cannot say whether it has slots: upgrade that", store)
			case n < shards:
				return fmt.Errorf("the shard %q may have slots, and has been revoked or is not connected: issue it again if need be, and start it", store)
			}
		}
	}
	return nil
}

// requireWell fails if the service, or any shard of it, is known to refuse work.
func requireWell(a admin.Answer[admin.Status], name string) error {
	for _, s := range a.View.Services {
		switch {
		case s.Name != name && shard.Service(s.Name) != name, s.Revoked, !s.Connected && slices.Contains(a.View.GoneStores, s.Name):
		case !s.Connected:
			return fmt.Errorf("the shard %[1]q is not connected to acceptor %[2]d: check that it runs, or if it has no slots, run `keelwright revoke service/%[1]s`", s.Name, a.Acceptor)
		case s.StoreError != "":
			return fmt.Errorf("a replica of %q takes no work: %s", s.Name, s.StoreError)
		}
	}
	return nil
}

func (r statusReport) print(w io.Writer) {
	if len(r.Groups) > 1 {
		fmt.Fprintf(w, "%d of %d acceptors are serving.\n\n", r.Serving, len(r.Acceptors))
		r.printGroups(w)
	} else {
		fmt.Fprintf(w, "%d of %d acceptors are serving; deciding takes %d.\n\n", r.Serving, len(r.Acceptors), r.client.Majority(r.Acceptors[0].Group()))
	}
	t := newTable(w)
	t.row("ACCEPTOR", "ADDRESS", "STATE", "DISK", "CLIENTS", "IN FLIGHT", "COMMITTED", "ABORTED", "REFUSED", "PEERS", "VERSION")
	for _, a := range r.Acceptors {
		s := a.View
		if s == nil {
			t.row(a.Acceptor, r.placeOf(a), "no answer", "", "", "", "", "", "", "", "")
			continue
		}
		state, disk := "not serving", s.Disk
		if s.Serving {
			state = "serving"
		}
		if s.MissingLists > 0 {
			disk += fmt.Sprintf(" (%d missing lists)", s.MissingLists)
		}
		if s.LostEpochs > 0 {
			disk += fmt.Sprintf(" (%d epochs lost for good)", s.LostEpochs)
		}
		t.row(a.Acceptor, r.placeOf(a), state, disk, s.Clients, s.InFlight, s.Committed, s.Aborted, s.Refused, describePeers(s.Peers), s.Version)
	}
	t.Flush()
	r.printSlack(w)
	for _, note := range r.Seats {
		fmt.Fprintln(w, note.Text)
	}
	r.printServices(w)
	r.printOverTCP(w)
	for i, x := range r.CannotConnect {
		if i == 0 {
			fmt.Fprintln(w, "\nThese were turned away in the last minute, under the names that they claimed:")
		}
		fmt.Fprintf(w, "%s cannot connect: %s.\n", x.Holder, x.Reason)
	}
	r.printOffenders(w)
	printSilent(w, r.Acceptors)
}

// placeOf is an acceptor's address and zone, as init was given them.
func (r statusReport) placeOf(answer admin.Answer[admin.Status]) string {
	for _, a := range r.client.Acceptors() {
		if a.ID == answer.Acceptor && a.Zone != "" {
			return answer.Address + "@" + a.Zone
		}
	}
	return answer.Address
}

func (r statusReport) printSlack(w io.Writer) {
	for i, s := range r.Slack {
		if i == 0 {
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "Group %d %s.\n", s.Group, describeSlack(s))
	}
}

func describeSlack(s config.Slack) string {
	acceptors := fmt.Sprintf("can lose any %d of its acceptors", s.Spare)
	switch {
	case s.Spare < 0:
		return "has no majority that serves and has made up for any lost disk"
	case s.Spare == 0:
		return "has no acceptor to spare"
	case len(s.Zones) == 0:
		return acceptors
	case len(s.VitalZones) > 0:
		return acceptors + ", but not the zone " + strings.Join(s.VitalZones, " or ")
	case !quorum.Even(s.Size):
		return acceptors + ", or any one zone, though locks may then wait for that zone's services"
	}
	return acceptors + ", or any one zone"
}

func (r statusReport) printGroups(w io.Writer) {
	t := newTable(w)
	t.row("GROUP", "STAGE", "SUCCESSOR", "ACCEPTORS", "SERVING", "MAJORITY", "ZONES")
	for _, g := range r.Groups {
		var ids []uint16
		var zones []string
		successor := ""
		for _, a := range r.Acceptors {
			if a.Group() == g.ID {
				ids = append(ids, a.Acceptor)
			}
		}
		serving := admin.Count(r.Acceptors, g.ID, func(s *admin.Status) bool { return s.Serving })
		for _, host := range g.Hosts {
			if host.Zone != "" && !slices.Contains(zones, host.Zone) {
				zones = append(zones, host.Zone)
			}
		}
		if g.Successor != 0 {
			successor = fmt.Sprint(g.Successor)
		}
		t.row(g.ID, g.Stage, successor, list(ids), serving, r.client.Majority(g.ID), list(zones))
	}
	t.Flush()
	fmt.Fprintln(w)
}

func describePeers(peers []admin.Peer) string {
	var words []string
	for _, p := range peers {
		if p.Reachable {
			words = append(words, fmt.Sprintf("%d (%s)", p.ID, milliseconds(p.RTT)))
		} else {
			words = append(words, fmt.Sprintf("%d (unreachable)", p.ID))
		}
	}
	return list(words)
}

func (r statusReport) printServices(w io.Writer) {
	if len(r.Services) == 0 {
		return
	}
	fmt.Fprintln(w)
	t := newTable(w)
	t.row("SERVICE", "STATE", "VOTES IN", "FAILED TRIES", "IN FLIGHT", "LIMIT", "CONNECTED TO")
	for _, s := range r.Services {
		latency := ""
		if s.Latency > 0 {
			latency = milliseconds(s.Latency)
		}
		t.row(s.Name, s.State, latency, s.FailedTries, s.InFlight, s.Limit, list(s.ConnectedTo))
	}
	t.Flush()
	if slices.ContainsFunc(r.Services, func(s admin.ServiceSummary) bool { return s.Trouble != "" }) {
		fmt.Fprintln(w)
		printTrouble(w, r.Services)
	}
}

func printTrouble(w io.Writer, services []admin.ServiceSummary) {
	for _, s := range services {
		if s.Trouble != "" {
			fmt.Fprintf(w, "%s: %s.\n", s.Name, s.Trouble)
		}
	}
}

func (r statusReport) printOverTCP(w io.Writer) {
	sessions, acceptors := map[string]int{}, map[string][]uint16{}
	for _, a := range r.Acceptors {
		if a.View == nil {
			continue
		}
		for holder, n := range a.View.OverTCP {
			sessions[holder] += n
			acceptors[holder] = append(acceptors[holder], a.Acceptor)
		}
	}
	if len(sessions) == 0 {
		return
	}
	fmt.Fprintln(w, "\nThese are on TCP, because UDP gets no answer:")
	t := newTable(w)
	t.row("HOLDER", "SESSIONS", "WITH ACCEPTORS")
	for _, holder := range slices.Sorted(maps.Keys(sessions)) {
		t.row(holder, sessions[holder], list(acceptors[holder]))
	}
	t.Flush()
}

func (r statusReport) printOffenders(w io.Writer) {
	for _, a := range r.Acceptors {
		if a.View == nil || len(a.View.Offenders) == 0 {
			continue
		}
		fmt.Fprintf(w, "\nThese credentials have lately gone beyond their share of acceptor %d:\n", a.Acceptor)
		t := newTable(w)
		t.row("HOLDER", "KEY", "SESSIONS", "IN FLIGHT", "TURNED AWAY")
		for _, o := range a.View.Offenders {
			t.row(o.Holder, o.Key, o.Sessions, o.InFlight, o.TurnedAway)
		}
		t.Flush()
	}
}

func milliseconds(d time.Duration) string {
	return fmt.Sprintf("%.1f ms", float64(d)/float64(time.Millisecond))
}

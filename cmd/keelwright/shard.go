package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/reshard"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/shard"
)

func shardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shard",
		Short: "Spread a service over more stores",
		Long: `These commands need the profile of a client named ` + shard.Mover + `, the only one that a shard
lets move slots. It can read and replace all of a service's data, so keep it as you keep the admin's.`,
		Example: `  keelwright shard add billing.shard-3 --profile ` + shard.Mover + `.toml`,
	}
	var asJSON bool
	jsonFlag(cmd, &asJSON)
	cmd.PersistentFlags().AddFlagSet(cmd.Flags())
	cmd.AddCommand(shardAddCommand(&asJSON), shardStatusCommand(&asJSON), shardRepairCommand(&asJSON))
	return cmd
}

// withMover has a command work on the service or the shard that its argument names.
func withMover(cmd *cobra.Command, asJSON *bool, run func(m *reshard.Mover, named int) error) *cobra.Command {
	profile := cmd.Flags().String("profile", "", "the client's profile `FILE`")
	require(cmd, "profile")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := pki.CheckServiceName(args[0]); err != nil {
			return err
		}
		client, err := keelwright.Dial(cmd.Context(), *profile)
		if err != nil {
			return err
		}
		service, n := shard.Split(args[0])
		report := func(format string, args ...any) {
			line := fmt.Appendf(nil, format, args...)
			if *asJSON {
				line, _ = json.Marshal(map[string]string{"progress": string(line)}) // which cannot fail
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s\n", line)
		}
		return errors.Join(run(&reshard.Mover{Client: client, Service: service, Report: report}, n), client.Close())
	}
	return cmd
}

func shardAddCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add SERVICE.shard-N",
		Short: "Give a new shard its share of a service's slots, under load",
		Long: `Move slots until this shard, and every other of its service, has an equal share. Start the new
shards first, with empty stores. A few slots are closed at a time, and their work waits meanwhile.

If the command is interrupted it reopens those slots. If it is killed their shard does, in about
twelve seconds. Either way, run it again to go on.`,
		Example: `  keelwright shard add billing.shard-3 --profile ` + shard.Mover + `.toml`,
		Args:    oneArgument("the new shard's name"),
	}
	return withMover(cmd, asJSON, func(m *reshard.Mover, n int) error {
		if n == 0 {
			return fmt.Errorf("a new shard's name is %s to %s", shard.Name("SERVICE", 1), shard.Name("SERVICE", shard.MaxShards-1))
		}
		return m.Spread(cmd.Context(), n+1)
	})
}

func shardRepairCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair SERVICE",
		Short: "Let a shard serve again after its store was restored",
		Long: `A restored shard serves nothing, since it may have given slots away after its backup was made.
This asks every shard, and gives each slot to its latest owner. They must all be running.`,
		Example: `  keelwright shard repair billing --shards 4 --profile ` + shard.Mover + `.toml`,
		Args:    oneArgument("the service's name"),
	}
	shards := cmd.Flags().Int("shards", 0, "the `NUMBER` of shards that the service has, counting the first")
	require(cmd, "shards")
	discard := cmd.Flags().Bool("discard", false, "delete the rows that a shard has of another's slots, even if their owner may lack some of their changes")
	return withMover(cmd, asJSON, func(m *reshard.Mover, _ int) error {
		if *shards < 1 || *shards > shard.MaxShards {
			return fmt.Errorf("a service has 1 to %d shards", shard.MaxShards)
		}
		m.Discard = *discard
		return m.Repair(cmd.Context(), *shards)
	})
}

// A shardStatus counts one shard's slots.
type shardStatus struct {
	Name     string `json:"name"`
	Open     int    `json:"open"`
	Closed   int    `json:"closed"`
	Copies   int    `json:"copies"`
	Restored int    `json:"restored"`
}

func shardStatusCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status SERVICE",
		Short: "Count each shard's slots",
		Long: `Show how many slots each shard has open, has closed for a move, has copies of without owning
them, and keeps back because it was restored. Any client's profile will do.`,
		Example: `  keelwright shard status billing --profile client.toml`,
		Args:    oneArgument("the service's name"),
	}
	return withMover(cmd, asJSON, func(m *reshard.Mover, n int) error {
		survey, errs := m.Survey(cmd.Context(), n+1)
		for len(survey) < shard.MaxShards && (len(survey) == 1 || errs[len(errs)-1] == nil) && m.Exists(cmd.Context(), len(survey)) {
			survey, errs = m.Survey(cmd.Context(), len(survey)+1) // no other shard knows of one that has no slots yet
		}
		all := []shardStatus{}
		for n, t := range survey {
			if t != nil {
				count := func(a, b shard.Phase) int {
					return t.Count(func(e shard.Entry) bool { return !e.Doubt && (e.Phase == a || e.Phase == b) })
				}
				all = append(all, shardStatus{shard.Name(m.Service, n), count(shard.Open, shard.Open), count(shard.Closed, shard.Drained),
					count(shard.Receiving, shard.Leftover), t.Count(func(e shard.Entry) bool { return e.Doubt })})
			}
		}
		if *asJSON {
			return cmp.Or(printJSON(cmd.OutOrStdout(), all), errors.Join(errs...))
		}
		table := newTable(cmd.OutOrStdout())
		table.row("SHARD", "OPEN", "CLOSED", "COPIES", "RESTORED")
		for _, s := range all {
			table.row(s.Name, s.Open, s.Closed, s.Copies, s.Restored)
		}
		return cmp.Or(table.Flush(), errors.Join(errs...))
	})
}

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/lost"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/shard"
)

func keyCommand() *cobra.Command {
	var (
		flags   adminFlags
		service string
		without []string
	)
	cmd := &cobra.Command{
		Use:   "key CLIENT KEY",
		Short: "Say whether a client's idempotency key has committed",
		Long: `Ask the services' stores about an idempotency key, which each keeps for a day unless it is
told otherwise. No handler runs, and the key stays as it was. A result is never shown.

Every service is asked, even a revoked one, unless you name the one that keeps the key. The outcome
is "committed", "not committed", "committed by another client", "under way" or "unknown". The exit
status is 1 for the last two.`,
		Example: `  keelwright key desk order-1 --profile prod/admin.toml
  keelwright key desk order-1 --service vessel --json | jq -r .outcome`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) != 2 || args[0] == "" || args[1] == "" || len(args[1]) > keelwright.MaxKeyBytes {
				return fmt.Errorf("key takes a client's name, and a key of 1 to %d bytes (see `%s --help`)", keelwright.MaxKeyBytes, cmd.CommandPath())
			}
			return nil
		},
		RunE: flags.withOperator(func(cmd *cobra.Command, o *lost.Operator) error {
			o.Without = without
			stores, err := o.Stores(shard.Service(service))
			if err != nil {
				return err
			}
			report := newKeyReport(cmd.Flags().Arg(0), o.FindKey(cmd.Context(), stores, cmd.Flags().Arg(1)))
			if !flags.asJSON {
				report.print(cmd.OutOrStdout())
			} else if err := printJSON(cmd.OutOrStdout(), report); err != nil {
				return err
			}
			if report.Outcome == keyUnderWay || report.Outcome == keyUnknown {
				return errors.New("the key may have committed, or may still: ask again, with --service if you know which keeps it")
			}
			return nil
		}),
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&service, "service", "", "ask only the service of this `NAME`")
	registerWithout(cmd, &without)
	return cmd
}

const keyUnderWay, keyUnknown = "under way", "unknown"

type keyReport struct {
	Outcome  string           `json:"outcome"`
	Services []lost.KeyReport `json:"services"` // those at which it is not free
}

func newKeyReport(client string, all []lost.KeyReport) keyReport {
	r := keyReport{Outcome: "not committed", Services: slices.DeleteFunc(all, func(k lost.KeyReport) bool { return k.State == lost.Free })}
	some := func(state lost.KeyState, own bool) bool {
		return slices.ContainsFunc(r.Services, func(k lost.KeyReport) bool { return k.State == state && (k.Client == "" || k.Client == client) == own })
	}
	switch {
	case some(lost.Committed, true):
		r.Outcome = "committed"
	case some(lost.Reserved, true):
		r.Outcome = keyUnderWay
	case some(lost.Unknown, true):
		r.Outcome = keyUnknown
	case some(lost.Committed, false):
		r.Outcome = "committed by another client"
	}
	return r
}

func (r keyReport) print(w io.Writer) {
	fmt.Fprintf(w, "Outcome: %s.\n", r.Outcome)
	if len(r.Services) == 0 {
		fmt.Fprintln(w, "No try with the key has committed within the time for which keys are kept. A new try still can.")
	}
	for _, k := range r.Services {
		switch {
		case k.State == lost.Unknown:
			fmt.Fprintf(w, "%s cannot say: %s.\n", k.Service, k.Error)
		case k.State == lost.Reserved:
			fmt.Fprintf(w, "At %s a try has the key now: see `keelwright pending`.\n", k.Service)
		case k.Lost:
			fmt.Fprintf(w, "It committed in %v, and %s lost it in a restore: see `keelwright lost %[2]s`.\n", k.ID, k.Service)
		case k.Services == nil:
			fmt.Fprintf(w, "%s has the key, from the client %q, but no longer its transaction.\n", k.Service, printable.String(k.Client))
		default:
			fmt.Fprintf(w, "%s has the key, from the client %q. It committed in %v, at %s.\n", k.Service, printable.String(k.Client), k.ID, printable.String(list(k.Services)))
		}
	}
}

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/admin"
)

func pendingCommand() *cobra.Command {
	var (
		flags adminFlags
		age   time.Duration
	)
	cmd := &cobra.Command{
		Use:   "pending",
		Short: "List what holds locks, and whom it is waiting for",
		Long: `List the undecided transactions that the acceptors are coordinating, oldest first. Then list the
parts that are decided and not yet applied, each with whether its store has failed, and the services that are
down, whose parts cannot be listed.

It changes nothing. A transaction whose coordinator is down appears once a participant or its
client has asked another acceptor about it, which they do only while a majority can talk.`,
		Example: `  keelwright pending
  keelwright pending --older-than 2s --json | jq -r '.transactions[].id'`,
		Args: cobra.NoArgs,
		RunE: flags.withClient(func(cmd *cobra.Command, client *admin.Client) error {
			statuses := make(chan []admin.Answer[admin.Status], 1) // side by side, so that a silent acceptor is waited for once
			go func() { statuses <- client.Status(cmd.Context()) }()
			answers := client.Pending(cmd.Context(), age)
			report := pendingReport{Silent: admin.Silent(answers)}
			report.Transactions, report.More = admin.MergePending(answers)
			report.Unapplied, report.MoreUnapplied = admin.MergeUnapplied(answers)
			report.Down = slices.DeleteFunc(admin.SummariseServices(<-statuses), func(s admin.ServiceSummary) bool { return s.State != "down" })
			if len(report.Silent) == len(answers) {
				printSilent(cmd.ErrOrStderr(), answers)
				return errors.New("no acceptor answered, so any transaction may be undecided: check that they run, and that the profile lists one of them")
			}
			if flags.asJSON {
				return printJSON(cmd.OutOrStdout(), report)
			}
			report.print(cmd.OutOrStdout(), age)
			return nil
		}),
	}
	flags.register(cmd)
	cmd.Flags().DurationVar(&age, "older-than", 100*time.Millisecond, "leave out younger transactions, which are merely in flight")
	return cmd
}

type pendingReport struct {
	Transactions []admin.Progress              `json:"transactions"`
	More         bool                          `json:"more"` // younger ones were left out
	Silent       []admin.Answer[admin.Pending] `json:"silent"`

	Unapplied     []admin.Unapplied      `json:"unapplied"`
	MoreUnapplied bool                   `json:"more_unapplied"`
	Down          []admin.ServiceSummary `json:"down"`
}

func (r pendingReport) print(w io.Writer, age time.Duration) {
	if len(r.Transactions) == 0 {
		fmt.Fprintf(w, "No acceptor that answered has had a transaction undecided for %v.\n", age)
	} else {
		t := newTable(w)
		t.row("TRANSACTION", "AGE", "COORDINATOR", "HOLDING LOCKS", "WAITING FOR")
		for _, p := range r.Transactions {
			t.row(p.ID, p.Age.Round(time.Millisecond), p.Coordinator, list(p.Prepared), p.WaitingFor())
		}
		t.Flush()
	}
	if r.More {
		fmt.Fprintf(w, "\nThere are more: each acceptor lists its oldest %d.\n", admin.MaxPending)
	}
	if len(r.Unapplied) > 0 {
		fmt.Fprintln(w, "\nThese parts are decided, and keep their locks until they are applied:")
		t := newTable(w)
		t.row("TRANSACTION", "AGE", "SERVICE", "OUTCOME", "WHY IT IS NOT APPLIED")
		for _, u := range r.Unapplied {
			t.row(u.ID, u.Age.Round(time.Millisecond), u.Service, u.Outcome, u.Obstacle())
		}
		t.Flush()
	}
	if r.MoreUnapplied {
		fmt.Fprintln(w, "There are more: these are the oldest.")
	}
	if len(r.Down) > 0 {
		fmt.Fprintln(w, "\nThese services are down, and may hold parts that are not listed:")
		printTrouble(w, r.Down)
	}
	printSilent(w, r.Silent)
}

package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

func txCommand() *cobra.Command {
	var (
		flags    adminFlags
		readOnly bool
	)
	cmd := &cobra.Command{
		Use:   "tx ID",
		Short: "Show what became of a transaction, or whom it is waiting for",
		Long: `Ask every acceptor what it knows of one transaction.

An acceptor that only stored the votes does not know the outcome until the epoch closes. So
if votes were accepted and nobody is coordinating, the outcome is looked up through the
protocol, as a client would. That decides a transaction that was left undecided.`,
		Example: `  keelwright tx 9f3c61d2a07b45e8-0000002a-5be1c0d47a9e4f6c31d80a6e97c2f45b8d2b7310e6f4a9c5
  keelwright tx "$id" --profile prod/admin.toml --json | jq -r .outcome`,
		Args: oneArgument("the transaction's id"),
		RunE: flags.withTransaction(func(cmd *cobra.Command, client *admin.Client, id keelwright.ID) error {
			recent := make(chan admin.Recent, 1) // side by side, so that a silent acceptor is waited for once
			go func() { recent <- admin.MergeRecent(client.Recent(cmd.Context(), admin.Filter{ID: id})) }()
			report := txReport{ID: id, Acceptors: client.Transaction(cmd.Context(), id)}
			report.Try = (<-recent).Find(id)
			if len(admin.Silent(report.Acceptors)) == len(report.Acceptors) {
				printSilent(cmd.ErrOrStderr(), report.Acceptors)
				return errors.New("no acceptor answered, so the transaction may have committed: ask again later")
			}
			report.Verdict = admin.Conclude(report.Acceptors)
			if report.Orphaned && !readOnly {
				if outcome, err := client.Lookup(cmd.Context(), id); err != nil {
					fmt.Fprintln(cmd.ErrOrStderr(), "The lookup failed:", err)
				} else {
					report.Verdict = admin.Verdict{Outcome: outcome.String()}
				}
			}
			report.Verdict = report.Explain(report.Try)
			if flags.asJSON {
				return printJSON(cmd.OutOrStdout(), report)
			}
			report.print(cmd.OutOrStdout())
			return nil
		}),
	}
	flags.register(cmd)
	// --read-only lets an operator look without deciding anything. It is off because an outcome may then stay unknown.
	// Turn it on to study a stuck transaction. Nothing was measured, and no journal entry is about it.
	cmd.Flags().BoolVar(&readOnly, "read-only", false, "never look the outcome up, so never decide anything")
	return cmd
}

type txReport struct {
	ID keelwright.ID `json:"id"`
	admin.Verdict
	Acceptors []admin.Answer[admin.Transaction] `json:"acceptors"`
	Try       *admin.Decided                    `json:"try,omitempty"` // if it is recent
}

func (r txReport) print(w io.Writer) {
	fmt.Fprintf(w, "Transaction %s\n%s\n\n", r.ID, r.Summary())
	t := newTable(w)
	t.row("ACCEPTOR", "ROLE", "OUTCOME", "EPOCH", "PROMISED", "ACCEPTED", "VOTES")
	for _, a := range r.Acceptors {
		tx := a.View
		if tx == nil {
			t.row(a.Acceptor, "no answer", "", "", "", "", "")
			continue
		}
		role := "acceptor"
		if tx.Coordinating {
			role = "coordinator"
		}
		var votes []string
		for _, v := range tx.Votes {
			votes = append(votes, strings.TrimSpace(v.Service+" "+v.Vote))
		}
		t.row(a.Acceptor, role, tx.Outcome, tx.Epoch, tx.Promised, tx.Accepted, list(votes))
	}
	t.Flush()
	if r.Try != nil {
		fmt.Fprintln(w)
		printLaps(w, *r.Try)
	}
	printSilent(w, r.Acceptors)
}

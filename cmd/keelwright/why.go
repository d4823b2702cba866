package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

func whyCommand() *cobra.Command {
	var (
		flags                 adminFlags
		service, key, outcome string
		slower                time.Duration
		most                  uint
	)
	cmd := &cobra.Command{
		Use:   "why [ID]",
		Short: "Show where recent transactions spent their time, and why they failed",
		Long: `Show the newest tries that match: each one's time from the start of its client's call, divided
among its services, and the reason if it failed. A try that failed before it was submitted has
no id, so find it by its key or its service.

It changes nothing. A client reports a try within a second, and the acceptors keep the latest in
memory. So a transaction that is not listed may still have committed: "keelwright tx" can tell.

Until it restarts, an acceptor keeps about 130,000 commits, 30,000 failures, and 30,000 more commits
that took 100 ms. A client under overload may leave tries out, and if one is killed before it
reports, the time is shown only from the submission. A reason is the first 256 bytes of a Decline.`,
		Example: `  keelwright why --key order-41007
  keelwright why --service billing --outcome aborted
  keelwright why --slower-than 500ms --json | jq '.newest[].calls'`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.withClient(func(cmd *cobra.Command, client *admin.Client) error {
			f, err := admin.ParseFilter(url.Values{"service": {service}, "key": {key}, "outcome": {outcome}, "slower": {slower.String()}, "id": cmd.Flags().Args()})
			if err != nil {
				return err
			}
			found, answers := client.Why(cmd.Context(), f, int(min(most, admin.MaxRecent)))
			if len(admin.Silent(answers)) == len(answers) {
				printSilent(cmd.ErrOrStderr(), answers)
				return errors.New("no acceptor answered: check that they run, and that the profile lists one of them")
			}
			w := cmd.OutOrStdout()
			if flags.asJSON {
				return printJSON(w, whyReport{found, admin.Silent(answers)})
			}
			for _, try := range found.Newest {
				printTry(w, try)
				fmt.Fprintln(w)
			}
			if len(found.Newest) == 0 {
				fmt.Fprint(w, "No recent try matches, which does not show that none committed. ")
			}
			fmt.Fprintf(w, "The acceptors remember at least the last %v.\n", found.Reach.Truncate(time.Second))
			printSilent(w, answers)
			return nil
		}),
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&key, "key", "", "only the tries with this idempotency `KEY`")
	cmd.Flags().StringVar(&service, "service", "", "only those that used the service with this `NAME`")
	cmd.Flags().StringVar(&outcome, "outcome", "", "only those with this `OUTCOME`: committed, or aborted for all the others")
	cmd.Flags().DurationVar(&slower, "slower-than", 0, "only those that took at least so long")
	cmd.Flags().UintVarP(&most, "limit", "n", 5, "how many to show, up to 100")
	return cmd
}

type whyReport struct {
	admin.Recent
	Silent []admin.Answer[admin.Recent] `json:"silent"`
}

func printTry(w io.Writer, d admin.Decided) {
	if d.ID == (keelwright.ID{}) {
		fmt.Fprintln(w, "A try that was not submitted")
	} else {
		fmt.Fprintln(w, "Transaction", d.ID)
	}
	fmt.Fprintf(w, "%s %v ago, as try %d", d.Outcome, d.Age.Round(time.Second), d.Retries+1)
	if d.Client != "" {
		fmt.Fprint(w, " of the client ", d.Client)
	}
	if d.Key != "" {
		fmt.Fprint(w, ", with the key ", d.Key)
	}
	fmt.Fprintln(w)
	if d.Cause != "" {
		fmt.Fprintln(w, strings.Join(slices.DeleteFunc([]string{d.Service, d.Cause, d.Reason}, func(s string) bool { return s == "" }), ": "))
	}
	printLaps(w, d)
}

func printLaps(w io.Writer, d admin.Decided) {
	whole := "in all"
	if d.Client == "" {
		whole = "from its submission"
	}
	fmt.Fprintf(w, "%12s  %s\n", milliseconds(d.Took), whole)
	for _, lap := range d.Laps() {
		if lap.Within {
			lap.Name = "  " + lap.Name
		}
		fmt.Fprintf(w, "%12s    %s\n", milliseconds(lap.Took), lap.Name)
	}
}

package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/agent/conform"
	"github.com/keelwright/keelwright/internal/agent/conform/library"
)

func conformCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "conform ADDRESS [-- COMMAND...]",
		Short: "Test that an HTTP service keeps the participant's contract",
		Long: `Run the conformance suite, the one that the stores in Go pass, against an HTTP service. It
needs no cluster. The service runs with the test handler that docs/guides/agent-http.md links to, and with
scratch data, since the suite leaves parts held.

Given a command, it starts the service itself, and kills it with SIGKILL wherever a case calls
for a crash. Without one, crashes are not tested.`,
		Example: `  keelwright conform http://127.0.0.1:8080/keelwright
  keelwright conform unix:test.sock -- python3 conformance.py test.sock test.db`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 || len(args) > 1 && cmd.ArgsLenAtDash() != 1 {
				return errors.New("conform takes the service's address, and perhaps -- and its command (see `keelwright conform --help`)")
			}
			w, crashes := cmd.OutOrStdout(), len(args) > 1
			cases := caseReport{w: w, quiet: asJSON}
			err := conform.Run(cmd.Context(), args[0], args[1:], cases.add)
			switch {
			case err != nil:
				return err
			case asJSON:
				err = printJSON(w, map[string]any{"passed": cases.failed == 0, "crashes_tested": crashes, "cases": cases.results})
			case cases.failed == 0 && crashes:
				fmt.Fprintf(w, "\nAll %d cases passed. SIGKILL does not lose unsynced writes, so check for yourself that the service syncs.\n", len(cases.results))
			case cases.failed == 0:
				fmt.Fprintf(w, "\nAll %d cases passed, but with no crashes. To test those, add -- and the service's command.\n", len(cases.results))
			}
			if cases.failed > 0 {
				return fmt.Errorf("%d of %d cases failed", cases.failed, len(cases.results))
			}
			return err
		},
	}
	jsonFlag(cmd, &asJSON)
	cmd.AddCommand(conformLibraryCommand())
	return cmd
}

func conformLibraryCommand() *cobra.Command {
	var (
		asJSON bool
		only   string
	)
	cmd := &cobra.Command{
		Use:   "library -- COMMAND...",
		Short: "Test a library for the agent, as a client, as a participant and in joined calls",
		Long: `Start a cluster, a private PostgreSQL server and agents, and run a library's test application
against them and against a client and a service in Go. sdk/protocol.md describes that application.
The suite adds two arguments to its command, the agent's socket and a port. It kills the
application and the agent, in single transactions and under load.

PostgreSQL's server programs must be installed.`,
		Example: `  keelwright conform library -- python3 conformance.py
  keelwright conform library --only '^joining' -- node dist/conformance.js`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 0 || cmd.ArgsLenAtDash() != 0 {
				return errors.New("give -- and the test application's command (see `keelwright conform library --help`)")
			}
			cfg := library.Config{Command: args, Logger: slog.New(slog.DiscardHandler)}
			if cfg.Only, err = regexp.Compile(only); err != nil {
				return fmt.Errorf("--only: %w", err)
			}
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			cases := caseReport{w: cmd.OutOrStdout(), quiet: asJSON}
			logs, err := library.Run(cmd.Context(), cfg, cases.add)
			switch {
			case err != nil:
			case asJSON:
				err = printJSON(cases.w, map[string]any{"passed": cases.failed == 0, "cases": cases.results})
			case cases.failed == 0:
				fmt.Fprintf(cases.w, "\nAll %d cases passed.\n", len(cases.results))
			}
			if err == nil && cases.failed > 0 {
				err = fmt.Errorf("%d of %d cases failed", cases.failed, len(cases.results))
			}
			if err != nil && logs != "" {
				return fmt.Errorf("%w; the logs are in %s", err, logs)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&only, "only", "", "run only the cases whose names match this `REGEXP`")
	jsonFlag(cmd, &asJSON)
	return cmd
}

// A caseReport collects a suite's results, and prints each as it comes.
type caseReport struct {
	w       io.Writer
	quiet   bool
	results []conform.Result
	failed  int
}

func (c *caseReport) add(r conform.Result) {
	c.results = append(c.results, r)
	mark := "ok  "
	if len(r.Failures) > 0 {
		mark = "FAIL"
		c.failed++
	}
	if !c.quiet {
		fmt.Fprintln(c.w, mark, r.Case)
		for _, failure := range r.Failures {
			fmt.Fprintln(c.w, "       "+failure)
		}
	}
}

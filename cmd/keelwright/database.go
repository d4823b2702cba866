package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

func databaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "database",
		Short: "Prepare a service's PostgreSQL or MySQL database",
		Example: `  keelwright database check postgres://billing@db/harborline
  keelwright database schema mysql`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	var asJSON bool
	jsonFlag(cmd, &asJSON)
	cmd.PersistentFlags().AddFlagSet(cmd.Flags())
	cmd.AddCommand(databaseCheckCommand(&asJSON), databaseSchemaCommand(&asJSON))
	return cmd
}

// databaseCheckLimit allows for the catalog of a very large server.
const databaseCheckLimit = 2 * time.Minute

func databaseCheckCommand(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "check DSN",
		Short: "List every setting and grant that a service's database lacks",
		Long: `Make the checks that a service makes as it opens its store, and change nothing. Give the
connection string that the service will use, with its own user. A URL or key=value pairs are
taken for PostgreSQL, and user@tcp(host)/database for MySQL or MariaDB.

With - in its place, the string is read from standard input, which keeps its password out of
the list of processes. The exit status is 1 if anything must change.`,
		Example: `  keelwright database check postgres://billing@db/harborline
  keelwright database check 'billing@tcp(db)/harborline'`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			source := args[0]
			if source == "-" {
				given, err := io.ReadAll(io.LimitReader(os.Stdin, 1<<16))
				if source = strings.TrimSpace(string(given)); err != nil {
					return err
				}
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), databaseCheckLimit)
			defer cancel()
			found := checkDatabase(ctx, source)
			switch out := cmd.OutOrStdout(); {
			case *asJSON && found != nil:
				return errors.Join(printJSON(out, map[string]any{"ready": false, "problems": found.Error()}), errNotReady)
			case *asJSON:
				return printJSON(out, map[string]any{"ready": true})
			case found == nil:
				fmt.Fprintln(out, "The database is ready for a service.")
			}
			return found
		},
	}
}

var (
	errNotReady = errors.New("the database is not ready for a service")

	forPostgres = regexp.MustCompile(`^(postgres(ql)?://|\s*\w+\s*=)`)
	otherURL    = regexp.MustCompile(`^[\w:+]+://`)
)

// checkDatabase does not repeat the string in an error, since it may have a password.
func checkDatabase(ctx context.Context, source string) error {
	switch {
	case forPostgres.MatchString(source):
		return postgres.Check(ctx, source)
	case otherURL.MatchString(source), !strings.Contains(source, "/"):
		return errors.New("give a connection string such as postgres://user@host/database, or for MySQL user@tcp(host)/database")
	}
	return mysql.Check(ctx, source)
}

func databaseSchemaCommand(asJSON *bool) *cobra.Command {
	schemas := map[string]string{"postgres": postgres.Schema, "mysql": mysql.Schema}
	return &cobra.Command{
		Use:   "schema postgres|mysql",
		Short: "Print the statements that make a store's tables",
		Long: `Print the statements that make a store's tables, for a migration or an administrator to run.
That is needed only if the service's user may not create tables. They can be run again, and
those for MySQL are also for MariaDB.`,
		Example:   `  keelwright database schema postgres | psql --single-transaction harborline`,
		ValidArgs: []string{"postgres", "mysql"},
		Args:      cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			schema, ok := schemas[args[0]]
			if !ok {
				return fmt.Errorf("there is no schema for %q: give postgres or mysql", args[0])
			}
			if schema = strings.TrimSpace(schema) + ";"; *asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]string{"sql": schema})
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), schema)
			return err
		},
	}
}

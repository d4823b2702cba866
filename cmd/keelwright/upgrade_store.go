package main

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/go-sql-driver/mysql"
	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright/internal/connstring"
	"github.com/keelwright/keelwright/internal/ops/upgrade"
	"github.com/keelwright/keelwright/store/embedded"
)

func upgradeStoreCommand() *cobra.Command {
	var (
		dir, postgres, mariadb string
		asJSON                 bool
	)
	cmd := &cobra.Command{
		Use:   "upgrade-store",
		Short: "Bring a service's store from a build with short ids up to date, offline",
		Long: `Upgrade a store that was written by df0bf7a or an earlier build, with its rows, ledger,
idempotency keys and results. A store of 28b0bb78 or later needs nothing, and is left as it is.

First stop the clients, let the old cluster finish every part, and stop all of the service's
replicas. A store that holds a part is refused, and is not changed. If this is interrupted,
run it again. There is no way back but a backup. See docs/guides/upgrading.md.

Keys and results last for the rest of the retention, in which the downtime does not count. An old
id gains the prefix ffffffffffffffff, and ParseID takes either form. Await still returns its results
if one is not empty. A service that keeps its own records needs no command, only today's endpoints
and room for ids of 74 characters, where it had 58.`,
		Example: `  keelwright upgrade-store --embedded /var/lib/vessel
  keelwright upgrade-store --postgres postgres://owner@db/yard
  keelwright upgrade-store --mariadb 'owner@tcp(db)/billing'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var upgraded bool
			switch flags := cmd.Flags(); {
			case flags.Changed("postgres"):
				upgraded, err = upgradeTables(cmd.Context(), "pgx", postgres, upgrade.Postgres)
				err = connstring.PostgresError(err)
			case flags.Changed("mariadb"):
				if _, err = connstring.ParseMySQL(mariadb, mysql.ParseDSN); err == nil {
					upgraded, err = upgradeTables(cmd.Context(), "mysql", mariadb, upgrade.MariaDB)
				}
			default:
				upgraded, err = embedded.Upgrade(dir)
			}
			switch out := cmd.OutOrStdout(); {
			case err != nil:
			case asJSON:
				err = printJSON(out, map[string]bool{"upgraded": upgraded})
			case upgraded:
				fmt.Fprintln(out, "The store is upgraded. Start its service on this build, under the same name, in the new cluster.")
			default:
				fmt.Fprintln(out, "The store is not of an earlier build, so nothing was changed.")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "embedded", "", "an embedded store's `FOLDER`")
	cmd.Flags().StringVar(&postgres, "postgres", "", "the connection `STRING` of a PostgreSQL or reservation store, as the owner of its tables")
	cmd.Flags().StringVar(&mariadb, "mariadb", "", "the `DSN` of a MariaDB store, as a user who may alter its tables")
	cmd.MarkFlagsOneRequired("embedded", "postgres", "mariadb")
	cmd.MarkFlagsMutuallyExclusive("embedded", "postgres", "mariadb")
	jsonFlag(cmd, &asJSON)
	return cmd
}

func upgradeTables(ctx context.Context, driver, source string, f func(context.Context, *sql.DB) (bool, error)) (bool, error) {
	db, err := sql.Open(driver, source)
	if err != nil {
		return false, err
	}
	defer db.Close()
	return f(ctx, db)
}

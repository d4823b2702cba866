package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/standbys"
)

// Check makes the checks of [Open], and changes nothing. It returns nil if a store would open, and could write.
// Otherwise the error lists all that must change, with the statements to run.
func Check(ctx context.Context, connString string, opts ...Option) error {
	_, err := Open(ctx, connString, NoHandler, append(slices.Clip(opts), func(s *settings) { s.onlyChecks = true })...)
	if errors.Is(err, errChecked) {
		return nil
	}
	return err
}

// errChecked ends the [Open] of [Check], just before that would make its first change.
var errChecked = errors.New("nothing was found wrong")

// checkAll reports the server's settings, the role's grants and the list of standbys at once.
func checkAll(ctx context.Context, conn *pgx.Conn) error {
	err := errors.Join(checkServer(ctx, conn), checkTables(ctx, conn))
	if err == nil { // the store checks its own list
		return nil
	}
	listed := standbys.New(conn.Config())
	defer listed.Close()
	return errors.Join(err, listed.CheckListed(ctx, conn.PgConn()))
}

// checkWritable objects only in a [Check]. A store that opens on a read-only database may still have held parts to finish.
func (s *Store) checkWritable(ctx context.Context, conn *pgx.Conn) error {
	if !s.onlyChecks {
		return nil
	}
	var readOnly bool
	err := conn.QueryRow(ctx, `SELECT reset_val::bool FROM pg_settings WHERE name = '`+readOnlyDefault+`'`).Scan(&readOnly)
	if readOnly {
		return errors.New("the store's connections are read-only, so it cannot vote: " +
			"turn " + readOnlyDefault + " off in the connection string, or for the role or the database")
	}
	return err
}

// missingGrants gives one for each privilege that the role lacks on the store's tables. It leaves out those that the store never uses.
// If $2 is true, it asks instead for what blank tables need.
const missingGrants = `SELECT format('GRANT %s ON %I.%I TO %I;', string_agg(privilege, ', '), current_schema(), relname, current_user)
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace AND nspname = current_schema(),
		unnest(CASE WHEN $2 THEN '{INSERT}' WHEN relname = 'keelwright_format' THEN '{SELECT}' WHEN relname = 'keelwright_clock' THEN '{SELECT,UPDATE}'
			WHEN relname = 'keelwright_floor' THEN '{SELECT,INSERT,UPDATE}' ELSE '{SELECT,INSERT,UPDATE,DELETE}' END::text[]) AS privilege
	WHERE relname = ANY ($1::text[]) AND NOT has_table_privilege(pg_class.oid, privilege) GROUP BY relname ORDER BY relname`

// checkTables fails unless the role can use the store's tables, or make them.
func checkTables(ctx context.Context, conn *pgx.Conn) error {
	var schema, role, path string
	var made, mayCreate bool
	err := conn.QueryRow(ctx, `SELECT coalesce(quote_ident(current_schema()), ''), quote_ident(current_user), current_setting('search_path'),
		EXISTS (SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'keelwright_format'),
		coalesce(has_schema_privilege(current_schema(), 'CREATE'), false)`).Scan(&schema, &role, &path, &made, &mayCreate)
	switch {
	case err != nil:
		return err
	case schema == "":
		return fmt.Errorf("the search_path %s has no schema that the role may use: create one, and run GRANT USAGE, CREATE ON SCHEMA ... TO %s", path, role)
	case !made && !mayCreate:
		return fmt.Errorf("the role may not make the store's tables: run GRANT CREATE ON SCHEMA %s TO %s, "+
			"or run postgres.Schema as its owner, which `keelwright database schema postgres` prints", schema, role)
	case !made:
		return nil
	}
	if err := checkGrants(ctx, conn, false); err != nil {
		return err
	}
	if isBlank, err := checkFormat(ctx, conn); !isBlank {
		return err
	}
	return checkGrants(ctx, conn, true)
}

func checkGrants(ctx context.Context, conn *pgx.Conn, isBlank bool) error {
	rows, _ := conn.Query(ctx, missingGrants, sqlstore.TablesOf(Schema), isBlank)
	grants, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if len(grants) > 0 {
		return fmt.Errorf("the role may not use all of the store's tables:\n\t%s", strings.Join(grants, "\n\t"))
	}
	return err
}

// A rowReader is a connection or a pool.
type rowReader interface {
	QueryRow(context.Context, string, ...any) pgx.Row
}

// checkFormat refuses tables that the store cannot use, and reports whether they are blank; see [sqlstore.IsBlank].
func checkFormat(ctx context.Context, on rowReader) (isBlank bool, _ error) {
	return sqlstore.CheckTables(func(query string) sqlstore.Row { return on.QueryRow(ctx, query) }, Schema, newestFormat)
}

// fillBlank adds the rows that [Schema] would have, if the tables have none. Replicas that do so together only repeat a row.
func (s *Store) fillBlank(ctx context.Context) error {
	isBlank, err := checkFormat(ctx, s.outcomes)
	if !isBlank {
		return err
	}
	_, err = s.outcomes.Exec(ctx, fmt.Sprintf(`WITH clock AS (INSERT INTO keelwright_clock SELECT 0 WHERE NOT EXISTS (SELECT FROM keelwright_clock))
		INSERT INTO keelwright_format VALUES (%d)`, newestFormat))
	if err != nil {
		return fmt.Errorf("giving the store's empty tables their first rows (grant INSERT on keelwright_clock and keelwright_format): %w", err)
	}
	return nil
}

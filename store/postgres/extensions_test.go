package postgres_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

func TestCodeInCIsRefusedOnlyWhereItIsReachedAndNotTrusted(t *testing.T) {
	for _, version := range []string{"the usual", "14", "18"} {
		t.Run(version, func(t *testing.T) {
			if programs := os.Getenv("KEELWRIGHT_TEST_POSTGRES_" + version); programs != "" {
				t.Setenv(localdb.PostgresPrograms, programs)
			} else if version != "the usual" {
				t.Skipf("run scripts/test, or set KEELWRIGHT_TEST_POSTGRES_%s to a directory with initdb and postgres", version)
			}
			outside, cluster := dialect.Private(t), keelwrighttest.New(t)
			// With another name, citext stands for any extension that has a type, casts, operators, aggregates and an index.
			outside.Do(`CREATE EXTENSION citext; UPDATE pg_extension SET extname = 'stranger' WHERE extname = 'citext'`,
				`CREATE EXTENSION refint; CREATE EXTENSION dblink; CREATE EXTENSION tablefunc`,
				`CREATE EXTENSION pgcrypto; CREATE EXTENSION hstore; CREATE EXTENSION btree_gist; CREATE EXTENSION pg_stat_statements`,
				`CREATE TYPE span AS RANGE (subtype = float8); CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)`,
				`CREATE TABLE users (email citext); CREATE TABLE lists (emails citext[]); CREATE VIEW emails AS SELECT email::text FROM users`,
				`CREATE TABLE notes (k text); CREATE TABLE later (k text); INSERT INTO counts VALUES ('k', 1)`,
				`CREATE TRIGGER checked AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION check_primary_key('k', 'counts', 'k')`,
				`CREATE FUNCTION setting(text) RETURNS text LANGUAGE internal AS 'show_config_by_name'`,
				`CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = setting)`,
				// The server has the name, but nothing of its own fits such a call.
				`CREATE FUNCTION area(citext, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'; ALTER EXTENSION stranger ADD FUNCTION area(citext, text, bool)`)
			db := serve(t, cluster, outside.DSN)
			want := func(isRefused bool, statements ...string) {
				t.Helper()
				for _, statement := range statements {
					_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
						_, err := db.ExecContext(ctx, statement)
						return err
					})
					if isRefused && !strings.Contains(fmt.Sprint(err), sqlwork.Trusted) || !isRefused && err != nil {
						t.Errorf("%s gave %v", statement, err)
					}
				}
			}
			want(false, `SELECT max(k), replace('a', 'a', 'b'), total(1), span(1, 2) FROM counts WHERE k = 'k' OR k LIKE 'a%'`,
				`SELECT digest('a', 'sha256'), 'a=>1'::hstore -> 'a'`, `INSERT INTO later VALUES ('a')`,
				`SELECT * FROM crosstab('SELECT k, k, k FROM counts', 'SELECT ''k''') AS (a text, b text)`)
			outside.Do(`ALTER TABLE later ADD email citext`)
			byExtension := []string{`SELECT 'a'::citext = 'A'`, `SELECT citext_eq('a', 'A')`, `SELECT max(email) FROM users`, `INSERT INTO users VALUES ('a')`,
				`SELECT * FROM lists`, `SELECT * FROM emails`, `SELECT * FROM later`, `SELECT area('app.tenant', 'east', true)`}
			byFunction := []string{`SELECT setting('timezone')`, `SELECT ### 'timezone'`, `INSERT INTO notes VALUES ('k')`}
			want(true, append(byExtension, byFunction...)...)
			want(true, `SELECT dblink_get_connections()`, `SELECT * FROM crosstab('SELECT k, k, k FROM counts', (SELECT k FROM notes)) AS (a text, b text)`)

			outside.Do(`COMMENT ON EXTENSION stranger IS 'keelwright:trusted'`)
			want(false, byExtension...)
			want(true, byFunction...)
			outside.Do(`COMMENT ON FUNCTION setting IS 'keelwright:trusted'; COMMENT ON FUNCTION check_primary_key IS 'keelwright:trusted'`)
			want(false, byFunction...)
		})
	}
}

// The function sets app.tenant for the session under a name that no text shows, and the store would undo that before the next statement.
func TestCodeThatIsNewerThanTheWorkIsJudgedToo(t *testing.T) {
	const inC = `CREATE OR REPLACE FUNCTION configure(text, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'`
	lose := func(t *testing.T, create string, beforeVote ...string) {
		outside, cluster := dialect.Private(t), keelwrighttest.New(t)
		db := serve(t, cluster, outside.DSN)
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if _, err := db.ExecContext(ctx, `SELECT 1`); err != nil {
				return err
			}
			outside.Do(create)
			_, err := db.ExecContext(ctx, `SELECT configure('app' || '.tenant', 'east', false)`)
			if err == nil {
				_, err = db.ExecContext(ctx, `INSERT INTO counts VALUES (concat(current_setting('app' || '.tenant', true)), 1)`)
			}
			outside.Do(beforeVote...)
			return err
		}, keelwright.ReadYourWrites())
		if err == nil && outside.Number(`SELECT count(*) FROM counts WHERE k = 'east'`) != 1 {
			t.Error("the row was committed without its tenant")
		}
	}
	t.Run("in C", func(t *testing.T) { lose(t, inC) })
	t.Run("in SQL", func(t *testing.T) {
		lose(t, `CREATE OR REPLACE FUNCTION configure(text, text, bool) RETURNS text LANGUAGE sql AS 'SELECT set_config($1, $2, $3)'`)
	})
	t.Run("and is gone by the vote", func(t *testing.T) {
		knownbug.Fails(t, "sql-172")
		lose(t, inC, `DROP FUNCTION configure`)
	})
}

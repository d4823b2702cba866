package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func exec(ctx context.Context, via execer, statement string, args ...any) error {
	_, err := via.ExecContext(ctx, statement, args...)
	return err
}

func inTransaction(ctx context.Context, db *sql.DB, statement string, args ...any) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return errors.Join(exec(ctx, tx, statement, args...), tx.Commit())
}

// joinStatements runs them in one Keelwright transaction, each by itself.
func joinStatements(t *testing.T, client *keelwright.Client, via execer, statements ...string) error {
	_, err := client.Run(t.Context(), func(ctx context.Context) (err error) {
		for i := 0; i < len(statements) && err == nil; i++ {
			err = exec(ctx, via, statements[i])
		}
		return err
	}, keelwright.ReadYourWrites())
	return err
}

// wantSettingObeyedOrRefused takes a statement that sets app.nowhere to 7 for the session. No text shows what reads that.
func wantSettingObeyedOrRefused(t *testing.T, outside *sqltest.Database, client *keelwright.Client, via execer, statement string) {
	t.Helper()
	outside.Do(`DELETE FROM counts`)
	err := joinStatements(t, client, via, statement, `INSERT INTO counts VALUES ('k', concat('0', current_setting('app' || '.nowhere', true))::int)`)
	if err == nil {
		outside.WantTotal(7)
	} else if !strings.Contains(err.Error(), "spell") {
		t.Errorf("after %s, Run = %v", statement, err)
	}
}

// To put a setting back would undo one that was for the session. sqlc begins each statement with a comment.
func TestAJoinedCallDoesNotLoseASessionSettingInSilence(t *testing.T) {
	dialect := dialect.Apart(t)
	for name, statement := range map[string]string{
		"control":           "SET search_path = %s",
		"comment":           "-- name: UseTenant :exec\nSET search_path = %s",
		"second":            "SELECT 1; SET search_path = %s",
		"other boolean":     "SELECT set_config('search_path', '%s', 'f')",
		"nested comment":    "/* a /* b */ ' */ SET search_path = %s",
		"block":             "DO $$ BEGIN SET search_path = %s; END $$",
		"view":              "UPDATE pg_settings SET setting = '%s' WHERE name = 'search_path'",
		"routine":           "SELECT enter('%s')",
		"trigger":           "INSERT INTO visits VALUES ('%s')",
		"built":             "DO $$ BEGIN EXECUTE concat('SET search_path = ', '%s'); END $$",
		"built in steps":    "DO $$ DECLARE q text := 'SET' || ' search_path = '; BEGIN q := q || '%s'; EXECUTE q; END $$",
		"called in a block": "DO $$ BEGIN PERFORM enter('%s'); END $$",
		"only":              "DELETE FROM ONLY visits WHERE tenant = '%s'",
		"through a view":    "INSERT INTO latest VALUES ('%s')",
		"in a view":         "SELECT * FROM entered WHERE name = '%s'",
		"foreign key":       "DELETE FROM tenants WHERE name = '%s'",
		"given":             "SELECT run('SET search_path = %s')",
		"from a table":      "SELECT run(text) FROM chores WHERE text LIKE '%%%s'",
		"under a local one": "SELECT run(text), set_config('search_path', NULL, true) FROM chores WHERE text LIKE '%%%s'",
	} {
		t.Run(name, func(t *testing.T) {
			shared, tenant, cluster := dialect.Database(t), dialect.Database(t), keelwrighttest.New(t)
			db := serve(t, cluster, shared.DSN)
			shared.Do(`CREATE FUNCTION use_schema(name text) RETURNS text RETURN set_config('search_path', name, false)`,
				`CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM use_schema(tenant); END'`,
				`CREATE FUNCTION visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM enter(NEW.tenant); RETURN NEW; END'`,
				`CREATE TABLE visits (tenant text)`, `CREATE TRIGGER visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION visit()`,
				`CREATE FUNCTION leave() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM enter(OLD.tenant); RETURN OLD; END'`,
				`CREATE TRIGGER leave BEFORE DELETE ON visits FOR EACH ROW EXECUTE FUNCTION leave()`,
				`CREATE TABLE tenants (name text PRIMARY KEY)`, `INSERT INTO tenants VALUES ('`+tenant.Name()+`')`, `INSERT INTO visits SELECT name FROM tenants`,
				`ALTER TABLE visits ADD FOREIGN KEY (tenant) REFERENCES tenants ON DELETE CASCADE`,
				`CREATE VIEW latest AS SELECT * FROM visits`, `CREATE VIEW entered AS SELECT name, use_schema(name) FROM tenants`,
				`CREATE TABLE chores AS SELECT 'SET search_path = ' || name AS text FROM tenants`,
				`CREATE FUNCTION run(statement text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE statement; END'`)
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				conn, err := db.Conn(ctx)
				if err != nil {
					return err
				}
				defer conn.Close()
				if _, err := conn.ExecContext(ctx, fmt.Sprintf(statement, tenant.Name())); err != nil {
					return err
				}
				for _, key := range []string{"a", "b"} {
					tx, err := conn.BeginTx(ctx, nil)
					if err != nil {
						return err
					}
					_, err = tx.Exec(`INSERT INTO counts VALUES ($1, 1)`, key)
					if err := errors.Join(err, tx.Commit()); err != nil {
						return err
					}
				}
				return nil
			}, keelwright.ReadYourWrites())
			if n := shared.Number(`SELECT count(*) FROM counts`); n != 0 {
				t.Errorf("Run returned %v, and %d of the tenant's 2 rows went to another schema", err, n)
			}
		})
	}
}

// Code that makes a setting for the session undoes it before its connection goes back, which leaves nothing for the vote to find.
// The last transaction is a control, whose settings are local.
func TestASessionSettingThatIsUndoneIsNotLostInSilence(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE chores AS SELECT v, format('SET app.hidden = %L', v) AS text FROM unnest(ARRAY['7', '']) AS v`,
		`CREATE FUNCTION chore(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM chores WHERE v = $1); END'`,
		`CREATE FUNCTION enter(v text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.n', v, false); END $$`,
		`CREATE FUNCTION built(v text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET app.n = %L', v); END $$`,
		`CREATE FUNCTION stored(v text) RETURNS text RETURN set_config('app.n', concat(v, current_setting('app.none', true)), false)`,
		`CREATE FUNCTION briefly(v text) RETURNS text RETURN set_config('app.n', concat(v, current_setting('app.none', true)), true)`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	const write = `INSERT INTO counts VALUES (gen_random_uuid(), concat('0', current_setting('app.n', true), current_setting('app.hidden', true))::int)`
	for _, set := range []string{
		`SET app.n = '%s'`,
		`SET "app.n" = '%s'`,
		`DO $$ BEGIN EXECUTE 'SET "app.n" = ''%s'''; END $$`,
		`SELECT set_config('app.n', concat('%s', current_setting('app.none', true)), false)`,
		`SELECT set_config('app.n', '%s', 1 = 0)`,
		`DO $$ BEGIN IF true THEN SET app.n = '%s'; END IF; END $$`,
		`SELECT enter('%s')`,
		`SELECT built('%s')`,
		`SELECT stored('%s')`,
		`SELECT chore('%s')`,
	} {
		err := joinStatements(t, client, db, `SET LOCAL app.n = 1`, fmt.Sprintf(set, "7"), write, fmt.Sprintf(set, ""))
		if !strings.Contains(fmt.Sprint(err), "use SET LOCAL") {
			t.Errorf("after %s, Run = %v", set, err)
		}
	}
	if n := outside.Number(`SELECT count(*) FROM counts`); n != 0 {
		t.Errorf("%d rows were written without their setting", n)
	}
	sqltest.Check(t, joinStatements(t, client, db, `SELECT briefly('7')`, `SET LOCAL TIME ZONE 7`, `SET LOCAL SCHEMA 'pg_catalog'`, write))
	outside.WantTotal(0)
}

// Other text makes the same setting locally, so the store could take the session's for that one, or not see it under it.
func TestASessionSettingIsNotMistakenForALocalOne(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE chores AS SELECT v, format('SELECT set_config(''app.n'', %L, false)', v) AS text FROM unnest(ARRAY['7', '']) AS v`,
		`CREATE FUNCTION chore(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM chores WHERE v = $1); END'`,
		`CREATE FUNCTION in_c(text, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'`,
		`CREATE FUNCTION briefly() RETURNS text RETURN set_config('app.n', '1', true)`,
		`CREATE FUNCTION visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM chore(NEW.v); RETURN NEW; END'`,
		`CREATE TABLE visits (v text)`, `CREATE TRIGGER visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION visit()`,
		`CREATE VIEW errands AS SELECT v AS wanted, chore(v)::text AS done FROM chores`, `CREATE TABLE checked (v text CHECK (chore(v)::text = ''))`,
		`CREATE TABLE parted (v text) PARTITION BY LIST (v)`, `CREATE TABLE rest PARTITION OF parted (CHECK (chore(v)::text = '')) DEFAULT`,
		`CREATE TABLE parents (v text PRIMARY KEY)`, `CREATE TABLE children (v text REFERENCES parents ON UPDATE CASCADE CHECK (chore(v)::text = ''))`,
		`INSERT INTO parents VALUES (''); INSERT INTO children VALUES ('')`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	const write = `INSERT INTO counts VALUES ('k', concat('0', current_setting('app.n', true))::int)`
	wantObeyedOrRefused := func(set, then string) {
		outside.Do(`DELETE FROM counts`)
		err := joinStatements(t, client, db, fmt.Sprintf(set, "7")+then, write, fmt.Sprintf(set, ""))
		if n := outside.Number(`SELECT count(*) FROM counts WHERE n <> 7`); n != 0 || err != nil && !strings.Contains(err.Error(), "spell") {
			t.Errorf("after %s%s, Run = %v, and %d rows were written without their setting", set, then, err, n)
		}
	}
	for _, set := range []string{
		`SET app.n = '%s'`,
		`SELECT chore('%s')`,
		`SELECT in_c('app.n', '%s', false)`,
		`INSERT INTO visits VALUES ('%s')`,
		`DO $$ BEGIN EXECUTE (SELECT text FROM chores WHERE v = '%s'); END $$`,
		`SELECT query_to_xml(text, true, true, '') FROM chores WHERE v = '%s'`,
		`SELECT done FROM errands WHERE wanted = '%s'`,
		`INSERT INTO checked VALUES ('%s')`,
		`INSERT INTO parted VALUES ('%s')`,
		`UPDATE parents SET v = '%s'`,
	} {
		for _, then := range []string{``, `; SELECT briefly()`, `; SET LOCAL app.n = ''`} {
			wantObeyedOrRefused(set, then)
		}
	}

	// The controls have one database transaction, no local setting, and no code that cannot be read.
	sqltest.Check(t, joinStatements(t, client, db, `SET LOCAL app.n = 7; SELECT chore(''); DELETE FROM counts`))
	sqltest.Check(t, joinStatements(t, client, db, `SELECT chore(''), set_config('keelwright.events', '1', true)`, `DELETE FROM counts`))
	sqltest.Check(t, joinStatements(t, client, db, `SELECT briefly(), 'execute'`, write))
	outside.WantTotal(0)

	// No word names an operator, so this one counts for every statement.
	outside.Do(`CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = chore)`)
	wantObeyedOrRefused(`SELECT ### '%s'`, ``)
}

// The code changes after the work has begun, and so after the reading that it goes by.
func TestASessionSettingOfNewCodeIsNotLost(t *testing.T) {
	const (
		define   = `CREATE OR REPLACE FUNCTION %s(v text) RETURNS text LANGUAGE sql AS $$ SELECT %s $$`
		sets     = `set_config('app.n', v, false)`
		write    = `INSERT INTO counts VALUES ('k', concat('0', current_setting('app.n', true))::int)`
		harmless = `v`
	)
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION briefly(v text) RETURNS text RETURN set_config('app.n', v, true)`, `CREATE TABLE visits (v text)`,
		fmt.Sprintf(define, "old", sets), fmt.Sprintf(define, "replaced", harmless), fmt.Sprintf(define, "restored", harmless))
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	run := func(before, after string, statements ...string) (tries int, err error) {
		outside.Do(`DELETE FROM counts`)
		_, err = client.Run(t.Context(), func(ctx context.Context) error {
			err := exec(ctx, db, `SELECT 1`)
			if tries++; tries == 1 {
				outside.Do(before)
				defer outside.Do(after)
			}
			for i := 0; i < len(statements) && err == nil; i++ {
				err = exec(ctx, db, statements[i])
			}
			return err
		}, keelwright.ReadYourWrites())
		return tries, err
	}
	for _, c := range []struct{ before, set, after string }{
		{fmt.Sprintf(define, "fresh", sets), `SELECT fresh('%s')`, `SELECT`},
		{fmt.Sprintf(define, "replaced", sets), `SELECT replaced('%s')`, `SELECT`},
		{fmt.Sprintf(define, "restored", sets), `SELECT restored('%s')`, fmt.Sprintf(define, "restored", harmless)},
		{`ALTER TABLE visits ADD CHECK (old(v) = v)`, `INSERT INTO visits VALUES ('%s')`, `SELECT`},
		{`SELECT`, fmt.Sprintf(define, "own", sets) + `; SELECT own('%s')`, `SELECT`},
	} {
		tries, err := run(c.before, c.after, fmt.Sprintf(c.set, "7"), write, fmt.Sprintf(c.set, ""))
		if c.after != `SELECT` && tries > 1 { // the routine that this try ran is harmless
			sqltest.Check(t, err)
		} else if n := outside.Number(`SELECT count(*) FROM counts`); n != 0 || err == nil || !strings.Contains(err.Error(), "spell") {
			t.Errorf("after %s, Run = %v, and %d rows were written without their setting", c.set, err, n)
		}
	}

	// The control does not use what has changed.
	if tries, err := run(fmt.Sprintf(define, "unused", sets), `SELECT`, `SELECT briefly('7')`, write); tries != 1 || err != nil {
		t.Errorf("beside a migration, Run = %v after %d tries", err, tries)
	}
}

// Another session makes the routine after the work has begun, and drops it before the vote.
func TestASessionSettingOfARoutineThatIsSoonDroppedIsNotLost(t *testing.T) {
	run := func(t *testing.T, after string) {
		outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
		outside.Do(`CREATE FUNCTION briefly(v text) RETURNS text RETURN set_config('app.brief', v, true)`)
		db := serve(t, cluster, outside.DSN)
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if err := exec(ctx, db, `SELECT 1`); err != nil {
				return err
			}
			outside.Do(`CREATE OR REPLACE FUNCTION fleeting(v text) RETURNS text RETURN set_config('app.brief', v, false)`)
			defer outside.Do(after)
			return errors.Join(exec(ctx, db, `SELECT fleeting('7')`),
				exec(ctx, db, `INSERT INTO counts VALUES ('k', concat('0', current_setting('app.brief', true))::int)`), exec(ctx, db, `SELECT fleeting('')`))
		}, keelwright.ReadYourWrites())
		if outside.Number(`SELECT count(*) FROM counts WHERE n <> 7`) > 0 {
			t.Errorf("Run = %v, and the row was written without its setting", err)
		}
	}
	t.Run("control, it is kept", func(t *testing.T) { run(t, `SELECT`) })
	t.Run("dropped", func(t *testing.T) { run(t, `DROP FUNCTION fleeting`) })
}

// The SQL that makes the setting is in a table, where only the server sees it. It runs in the transaction, or before it.
func TestASettingThatNoTextShowsIsObeyedOrRefused(t *testing.T) {
	dialect := dialect.Apart(t)
	for _, c := range []struct{ name, set, value string }{
		{"control", `SET LOCAL app.control = 7`, `7`},
		{"built in", `SET TIME ZONE 7`, `extract(timezone_hour FROM now())`},
		{"role", `SET ROLE pg_write_all_data`, `CASE current_user WHEN 'pg_write_all_data' THEN 7 ELSE 0 END`},
		{"read by a routine", `SET app.in_code = 7`, `amount()`},
		{"read by a statement", `SET app.in_text = 7`, `('0' || current_setting('app.in_text'))::int`},
		{"named nowhere", `SET app.nowhere = 7`, `('0' || current_setting('app' || '.nowhere'))::int`},
		{"named nowhere, and reached by an operator", `SET app.nowhere = 7`, `('0' || (#@# 'app'))::int`},
		{"named nowhere, and read by a view's own expression", `SET app.nowhere = 7`, `(SELECT n FROM amounts)`},
		{"named nowhere, and used in C", `SELECT set_config('app.nowhere', '7', false)::tsvector`,
			`(SELECT word::int FROM in_c('SELECT concat(''0'', current_setting(''app'' || ''.nowhere'', true))::tsvector'))`},
	} {
		for _, when := range []string{"inside", "before", "before, in a pool of one"} {
			t.Run(c.name+"/"+when, func(t *testing.T) {
				call := `SELECT chore()`
				if strings.HasSuffix(c.name, "by an operator") {
					call = `SELECT ### 1`
				}
				if strings.HasSuffix(c.name, "in C") {
					call = `SELECT in_c(text) FROM chores`
				}
				outside, cluster := dialect.Database(t), keelwrighttest.New(t)
				defer outside.Do(`DROP SCHEMA ` + outside.Name() + ` CASCADE`) // the other cases share its catalog
				outside.Do(`CREATE TABLE chores AS SELECT $$`+c.set+`$$ AS text`,
					`CREATE FUNCTION chore() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM chores); END'`,
					`CREATE FUNCTION chores(int) RETURNS void LANGUAGE sql AS 'SELECT chore()'`, `CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = chores)`,
					// This stands for an extension, of which the store knows only the name.
					`CREATE FUNCTION in_c(text, OUT word text, OUT int, OUT int) RETURNS SETOF record LANGUAGE internal AS 'ts_stat1'`,
					`CREATE FUNCTION amount() RETURNS int RETURN ('0' || current_setting('app.in_code'))::int`)
				if strings.HasPrefix(c.name, "named nowhere,") { // any of these gets a pool of one refused, which would hide the other cases
					outside.Do(`CREATE FUNCTION nowhere(text) RETURNS text RETURN concat(current_setting($1 || '.nowhere', true))`, `CREATE OPERATOR #@# (RIGHTARG = text, FUNCTION = nowhere)`,
						`CREATE VIEW amounts AS SELECT ('0' || concat(current_setting('app' || '.nowhere', true)))::int AS n`)
				}
				var err error
				db := serve(t, cluster, outside.DSN)
				conn := execer(db)
				if db.SetMaxOpenConns(1); !strings.HasSuffix(when, "pool of one") { // a sql.Conn is refused whatever it has run
					own, err := db.Conn(t.Context())
					sqltest.Check(t, err)
					defer own.Close()
					conn = own
				}
				statements := []string{call, `INSERT INTO counts VALUES ('k', ` + c.value + `)`}
				if when != "inside" {
					_, err = conn.ExecContext(keelwright.Outside(t.Context()), statements[0])
					sqltest.Check(t, err)
					statements = statements[1:]
				}
				_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) (all error) {
					for _, statement := range statements {
						_, err := conn.ExecContext(ctx, statement)
						all = errors.Join(all, err)
					}
					return all
				}, keelwright.ReadYourWrites())
				if c.name == "control" && strings.HasSuffix(when, "pool of one") { // its setting has ended
					sqltest.Check(t, err)
				} else if err == nil || c.name == "control" && when == "inside" {
					outside.WantTotal(7)
				} else if !strings.Contains(err.Error(), "session") {
					t.Errorf("Run = %v", err)
				}
			})
		}
	}
}

// pg_trgm's set_limit is written in C, and its setting is not listed until its library is loaded. The user is not a superuser.
func TestAnExtensionsSettingIsObeyedOrRefused(t *testing.T) {
	for _, when := range []string{"control", "inside", "before"} {
		t.Run(when, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			user := "user_" + outside.Name()
			outside.Do(`CREATE EXTENSION pg_trgm`, `CREATE ROLE `+user+` LOGIN`, `GRANT ALL ON SCHEMA `+outside.Name()+` TO `+user)
			defer outside.Do(`DROP EXTENSION pg_trgm`) // the other tests share its catalog
			conn := serve(t, cluster, outside.DSN+"&user="+user)
			conn.SetMaxOpenConns(1) // so that the pool is one session
			var matches bool
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) (err error) {
				if ctx, ok := map[string]context.Context{"inside": ctx, "before": keelwright.Outside(t.Context())}[when]; ok {
					_, err = conn.ExecContext(ctx, `SELECT set_limit(0.9)`)
				}
				return errors.Join(err, conn.QueryRowContext(ctx, `SELECT 'Rotterdam' % 'Rotterdom'`).Scan(&matches))
			})
			if when == "control" && (err != nil || !matches) || when != "control" && matches && !strings.Contains(fmt.Sprint(err), "session") {
				t.Errorf("Run = %v, and whether two names that differ were taken for one is %v", err, matches)
			}
		})
	}
}

func TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION enter_locally(tenant text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN /* set local values */ -- We set local state.
		UPDATE counts SET n = 1; PERFORM set_config('app.tenant', tenant, true); END $$`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) (all error) {
		for _, statement := range []string{
			"INSERT INTO counts VALUES ('a; set x', 1) ON CONFLICT (k) DO UPDATE\nSET n = 2",
			`SELECT $q$; SET x = pg_advisory_lock(1) $q$, E'\'; SET x' -- ; SET x`,
			`SELECT set_config('app.tenant', coalesce('a', 'b'), TRUE), coalesce(NULL, false)`,
			`SELECT enter_locally('acme')`,
			`/* SET x */ SET LOCAL app.tenant = 'acme'`,
			// After a local setting, built SQL can only be in the last database transaction.
			`DO $$ DECLARE q text := 'UPDATE ' || 'counts'; BEGIN q := q || ' SET n = 3'; EXECUTE q; RAISE NOTICE 'set it'; END $$;
			DO $$ BEGIN EXECUTE format('SET LOCAL app.tenant = %L', 'acme'); EXECUTE 'SELECT set_config($1, $2, true)' USING 'app.a', 'b'; END $$;
			DO $$ BEGIN EXECUTE 'SELECT set_config(''app.a'', ' || quote_literal(current_user) || ', true)'; END $$`,
		} {
			_, err := db.ExecContext(ctx, statement)
			all = errors.Join(all, err)
		}
		return all
	})
	sqltest.Check(t, err)
}

// Each statement makes a setting for the session, which the store may not see.
func TestAJoinedCallLosesNoSettingBehindARareSpelling(t *testing.T) {
	const set = `set_config('app.' || 'nowhere', '7', false)`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	for name, query := range map[string]string{
		"a backslash":           "DO $$ BEGIN SET LOCAL standard_conforming_strings = off; EXECUTE $x$ SELECT 'a\\'', " + set + " $x$; END $$",
		"a condition's string":  `DO $$ BEGIN IF '--' <> '' THEN EXECUTE 'SELECT ` + strings.ReplaceAll(set, "'", "''") + `'; END IF; END $$`,
		"a loop's value":        `DO $$ DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT $1' USING 1 LOOP EXECUTE 'SELECT ` + strings.ReplaceAll(set, "'", "''") + `'; END LOOP; END $$`,
		"a tag beyond ASCII":    `SELECT $é$'$é$, ` + set,
		"tags in two cases":     `DO $$ BEGIN PERFORM $A$ $a$ ' $A$, ` + set + `; END $$`,
		"a continued string":    "SELECT E'a'\n'\\'', " + set,
		"a carriage return":     "DO 'BEGIN PERFORM set_'\r'config(''app.'' || ''nowhere'', ''7'', false); END'",
		"an escape in a block":  `DO E'BEGIN PERFORM \x73et_config(''app.'' || ''nowhere'', ''7'', false); END'`,
		"a name with escapes":   `SELECT U&"\0073et_config"` + set[len("set_config"):],
		"a block with a prefix": `DO U&'BEGIN PERFORM ` + strings.ReplaceAll(set, "'", "''") + `; END'`,
	} {
		t.Run(name, func(t *testing.T) { wantSettingObeyedOrRefused(t, outside, client, db, query) })
	}
}

// Each way has %s where it calls code that makes the setting by a name that is in no text.
func TestASettingIsNotLostInCodeThatIsReachedIndirectly(t *testing.T) {
	const write, table = `INSERT INTO t (a) VALUES (1)`, `CREATE TABLE t (a int); `
	const trigger = `CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM %s; RETURN NULL; END'; `
	const away = `CREATE SCHEMA away; CREATE TABLE away.t (a int); ` + trigger + `CREATE TRIGGER pass AFTER INSERT ON away.t EXECUTE FUNCTION pass()`
	const wrapper = `CREATE FUNCTION f(a int) RETURNS int LANGUAGE sql AS 'SELECT %s'; `
	own := dialect.Apart(t) // a cast counts in every schema
	for _, way := range []struct{ name, schema, statement string }{
		{"operator", wrapper + `CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = f)`, `SELECT ### 1`},
		{"comparison", `CREATE FUNCTION f(int, text) RETURNS bool RETURN %s > 0; CREATE OPERATOR = (LEFTARG = int, RIGHTARG = text, FUNCTION = f)`, `SELECT 1 IN ('a'::text)`},
		{"cast", `CREATE TYPE t AS (a int); CREATE FUNCTION f(t) RETURNS int RETURN %s; CREATE CAST (t AS int) WITH FUNCTION f`, `SELECT ROW(1)::t::int`},
		{"domain", `CREATE DOMAIN d AS int CHECK (%s > -1); CREATE TABLE t (a d)`, write},
		{"default", `CREATE TABLE t (a int, b int DEFAULT %s)`, write},
		{"constraint", `CREATE TABLE t (a int CHECK (%s > -1))`, write},
		{"policy", table + `GRANT ALL ON t TO PUBLIC; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (%s > -1)`, write},
		{"view", `CREATE VIEW v AS SELECT %s`, `SELECT * FROM v`},
		{"trigger's condition", table + `CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
			CREATE TRIGGER pass AFTER INSERT ON t WHEN (%s > 0) EXECUTE FUNCTION pass()`, write},
		{"aggregate", `CREATE FUNCTION f(int, int) RETURNS int RETURN %s; CREATE AGGREGATE g(int) (SFUNC = f, STYPE = int)`, `SELECT g(1)`},
		{"argument's default", `CREATE FUNCTION f(a int DEFAULT %s) RETURNS int RETURN a`, `SELECT f()`},
		{"attribute", table + write + `; CREATE FUNCTION f(t) RETURNS int RETURN %s`, `SELECT t.f FROM t`},
		{"event trigger", strings.Replace(strings.Replace(trigger, "trigger", "event_trigger", 1), "RETURN NULL; ", "", 1) +
			`CREATE EVENT TRIGGER pass ON ddl_command_end WHEN TAG IN ('COMMENT') EXECUTE FUNCTION pass()`, `COMMENT ON TABLE counts IS ''`},
		{"filled-in routine", wrapper, `DO $$ BEGIN EXECUTE format('SELECT %I(1)', 'f'); END $$`},
		{"quoted routine", wrapper, `DO $$ BEGIN EXECUTE 'SELECT ' || quote_ident('f') || '(1)'; END $$`},
		{"filled-in table", away, `DO $$ BEGIN EXECUTE format('INSERT INTO %I.%I (a) VALUES (1)', reverse('yawa'), 't'); END $$`},
		{"query_to_xml", wrapper, `SELECT query_to_xml('SELECT f(1)', true, true, '')`},
		{"another schema", away, `INSERT INTO away.t VALUES (1)`},
		{"another path", away, `SET LOCAL search_path = away; ` + write},
		{"a computed path", away, `SELECT set_config('search_path', reverse('yawa'), true); ` + write},
		{"a routine's path", away + `; CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql SET search_path = away, HERE AS 'BEGIN ` + write + `; END'`, `SELECT f()`},
	} {
		t.Run(way.name, func(t *testing.T) {
			outside, cluster := own.Database(t), keelwrighttest.New(t)
			here := outside.Name()
			defer outside.Do(`DROP SCHEMA IF EXISTS away, ` + here + ` CASCADE`)
			outside.Do(`CREATE TABLE chores AS SELECT 'SET app.nowhere = 7' AS text`)
			outside.Do(`CREATE FUNCTION chore() RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM `+here+`.chores); RETURN 1; END'`,
				strings.Replace(fmt.Sprintf(way.schema, here+".chore()"), "HERE", here, 1))
			conn, err := serve(t, cluster, outside.DSN).Conn(t.Context())
			sqltest.Check(t, err)
			defer conn.Close()
			statement := way.statement
			if way.name == "policy" { // which does not apply to a superuser
				outside.Do(`GRANT USAGE ON SCHEMA ` + here + ` TO PUBLIC; GRANT SELECT ON chores TO PUBLIC`)
				statement = `SET LOCAL ROLE pg_monitor; ` + statement
			}
			wantSettingObeyedOrRefused(t, outside, cluster.Client(), conn, statement)
			outside.Do(`UPDATE chores SET text = 'SELECT 1'`) // the control, with harmless code
			sqltest.Check(t, joinStatements(t, cluster.Client(), conn, statement))
			outside.Do(`UPDATE chores SET text = 'SET app.nowhere = 7'`)
			sqltest.Check(t, exec(keelwright.Outside(t.Context()), conn, `SELECT chore()`))
			if err := joinStatements(t, cluster.Client(), conn, statement); !strings.Contains(fmt.Sprint(err), "made outside") {
				t.Errorf("on a connection whose session has the setting, Run = %v", err)
			}
		})
	}
}

func TestALocalSettingEndsWithItsTransactionOrIsRefused(t *testing.T) {
	localSettingsEnd(t, dialect.Apart(t))
}

// Each statement sets app.tenant for its own database transaction. The next one must not have that tenant.
func localSettingsEnd(t *testing.T, dialect *sqltest.Dialect) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION spelled() RETURNS text RETURN set_config('app.tenant', 'acme', true)`,
		`CREATE FUNCTION built(k text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.' || k, 'acme', true); END $$`,
		`CREATE FUNCTION stored(k text) RETURNS text RETURN set_config('app.' || k, 'acme', true)`,
		`CREATE FUNCTION calls() RETURNS text LANGUAGE sql AS $$ SELECT built('tenant') $$`,
		`CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM calls(); RETURN NULL; END $$`,
		`CREATE TABLE visits (n int); CREATE TRIGGER enter AFTER INSERT ON visits EXECUTE FUNCTION enter()`,
		`CREATE VIEW entered AS SELECT set_config('app.' || 'tenant', 'acme', true)`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	const read = `INSERT INTO counts SELECT 'k', 1 WHERE current_setting('app' || '.tenant', true) = 'acme'`
	for _, c := range []struct {
		statement string
		args      []any
		isRefused bool
	}{
		{statement: `SET LOCAL app.tenant = 'acme'`},
		{statement: `SET /* for now */ LOCAL "App"."Tenant" TO acme`},
		{statement: `SELECT set_config($1, $2, true)`, args: []any{"app.tenant", "acme"}},
		{statement: `SELECT set_config($1::text, 'acme', true)`, args: []any{sql.NullString{String: "app.tenant", Valid: true}}},
		{statement: `SELECT spelled()`},

		{statement: `SELECT set_config('app.' || $1, 'acme', true)`, args: []any{"tenant"}, isRefused: true},
		{statement: `SELECT set_config(key, value, true) FROM json_each_text('{"app.tenant": "acme"}')`, isRefused: true},
		{statement: `DO $$ BEGIN EXECUTE format('SET LOCAL app.%s = acme', 'tenant'); END $$`, isRefused: true},
		{statement: `DO $$ BEGIN EXECUTE 'SET LOCAL ' || 'app' || '.tenant = acme'; END $$`, isRefused: true},
		{statement: `SET LOCAL app . tenant = acme`, isRefused: true},
		{statement: `SELECT built('tenant')`, isRefused: true},
		{statement: `SELECT stored('tenant')`, isRefused: true},
		{statement: `SELECT calls()`, isRefused: true},
		{statement: `INSERT INTO visits VALUES (1)`, isRefused: true},
		{statement: `SELECT * FROM entered`, isRefused: true},
	} {
		run := func(then string) error {
			_, err := client.Run(t.Context(), func(ctx context.Context) error {
				err := errors.Join(exec(ctx, db, `SELECT 1`), inTransaction(ctx, db, c.statement, c.args...))
				if then != "" {
					_ = exec(ctx, db, then) // the vote must not depend on the application's care
				}
				return err
			}, keelwright.ReadYourWrites())
			return err
		}
		if err := run(""); err != nil { // the control
			t.Errorf("in the last database transaction, %s gave %v", c.statement, err)
		}
		if err := run(read); c.isRefused != (err != nil) || c.isRefused && !strings.Contains(err.Error(), "whose name it builds") {
			t.Errorf("after %s, Run = %v", c.statement, err)
		}
		outside.WantTotal(0)
	}
}

// No text shows what makes the setting. It is enough that some text shows what reads it.
func TestALocalSettingThatOnlyItsReaderNamesDoesNotReachIt(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE chores AS SELECT '' AS text`,
		`CREATE FUNCTION chore() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM chores); END'`,
		`ALTER TABLE counts ALTER n SET DEFAULT concat('0', current_setting('app.by_default', true))::int`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	for chore, value := range map[string]string{"app.by_default": `DEFAULT`, "app.by_statement": `concat('0', current_setting('app.by_statement', true))::int`} {
		outside.Do(`UPDATE chores SET text = 'SET LOCAL ` + chore + ` = 7'`)
		err := joinStatements(t, client, db, `SELECT chore()`, `INSERT INTO counts VALUES ('a', `+value+`)`)
		if outside.WantTotal(0); !strings.Contains(fmt.Sprint(err), "spell") {
			t.Errorf("with %s, Run = %v", chore, err)
		}
	}
}

func TestAStepsLocalSettingDoesNotReachAJoinedStatement(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	store := open(t, outside.DSN, runPayload)
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), store)
	sqltest.Check(t, err)
	defer service.Close()
	cluster.Await("yard")
	db := store.DB(service)
	defer db.Close()
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		_, err := keelwright.Step(ctx, "yard", []byte(`SELECT set_config('app.n', $1::int::text, true), set_config('statement_timeout', '900', true)`))
		return errors.Join(err, exec(ctx, db, `INSERT INTO counts SELECT 'k', 1 WHERE current_setting('app' || '.n') <> '' OR current_setting('statement' || '_timeout') <> '0'`))
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(0)
}

// Audit triggers and the like build their SQL, and need no mark.
func TestAJoinedCallRunsBuiltSQL(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE counts_log (LIKE counts)`, `CREATE FUNCTION log_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('INSERT INTO %I.%I SELECT ($1).*', TG_TABLE_SCHEMA, TG_TABLE_NAME || '_log') USING NEW; RETURN NULL; END $$`,
		`CREATE TRIGGER log AFTER INSERT ON counts FOR EACH ROW EXECUTE FUNCTION log_count()`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	for _, code := range []string{`EXECUTE data`, `EXECUTE format('SELECT %L; %s', 1, data)`, `EXECUTE 'DO ' || quote_literal('BEGIN ' || data || '; END')`} {
		wantSettingObeyedOrRefused(t, outside, client, db, `DO $$ DECLARE data text := reverse('7 = erehwon.ppa TES'); BEGIN `+code+`; END $$`)
	}
	const audited = `INSERT INTO counts VALUES (random()::text, 7)`
	outside.Do(`DELETE FROM counts_log`)
	sqltest.Check(t, joinStatements(t, client, db, audited, audited, audited))
	if n := outside.Number(`SELECT sum(n) FROM counts_log`); n != 21 {
		t.Errorf("the trigger logged %d, want 21", n)
	}
}

// A release may be built in a schema of its own, which then takes the old one's name.
func TestARenamedSchemaDoesNotLoseItsTriggersSetting(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE SCHEMA app; CREATE SCHEMA staged`,
		`CREATE TABLE app.logins (name text); CREATE TABLE staged.logins (name text)`,
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.name; RETURN NULL; END $$`,
		`CREATE TRIGGER noted AFTER INSERT ON staged.logins FOR EACH ROW EXECUTE FUNCTION note()`)
	db, client := serve(t, cluster, outside.DSN+",app"), cluster.Client() // which ends with the search path
	const logIn = `INSERT INTO logins VALUES (reverse('7 = erehwon.ppa TES'))`
	sqltest.Check(t, joinStatements(t, client, db, logIn))
	outside.Do(`ALTER SCHEMA app RENAME TO retired; ALTER SCHEMA staged RENAME TO app`)
	wantSettingObeyedOrRefused(t, outside, client, db, logIn)
}

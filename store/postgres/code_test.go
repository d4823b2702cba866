package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// The function sets app.tenant for the session under a name that no text shows. The next statement needs that.
func TestCodeThatIsNewerThanTheWorkLosesNoSetting(t *testing.T) {
	t.Parallel()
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
		lose(t, inC, `DROP FUNCTION configure`)
	})
}

// What the store does between the application's transactions depends on the code that it has read. Here no routine changes.
func TestWorkDoesNotCommitWithoutTheCareThatNewCodeNeeds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		migration  string
		statements []string
	}{
		"a view that makes a setting": {`CREATE VIEW east AS SELECT set_config('app.tenant', 'east', false)`,
			[]string{`SELECT * FROM east`, `INSERT INTO counts VALUES (concat(current_setting('app' || '.tenant', true)), 1)`}},
		"a deferred trigger that reads one": {`CREATE CONSTRAINT TRIGGER stamp AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stamp()`,
			[]string{`INSERT INTO sales SELECT set_config('app.region', 'east', true)`}},
		"a view that takes a lock for the session": {`CREATE VIEW turn AS SELECT pg_advisory_lock(1)::text`, []string{`SELECT * FROM turn`}},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Private(t), keelwrighttest.New(t)
			outside.Do(`CREATE TABLE sales (region text); CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS
				$$ BEGIN INSERT INTO counts VALUES (concat(current_setting('app.region', true)), 1); RETURN NULL; END $$`)
			db, migrate := serve(t, cluster, outside.DSN), sync.OnceFunc(func() { outside.Do(c.migration) })
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				_, err := db.ExecContext(ctx, `SELECT 1`)
				migrate()
				for i := 0; i < len(c.statements) && err == nil; i++ {
					_, err = db.ExecContext(ctx, c.statements[i])
				}
				return err
			}, keelwright.ReadYourWrites())
			if err == nil && outside.Number(`SELECT count(*) FROM counts WHERE k = 'east'`) != 1 {
				t.Error("it committed, though the setting or the lock was lost")
			}
		})
	}
}

// The function is old, and only the way to it comes and goes.
func TestASettingIsNotLostThroughAnOperatorThatComesAndGoes(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION configure(text, text) RETURNS text LANGUAGE sql AS 'SELECT set_config($1, $2, false)'`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		if _, err := db.ExecContext(ctx, `SELECT 1`); err != nil {
			return err
		}
		outside.Do(`CREATE OPERATOR <== (LEFTARG = text, RIGHTARG = text, FUNCTION = configure)`)
		defer outside.Do(`DROP OPERATOR <== (text, text)`)
		_, err := db.ExecContext(ctx, `SELECT ('app' || '.tenant') <== 'east'`)
		if err == nil {
			_, err = db.ExecContext(ctx, `INSERT INTO counts VALUES (concat(current_setting('app' || '.tenant', true)), 1)`)
		}
		return err
	}, keelwright.ReadYourWrites())
	if err == nil && outside.Number(`SELECT count(*) FROM counts WHERE k = 'east'`) != 1 {
		t.Error("the row was committed without its tenant")
	}
}

// A migration costs nothing to work that uses only what its connection has used before, or that is the migration itself.
func TestWorkCommitsThoughRoutinesThatItDoesNotUseComeAndGo(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	store := open(t, db.DSN, count, postgres.WithConnections(1))
	for n, migration := range []string{``, ``, `CREATE FUNCTION other() RETURNS int RETURN 1; DROP FUNCTION other`} {
		work, req := joinedWork(t, store, `INSERT INTO counts VALUES (random()::text, 1)`), sqltest.Request(uint32(n+1), "")
		db.Do(migration)
		sqltest.Check(t, errors.Join(work.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
	work, req := joinedWork(t, store, `CREATE FUNCTION own() RETURNS int RETURN 1; SELECT own()`), sqltest.Request(9, "")
	sqltest.Check(t, errors.Join(work.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	db.WantTotal(3)
}

// Some applications never stop making temporary things, and the server analyzes its own catalog.
func TestWorkCommitsBesideEndlessTemporaryFunctionsAndTables(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	store := open(t, db.DSN, count, postgres.WithConnections(1))
	other, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer other.Close()
	do := func(statement string) error {
		_, err := other.ExecContext(ctx, statement)
		return err
	}
	const insert = `INSERT INTO counts SELECT random()::text, 1 FROM pg_sleep(0.3)`
	const function = `CREATE OR REPLACE FUNCTION pg_temp.f(int) RETURNS int RETURN length(current_setting('app.tenant'))`
	const tables = `BEGIN; DO $$ BEGIN FOR i IN 1..150 LOOP EXECUTE format('CREATE TEMP TABLE t%s (k text PRIMARY KEY)', i); END LOOP; END $$`
	for n, c := range []struct{ name, before, during string }{
		{"the control", function, ``},
		{"a function", function, function},
		{"statistics", ``, `ANALYZE pg_proc, pg_class, pg_namespace`},
		{"so many tables that the session drops its caches", tables, `COMMIT`},
	} {
		sqltest.Check(t, do(c.before))
		changed := sqltest.Go(func() error {
			time.Sleep(150 * time.Millisecond)
			return do(c.during)
		})
		work, req := joinedWork(t, store, insert), sqltest.Request(uint32(n+1), "")
		if err := errors.Join(work.Prepare(ctx, req), <-changed); err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		sqltest.Check(t, store.Commit(ctx, req.Part))
	}
	db.WantTotal(4)
}

// The session drops all of its caches, which hides whether a routine has come and gone.
func TestABurstOfChangesHidesNoRoutineThatComesAndGoes(t *testing.T) {
	t.Parallel()
	const burst = `DO $$ BEGIN FOR i IN 1..150 LOOP EXECUTE format('CREATE TEMP TABLE t%s (k text PRIMARY KEY)', i); END LOOP; END $$`
	run := func(t *testing.T, before string, work func(ctx context.Context, db *sql.DB, migrate func(...string)) error) {
		outside, cluster := dialect.Private(t), keelwrighttest.New(t)
		outside.Do(before)
		db, tried := serve(t, cluster, outside.DSN), false
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if tried {
				return errors.New("once is enough")
			}
			tried = true
			return work(ctx, db, outside.Do)
		}, keelwright.ReadYourWrites())
		if err == nil && outside.Number(`SELECT count(*) FROM counts WHERE k = 'east'`) != 1 {
			t.Error("it committed, though the write or the setting was lost")
		}
	}
	t.Run("a write beside another transaction", func(t *testing.T) {
		run(t, ``, func(ctx context.Context, db *sql.DB, migrate func(...string)) error {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			defer tx.Rollback()
			migrate(`CREATE FUNCTION add_beside() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counts VALUES ('east', 1); EXCEPTION WHEN OTHERS THEN END $$`)
			defer migrate(`DROP FUNCTION add_beside`, burst)
			_, err = db.ExecContext(ctx, `SELECT add_beside()`)
			return err
		})
	})
	const configure = `CREATE OR REPLACE FUNCTION configure(text, text) RETURNS text LANGUAGE sql AS `
	set := func(t *testing.T, before string, after ...string) {
		run(t, before, func(ctx context.Context, db *sql.DB, migrate func(...string)) error {
			if _, err := db.ExecContext(ctx, `SELECT 1`); err != nil {
				return err
			}
			migrate(configure + `'SELECT set_config($1, $2, false)'`)
			defer migrate(after...)
			_, err := db.ExecContext(ctx, `SELECT configure('app' || '.tenant', 'east')`)
			if err == nil {
				_, err = db.ExecContext(ctx, `INSERT INTO counts VALUES (concat(current_setting('app' || '.tenant', true)), 1)`)
			}
			return err
		})
	}
	t.Run("a setting in a routine that is put back", func(t *testing.T) {
		set(t, configure+`'SELECT $2'`, configure+`'SELECT $2'`, burst)
	})
	t.Run("a setting in a migration's own routine", func(t *testing.T) {
		set(t, ``, `DROP FUNCTION configure`, strings.Replace(burst, "TEMP ", "", 1))
	})
	t.Run("a setting, where the schema ends as it began", func(t *testing.T) {
		set(t, ``, `DROP FUNCTION configure`, burst)
	})
}

func TestAnyExtensionRunsAndLosesNoSetting(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	// With another name, citext stands for any extension that has a type, casts, operators, aggregates and an index.
	outside.Do(`CREATE EXTENSION citext; UPDATE pg_extension SET extname = 'stranger' WHERE extname = 'citext'`,
		`CREATE EXTENSION dblink; CREATE TABLE users (email citext)`,
		`CREATE FUNCTION area(citext, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'; ALTER EXTENSION stranger ADD FUNCTION area(citext, text, bool)`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	sqltest.Check(t, joinStatements(t, client, db, `INSERT INTO users VALUES ('a')`, `SELECT dblink_get_connections()`,
		`INSERT INTO counts SELECT max(email), 1 FROM users WHERE email = 'A'`))
	outside.WantTotal(1)
	wantSettingObeyedOrRefused(t, outside, client, db, `SELECT area('app.nowhere', '7', false)`)
}

// The store's statements and the catalog differ between versions. The variables name the directories of their programs.
func TestJoinedSQLWorksOnTheOldestAndNewestPostgreSQL(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"14", "18"} {
		t.Run(version+"/random programs", func(t *testing.T) { dialect.OfVersion(t, version).JoinedSQLMeansWhatItDoesAlone(t, postgres.OpenDB) })
		t.Run(version+"/deferred triggers", func(t *testing.T) { deferredTriggersCascade(t, dialect.OfVersion(t, version)) })
		t.Run(version+"/settings", func(t *testing.T) { localSettingsEnd(t, dialect.OfVersion(t, version)) })
		t.Run(version+"/ordinary calls", func(t *testing.T) {
			outside, cluster := dialect.OfVersion(t, version).Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm`,
				`CREATE TABLE users (email citext, tags hstore, tenant text DEFAULT current_setting('app.tenant')) PARTITION BY LIST (email)`,
				`CREATE TABLE some_users PARTITION OF users DEFAULT; CREATE TABLE some_users_log (email text)`,
				`ALTER TABLE users ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON users USING (tenant = current_setting('app.tenant'))`,
				`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					EXECUTE format('INSERT INTO %I (email) VALUES ($1)', TG_TABLE_NAME || '_log') USING NEW.email; RETURN NULL; END $$`,
				`CREATE TRIGGER audit AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION audit()`)
			db, client := serve(t, cluster, outside.DSN), cluster.Client()
			const enrol = `SET LOCAL app.tenant = 'acme'; INSERT INTO users VALUES ('A@example.com', 'a=>1')`
			if err := joinStatements(t, client, db, enrol, `SELECT 1`); !strings.Contains(fmt.Sprint(err), "built as it runs") {
				t.Errorf("after a local setting and built SQL, Run = %v", err)
			}
			sqltest.Check(t, joinStatements(t, client, db, enrol))
			sqltest.Check(t, joinStatements(t, client, db, `SET LOCAL pg_trgm.similarity_threshold = 1`,
				`INSERT INTO counts SELECT 'k', count(*) FROM some_users_log WHERE email % 'a@example.org'`))
			outside.WantTotal(1)
			outside.Do(`CREATE FUNCTION chore(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END'`,
				`CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = chore)`)
			sqltest.Check(t, joinStatements(t, client, db, `SELECT ### 'SELECT 1'`, `SELECT 1`))
		})
	}
}

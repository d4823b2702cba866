package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// requiredGrants are those of docs/guides/mariadb.md.
func requiredGrants(db *sqltest.Database) []string {
	return append([]string{"REFERENCES ON *.*", "PROCESS ON *.*", "TRIGGER ON `" + db.Name() + "`.*"}, either([]string{"SELECT ON mysql.proc"},
		[]string{"SHOW_ROUTINE ON *.*", "REPLICATION CLIENT ON *.*", "XA_RECOVER_ADMIN ON *.*", "SELECT ON performance_schema.*"})...)
}

// asUser makes a user who may work in a database, and has some further grants. It returns that user's data source name.
func asUser(db *sqltest.Database, user string, grants ...string) string {
	db.Do(`CREATE USER ` + user + `@localhost`)
	grants = append(slices.Clip(grants), endsAnySession()) // the tests' stored code is root's
	for _, grant := range append(grants, "SELECT, INSERT, UPDATE, DELETE, CREATE, EXECUTE ON "+db.Name()+".*") {
		db.Do(`GRANT ` + grant + ` TO ` + user + `@localhost`)
	}
	return strings.Replace(db.DSN, "root", user, 1)
}

// wantRefusal returns the lines to paste.
func wantRefusal(t *testing.T, dsn string, says ...string) (fixes []string) {
	t.Helper()
	store, err := mysql.Open(t.Context(), dsn, count)
	if err == nil {
		t.Fatal("Open succeeded", store.Close())
	}
	checked := mysql.Check(t.Context(), dsn)
	for _, want := range says {
		if !strings.Contains(err.Error(), want) || !strings.Contains(fmt.Sprint(checked), want) {
			t.Errorf("Open = %v, and Check = %v, want both to say %q", err, checked, want)
		}
	}
	for line := range strings.Lines(err.Error()) {
		if strings.HasPrefix(line, "\t") {
			fixes = append(fixes, line)
		}
	}
	return fixes
}

func allowOtherEngines(db *sqltest.Database) {
	if isMySQL {
		db.Restart("disabled_storage_engines=", "enforce_gtid_consistency=OFF", "gtid_mode=OFF")
	} else {
		db.Do(`SET GLOBAL enforce_storage_engine = NULL`)
	}
}

func TestOneRefusalHasAllTheLinesToPaste(t *testing.T) {
	db := dialect.Apart(t, "log_bin=binlog", "sync_binlog=0", "innodb_flush_log_at_trx_commit=2", "replicate_do_db=another").Database(t)
	allowOtherEngines(db)
	db.Do(`CREATE TABLE notes (n INT) ENGINE = MyISAM`)
	dsn, says := asUser(db, "clerk"), []string{"sync_binlog", "innodb_flush_log_at_trx_commit", "`notes`", "REFERENCES", "PROCESS", "TRIGGER"}
	if isMySQL { // some of its settings need a restart, and its filters show only to a user who has the grants
		db.Restart("disabled_storage_engines=MyISAM", "enforce_gtid_consistency=OFF", "gtid_mode=OFF", "performance_schema=OFF", "binlog_ignore_db=another")
		wantRefusal(t, dsn, "enforce_gtid_consistency = ON", "performance_schema = ON", "XA_RECOVER_ADMIN")
		wantRefusal(t, db.DSN, "binlog_ignore_db")
		db.Restart()
		db.Do(wantRefusal(t, dsn, says...)...)
		db.Do(wantRefusal(t, dsn, "REPLICATE_DO_DB")...)
	} else {
		db.Do(wantRefusal(t, dsn, append(says, "replicate_do_db", "enforce_storage_engine", "mysql.proc")...)...)
	}
	store, req := open(t, dsn, count), sqltest.Request(1, "k")
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
	db.WantTotal(1)
}

func TestMariaDBTakesNoNewWorkUntilItsOperatorAcceptsTheRiskOfACrash(t *testing.T) {
	onlyMariaDB(t, "such fault")
	const accept = "CREATE DATABASE IF NOT EXISTS keelwright_crash_risk_accepted;"
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	running, held, next := open(t, db.DSN, count), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	wantRefused := func(store *mysql.Store) {
		t.Helper()
		_, err := holdAny(t, store, 5) // as a step
		for _, err := range []error{err, store.Prepare(ctx, next), store.CheckFit(ctx)} {
			if text := fmt.Sprint(err); !strings.Contains(text, accept) || !strings.Contains(text, "MySQL") {
				t.Fatalf("new work got %v, want a refusal that says what to do", err)
			}
		}
	}
	sqltest.Check(t, running.Prepare(ctx, held))
	db.Do(`DROP DATABASE keelwright_crash_risk_accepted`) // which a test's server comes with
	wantRefused(running)
	sqltest.Check(t, running.Close())

	started := open(t, asUser(db, "clerk", requiredGrants(db)...), count)
	wantRefused(started)
	sqltest.WantRecoveryBeside(t, started, held.Part)
	sqltest.Check(t, started.Prepare(ctx, held)) // a repeat must not turn its vote into a no
	sqltest.Eventually(t, "the held part commits", func() bool { return started.Commit(ctx, held.Part) == nil })
	db.WantTotal(1)

	db.Do(accept)
	sqltest.Check(t, errors.Join(started.Prepare(ctx, next), started.Commit(ctx, next.Part)))
	db.WantTotal(2)
}

// The server leaves out in silence what a user may not see.
func TestEachGrantIsRequiredAndMayComeFromARole(t *testing.T) {
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`)
	all := append(requiredGrants(db), either([]string{"SELECT ON performance_schema.metadata_locks", "SELECT ON performance_schema.threads"}, nil)...)
	db.Do(`CREATE ROLE service`)
	for i, missing := range all {
		wantRefusal(t, asUser(db, fmt.Sprint("clerk", i), append(all[:i:i], all[i+1:]...)...), "GRANT "+missing)
		db.Do(`GRANT ` + missing + ` TO service`)
	}
	wantRefusal(t, asUser(db, "hidden", all[0], all[1], all[3], "TRIGGER ON `test%`.*"), "GRANT TRIGGER") // the grant for the exact name hides it
	dsn := asUser(db, "member", "service")
	db.Do(`SET DEFAULT ROLE service ` + either("FOR", "TO") + ` member@localhost`)
	refusesOnly(t, dsn, "FULLTEXT", map[string]bool{`INSERT INTO counts VALUES ('k', 1)`: false, `INSERT INTO goods VALUES ('chain')`: true})
}

func TestAGrantThatARestartTookAwayIsNamedByEveryCallThatNeedsIt(t *testing.T) {
	onlyMySQL(t, "privilege for XA RECOVER")
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	store := open(t, asUser(db, "clerk", requiredGrants(db)...), count)
	db.Do(`REVOKE XA_RECOVER_ADMIN ON *.* FROM clerk@localhost`)
	db.Restart()
	sqltest.Eventually(t, "a vote and a review both name the grant", func() bool {
		_, err := store.Held(ctx)
		return strings.Contains(fmt.Sprint(err), "GRANT XA_RECOVER_ADMIN") &&
			strings.Contains(fmt.Sprint(store.Prepare(ctx, sqltest.Request(1, "k"))), "GRANT XA_RECOVER_ADMIN")
	})
}

// With a limit of one row, a reading of the catalog that obeyed it would find only the first table, and no routine but the first.
func TestTheSurveyIsWholeWhateverTheServersLimitOnRows(t *testing.T) {
	outside, cluster := showingLocks(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE a (name TEXT, FULLTEXT (name))`, `CREATE TABLE b LIKE a`, `CREATE PROCEDURE first() SET @a = 1`,
		`CREATE PROCEDURE later() DO GET_LOCK('b', 0), RELEASE_LOCK('b')`, `SET GLOBAL sql_select_limit = 1`)
	db := serve(t, cluster, outside.DSN)
	for statement, refusal := range map[string]string{`INSERT INTO a VALUES (1)`: "FULLTEXT", `INSERT INTO b VALUES (1)`: "FULLTEXT", `CALL later()`: "named lock"} {
		if _, err := cluster.Client().Run(t.Context(), executes(db, statement)); !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s: Run = %v", statement, err)
		}
	}
	allowOtherEngines(outside)
	outside.Do(`CREATE TABLE c (n INT) ENGINE = MyISAM`, `CREATE TABLE d (n INT) ENGINE = MyISAM`, `SET GLOBAL sql_select_limit = 1`)
	wantRefusal(t, outside.DSN, "`c`", "`d`")
}

// The application's own statements still get each setting.
func TestTheStoreWorksWhateverTheServersDefaults(t *testing.T) {
	dialect, cluster := dialect.Apart(t), keelwrighttest.New(t)
	for i, c := range []struct{ variable, value string }{
		{"sql_safe_updates", "1"}, {"sql_select_limit", "0"}, {"max_join_size", "1"}, {"completion_type", "'CHAIN'"}, {"sql_auto_is_null", "1"},
		{"group_concat_max_len", "4"}, {"max_error_count", "0"}, {"sql_mode", "'ORACLE'"}, {"sql_mode", "'ANSI,TRADITIONAL,ONLY_FULL_GROUP_BY'"},
		{"sql_mode", "'EMPTY_STRING_IS_NULL,HIGH_NOT_PRECEDENCE,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH'"},
	} {
		if !understood(c.value) {
			c.value = "'HIGH_NOT_PRECEDENCE,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH'"
		}
		t.Run(c.variable+"="+c.value, func(t *testing.T) {
			outside, ctx, name := dialect.Database(t), t.Context(), fmt.Sprint("yard", i)
			outside.Do(`SET GLOBAL ` + c.variable + ` = ` + c.value)
			defer outside.Do(`SET GLOBAL ` + c.variable + ` = DEFAULT`)
			store := open(t, outside.DSN, runLines)
			service, err := keelwright.Start(ctx, cluster.ServiceProfile(name), store)
			sqltest.Check(t, err)
			defer service.Close()
			db := store.DB(service)
			defer db.Close()
			cluster.Await(name)
			insert := func(key string) string {
				return fmt.Sprintf(`INSERT INTO counts VALUES ('%s', @@%s = @@global.%[2]s)`, key, c.variable)
			}
			for range 2 { // the second finds the key
				_, err = cluster.Client().Run(ctx, executes(db, insert("joined")), keelwright.Key(name, "order"), keelwright.ReadYourWrites())
				sqltest.Check(t, err)
			}
			held := sqltest.Request(1, insert("held"))
			sqltest.Check(t, errors.Join(store.Prepare(ctx, held), store.Commit(ctx, held.Part), store.Forget(ctx, sqltest.Above), store.Confirm(ctx, held.Part)))
			sqltest.Check(t, errors.Join(store.ExpireClaims(ctx, time.Hour), store.ExpireClaims(ctx, time.Hour)))
			outside.Do(`SET GLOBAL ` + c.variable + ` = DEFAULT`)
			outside.WantTotal(2)
		})
	}
}

// That is MariaDB 11.8's default. The row changes after the work's first read.
func TestSnapshotIsolationDoesNotFailWork(t *testing.T) {
	onlyMariaDB(t, "innodb_snapshot_isolation")
	outside, cluster := dialect.Apart(t, "innodb_snapshot_isolation=ON").Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE customers (id INT PRIMARY KEY)`, `INSERT INTO counts VALUES ('k', 0)`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := db.QueryRowContext(ctx, `SELECT COUNT(*) FROM customers`).Scan(new(int))
		outside.Do(`UPDATE counts SET n = n + 1`)
		return errors.Join(err, executes(db, `UPDATE counts SET n = n + 10`)(ctx))
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(11)
}

// Nothing looks at an asynchronous standby until it is promoted.
func TestAStandbyWithAReplicationFilterGivesNoAnswersOncePromoted(t *testing.T) {
	t.Parallel()
	pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "k")
	db := pair.Database(t)
	store, standby := db.Store(), pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the tables", func() bool { return standby.QueryRow(`SELECT version FROM keelwright_format`).Scan(new(int)) == nil })
	waiting, err := func() (*mysql.Store, error) { // a replica that reaches the standby, as after its address has moved
		standby.Do(`SET GLOBAL read_only = OFF`)
		defer standby.Do(`SET GLOBAL read_only = ON`)
		return mysql.Open(ctx, standby.DSN, count)
	}()
	sqltest.Check(t, err)
	defer waiting.Close()
	standby.Do(say(`STOP SLAVE`), fmt.Sprintf(either(`SET GLOBAL replicate_ignore_table = '%s.counts'`, `CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s.counts)`), db.Name()), say(`START SLAVE`))
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`))
	sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	sqltest.Eventually(t, "the standby has the rest of the commit", func() bool { return standby.Number(`SELECT COUNT(*) FROM keelwright_fence`) == 1 })
	sqltest.Check(t, pair.FailOver())
	standby.WantTotal(0) // the commit is lost there

	wantRefusal(t, standby.DSN, "replication filter")
	_, heldErr := waiting.Held(ctx)
	for call, err := range map[string]error{"Held": heldErr, "Commit": waiting.Commit(ctx, req.Part), "Prepare": waiting.Prepare(ctx, sqltest.Request(2, "k"))} {
		if !strings.Contains(fmt.Sprint(err), "replication filter") {
			t.Errorf("%s = %v", call, err)
		}
	}
}

func TestAServerThatDoesNotSyncOrKeepsNoRedoLogGetsNoVote(t *testing.T) {
	db := dialect.Apart(t, "innodb_flush_method=nosync").Database(t)
	wantRefusal(t, db.DSN, "innodb_flush_method")
	if !isMySQL { // it always has a redo log
		return
	}
	db.Restart("innodb_flush_method=fsync")
	store, req := open(t, db.DSN, count), sqltest.Request(1, "k")
	db.Do(`ALTER INSTANCE DISABLE INNODB REDO_LOG`)
	if err := store.Prepare(t.Context(), req); !strings.Contains(fmt.Sprint(err), "redo log") {
		t.Fatalf("Prepare = %v", err)
	}
	db.Do(wantRefusal(t, db.DSN, "redo log")...)
	sqltest.Check(t, store.Prepare(t.Context(), req))
}

// Hosted servers give their users everything but the database mysql. The setting changes how the server writes its grants.
func TestGrantsCountThoughAnotherDatabaseIsExcepted(t *testing.T) {
	onlyMySQL(t, "partial revokes")
	db := dialect.Apart(t, "partial_revokes=ON").Database(t)
	dsn := asUser(db, "clerk", "SELECT, TRIGGER, REFERENCES, PROCESS, SHOW_ROUTINE, REPLICATION CLIENT, XA_RECOVER_ADMIN ON *.*")
	db.Do(`REVOKE SELECT, TRIGGER ON mysql.* FROM clerk@localhost`, `SET GLOBAL sql_quote_show_create = 0`)
	open(t, dsn, count)
	db.Do(`REVOKE TRIGGER ON ` + db.Name() + `.* FROM clerk@localhost`)
	db.Do(wantRefusal(t, dsn, "GRANT TRIGGER")...)
	open(t, dsn, count)
}

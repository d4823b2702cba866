package mysql_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

var withoutTransactions = []string{"MyISAM", "Aria", "Aria TRANSACTIONAL = 0", "MEMORY"}

// overriding goes before a migration by which a user with SUPER gets round the server's rule.
const overriding = `SET STATEMENT enforce_storage_engine = NULL FOR `

// A trigger, a routine or a view could reach a table in any database, whatever the service's user may do there.
func TestATableThatCannotRollBackIsRefusedWithTheFix(t *testing.T) {
	onlyMariaDB(t, "way to override its rule on engines")
	dialect := dialect.Apart(t)
	db, other := dialect.Database(t), dialect.Database(t)
	db.Do(`CREATE VIEW recent AS SELECT 1`, overriding+`CREATE SEQUENCE ids ENGINE = Aria`)
	for _, dsn := range []string{db.DSN, asUser(db, "clerk", requiredGrants(db)...)} {
		for _, in := range []*sqltest.Database{db, other} {
			for _, engine := range withoutTransactions {
				in.Do(overriding + `CREATE OR REPLACE TABLE notes (n INT) ENGINE = ` + engine)
				fix := "ALTER TABLE `" + in.Name() + "`.`notes` ENGINE = InnoDB;"
				wantRefusal(t, dsn, fix)
				db.Do(fix)
				sqltest.Check(t, open(t, dsn, count).Close())
			}
		}
	}
}

// Each migration comes when the store has passed the statement, which is on its way to the server.
func TestAnAbortUndoesAWriteThatAMigrationOvertakes(t *testing.T) {
	dialect := dialect.Apart(t)
	for _, migration := range either([]string{
		`DO 0`, // a control
		`ALTER TABLE counts ENGINE = MyISAM`,
		`SET STATEMENT sql_mode = '' FOR ALTER TABLE counts ENGINE = MyISAM`,
		`CREATE OR REPLACE TABLE counts (k TEXT, n INT) ENGINE = MEMORY`,
		`SET STATEMENT sql_mode = '', default_storage_engine = Aria FOR CREATE OR REPLACE TABLE counts (k TEXT, n INT)`,
		`CREATE OR REPLACE TABLE counts LIKE mysql.help_keyword`,
	}, []string{
		`DO 0`,
		`ALTER TABLE counts ENGINE = MyISAM`,
		"SET sql_mode = ''\nALTER TABLE counts ENGINE = MyISAM",
		"DROP TABLE counts\nCREATE TABLE counts (k INT, n INT) ENGINE = HEAP",
		"DROP TABLE counts\nSET sql_mode = '', default_storage_engine = MyISAM\nCREATE TABLE counts (k TEXT, n INT)",
		"DROP TABLE counts\nCREATE TABLE counts LIKE mysql.general_log\nALTER TABLE counts DROP event_time, DROP user_host, DROP command_type, DROP argument",
	}) {
		db := dialect.Database(t)
		proxy, dsn := db.Proxy()
		store, req := open(t, dsn, runLines), sqltest.Request(1, `INSERT INTO counts VALUES (1, 1)`)
		caught := proxy.Catch(string(req.Payload))
		vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
		write := <-caught
		conn, err := db.Conn(t.Context())
		sqltest.Check(t, err)
		_ = runLines(t.Context(), conn, sqltest.Request(0, migration)) // the server may refuse it
		sqltest.Check(t, conn.Close())
		if write.Deliver(); <-vote != nil && migration == `DO 0` {
			t.Error("it voted no")
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
		db.Do(`CREATE TABLE IF NOT EXISTS counts (n INT)`) // a REPLACE that is refused has dropped it
		if db.Number(`SELECT COUNT(*) FROM counts`) != 0 {
			t.Errorf("after %s, the write was kept", migration)
		}
	}
}

// No handler runs, since to vote no after its write would be too late.
func TestAMigrationThatOpenWouldRefuseStopsTheVotesAtOnce(t *testing.T) {
	t.Parallel()
	db, ctx := dialect.Pair(t).Database(t), t.Context()
	var n, runs uint32
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		runs++
		return count(ctx, tx, req)
	})
	votes := func() (whole, work error) {
		n++
		req := sqltest.Request(n, "k")
		begun, work := store.Begin(ctx, req.Service, keelwright.WorkInfo{Name: [16]byte{byte(n)}})
		if work == nil {
			begun.Discard()
		}
		return errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part)), work
	}
	for _, c := range []struct{ migration, fix, undo string }{
		// The first is kept from the standby, which would refuse it and stop.
		{`SET STATEMENT enforce_storage_engine = NULL, sql_log_bin = 0 FOR CREATE TABLE notes (n INT PRIMARY KEY) ENGINE = MyISAM`, "ENGINE = InnoDB", `DROP TABLE IF EXISTS notes`},
		{`CREATE TABLE notes (n INT)`, "PRIMARY KEY", `DROP TABLE notes`},
		{`CREATE TABLE notes (n INT PRIMARY KEY, body TEXT, FULLTEXT (body))`, "performance_schema = ON", `DROP INDEX body ON notes`},
		{`SET GLOBAL enforce_storage_engine = NULL`, "enforce_storage_engine = InnoDB", `SET GLOBAL enforce_storage_engine = InnoDB`},
	} {
		if isMySQL && c.fix != "PRIMARY KEY" { // the others need a restart
			continue
		}
		db.Do(c.migration)
		before := runs
		if whole, work := votes(); !strings.Contains(fmt.Sprint(whole), c.fix) || !strings.Contains(fmt.Sprint(work), c.fix) || runs != before {
			t.Errorf("after %s, Prepare = %v, Begin = %v, and %d handlers ran", c.migration, whole, work, runs-before)
		}
		db.Do(c.undo)
		sqltest.Check(t, errors.Join(votes()))
	}
}

// Somebody with SUPER overrides the server while the handler runs. InnoDB is there to show that an ordinary rollback is quiet.
func TestAWriteThatSurvivesARollbackIsReported(t *testing.T) {
	onlyMariaDB(t, "way to override its rule on engines")
	db, n := dialect.Private(t), uint32(0)
	for _, engine := range append([]string{"InnoDB"}, withoutTransactions...) {
		for ending, verdict := range map[string]error{"aborted": nil, "conflict": keelwright.ErrConflict} {
			t.Run(engine+"/"+ending, func(t *testing.T) {
				n++
				req := sqltest.Request(n, "k")
				store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
					db.Do(overriding + `CREATE TABLE notes (n INT) ENGINE = ` + engine)
					_, err := tx.ExecContext(ctx, `INSERT INTO notes VALUES (1)`)
					sqltest.Check(t, errors.Join(err, count(ctx, tx, req)))
					return verdict
				})
				defer db.Do(`DROP TABLE notes`)
				var logged bytes.Buffer
				defer log.SetOutput(log.Writer())
				log.SetOutput(&logged)

				vote := store.Prepare(t.Context(), req)
				sqltest.Check(t, store.Abort(t.Context(), req.Part))
				db.WantTotal(0)
				kept := db.Number(`SELECT COUNT(*) FROM notes`) > 0
				if kept == (engine == "InnoDB") {
					t.Fatalf("whether the write was kept is %v, so nothing was shown", kept)
				}
				if reported := strings.Contains(logged.String(), "ERROR") && strings.Contains(logged.String(), req.Tx.String()); reported != kept {
					t.Errorf("whether the write was kept is %v, and the log has %q", kept, &logged)
				}
				want := verdict
				if kept {
					want = mysql.ErrNotUndone
				}
				// After a conflict the client would try again, and so repeat the write.
				if !errors.Is(vote, want) || kept && errors.Is(vote, keelwright.ErrConflict) {
					t.Errorf("Prepare = %v, want %v", vote, want)
				}
			})
		}
	}
}

func awaitMigration(t *testing.T, db *sqltest.Database) {
	sqltest.Eventually(t, "the migration waits", func() bool {
		return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND state LIKE '%metadata lock'`) > 0
	})
}

func migrate(db *sqltest.Database, migration string) <-chan error {
	return sqltest.Go(func() error {
		_, err := db.Exec(migration)
		return err
	})
}

// The migration began long before the part, and waited for a reader. So the server's counters do not move when it ends.
func TestAnAbortUndoesAWriteAfterASlowMigration(t *testing.T) {
	onlyMariaDB(t, "way to override its rule on engines")
	db, req := dialect.Apart(t).Database(t), sqltest.Request(1, "k")
	reader, err := db.Begin()
	sqltest.Check(t, err)
	defer reader.Rollback()
	sqltest.Check(t, reader.QueryRow(`SELECT COUNT(*) FROM counts`).Scan(new(int)))
	migrated := migrate(db, overriding+`ALTER TABLE counts ENGINE = MyISAM`)
	awaitMigration(t, db)
	store := open(t, db.DSN, count)
	sqltest.Check(t, errors.Join(reader.Rollback(), <-migrated))
	if err := store.Prepare(t.Context(), req); !strings.Contains(fmt.Sprint(err), "ENGINE = InnoDB") {
		t.Errorf("Prepare = %v", err)
	}
	sqltest.Check(t, store.Abort(t.Context(), req.Part))
	db.WantTotal(0)
}

// The migration waits for the held part. That may not keep the outcome waiting, or another replica from opening and voting.
func TestAPartIsFinishedWhileAMigrationOfItsProcedureWaits(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	db.Do(`CREATE PROCEDURE note() INSERT INTO counts VALUES (UUID_SHORT(), 1)`, `CREATE PROCEDURE another() INSERT INTO counts VALUES (UUID_SHORT(), 100)`,
		`CREATE FUNCTION noted() RETURNS INT BEGIN CALL note(); RETURN 1; END`) // a CALL alone does not keep its procedure locked
	store, held, beside, behind := open(t, db.DSN, runLines), sqltest.Request(1, `DO noted()`), sqltest.Request(2, `CALL another()`), sqltest.Request(3, `CALL note()`)
	sqltest.Check(t, store.Prepare(ctx, held))
	const note = `PROCEDURE note() INSERT INTO counts VALUES (UUID_SHORT(), 10)`
	migrated := migrate(db, either(`CREATE OR REPLACE `+note, `DROP PROCEDURE note`))
	awaitMigration(t, db)
	sqltest.Check(t, errors.Join(open(t, db.DSN, runLines).Prepare(ctx, beside), store.Commit(ctx, held.Part), <-migrated))
	db.Do(either(`DO 0`, `CREATE `+note))
	sqltest.Check(t, errors.Join(store.Prepare(ctx, behind), store.Commit(ctx, behind.Part)))
	db.WantTotal(11)
}

// The store surveys while the migration commits. At the vote, the same session is committing something else.
func TestAMigrationIsNotTakenForItsSessionsNextStatement(t *testing.T) {
	onlyMySQL(t, "statement without an id")
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	sqltest.Check(t, db.Store().Close())
	migrator, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer migrator.Close()
	db.Do(`SET GLOBAL binlog_group_commit_sync_delay = 1000000`)
	whileCommitting := func(statement string, do func()) {
		done := sqltest.Go(func() error { return runLines(ctx, migrator, sqltest.Request(0, statement)) })
		sqltest.Eventually(t, "it commits", func() bool {
			return len(done) > 0 || db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'waiting for handler commit'`) > 0
		})
		do()
		sqltest.Check(t, <-done)
	}
	var store *mysql.Store
	whileCommitting(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`, func() { store = open(t, db.DSN, runLines) })
	whileCommitting(`INSERT INTO counts VALUES ('migrations', 1)`, func() {
		if err := store.Prepare(ctx, sqltest.Request(1, `INSERT INTO goods VALUES ('chain')`)); !strings.Contains(fmt.Sprint(err), "FULLTEXT") {
			t.Errorf("Prepare = %v", err)
		}
	})
}

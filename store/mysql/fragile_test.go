package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// locksShown are the settings of a server that has a FULLTEXT index, or a table that is versioned by transaction id.
var locksShown = []string{"performance_schema=ON", "performance_schema_instrument=wait/lock/metadata/sql/mdl=ON"}

func showingLocks(t *testing.T) *sqltest.Dialect { return dialect.Apart(t, locksShown...) }

// The server keeps a transaction's changes to a full-text index only in memory, and a held part outlives that. The comment once allowed the write.
func TestNoPartIsHeldThatARestartWouldLeaveOutOfASearch(t *testing.T) {
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`, `CREATE TABLE vouched (name TEXT, FULLTEXT (name)) COMMENT 'keelwright:trusted'`,
		`CREATE PROCEDURE built() `+built(`CONCAT('INSERT INTO ', REVERSE('sdoog'), ' VALUES (1)')`))
	refusesOnly(t, db.DSN, "FULLTEXT", map[string]bool{
		`INSERT INTO counts SELECT name, 1 FROM goods`: false,
		`INSERT INTO goods VALUES ('chain')`:           true,
		`INSERT INTO vouched VALUES ('chain')`:         true,
		`CALL built()`:                                 true,
	})
}

// The migration is counted as it begins, and ends long after. It waits for a reader meanwhile, as it might for a large table.
func TestAnIndexThatASlowMigrationAddsIsSeenByTheNextVote(t *testing.T) {
	db, ctx := showingLocks(t).Database(t), t.Context()
	db.Do(`CREATE TABLE goods (name TEXT)`)
	store, n := open(t, db.DSN, runLines), uint32(0)
	vote := func(statement string) error {
		n++
		req := sqltest.Request(n, statement)
		return errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part))
	}
	const write = `INSERT INTO goods VALUES ('chain')`
	sqltest.Check(t, vote(write))
	reader, err := db.Begin()
	sqltest.Check(t, err)
	sqltest.Check(t, reader.QueryRow(`SELECT COUNT(*) FROM goods`).Scan(new(int)))
	migrated := sqltest.Go(func() error {
		_, err := db.Exec(`ALTER TABLE goods ADD FULLTEXT (name)`)
		return err
	})
	sqltest.Eventually(t, "the migration waits", func() bool {
		return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE 'Waiting for table metadata%'`) == 1
	})
	sqltest.Check(t, errors.Join(vote(`DO 0`), vote(`DO 0`), reader.Commit(), <-migrated))
	if err := vote(write); !strings.Contains(fmt.Sprint(err), "FULLTEXT") {
		t.Errorf("Prepare = %v", err)
	}
}

func TestAnIndexThatIsAddedDuringAPartIsSeenByItsVote(t *testing.T) {
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE goods (name TEXT)`)
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		_, err := db.Exec(`ALTER TABLE goods ADD FULLTEXT (name)`)
		return errors.Join(err, runLines(ctx, tx, req))
	})
	if err := store.Prepare(t.Context(), sqltest.Request(1, `INSERT INTO goods VALUES ('chain')`)); !strings.Contains(fmt.Sprint(err), "FULLTEXT") {
		t.Errorf("Prepare = %v", err)
	}
}

func TestNoVoteIsGivenOnceTheServerStopsShowingWhatWasWritten(t *testing.T) {
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`)
	store := open(t, db.DSN, runLines)
	first := sqltest.Request(1, `DO 0`)
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), first), store.Abort(t.Context(), first.Part)))
	db.Do(`UPDATE performance_schema.setup_instruments SET enabled = 'NO'`)
	if err := store.Prepare(t.Context(), sqltest.Request(2, `INSERT INTO goods VALUES ('chain')`)); !strings.Contains(fmt.Sprint(err), "performance_schema_instrument") {
		t.Errorf("Prepare = %v", err)
	}
}

// XA COMMIT does not note when a transaction was, which only a table that is versioned by transaction id needs.
func TestAPartDoesNotSpoilATablesHistory(t *testing.T) {
	onlyMariaDB(t, "versioned tables")
	dialect := showingLocks(t)
	for table, period := range map[string]string{"by_time": "TIMESTAMP(6)", "by_id": "BIGINT UNSIGNED"} { // the first is a control
		db, req := dialect.Database(t), sqltest.Request(1, `INSERT INTO `+table+` (n) VALUES (1)`)
		db.Do(`CREATE TABLE ` + table + ` (n INT, s ` + period + ` GENERATED ALWAYS AS ROW START, e ` + period + ` GENERATED ALWAYS AS ROW END,
			PERIOD FOR SYSTEM_TIME (s, e)) WITH SYSTEM VERSIONING`)
		store := open(t, db.DSN, runLines)
		err := store.Prepare(t.Context(), req)
		if table == "by_id" && err != nil && strings.Contains(err.Error(), "transaction id") {
			continue
		}
		sqltest.Check(t, errors.Join(err, store.Commit(t.Context(), req.Part)))
		if err := db.QueryRow(`SELECT n FROM ` + table + ` FOR SYSTEM_TIME AS OF TIMESTAMP NOW(6)`).Scan(new(int)); err != nil {
			t.Errorf("%s: %v", table, err)
		}
	}
}

// refusesOnly runs each statement as a part, and aborts it. Those that are marked must be refused for the reason, and no others.
func refusesOnly(t *testing.T, dsn, reason string, statements map[string]bool) {
	store, n := open(t, dsn, runLines), uint32(0)
	for statement, refused := range statements {
		n++
		req := sqltest.Request(n, statement)
		if err := store.Prepare(t.Context(), req); refused != (err != nil) || refused && !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: Prepare = %v", statement, err)
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
}

func TestAWriteThatCannotReachAFullTextIndexIsAllowed(t *testing.T) {
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE teams (id INT PRIMARY KEY)`,
		`CREATE TABLE users (id INT PRIMARY KEY, n INT, team INT, FOREIGN KEY (team) REFERENCES teams (id) ON DELETE CASCADE)`,
		`CREATE TABLE accounts (id INT PRIMARY KEY, n INT)`, `CREATE TABLE codes (id INT PRIMARY KEY, n INT)`,
		`CREATE TRIGGER audit AFTER UPDATE ON accounts FOR EACH ROW INSERT INTO counts VALUES (NEW.id, 1)`,
		`CREATE TRIGGER renumber BEFORE UPDATE ON codes FOR EACH ROW SET NEW.id = NEW.n`,
		`CREATE TABLE posts (user INT, account INT, code INT, body TEXT, FULLTEXT (body), FOREIGN KEY (user) REFERENCES users (id) ON DELETE CASCADE,
			FOREIGN KEY (account) REFERENCES accounts (id) ON UPDATE CASCADE, FOREIGN KEY (code) REFERENCES codes (id) ON UPDATE CASCADE)`,
		`CREATE TABLE items (posts INT, body TEXT)`)
	const joined = ` items i JOIN posts p ON p.user = i.posts `
	refusesOnly(t, db.DSN, "FULLTEXT", map[string]bool{
		`INSERT INTO users (id) VALUES (1)`:                         false,
		`INSERT INTO accounts SET id = 1`:                           false,
		`UPDATE users SET n = n + 1`:                                false,
		`SELECT * FROM posts WHERE MATCH (body) AGAINST ('anchor')`: false,
		`DELETE FROM accounts`:                                      false,
		`DELETE i FROM` + joined:                                    false,

		`UPDATE accounts SET n = n + 1 WHERE id = 1`: true, // the server locks the child for any update
		`UPDATE` + joined + `SET i.body = p.body`:    true, // and each table of an UPDATE
		`DELETE FROM users`:                          true,
		`DELETE FROM teams`:                          true,
		`REPLACE INTO users (id) VALUES (1)`:         true,
		`UPDATE accounts SET n = 1, id = 2`:          true,
		`UPDATE codes SET n = 2`:                     true,
		`INSERT INTO accounts (id) SELECT 1 FROM items WHERE TRUE ON DUPLICATE KEY UPDATE id = 2`: true,
		`UPDATE` + joined + `SET i.body = '', p.body = ''`:                                        true,
		`UPDATE posts AS p SET p.body = ''`:                                                       true,
		`DELETE p FROM` + joined:                                                                  true,
		`DELETE i, p FROM` + joined:                                                               true,
		`DELETE QUICK FROM posts`:                                                                 true,
	})
}

func TestACascadeDoesNotSpoilATablesHistory(t *testing.T) {
	onlyMariaDB(t, "versioned tables")
	db := showingLocks(t).Database(t)
	db.Do(`CREATE TABLE parents (id INT PRIMARY KEY)`,
		`CREATE TABLE children (parent INT, s BIGINT UNSIGNED GENERATED ALWAYS AS ROW START, e BIGINT UNSIGNED GENERATED ALWAYS AS ROW END,
			PERIOD FOR SYSTEM_TIME (s, e), FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE) WITH SYSTEM VERSIONING`)
	refusesOnly(t, db.DSN, "transaction id", map[string]bool{`INSERT INTO parents VALUES (1)`: false, `DELETE FROM parents`: true})
}

func TestACascadeIntoAnotherDatabaseSpoilsNothing(t *testing.T) {
	dialect := showingLocks(t)
	const indexed = `KEY (name), FULLTEXT (name), FOREIGN KEY (name) REFERENCES %s.parents (name) ON UPDATE CASCADE)`
	const versioned = `s BIGINT UNSIGNED GENERATED ALWAYS AS ROW START, e BIGINT UNSIGNED GENERATED ALWAYS AS ROW END, PERIOD FOR SYSTEM_TIME (s, e),
		FOREIGN KEY (name) REFERENCES %s.parents (name) ON DELETE CASCADE) WITH SYSTEM VERSIONING`
	const search = `SELECT COUNT(name) FROM children WHERE MATCH (name) AGAINST ('%s' IN BOOLEAN MODE)`
	const history = `SELECT COUNT(*) FROM children FOR SYSTEM_TIME AS OF TIMESTAMP NOW(6)`
	const rename, remove = `UPDATE parents SET name = 'chain' WHERE name = 'anchor'`, `DELETE FROM parents WHERE name = 'anchor'`
	for name, c := range map[string]struct {
		child, part, ask string
	}{
		"a rollback": {indexed, "SAVEPOINT a\n" + rename + "\nROLLBACK TO a", fmt.Sprintf(search, "anchor")},
		"a restart":  {indexed, rename, fmt.Sprintf(search, "chain")},
		"a history":  {versioned, remove, history},
	} {
		if !understood(c.child) {
			continue
		}
		create := func(t *testing.T) (db, other *sqltest.Database) {
			db, other = dialect.Database(t), dialect.Database(t)
			var here string
			sqltest.Check(t, db.QueryRow(`SELECT DATABASE()`).Scan(&here))
			db.Do(`CREATE TABLE parents (name VARCHAR(20) PRIMARY KEY)`, `INSERT INTO parents VALUES ('anchor'), ('rope')`)
			other.Do(`CREATE TABLE children (name VARCHAR(20), `+fmt.Sprintf(c.child, here), `INSERT INTO children (name) VALUES ('anchor'), ('rope')`)
			return db, other
		}
		wantOne := func(t *testing.T, other *sqltest.Database) {
			if got := other.Number(c.ask); got != 1 {
				t.Errorf("%s = %d, want 1", c.ask, got)
			}
		}
		t.Run(name+", control without Keelwright", func(t *testing.T) {
			db, other := create(t)
			tx, err := db.Begin()
			sqltest.Check(t, err)
			for statement := range strings.Lines(c.part) {
				_, err = tx.Exec(statement)
				sqltest.Check(t, err)
			}
			sqltest.Check(t, tx.Commit())
			wantOne(t, other)
		})
		t.Run(name, func(t *testing.T) {
			db, other := create(t)
			// The user has no rights in the other database.
			dsn := asUser(db, db.Name(), append(requiredGrants(db), "SELECT ON performance_schema.metadata_locks", "SELECT ON performance_schema.threads")...)
			store, req := open(t, dsn, runLines), sqltest.Request(1, c.part)
			err := store.Prepare(t.Context(), req)
			if !strings.Contains(fmt.Sprint(err), "`children`, itself or by a cascade") {
				t.Errorf("Prepare = %v", err)
			}
			if sqltest.Holds(t, store, req.Part) || other.Number(`SELECT COUNT(*) FROM children WHERE name = 'anchor'`) != 1 {
				t.Error("the part has left something behind")
			}
		})
	}
}

// The server keeps what a write did to a full-text index when it rolls that back to a savepoint.
func TestARollbackLeavesAFullTextIndexAsItWas(t *testing.T) {
	outside, cluster := showingLocks(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE makers (id INT PRIMARY KEY)`,
		`CREATE TABLE goods (stock INT, name TEXT, maker INT, FULLTEXT (name), FOREIGN KEY (maker) REFERENCES makers (id) ON DELETE CASCADE)`,
		`CREATE TABLE labels (name TEXT, label TEXT AS (name) STORED)`, `CREATE VIEW titles AS SELECT name AS title FROM goods`,
		`CREATE PROCEDURE regret() BEGIN SAVEPOINT a; DELETE FROM goods; ROLLBACK TO a; END`)
	db := serveSteps(t, cluster, outside.DSN)
	outside.Do(`CREATE FULLTEXT INDEX later ON labels (label)`)
	joined := func(end func(*sql.Tx) error, statements ...string) func(context.Context) error {
		return func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			for i := 0; err == nil && i < len(statements); i++ {
				_, err = tx.ExecContext(ctx, statements[i])
			}
			if tx != nil {
				_ = end(tx) // as in a deferred call
			}
			return err
		}
	}
	commit, rollback := (*sql.Tx).Commit, (*sql.Tx).Rollback
	for name, try := range map[string]func(context.Context) error{
		"another column":         joined(rollback, `UPDATE goods SET stock = 0`),
		"control, another table": joined(rollback, `INSERT INTO counts VALUES ('k', 1)`),
		"an update":              joined(rollback, `UPDATE goods SET name = 'draft'`),
		"a delete":               joined(rollback, `DELETE FROM goods`),
		"a cascade":              joined(rollback, `DELETE FROM makers`),
		"a view":                 joined(rollback, `UPDATE titles SET title = 'draft'`),
		"a generated column":     joined(rollback, `UPDATE labels SET name = 'draft'`),
		"its own savepoint":      joined(commit, `SAVEPOINT a`, `DELETE FROM goods`, `ROLLBACK TO a`),
		"a handler's savepoint": func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "yard", []byte(`CALL regret()`))
			return err
		},
	} {
		outside.Do(`DELETE FROM makers`, `DELETE FROM goods`, `DELETE FROM labels`,
			`INSERT INTO makers VALUES (1)`, `INSERT INTO goods VALUES (1, 'anchor', 1)`, `INSERT INTO labels (name) VALUES ('anchor')`)
		_, err := cluster.Client().Run(t.Context(), try, keelwright.ReadYourWrites())
		count := either(`COUNT(*)`, `COUNT(name)`) // MySQL's COUNT(*) includes deleted rows
		found := outside.Number(`SELECT (SELECT ` + count + ` FROM goods WHERE MATCH (name) AGAINST ('anchor' IN BOOLEAN MODE)) +
			(SELECT ` + count + ` FROM labels WHERE MATCH (label) AGAINST ('anchor' IN BOOLEAN MODE))`)
		if found != 2 || err != nil && (strings.HasPrefix(name, "control") || !strings.Contains(err.Error(), "FULLTEXT")) {
			t.Errorf("%s: Run = %v, and searches find %d of 2 rows", name, err, found)
		}
	}
}

// InnoDB adds a row to a full-text index only at the commit.
func TestNothingCommitsOnASearchThatMissedItsOwnTransactionsWrite(t *testing.T) {
	const write, search = `INSERT INTO goods VALUES ('anchor')`, `SELECT COUNT(*) FROM goods WHERE MATCH (name) AGAINST ('anchor' IN BOOLEAN MODE)`
	outside, cluster := showingLocks(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`, `CREATE PROCEDURE add_anchor() `+write)
	db := serveSteps(t, cluster, outside.DSN)
	for i, c := range []struct{ step, joined string }{{"DO 0", "DO 0"}, {write, "DO 0"}, {"DO 0", write}, {"DO 0", "CALL add_anchor()"}} { // the first is a control
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, stepErr := keelwright.Step(ctx, "yard", []byte(c.step))
			_, err := db.ExecContext(ctx, c.joined)
			return errors.Join(stepErr, err, db.QueryRowContext(ctx, search).Scan(new(int)))
		}, keelwright.ReadYourWrites())
		if i == 0 && err != nil || i > 0 && !strings.Contains(fmt.Sprint(err), "FULLTEXT") {
			t.Errorf("%v: Run = %v", c, err)
		}
	}
}

// A held part keeps migrations from its table, so the table is as it was at the vote.
func TestNoPartIsHeldWithAnIndexThatMigrationsKeepAddingAndDropping(t *testing.T) {
	db, ctx := showingLocks(t).Database(t), t.Context()
	db.Do(`CREATE TABLE goods (id INT PRIMARY KEY, name TEXT)`)
	db.SetMaxIdleConns(10)
	store := open(t, db.DSN, runLines)
	var parts, held atomic.Uint32
	var migrated atomic.Bool
	var clients sync.WaitGroup
	for range 6 {
		clients.Go(func() {
			for !migrated.Load() {
				n := parts.Add(1)
				req := sqltest.Request(n, fmt.Sprintf(`INSERT INTO goods VALUES (%d, 'anchor')`, n))
				if store.Prepare(ctx, req) == nil {
					held.Add(1)
					var table string
					_ = db.QueryRow(either(`SET STATEMENT lock_wait_timeout = 0 FOR SHOW CREATE TABLE goods`,
						`SELECT '', GROUP_CONCAT(index_type) FROM information_schema.statistics WHERE table_name = 'goods'`)).Scan(new(string), &table)
					if strings.Contains(table, "FULLTEXT") {
						t.Error("a part is held that has written to the index")
					}
				}
				if err := store.Abort(ctx, req.Part); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer clients.Wait()
	defer migrated.Store(true)
	for range 60 {
		before := held.Load()
		sqltest.Eventually(t, "parts are held", func() bool { return held.Load() > before+10 })
		db.Do(`ALTER TABLE goods ADD FULLTEXT words (name)`)
		time.Sleep(20 * time.Millisecond)
		db.Do(`ALTER TABLE goods DROP INDEX words`)
	}
}

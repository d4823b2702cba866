package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Work(t) }

func TestJoinedStatements(t *testing.T) { dialect.Joined(t, mysql.OpenDB) }

func TestJoinedSQLMeansWhatItDoesAlone(t *testing.T) {
	dialect.JoinedSQLMeansWhatItDoesAlone(t, mysql.OpenDB)
}

// The connection goes back to the pool as the application left it.
func TestAnApplicationsIsolationLevelDoesNotReachLaterWork(t *testing.T) {
	ctx, db := t.Context(), dialect.Database(t)
	dirty, err := mysql.Open(ctx, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		_, err := tx.ExecContext(ctx, `SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED`)
		return err
	}, mysql.WithConnections(1))
	sqltest.Check(t, err)
	defer dirty.Close()
	begin := func(store keelwright.WorkStore, name byte) keelwright.Work {
		work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{name}})
		sqltest.Check(t, err)
		return work
	}
	report := begin(dirty, 1)
	sqltest.Check(t, report.Call(ctx, sqltest.Request(1, "")))
	report.Discard()

	first, second := begin(db.Store().(keelwright.WorkStore), 2), begin(dirty, 3)
	defer first.Discard()
	defer second.Discard()
	_, _, err = first.Claim(ctx, keelwright.ClaimKey{1}, []byte("never committed"))
	sqltest.Check(t, err)
	if value, taken, err := second.Claim(ctx, keelwright.ClaimKey{1}, nil); !errors.Is(err, keelwright.ErrConflict) {
		t.Errorf("Claim = %q, %v, %v; want a conflict", value, taken, err)
	}
}

func serve(t *testing.T, cluster *keelwrighttest.Cluster, dsn string) *sql.DB {
	return sqltest.OpenDB(mysql.OpenDB).Serve(t, cluster, dsn)
}

// A rollback undoes the newest change first, so for most of a long one the work's row names no part.
func TestWorkThatIsBeingUndoneIsNotListedAsAnotherPart(t *testing.T) {
	ctx, db, req := t.Context(), dialect.Database(t), sqltest.Request(1, "k")
	owner, other := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		_, err := tx.ExecContext(ctx, `INSERT INTO counts SELECT seq, 1 FROM seq_1_to_20000`)
		return err
	}), db.Store()
	work, err := owner.Begin(ctx, req.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	sqltest.Check(t, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req)))
	aborted := sqltest.Go(func() error { return owner.Abort(ctx, req.Part) })
	for len(aborted) == 0 && !t.Failed() {
		held, err := other.Held(ctx)
		sqltest.Check(t, err)
		for _, h := range held {
			if h != req.Part {
				t.Errorf("Held lists %v, which nobody began", h)
			}
		}
	}
	sqltest.Check(t, <-aborted)
}

// vouched lets a transaction change a table's full-text index.
const vouched = ` COMMENT 'keelwright:trusted'`

func TestAFullTextSearchDoesNotMissWhatItsTransactionWrote(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE goods (stock INT, name TEXT, FULLTEXT (name))`+vouched, `INSERT INTO goods VALUES (1, 'anchor'), (2, 'chain')`,
		`CREATE PROCEDURE add_anchor() INSERT INTO goods VALUES (3, 'anchor')`)
	db := serve(t, cluster, outside.DSN)
	for write, want := range map[string]int{
		`UPDATE goods SET stock = stock + 0`:       1, // these two are controls
		`INSERT INTO counts VALUES ('anchor', 1)`:  1,
		`INSERT INTO goods VALUES (3, 'anchor')`:   2,
		`CALL add_anchor()`:                        2,
		`UPDATE goods SET name = 'another anchor'`: 2,
	} {
		var found int
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, err := db.ExecContext(ctx, write)
			sqltest.Check(t, err)
			return db.QueryRowContext(ctx, `SELECT COUNT(*) FROM goods WHERE MATCH (name) AGAINST ('anchor' IN BOOLEAN MODE)`).Scan(&found)
		}, keelwright.ReadYourWrites())
		if found != want && (err == nil || want == 1) {
			t.Errorf("after %s, the search found %d rows, %v", write, found, err)
		}
	}
}

func TestLastvalNeverGivesAnotherConnectionsID(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE SEQUENCE numbers`, `CREATE TABLE orders (id INT DEFAULT NEXTVAL(numbers))`)
	db := serve(t, cluster, outside.DSN)
	for _, ask := range []string{`SELECT LASTVAL(numbers)`, `SELECT PREVIOUS VALUE FOR numbers`} {
		for _, between := range []string{`SELECT 1`, `INSERT INTO orders VALUES ()`, `SELECT NEXT VALUE FOR numbers`} { // the first is a control
			var id, last int
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				ours, err := db.Conn(ctx)
				sqltest.Check(t, err)
				defer ours.Close()
				sqltest.Check(t, ours.QueryRowContext(ctx, `INSERT INTO orders VALUES () RETURNING id`).Scan(&id))
				_, err = db.ExecContext(ctx, between)
				return errors.Join(err, ours.QueryRowContext(ctx, ask).Scan(&last))
			}, keelwright.ReadYourWrites())
			if last != id && (err == nil || between == `SELECT 1`) {
				t.Errorf("the connection inserted %d, and after another's %s, %s gave %d, %v", id, between, ask, last, err)
			}
		}
	}
}

func TestAFullTextSearchDoesNotMissWhatAStepOrItsOwnRoutineWrote(t *testing.T) {
	const write, match = `INSERT INTO goods VALUES ('anchor')`, ` WHERE MATCH (name) AGAINST ('anchor' IN BOOLEAN MODE)`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`+vouched, `CREATE TABLE one AS SELECT 1 AS n`,
		`CREATE PROCEDURE add_and_count() BEGIN `+write+`; SELECT COUNT(*) FROM goods`+match+`; END`,
		`CREATE PROCEDURE count_and_add() BEGIN SELECT COUNT(*) + 1 FROM goods`+match+`; `+write+`; END`)
	store := open(t, outside.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		_, err := tx.ExecContext(ctx, string(req.Payload))
		return err
	})
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), store)
	sqltest.Check(t, err)
	defer service.Close()
	cluster.Await("yard")
	db := store.DB(service)
	defer db.Close()
	for i, c := range []struct{ step, joined, search string }{
		{"DO 0", "DO 0", `CALL count_and_add()`}, // a control
		{"DO 0", "DO 0", `CALL add_and_count()`},
		{write, "DO 0", `SELECT COUNT(*) FROM goods` + match},
		{"DO 0", write, `SELECT COUNT(*) FROM one, goods` + match},
	} {
		var found int
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "yard", []byte(c.step))
			sqltest.Check(t, err)
			_, err = db.ExecContext(ctx, c.joined)
			sqltest.Check(t, err)
			return db.QueryRowContext(ctx, c.search).Scan(&found)
		}, keelwright.ReadYourWrites())
		if found != 1 && (err == nil || i == 0) {
			t.Errorf("%v found %d rows, %v", c, found, err)
		}
		outside.Do(`DELETE FROM goods`)
	}
}

// With both checks off, InnoDB answers an error in a later INSERT by emptying a table that was empty at first.
func TestAFailedStatementDoesNotUndoABulkLoad(t *testing.T) {
	const off = `SET unique_checks = 0, foreign_key_checks = 0`
	for name, c := range map[string]struct {
		dsn, step, joined string
		mayRefuse         bool
	}{
		"control":              {"", "DO 0", `SET unique_checks = 1, foreign_key_checks = 0`, false},
		"the data source name": {"unique_checks=0&foreign_key_checks=0", "DO 0", "DO 0", false},
		"a statement":          {"", "DO 0", off, true},
		"an expression":        {"", "DO 0", `SET @@session.unique_checks := 1 - 1, foreign_key_checks = 0`, true},
		"a routine":            {"", "DO 0", `CALL hurry()`, true},
		"a step":               {"", off, "DO 0", true},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE PROCEDURE hurry() ` + off)
			db := serveSteps(t, cluster, withParameters(outside.DSN, c.dsn))
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				if _, err := keelwright.Step(ctx, "yard", []byte(c.step)); err != nil {
					return err
				}
				for _, statement := range []string{c.joined, `INSERT INTO counts VALUES ('a', 1), ('b', 1)`,
					`INSERT INTO counts VALUES ('c', 1), (NULL, 1)`, `INSERT INTO counts VALUES ('d', 1), ('e', 1)`} {
					if _, err := db.ExecContext(ctx, statement); err != nil && !strings.Contains(statement, "NULL") {
						return err
					}
				}
				return nil
			}, keelwright.ReadYourWrites())
			if c.mayRefuse && err != nil && strings.Contains(err.Error(), "unique_checks") {
				outside.WantTotal(0)
				return
			}
			sqltest.Check(t, err)
			outside.WantTotal(4)
		})
	}
}

func withParameters(dsn, parameters string) string {
	if strings.Contains(dsn, "?") {
		return dsn + "&" + parameters
	}
	return dsn + "?" + parameters
}

// serveSteps is serve, with a handler that runs its payload.
func serveSteps(t *testing.T, cluster *keelwrighttest.Cluster, dsn string) *sql.DB {
	store := open(t, dsn, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		_, err := tx.ExecContext(ctx, string(req.Payload))
		return err
	})
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), store)
	sqltest.Check(t, err)
	db := store.DB(service)
	t.Cleanup(func() { _, _ = db.Close(), service.Close() })
	cluster.Await("yard")
	return db
}

// The server prints six digits of a FLOAT as text, and gives all of it to a prepared statement.
func TestAPreparedStatementReadsWhatItDoesAlone(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE weights (grams FLOAT)`, `INSERT INTO weights VALUES (1234567)`)
	db := serve(t, cluster, outside.DSN)
	for query, want := range map[string]float64{`SELECT grams FROM weights`: 1234567, `SELECT ROW_COUNT()`: 2, `SELECT ROW_COUNT() FROM weights`: 2} {
		statement, err := db.PrepareContext(t.Context(), query)
		sqltest.Check(t, err)
		var got float64
		_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			_, err := db.ExecContext(ctx, `INSERT INTO counts VALUES (UUID(), 1), (UUID(), 1)`)
			return errors.Join(err, statement.QueryRowContext(ctx).Scan(&got))
		}, keelwright.ReadYourWrites())
		if sqltest.Check(t, errors.Join(err, statement.Close())); got != want {
			t.Errorf("%s gave %.0f, want %.0f", query, got, want)
		}
	}
}

// The server keeps what a write did to a full-text index when it rolls that back to a savepoint.
func TestARollbackLeavesAFullTextIndexAsItWas(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE makers (id INT PRIMARY KEY)`+vouched,
		`CREATE TABLE goods (stock INT, name TEXT, maker INT, FULLTEXT (name), FOREIGN KEY (maker) REFERENCES makers (id) ON DELETE CASCADE)`+vouched,
		`CREATE TABLE labels (name TEXT, label TEXT AS (name) STORED)`+vouched, `CREATE VIEW titles AS SELECT name AS title FROM goods`,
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
		"control, another column": joined(rollback, `UPDATE goods SET stock = 0`),
		"control, another table":  joined(rollback, `INSERT INTO counts VALUES ('k', 1)`),
		"control, an earlier write": func(ctx context.Context) error {
			return errors.Join(joined(commit, `INSERT INTO goods (name) VALUES ('chain')`)(ctx), joined(rollback, `DELETE FROM counts`)(ctx))
		},
		"an update":          joined(rollback, `UPDATE goods SET name = 'draft'`),
		"a delete":           joined(rollback, `DELETE FROM goods`),
		"a cascade":          joined(rollback, `DELETE FROM makers`),
		"a view":             joined(rollback, `UPDATE titles SET title = 'draft'`),
		"a generated column": joined(rollback, `UPDATE labels SET name = 'draft'`),
		"its own savepoint":  joined(commit, `SAVEPOINT a`, `DELETE FROM goods`, `ROLLBACK TO a`),
		"a handler's savepoint": func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "yard", []byte(`CALL regret()`))
			return err
		},
	} {
		outside.Do(`DELETE FROM makers`, `DELETE FROM goods`, `DELETE FROM labels`,
			`INSERT INTO makers VALUES (1)`, `INSERT INTO goods VALUES (1, 'anchor', 1)`, `INSERT INTO labels (name) VALUES ('anchor')`)
		_, err := cluster.Client().Run(t.Context(), try, keelwright.ReadYourWrites())
		found := outside.Number(`SELECT (SELECT COUNT(*) FROM goods WHERE MATCH (name) AGAINST ('anchor' IN BOOLEAN MODE)) +
			(SELECT COUNT(*) FROM labels WHERE MATCH (label) AGAINST ('anchor' IN BOOLEAN MODE))`)
		if found != 2 || err != nil && (strings.HasPrefix(name, "control") || !strings.Contains(err.Error(), "full-text")) {
			t.Errorf("%s: Run = %v, and searches find %d of 2 rows", name, err, found)
		}
	}
}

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

func TestWorkAmongReplicas(t *testing.T) { dialect.Apart(t).Work(t) }

func TestAnOwnerOutlastsItsResult(t *testing.T) { dialect.AnOwnerOutlastsItsResult(t) }

func TestJoinedStatements(t *testing.T) { dialect.Apart(t).Joined(t, mysql.OpenDB) }

func TestJoinedSQLMeansWhatItDoesAlone(t *testing.T) {
	dialect := dialect.Apart(t)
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
		_, err := tx.ExecContext(ctx, `INSERT INTO counts SELECT seq, 1 FROM `+sequence(20000))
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

func TestLastvalNeverGivesAnotherConnectionsID(t *testing.T) {
	onlyMariaDB(t, "sequences")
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
	store := open(t, dsn, runLines)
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
		statement, err := db.PrepareContext(keelwright.Outside(t.Context()), query)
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

func executes(db *sql.DB, statement string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := db.ExecContext(ctx, statement)
		return err
	}
}

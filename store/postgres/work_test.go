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
	"github.com/keelwright/keelwright/store/postgres"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Apart(t).Work(t) }

func TestAnOwnerOutlastsItsResult(t *testing.T) { dialect.AnOwnerOutlastsItsResult(t) }

func TestJoinedStatements(t *testing.T) { dialect.Apart(t).Joined(t, postgres.OpenDB) }

func TestJoinedSQLMeansWhatItDoesAlone(t *testing.T) {
	dialect.Apart(t).JoinedSQLMeansWhatItDoesAlone(t, postgres.OpenDB)
}

func serve(t *testing.T, cluster *keelwrighttest.Cluster, dsn string) *sql.DB {
	return sqltest.OpenDB(postgres.OpenDB).Serve(t, cluster, dsn)
}

func TestNoLockTimeoutIsSwallowed(t *testing.T) {
	dialect := dialect.Apart(t)
	dialect.NoLockTimeoutIsSwallowed(t, postgres.OpenDB, func(dsn string) keelwright.WorkStore {
		store, err := postgres.Open(t.Context(), dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			_, err := tx.Exec(ctx, string(req.Payload))
			return err
		})
		sqltest.Check(t, err)
		t.Cleanup(func() { sqltest.Check(t, store.Close()) })
		return store
	})
}

func TestLastvalNeverGivesAnotherConnectionsID(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE orders (id serial)`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		ours, err := db.Conn(ctx)
		sqltest.Check(t, err)
		defer ours.Close()
		for _, between := range []string{"", `INSERT INTO orders DEFAULT VALUES`} { // the first is a control
			var id, last int
			sqltest.Check(t, ours.QueryRowContext(ctx, `INSERT INTO orders DEFAULT VALUES RETURNING id`).Scan(&id))
			if between != "" {
				_, err := db.ExecContext(ctx, between)
				sqltest.Check(t, err)
			}
			if err := ours.QueryRowContext(ctx, `SELECT lastval()`).Scan(&last); last != id && (err == nil || between == "") {
				t.Errorf("the connection inserted %d, and lastval gave %d, %v", id, last, err)
			}
		}
		return nil
	})
	sqltest.Check(t, err)
}

// Some ORMs write their values into the statement.
func TestProseInAValueIsNotTakenForTheEndOfATransaction(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		_, err := db.ExecContext(ctx, `INSERT INTO counts VALUES ('One anchor; end fittings and chain included', 1)`)
		return err
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(1)
}

// Code that sets a time-out of its own means to catch it.
func TestAnApplicationsOwnLockTimeoutStays(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('busy', 0)`)
	holder, err := outside.BeginTx(t.Context(), nil)
	sqltest.Check(t, err)
	defer holder.Rollback()
	_, err = holder.Exec(`UPDATE counts SET n = 1`)
	sqltest.Check(t, err)
	db := serve(t, cluster, outside.DSN)
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		tx, err := db.BeginTx(ctx, nil)
		sqltest.Check(t, err)
		defer tx.Rollback()
		for _, statement := range []string{`SET LOCAL lock_timeout = '100ms'`, `DO $$ BEGIN UPDATE counts SET n = 2; EXCEPTION WHEN OTHERS THEN END $$`} {
			if _, err := tx.Exec(statement); err != nil {
				return err
			}
		}
		return tx.Commit()
	})
	sqltest.Check(t, err)
}

func TestATruncateIsNotDroppedBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION wipe() RETURNS void LANGUAGE plpgsql AS 'BEGIN TRUNCATE counts; EXCEPTION WHEN OTHERS THEN END'`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		tx, err := db.BeginTx(ctx, nil)
		sqltest.Check(t, err)
		defer tx.Rollback()
		if _, err := db.ExecContext(ctx, `SELECT wipe()`); err == nil {
			t.Error("it succeeded where only reads are allowed")
		}
		return nil
	})
	sqltest.Check(t, err)
}

func TestAWriteInNewCodeIsNotDroppedBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	writeBeside := func(t *testing.T, beforeVote ...string) {
		outside, cluster := dialect.Database(t), keelwrighttest.New(t)
		outside.Do(`INSERT INTO counts VALUES ('k', 0)`)
		db := serve(t, cluster, outside.DSN)
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			defer tx.Rollback()
			outside.Do(`CREATE OR REPLACE FUNCTION add_beside() RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; EXCEPTION WHEN OTHERS THEN END'`)
			_, err = db.ExecContext(ctx, `SELECT add_beside()`)
			outside.Do(beforeVote...)
			return err
		}, keelwright.ReadYourWrites())
		if outside.Do(`DROP FUNCTION IF EXISTS add_beside`); err == nil {
			outside.WantTotal(1)
		}
	}
	writeBeside(t)
	t.Run("that is gone by the vote", func(t *testing.T) {
		writeBeside(t, `DROP FUNCTION add_beside`)
	})
}

// The same, where the function is old, and only the way to it comes and goes.
func TestAWriteIsNotDroppedThroughAViewThatComesAndGoes(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('k', 0)`,
		`CREATE FUNCTION add_beside() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END'`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		defer tx.Rollback()
		outside.Do(`CREATE VIEW added AS SELECT add_beside()`)
		defer outside.Do(`DROP VIEW added`)
		_, err = db.ExecContext(ctx, `SELECT * FROM added`)
		return err
	}, keelwright.ReadYourWrites())
	if err == nil {
		outside.WantTotal(1)
	}
}

// The server would refuse the write, and the function would catch that.
func TestAWriteIsNotDroppedBesideAReadOnlyTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION add_quietly() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counts VALUES ('k', 1); EXCEPTION WHEN OTHERS THEN END $$`)
	db := serve(t, cluster, outside.DSN)
	for _, byOption := range []bool{true, false} {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, &sql.TxOptions{ReadOnly: byOption})
			sqltest.Check(t, err)
			defer tx.Rollback()
			if byOption {
				sqltest.Check(t, exec(ctx, db, `SELECT * FROM counts`)) // the control
			} else {
				sqltest.Check(t, exec(ctx, tx, `SET TRANSACTION READ ONLY`))
			}
			if exec(ctx, db, `SELECT add_quietly()`) == nil || exec(ctx, tx, change) == nil {
				t.Error("the write beside the transaction was dropped, or one in it was allowed")
			}
			return nil
		})
		sqltest.Check(t, err)
	}
}

// The server would only warn of it, and the insert would be kept though nothing commits it.
func TestBeginIsRefusedAnywhereInAStatement(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	sqltest.Check(t, joinStatements(t, client, db, `DO $$ BEGIN PERFORM 1; BEGIN END; END $$; SELECT '; begin' AS start`)) // the control
	for _, begin := range []string{`BEGIN`, `SELECT 1; BEGIN`, `/* a /* b */ */ START TRANSACTION`} {
		if err := joinStatements(t, client, db, begin+"; "+change); !strings.Contains(fmt.Sprint(err), "cannot have BEGIN") {
			t.Errorf("after %s, Run = %v", begin, err)
		}
	}
}

// The session is read-only outside the work's transaction, but SQL can change that.
func TestNoStatementRunsAfterOneThatEndsTheWork(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	sqltest.Check(t, joinStatements(t, client, db, `CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 1; END`)) // the control
	for _, end := range []string{`ROLLBACK`, `SELECT 1; ABORT`} {
		if err := joinStatements(t, client, db, end+`; SELECT set_config('default_transaction' || '_read_only', 'off', false); END; `+change); err == nil {
			t.Errorf("after %s, the work committed", end)
		}
		outside.WantTotal(0)
	}
}

// Where only reads are allowed, the server also refuses to lock a row.
func TestALockingReadDoesNotFailUnseenBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('k', 7)`)
	for _, lock := range []string{"", "FOR UPDATE", "FOR KEY SHARE"} { // the first is a control
		outside.Do(`CREATE FUNCTION "balance` + lock + `"() RETURNS int LANGUAGE plpgsql AS
			'BEGIN RETURN (SELECT n FROM counts ` + lock + `); EXCEPTION WHEN OTHERS THEN RETURN 0; END'`)
	}
	db := serve(t, cluster, outside.DSN)
	for _, lock := range []string{"", "FOR UPDATE", "FOR KEY SHARE"} {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			defer tx.Rollback()
			var n int
			if err := db.QueryRowContext(ctx, `SELECT "balance`+lock+`"()`).Scan(&n); n != 7 && (err == nil || lock == "") {
				t.Errorf("with %q the balance of 7 was %d, %v", lock, n, err)
			}
			return nil
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
}

// A write may be in a view, or in a parameter's default.
func TestAWriteThatNoRoutineSpellsOutDoesNotFailUnseenBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('k', 7)`, `CREATE SEQUENCE tickets`,
		`CREATE VIEW plain AS SELECT n FROM counts`, `CREATE VIEW locked AS SELECT n FROM counts FOR UPDATE`,
		`CREATE VIEW ticketed AS SELECT nextval('tickets') AS n`,
		`CREATE FUNCTION ticket(n bigint DEFAULT nextval('tickets')) RETURNS bigint LANGUAGE sql AS 'SELECT n'`)
	ways := []string{`n FROM plain`, `n FROM locked`, `n FROM ticketed`, `ticket()`} // the first is a control
	for i, way := range ways {
		outside.Do(fmt.Sprintf(`CREATE FUNCTION works%d() RETURNS bool LANGUAGE plpgsql AS
			$$ BEGIN PERFORM %s; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END $$`, i, way))
	}
	db := serve(t, cluster, outside.DSN)
	for i, way := range ways {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			defer tx.Rollback()
			var works bool
			if err := db.QueryRowContext(ctx, fmt.Sprintf(`SELECT works%d()`, i)).Scan(&works); !works && (err == nil || i == 0) {
				t.Errorf("%s failed, and the query ended with %v", way, err)
			}
			return nil
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
}

// The server lets these through where only reads are allowed.
func TestALargeObjectOrANotificationIsNotDroppedBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION ring() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY bell; END'`, `CREATE VIEW blank AS SELECT lo_create(0)`,
		`CREATE VIEW announced AS SELECT pg_logical_emit_message(true, 'outbox', 'paid')::text`)
	control := `SELECT 'pg_notify'`
	queries := []string{control, `SELECT lo_from_bytea(0, 'scan')`, `SELECT pg_notify('bell', '')`, `SELECT ring()`, `SELECT * FROM blank`,
		`SELECT (0::oid).lo_create`, `SELECT pg_logical_emit_message(true, 'outbox', 'paid')`, `SELECT * FROM announced`,
		`SELECT pg_replication_origin_create('origin')`, `SELECT pg_advisory_xact_lock(7)`, `SELECT pg_try_advisory_xact_lock_shared(7)`}
	db := serve(t, cluster, outside.DSN)
	for _, query := range queries {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			defer tx.Rollback()
			if _, err := db.ExecContext(ctx, query); (err == nil) != (query == control) {
				t.Errorf("%s ended with %v", query, err)
			}
			return nil
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
}

// The end of a query that ran beside a transaction would release its lock, which is to be held until the outcome.
func TestAnAdvisoryLockIsNotDroppedBesideAnotherTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION lock_seat() RETURNS bool LANGUAGE sql AS 'SELECT pg_try_advisory_xact_lock(2201)'`,
		`CREATE VIEW seat AS SELECT pg_advisory_xact_lock_shared(2201)::text`)
	db := serve(t, cluster, outside.DSN)
	for _, query := range []string{`SELECT pg_advisory_xact_lock(2201)`, `SELECT lock_seat()`, `SELECT * FROM seat`} {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			isHeld := func() bool {
				return outside.Number(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 2201`) > 0
			}
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			if _, err := db.ExecContext(ctx, query); err == nil && !isHeld() {
				t.Errorf("%s succeeded, and nothing is locked", query)
			}
			if err := tx.Commit(); err != nil {
				return err
			}
			if _, err = db.ExecContext(ctx, query); err == nil && !isHeld() { // the control
				t.Errorf("with no transaction open, %s locked nothing", query)
			}
			return err
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
}

func TestSetConstraintsEndsWithItsTransaction(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE seats (early int CONSTRAINT early UNIQUE DEFERRABLE, late int CONSTRAINT late UNIQUE INITIALLY DEFERRED)`,
		`INSERT INTO seats VALUES (1, 1)`, `CREATE PROCEDURE relax() LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; END'`)
	db := serve(t, cluster, outside.DSN)
	for _, statement := range []string{`SET CONSTRAINTS early DEFERRED`, `CALL relax()`, `SET CONSTRAINTS late IMMEDIATE`} {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			inTransaction := func(statement string) error {
				tx, err := db.BeginTx(ctx, nil)
				sqltest.Check(t, err)
				defer tx.Rollback()
				if _, err := tx.Exec(statement); err != nil {
					return err
				}
				return tx.Commit()
			}
			sqltest.Check(t, inTransaction(statement))
			if inTransaction(`INSERT INTO seats VALUES (1, 2)`) == nil {
				t.Errorf("after %s, a duplicate was inserted", statement)
			}
			return inTransaction(`INSERT INTO seats VALUES (2, 1); DELETE FROM seats WHERE early = 2`)
		}, keelwright.ReadYourWrites())
		if err != nil {
			t.Errorf("after %s, Run = %v", statement, err)
		}
	}
}

func TestSetConfigMayBeMadeLocalByAParameter(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	for _, isLocal := range []bool{true, false} {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			defer tx.Rollback()
			if _, err := tx.Exec(`SELECT set_config($1, $2, $3), $4::bool`, "app.tenant", "acme", isLocal, true); err != nil {
				return err
			}
			_, err = tx.Exec(`INSERT INTO counts VALUES (current_setting($1), 1)`, "app.tenant")
			return errors.Join(err, tx.Commit(), exec(ctx, db, `SELECT 1`)) // only a later transaction can lose a setting
		}, keelwright.ReadYourWrites())
		if isLocal != (err == nil) {
			t.Errorf("with %t, Run = %v", isLocal, err)
		}
	}
	outside.WantTotal(1)
}

func TestNoLockTimeoutIsSwallowedByCodeThatIsNewerThanTheWork(t *testing.T) { swallowLately(t) }

func TestNoLockTimeoutIsSwallowedByCodeThatComesAndGoes(t *testing.T) {
	swallowLately(t, `DROP PROCEDURE add_lately`)
}

// The store has to print this table's default, and cannot while the work has the table locked.
func TestTheCheckOfNewCodeDoesNotWaitForItsOwnWork(t *testing.T) {
	outside, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	outside.Do(`CREATE TABLE sales (tenant text DEFAULT current_setting('application_name'));
		CREATE PROCEDURE quiet() LANGUAGE plpgsql AS 'BEGIN EXCEPTION WHEN OTHERS THEN END'`)
	store, err := postgres.Open(ctx, outside.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(ctx, `LOCK TABLE sales; SELECT pg_sleep(0.06)`)
		return err
	})
	sqltest.Check(t, err)
	defer store.Close()
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer work.Discard()
	sqltest.Check(t, work.Call(ctx, req))
	outside.Do(`CREATE TABLE unrelated (n int)`)
	if err := work.Prepare(ctx, req); !errors.Is(err, keelwright.ErrConflict) {
		sqltest.Check(t, err)
		sqltest.Check(t, store.Commit(ctx, req.Part))
	}
}

func TestAStepDoesNotDeclineForALockTimeoutThatNewCodeSwallowed(t *testing.T) {
	outside, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	outside.Do(`INSERT INTO counts VALUES ('busy', 0)`)
	store, err := postgres.Open(ctx, outside.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		var taken bool
		if err := tx.QueryRow(ctx, `SELECT take()`).Scan(&taken); err != nil || taken {
			return err
		}
		return keelwright.Decline("sold out")
	})
	sqltest.Check(t, err)
	defer store.Close()
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer work.Discard()
	outside.Do(`CREATE FUNCTION take() RETURNS bool LANGUAGE plpgsql
		AS 'BEGIN UPDATE counts SET n = n + 1; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END'`)
	holder, err := outside.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	_, err = holder.Exec(`UPDATE counts SET n = 100`)
	sqltest.Check(t, err)
	done := sqltest.Go(func() error { return work.Call(ctx, req) })
	sqltest.Eventually(t, "the step has waited for a second, or has ended", func() bool {
		return len(done) > 0 || outside.Number(`SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1 s'`) > 0
	})
	sqltest.Check(t, holder.Rollback())
	if err := <-done; !errors.Is(err, keelwright.ErrConflict) {
		sqltest.Check(t, err)
	}
}

func swallowLately(t *testing.T, beforeVote ...string) {
	outside, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	outside.Do(`INSERT INTO counts VALUES ('busy', 0)`)
	store, err := postgres.Open(ctx, outside.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(ctx, `CALL add_lately()`)
		return err
	})
	sqltest.Check(t, err)
	defer store.Close()
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer work.Discard()
	outside.Do(`CREATE PROCEDURE add_lately() LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; EXCEPTION WHEN OTHERS THEN END'`)
	holder, err := outside.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	_, err = holder.Exec(`UPDATE counts SET n = 100`)
	sqltest.Check(t, err)
	done := sqltest.Go(func() error { return work.Call(ctx, req) })
	sqltest.Eventually(t, "the step has waited for a second, or has ended", func() bool {
		return len(done) > 0 || outside.Number(`SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1 s'`) > 0
	})
	sqltest.Check(t, holder.Rollback())
	err = <-done
	outside.Do(beforeVote...)
	if err == nil && work.Prepare(ctx, req) == nil {
		sqltest.Check(t, store.Commit(ctx, req.Part))
		outside.WantTotal(1)
	}
}

func TestNoLockTimeoutIsSwallowedByCodeThatNoStatementShows(t *testing.T) {
	dialect := dialect.Apart(t)
	const quietly = `LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN true; END'`
	const add, inTrigger = `CREATE FUNCTION add(int) RETURNS bool ` + quietly,
		`CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM add(1); RETURN NULL; END'`
	for name, c := range map[string]struct {
		before, after, statement string // before and after the store has read the code
	}{
		"a new routine": {after: add, statement: `SELECT add($1)`},
		"a new deferred trigger": {statement: `INSERT INTO sales VALUES ($1)`, after: add + ";" + inTrigger +
			`; CREATE CONSTRAINT TRIGGER counted AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION counted()`},
		"a domain": {before: add + `; CREATE DOMAIN counted AS int CHECK (add(VALUE))`, statement: `SELECT $1::int::counted`},
		"a cast": {before: `CREATE TYPE sale AS (n int); CREATE FUNCTION add(sale) RETURNS bool ` + quietly + `; CREATE CAST (sale AS bool) WITH FUNCTION add`,
			statement: `SELECT ROW($1::int)::sale::bool`},
		"another language": {before: `CREATE OR REPLACE LANGUAGE other HANDLER plpgsql_call_handler;` +
			strings.NewReplacer("plpgsql", "other", "OTHERS", `SQLSTATE E''\x355P03''`).Replace(add), statement: `SELECT add($1)`},
		"a table that was renamed": {before: add + ";" + inTrigger + `; CREATE TRIGGER counted AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION counted()`,
			after: `ALTER TABLE sales RENAME TO takings`, statement: `INSERT INTO takings VALUES ($1)`},
	} {
		for _, way := range []string{"at once", "queued", "in work"} {
			t.Run(name+" "+way, func(t *testing.T) {
				outside, ctx, first, req := dialect.Database(t), t.Context(), sqltest.Request(1, `SELECT $1::int`), sqltest.Request(2, c.statement)
				outside.Do(`INSERT INTO counts VALUES ('busy', 0); CREATE TABLE sales (n int);` + c.before)
				defer outside.Do(`DROP FUNCTION IF EXISTS add, counted CASCADE; DROP LANGUAGE IF EXISTS other`) // they would count in every schema
				store, err := postgres.Open(ctx, outside.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
					if way == "queued" {
						return postgres.Queue(ctx, tx, string(req.Payload), 1)
					}
					_, err := tx.Exec(ctx, string(req.Payload), 1)
					return err
				})
				sqltest.Check(t, err)
				defer store.Close()
				sqltest.Check(t, store.Prepare(ctx, first))
				sqltest.Check(t, store.Commit(ctx, first.Part))
				outside.Do(`SELECT 1;` + c.after)
				holder, err := outside.BeginTx(ctx, nil)
				sqltest.Check(t, err)
				_, err = holder.Exec(`UPDATE counts SET n = 100`)
				sqltest.Check(t, err)
				try := func() error {
					if way != "in work" {
						return store.Prepare(ctx, req)
					}
					work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{})
					if err != nil {
						return err
					}
					defer work.Discard()
					if err := work.Call(ctx, req); err != nil {
						return err
					}
					return work.Prepare(ctx, req)
				}
				done := sqltest.Go(try)
				sqltest.Eventually(t, "the statement has waited for 100 ms, or has ended", func() bool {
					return len(done) > 0 || outside.Number(`SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '100 ms'`) > 0
				})
				sqltest.Check(t, holder.Rollback())
				if err = <-done; errors.Is(err, keelwright.ErrConflict) {
					err = try()
				}
				sqltest.Check(t, err)
				sqltest.Check(t, store.Commit(ctx, req.Part))
				outside.WantTotal(1)
			})
		}
	}
}

func TestWorkWaitsForAConnectionThatIsSlowToOpen(t *testing.T) {
	dialect := dialect.Apart(t)
	store := open(t, dialect.Database(t).DSN+"&post_auth_delay=1", postgres.NoHandler)
	work, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{First: true})
	sqltest.Check(t, err)
	work.Discard()
}

package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Work(t) }

func TestJoinedStatements(t *testing.T) { dialect.Joined(t, postgres.OpenDB) }

func TestJoinedSQLMeansWhatItDoesAlone(t *testing.T) {
	dialect.JoinedSQLMeansWhatItDoesAlone(t, postgres.OpenDB)
}

func serve(t *testing.T, cluster *keelwrighttest.Cluster, dsn string) *sql.DB {
	return sqltest.OpenDB(postgres.OpenDB).Serve(t, cluster, dsn)
}

func TestNoLockTimeoutIsSwallowed(t *testing.T) {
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
			return errors.Join(err, tx.Commit())
		}, keelwright.ReadYourWrites())
		if isLocal != (err == nil) {
			t.Errorf("with %t, Run = %v", isLocal, err)
		}
	}
	outside.WantTotal(1)
}

func TestNoLockTimeoutIsSwallowedByCodeThatIsNewerThanTheWork(t *testing.T) {
	knownbug.Fails(t, "sql-119")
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
	if <-done == nil && work.Prepare(ctx, req) == nil {
		sqltest.Check(t, store.Commit(ctx, req.Part))
		outside.WantTotal(1)
	}
}

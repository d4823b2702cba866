package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func bouncing(t *testing.T, settings ...string) *sqltest.Dialect {
	return dialect.Apart(t, settings...).ThroughPgBouncer(t)
}

func TestConformanceThroughPgBouncer(t *testing.T) { bouncing(t).Run(t) }

func TestWorkAmongReplicasThroughPgBouncer(t *testing.T) { bouncing(t).Work(t) }

func TestJoinedStatementsThroughPgBouncer(t *testing.T) { bouncing(t).Joined(t, postgres.OpenDB) }

func TestNothingIsReportedBeforeTheStandbyHasItThroughPgBouncer(t *testing.T) {
	bouncing(t).NothingIsReportedBeforeTheStandbyHasIt(t)
}

func TestBookingsStayWholeAcrossAFailoverBehindPgBouncer(t *testing.T) {
	bouncing(t).BookingsStayWholeAcrossAFailover(t)
}

func TestNoWorkIsTakenAfterAFailoverBehindPgBouncerUntilNothingIsFoundLost(t *testing.T) {
	dialect.ThroughPgBouncer(t).NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t,
		`ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`)
}

func TestAHandlerCannotKeepAChangeThroughPgBouncer(t *testing.T) {
	aHandlerCannotKeepAChange(t, bouncing(t), func(err error) bool {
		return errors.Is(err, postgres.ErrEnded) || errors.Is(err, postgres.ErrNeedsSession)
	})
}

func TestMaintenanceStopsNoPartThroughPgBouncer(t *testing.T) {
	dialect := bouncing(t)
	aHeldPartKeepsNoLockOnTheCatalog(t, dialect)
	aPartIsRecoveredWhileTheRegisterIsMaintainedToo(t, dialect)
}

// poolerOfOne returns the connection string of a pooler that gives all its clients the same, and one of those clients.
func poolerOfOne(t *testing.T, db *sqltest.Database) (dsn string, neighbour *pgx.Conn) {
	config, err := pgx.ParseConfig(db.DSN)
	sqltest.Check(t, err)
	pooler, err := localdb.NewPooler(localdb.Address{Kind: localdb.Postgres, Dir: config.Host}, db.Name(), "default_pool_size = 1")
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, pooler.Close()) })
	neighbour, err = pgx.Connect(t.Context(), pooler.DSN()+"&default_query_exec_mode=exec")
	sqltest.Check(t, err)
	return pooler.StoreDSN(), neighbour
}

const sessionState = `SELECT concat((SELECT string_agg(name || setting, ' ' ORDER BY name) FROM pg_settings
	WHERE name !~ '^plpgsql'), current_user,
	(SELECT count(*) FROM pg_prepared_statements), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'))`

func TestWhatNeedsASessionIsRefusedThroughAPoolerAndLeavesNothingThere(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	db.Do(`CREATE FUNCTION sign_in() RETURNS text LANGUAGE sql AS $$ SELECT set_config('work_mem', '1MB', false) $$`,
		`CREATE FUNCTION plan_ahead() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PREPARE four AS SELECT 1; END $$`)
	dsn, neighbour := poolerOfOne(t, db)
	var before, after string
	sqltest.Check(t, neighbour.QueryRow(ctx, sessionState).Scan(&before))
	store := open(t, dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		_, _ = tx.Exec(ctx, string(req.Payload)) // as a careless handler would
		_, err := tx.Exec(ctx, `INSERT INTO counts VALUES (gen_random_uuid(), 1)`)
		return err
	})
	controls := []string{`SET LOCAL work_mem = '1MB'`, `SELECT pg_advisory_xact_lock(1)`, `SELECT 'pg_advisory_lock; LISTEN'`,
		`SELECT 'a' LIKE 'a' ESCAPE '\';`, `SET LOCAL local.tenant = 'north'`,
		`DO $$ DECLARE load int; BEGIN load := CASE WHEN true THEN load ELSE load END; RAISE DEBUG 'prepare one as'; END $$`}
	for i, statement := range append(controls,
		`SET work_mem = '1MB'`, `SELECT set_config('work_mem', '1MB', false)`, `SELECT sign_in()`, `RESET ALL`, `LISTEN sales`,
		`SELECT pg_advisory_lock(1)`, `PREPARE one AS SELECT 1`, `DECLARE c CURSOR WITH HOLD FOR SELECT 1`,
		`SET local.tenant = 'north'`, `SET transaction.tenant = 'north'`, `DO $$ BEGIN SET local.tenant = 'north'; END $$`,
		`DO $$ BEGIN PREPARE two AS SELECT 1; END $$`, `DO $$ BEGIN EXECUTE 'PREPARE three (int) AS SELECT $1'; END $$`,
		`DO $$ BEGIN EXECUTE format('PREPARE %I AS SELECT 1', 'five'); END $$`, `DO $$ BEGIN LISTEN sales; END $$`, `SELECT plan_ahead()`,
		`SELECT 'a\'; ROLLBACK; --'`) {
		req := sqltest.Request(uint32(i), statement)
		err := store.Prepare(ctx, req)
		if i < len(controls) {
			sqltest.Check(t, errors.Join(err, store.Commit(ctx, req.Part)))
		} else if !errors.Is(err, postgres.ErrNeedsSession) && !errors.Is(err, postgres.ErrEnded) {
			t.Errorf("with %s, Prepare = %v", statement, err)
		}
	}
	db.WantTotal(int64(len(controls)))
	if sqltest.Check(t, neighbour.QueryRow(ctx, sessionState).Scan(&after)); after != before {
		t.Errorf("the pooler's session had %s, and now has %s", before, after)
	}
	if err := store.InitSlots(ctx, "yard", nil); !errors.Is(err, postgres.ErrNeedsSession) {
		t.Errorf("as a shard, InitSlots = %v", err)
	}
}

func TestWhatAPoolersOtherClientsLeaveDoesNotReachAPart(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	dsn, neighbour := poolerOfOne(t, db)
	var settings string
	store := open(t, dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		return errors.Join(count(ctx, tx, req), tx.QueryRow(ctx, `SELECT concat_ws(' ', current_user,
			current_setting('synchronous_commit'), current_setting('lock_timeout'))`).Scan(&settings))
	})
	_, err := neighbour.Exec(ctx, `SET search_path = nowhere; SET synchronous_commit = off; SET lock_timeout = 1;
		SET default_transaction_isolation = serializable; SET ROLE pg_monitor`)
	req := sqltest.Request(1, "k")
	sqltest.Check(t, errors.Join(err, store.Prepare(ctx, req)))
	if settings != "postgres on 0" || !sqltest.Holds(t, store, req.Part) {
		t.Errorf("the handler had %s, or its part is not listed", settings)
	}
	_, err = neighbour.Exec(ctx, `RESET ROLE`)
	sqltest.Check(t, errors.Join(err, store.Commit(ctx, req.Part), store.Confirm(ctx, req.Part)))
	db.WantTotal(1)
}

// The store's connections to the pooler stay open, so only each transaction's entry can notice.
func TestARestartBehindAPoolerCountsAsAFailover(t *testing.T) {
	db, ctx := bouncing(t).Database(t), t.Context()
	store := open(t, db.DSN, count)
	first := sqltest.Request(1, "a")
	sqltest.Check(t, errors.Join(store.Prepare(ctx, first), store.Commit(ctx, first.Part)))
	if n := store.Failovers(); n != 0 {
		t.Fatalf("it has counted %d already", n)
	}
	db.Restart()
	sqltest.Eventually(t, "a part is prepared", func() bool { return store.Prepare(ctx, sqltest.Request(2, "b")) == nil })
	if store.Failovers() == 0 {
		t.Error("a part was prepared on a server that the store had not noticed")
	}
}

func TestAPartThatEndsUnderAnotherRoleIsRefusedThroughAPooler(t *testing.T) {
	db := bouncing(t).AsService().Database(t)
	db.Do(`CREATE ROLE clerk`, `GRANT clerk TO `+localdb.ServiceUser)
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		_, err := tx.Exec(ctx, string(req.Payload))
		return err
	})
	if err := store.Prepare(t.Context(), sqltest.Request(1, `SET LOCAL ROLE clerk`)); !errors.Is(err, postgres.ErrNeedsSession) {
		t.Errorf("Prepare = %v", err)
	}
	control := sqltest.Request(2, `SET LOCAL ROLE clerk; SET LOCAL ROLE NONE`)
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), control), store.Commit(t.Context(), control.Part)))
}

func TestAPartWhoseDeferredTriggerTakesARoleCanBeAbortedThroughAPooler(t *testing.T) {
	db, ctx, req := bouncing(t).AsService().Database(t), t.Context(), sqltest.Request(1, "k")
	db.Do(`CREATE ROLE clerk`, `GRANT clerk TO `+localdb.ServiceUser,
		`CREATE FUNCTION as_clerk() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE clerk; RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER late AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION as_clerk()`)
	store := open(t, db.DSN, count)
	_ = store.Prepare(ctx, req) // either vote would do
	sqltest.Check(t, store.Abort(ctx, req.Part))

	db.Do(`CREATE OR REPLACE FUNCTION as_clerk() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN NULL; END $$`)
	store, control := open(t, db.DSN, count), sqltest.Request(2, "k")
	sqltest.Check(t, errors.Join(store.Prepare(ctx, control), store.Commit(ctx, control.Part)))
}

func TestATriggerThatLeavesNothingInTheSessionRunsThroughAPooler(t *testing.T) {
	for name, body := range map[string]string{
		"control":           `EXECUTE 'SELECT 1'; RAISE DEBUG 'the load is too heavy'`,
		"a message":         `EXECUTE 'SELECT 1'; RAISE DEBUG 'load exceeded'`,
		"a role given back": `SET LOCAL ROLE clerk; SET LOCAL ROLE NONE`,
	} {
		t.Run(name, func(t *testing.T) {
			if name != "control" {
				knownbug.Fails(t, "sql-16004")
			}
			db, ctx, req := bouncing(t).AsService().Database(t), t.Context(), sqltest.Request(1, "k")
			db.Do(`CREATE ROLE clerk`, `GRANT clerk TO `+localdb.ServiceUser,
				`CREATE FUNCTION weigh() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+body+`; RETURN NULL; END $$`,
				`CREATE CONSTRAINT TRIGGER weigh AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION weigh()`)
			store := open(t, db.DSN, count)
			sqltest.Check(t, store.Prepare(ctx, req))
			sqltest.Check(t, store.Commit(ctx, req.Part))
			db.WantTotal(1)
		})
	}
}

func TestJoinedCallsThroughAPoolerKeepTheirTenantsAndLoseNoSetting(t *testing.T) {
	outside, cluster := bouncing(t).Database(t), keelwrighttest.New(t)
	db, client := sqltest.OpenDB(postgres.OpenDB).Serve(t, cluster, outside.DSN), cluster.Client()
	db.SetMaxOpenConns(1)
	run := func(settings ...string) error {
		_, err := client.Run(t.Context(), func(ctx context.Context) error {
			for _, setting := range settings {
				tx, err := db.BeginTx(ctx, nil)
				if err != nil {
					return err
				}
				_, _ = tx.Exec(setting)
				_, err = tx.Exec(`INSERT INTO counts VALUES (concat(current_setting('app.tenant', true), '.'), 1)`)
				if err = errors.Join(err, tx.Commit()); err != nil {
					return err
				}
			}
			return nil
		}, keelwright.ReadYourWrites())
		return err
	}
	sqltest.Check(t, run(`SET LOCAL app.tenant = 'a'`, `SELECT`, `SELECT set_config('app.tenant', 'b', true)`))
	if n := outside.Number(`SELECT count(*) FROM counts WHERE k IN ('a.', '.', 'b.')`); n != 3 {
		t.Errorf("%d of 3 rows have the right tenant", n)
	}
	if err := run(`SET app.tenant = 'c'`); !strings.Contains(fmt.Sprint(err), "no session of its own") {
		t.Errorf("with a setting for the session, Run = %v", err)
	}
	_, err := db.ExecContext(keelwright.Outside(t.Context()), `SET TIME ZONE 'Asia/Tokyo'`) // which the pooler keeps
	sqltest.Check(t, err)
	if err := run(`SET LOCAL app.tenant = 'd'`); !strings.Contains(fmt.Sprint(err), "made outside") {
		t.Errorf("after a plain statement's setting, Run = %v", err)
	}
	outside.WantTotal(3)
}

package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
	"github.com/keelwright/keelwright/store/postgres"
)

// withBusyRow returns a database with a row that stays locked until it is released, and code that adds to that row and catches every error.
func withBusyRow(t *testing.T) (_ *sqltest.Database, release func() error) {
	db := dialect.Database(t)
	db.Do(`INSERT INTO counts VALUES ('busy', 0); CREATE TABLE sales (n int);
		CREATE FUNCTION add(int) RETURNS bool LANGUAGE plpgsql AS
			'BEGIN UPDATE counts SET n = n + $1; RETURN true; EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN false; END';
		CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM add(1); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER counted AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	holder, err := db.BeginTx(t.Context(), nil)
	sqltest.Check(t, err)
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	sqltest.Check(t, err)
	t.Cleanup(func() { _ = holder.Rollback() })
	return db, holder.Rollback
}

func runPayload(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	_, err := tx.Exec(ctx, string(req.Payload), 1)
	return err
}

func queuePayload(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	return postgres.Queue(ctx, tx, string(req.Payload), 1)
}

func TestAWaitIsCancelledWithNoPrivilege(t *testing.T) {
	db, _ := withBusyRow(t)
	user, role := "user_"+db.Name(), "role_"+db.Name()
	db.Do(`CREATE ROLE `+role, `CREATE ROLE `+user+` LOGIN IN ROLE `+role, `GRANT ALL ON SCHEMA `+db.Name()+` TO `+role, `GRANT ALL ON counts TO `+role)
	var seen error
	store := open(t, db.DSN+"&user="+user+"&role="+role, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, seen = tx.Exec(ctx, `UPDATE counts SET n = 1`)
		return keelwright.Decline("sold out")
	})
	if err := store.Prepare(t.Context(), sqltest.Request(1, "k")); !errors.Is(err, keelwright.ErrConflict) || !strings.Contains(fmt.Sprint(seen), "57014") {
		t.Errorf("the statement gave %v, and Prepare = %v", seen, err)
	}
}

func TestNothingIsHeldAfterCodeHasCaughtTheCancel(t *testing.T) {
	for way, handler := range map[string]postgres.Handler{"at once": runPayload, "queued": queuePayload} {
		for _, statement := range []string{`SELECT add($1)`, `INSERT INTO sales VALUES ($1)`} {
			t.Run(way+" "+statement, func(t *testing.T) {
				db, release := withBusyRow(t)
				store, ctx, req := open(t, db.DSN, handler), t.Context(), sqltest.Request(1, statement)
				if err := store.Prepare(ctx, req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
					t.Errorf("Prepare = %v, or the part is held", err)
				}
				sqltest.Check(t, release()) // the control
				sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
				db.WantTotal(1)
			})
		}
	}
}

// The application ignores the statement's error, so only the store can keep the rest from committing without the write.
func TestAJoinedTransactionDoesNotCommitAfterCodeHasCaughtTheCancel(t *testing.T) {
	outside, _ := withBusyRow(t)
	outside.Do(`CREATE TABLE receipts (n int)`)
	cluster := keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	for _, statement := range []string{`SELECT add(1)`, `INSERT INTO sales VALUES (1)`} {
		_, _ = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			_, _ = tx.Exec(`INSERT INTO receipts VALUES (1)`)
			_, _ = tx.Exec(statement)
			_ = tx.Commit()
			return nil
		}, keelwright.ReadYourWrites())
		if outside.Number(`SELECT count(*) FROM receipts`) != 0 {
			t.Fatalf("%s committed without its write", statement)
		}
	}
}

func TestASlowPartThatWaitsForNoLockIsHeld(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	for i, handler := range []postgres.Handler{runPayload, queuePayload} {
		store, req := open(t, db.DSN, handler), sqltest.Request(uint32(i+1), `INSERT INTO counts VALUES (random()::text, $1)`)
		sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
	}
	db.WantTotal(2)
}

// A table hides the server's list of locks, so every look fails.
func TestAWaitEndsInAConflictThoughTheStoreCannotSeeIt(t *testing.T) {
	db, _ := withBusyRow(t)
	db.Do(`CREATE TABLE pg_locks ()`)
	var votes []<-chan error
	for i, handler := range []postgres.Handler{runPayload, queuePayload} {
		store := open(t, db.DSN+"&search_path="+db.Name()+",pg_catalog", handler)
		votes = append(votes, sqltest.Go(func() error { return store.Prepare(t.Context(), sqltest.Request(uint32(i+1), `SELECT add($1)`)) }))
	}
	for _, vote := range votes {
		if err := <-vote; !errors.Is(err, keelwright.ErrConflict) {
			t.Errorf("Prepare = %v", err)
		}
	}
}

func TestALateCancelDoesNotReachTheNextPart(t *testing.T) {
	db, release := withBusyRow(t)
	proxy, dsn := db.Proxy()
	store := open(t, dsn+"&default_query_exec_mode=exec", runPayload, postgres.WithConnections(1)) // so the cancel is one message
	caught := proxy.Catch("pg_cancel_backend")
	first := sqltest.Go(func() error { return store.Prepare(t.Context(), sqltest.Request(1, `SELECT add($1)`)) })
	cancel := <-caught
	sqltest.Check(t, release())
	if err := <-first; !errors.Is(err, keelwright.ErrConflict) {
		t.Errorf("with a cancel on its way, Prepare = %v", err)
	}
	req := sqltest.Request(2, `SELECT pg_sleep(0.3), add($1)`)
	next := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
	sqltest.Eventually(t, "the next part runs", func() bool {
		return len(next) > 0 || db.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) > 0
	})
	cancel.Deliver()
	sqltest.Check(t, errors.Join(<-next, store.Commit(t.Context(), req.Part)))
	db.WantTotal(1)
}

// As after a failover that leaves the old server up: the watcher's connection is to a server that does not have the session.
func TestAWaitEndsInAConflictThoughTheStoreLooksAtAnotherServer(t *testing.T) {
	db, _ := withBusyRow(t)
	store := open(t, db.DSN, runPayload)
	sqltest.Check(t, store.WatchLocksAt(t.Context(), dialect.Private(t).DSN))
	req := sqltest.Request(1, `SELECT add($1)`)
	if err := store.Prepare(t.Context(), req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
		t.Errorf("Prepare = %v, or the part is held", err)
	}
}

// The server's clock is put back to the start of the transaction, just after the code has caught the cancel.
func TestNothingIsHeldAfterACaughtCancelThoughTheClockGoesBack(t *testing.T) {
	db := dialect.Private(t)
	db.Do(`INSERT INTO counts VALUES ('busy', 0); ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO true_time;
		CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql AS
			$$ SELECT CASE WHEN current_setting('clock.back', true) = 'on' THEN now() ELSE true_time() END $$;
		CREATE FUNCTION add(int) RETURNS void LANGUAGE plpgsql AS
			$$ BEGIN UPDATE counts SET n = n + $1; EXCEPTION WHEN query_canceled THEN SET LOCAL clock.back = on; END $$`)
	holder, err := db.BeginTx(t.Context(), nil)
	sqltest.Check(t, err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	sqltest.Check(t, err)
	store := open(t, db.DSN, queuePayload)
	for i := range uint32(3) {
		req := sqltest.Request(i+1, `SELECT add($1)`)
		if err := store.Prepare(t.Context(), req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
			t.Fatalf("Prepare = %v, or the part is held", err)
		}
	}
	if n := db.Number(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'`); n > 1 {
		t.Errorf("%d advisory locks are left", n)
	}
}

// The same, and the code also ends the watcher's session, so that nothing on the server remembers the cancel.
func TestNothingIsHeldAfterACaughtCancelThoughTheClockGoesBackAndTheWatcherFails(t *testing.T) {
	db := dialect.Private(t)
	db.Do(`INSERT INTO counts VALUES ('busy', 0); ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO true_time;
		CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql AS
			$$ SELECT CASE WHEN current_setting('clock.back', true) = 'on' THEN now() ELSE true_time() END $$;
		CREATE FUNCTION add(int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET n = n + $1; EXCEPTION WHEN query_canceled THEN
			SET LOCAL clock.back = on;
			PERFORM pg_terminate_backend(pid, 1000) FROM pg_stat_activity WHERE query ~ 'pg_cancel_backend|waitstart' AND pid <> pg_backend_pid();
		END $$`)
	holder, err := db.BeginTx(t.Context(), nil)
	sqltest.Check(t, err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	sqltest.Check(t, err)
	store, req := open(t, db.DSN, queuePayload), sqltest.Request(1, `SELECT add($1)`)
	if err := store.Prepare(t.Context(), req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
		t.Errorf("Prepare = %v, or the part is held", err)
	}
}

// The server's timers go by its wall clock, so a jump forward fires them early. Here one would fire a thousand times too soon.
func TestNoLockTimeoutIsSwallowedThoughTheClockJumpsForward(t *testing.T) {
	db, _ := withBusyRow(t)
	db.Do(`CREATE FUNCTION jump() RETURNS text LANGUAGE sql AS
		$$ SELECT set_config(name, (setting::int / 1000)::text, true) FROM pg_settings WHERE name = 'lock_timeout' $$`)
	for i, handler := range []postgres.Handler{runPayload, queuePayload} {
		store := open(t, db.DSN+"&lock_timeout=1000", handler) // nor may a time-out of the connection's own apply
		req := sqltest.Request(uint32(i+1), `SELECT jump(), add($1)`)
		if err := store.Prepare(t.Context(), req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
			t.Errorf("Prepare = %v, or the part is held", err)
		}
	}
}

// The server has no room for the watcher's connection.
func TestAWaitEndsInAConflictThoughTheWatcherCannotConnect(t *testing.T) {
	db, _ := withBusyRow(t)
	user := "watcher_" + db.Name()
	db.Do(`CREATE ROLE ` + user + ` LOGIN CONNECTION LIMIT 0`)
	store := open(t, db.DSN, queuePayload)
	sqltest.Check(t, store.WatchLocksAt(t.Context(), db.DSN+"&user="+user))
	req := sqltest.Request(1, `SELECT add($1)`)
	if err := store.Prepare(t.Context(), req); !errors.Is(err, keelwright.ErrConflict) || sqltest.Holds(t, store, req.Part) {
		t.Errorf("Prepare = %v, or the part is held", err)
	}
}

// The driver calls a connection bad if a statement's context has already ended. It then goes back to the pool at once, which closes it
// in the background. It is the race detector that fails this.
func TestAConnectionThatHasGoneBackToThePoolIsLeftAlone(t *testing.T) {
	store := open(t, dialect.Database(t).DSN, postgres.NoHandler, postgres.WithLockTimeout(time.Hour)) // a look would order the two
	work, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer work.Discard()
	joined, err := sqlwork.NewGuest(t.Context(), nil, work)
	sqltest.Check(t, err)
	err = joined.Run(`SELECT 1`, func(ctx context.Context, conn *sql.Conn) error {
		ended, cancel := context.WithCancel(ctx)
		cancel()
		_, err := conn.ExecContext(ended, `SELECT 1`)
		time.Sleep(100 * time.Millisecond) // for the pool to close it
		return err
	})
	if err == nil || work.Prepare(t.Context(), sqltest.Request(1, "k")) == nil {
		t.Errorf("the statement gave %v, or the work was prepared", err)
	}
}

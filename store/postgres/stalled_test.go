package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// The server's idle limit does not run between the statements of one round trip.
func TestAReplicaThatIsCutOffInARoundTripKeepsNoLocks(t *testing.T) {
	db, ctx := queueing(t).Database(t), t.Context()
	cutOff, proxy := db.Proxied()
	replica, cut := db.Store(), proxy.Cut("PREPARE TRANSACTION")
	vote := sqltest.Go(func() error { return cutOff.Prepare(ctx, sqltest.Request(1, "k")) })
	rest := <-cut
	const locks = `SELECT count(*) FROM pg_locks WHERE relation = 'counts'::regclass AND backend.pid = pg_locks.pid`
	const stalled = `SELECT count(*) FROM pg_stat_activity backend WHERE datname = current_database() AND wait_event = 'ClientRead' AND (` + locks + `) > 0`
	sqltest.Eventually(t, "the row is locked", func() bool { return db.Number(stalled) == 1 })

	sqltest.Eventually(t, "a review frees the lock", func() bool {
		_, err := replica.Held(ctx)
		return err == nil && db.Number(stalled) == 0
	})
	if rest.Deliver(); <-vote == nil {
		t.Error("it voted prepared for a transaction that the server had ended")
	}
	sqltest.Check(t, replica.Prepare(ctx, sqltest.Request(2, "k")))
}

// A backup reads the store's tables, and an application's own import writes to others.
func TestOtherSessionsMayWaitForTheirClients(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store := db.Store()
	conn, err := pgconn.Connect(ctx, db.DSN)
	sqltest.Check(t, err)
	defer conn.Close(context.Background())
	_, err = conn.Exec(ctx, "BEGIN; SELECT FROM keelwright_fence").ReadAll()
	sqltest.Check(t, err)
	rows, feed := io.Pipe()
	copied := sqltest.Go(func() error {
		_, err := conn.CopyFrom(ctx, rows, "COPY counts FROM STDIN")
		return err
	})
	sqltest.Eventually(t, "the import has waited for longer than the limit", func() bool {
		return db.Number(fmt.Sprintf(`SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND query LIKE 'COPY%%'
			AND query_start < now() - interval '%d ms'`, sqlstore.IdleLimit.Milliseconds())) == 1
	})
	_, err = store.Held(ctx)
	sqltest.Check(t, errors.Join(err, feed.Close(), <-copied))
}

func TestTheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t *testing.T) {
	dialect.TheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t)
}

func TestAPartIsFinishedWhileMaintenanceWaitsForIt(t *testing.T) {
	dialect.APartIsFinishedWhileMaintenanceWaitsForIt(t)
}

func TestAPartIsFinishedWhileOthersWaitForMaintenanceToo(t *testing.T) {
	t.Run("control, two others", func(t *testing.T) { dialect.APartIsFinishedWhileOthersWaitForMaintenanceToo(t, 2) })
	t.Run("more than there are connections", func(t *testing.T) {
		dialect.APartIsFinishedWhileOthersWaitForMaintenanceToo(t, 70)
	})
}

// The inspection that waits is the first on its connection, or a later one, whose statements are prepared already.
func TestAPartIsRecoveredWhileTheRegisterIsMaintainedToo(t *testing.T) {
	aPartIsRecoveredWhileTheRegisterIsMaintainedToo(t, &dialect)
}

func aPartIsRecoveredWhileTheRegisterIsMaintainedToo(t *testing.T, dialect *sqltest.Dialect) {
	for _, statement := range []string{"VACUUM FULL keelwright_fence", "VACUUM FULL keelwright_floor", "REINDEX TABLE keelwright_floor"} {
		for _, used := range []bool{false, true} {
			t.Run(fmt.Sprint(statement, ", used ", used), func(t *testing.T) {
				db, ctx := dialect.Database(t), t.Context()
				req, successor := leftHeld(t, db), db.Store()
				if used {
					sqltest.Check(t, successor.Abort(ctx, sqltest.Request(98, "k").Part))
				}
				startWaiting(t, db, 1, func(ctx context.Context) { _, _ = db.ExecContext(ctx, statement) })
				startWaiting(t, db, 2, func(ctx context.Context) { _ = successor.Abort(ctx, sqltest.Request(99, "k").Part) })
				soon, stop := context.WithTimeout(ctx, 5*time.Second)
				defer stop()
				_, err := db.ExecContext(soon, `VACUUM FULL keelwright_register`)
				sqltest.Check(t, err)
				if record, err := successor.Recover(soon, req.Part, keelwright.Register{Promised: "1"}); record.State != keelwright.PartHeld {
					t.Errorf("Recover = %v, %v", record, err)
				}
				sqltest.Check(t, successor.Commit(soon, req.Part))
			})
		}
	}
}

// No Recover can go on, but a part whose outcome is known must end, or the migration never will.
func TestAPartIsFinishedWhileOneMigrationLocksSeveralTables(t *testing.T) {
	for _, connections := range []int{1, 16} {
		t.Run(fmt.Sprint(connections, " connections"), func(t *testing.T) {
			db := dialect.Database(t)
			req, successor := leftHeld(t, db), open(t, db.DSN, count, postgres.WithConnections(connections))
			startWaiting(t, db, 1, func(ctx context.Context) {
				_, _ = db.ExecContext(ctx, `SELECT; LOCK keelwright_register, keelwright_fence`)
			})
			startWaiting(t, db, 3, func(ctx context.Context) {
				var calls sync.WaitGroup
				for n := range uint32(40) {
					calls.Go(func() { _, _ = successor.Recover(ctx, sqltest.Request(100+n, "k").Part, keelwright.Register{}) })
				}
				calls.Wait()
			})
			soon, stop := context.WithTimeout(t.Context(), 5*time.Second)
			defer stop()
			sqltest.Check(t, successor.Commit(soon, req.Part))
		})
	}
}

// leftHeld has another replica prepare a part.
func leftHeld(t *testing.T, db *sqltest.Database) keelwright.Request {
	req := sqltest.Request(1, "k")
	sqltest.Check(t, db.Store().Prepare(t.Context(), req))
	return req
}

// startWaiting starts a call, and returns once so many sessions wait for a table.
func startWaiting(t *testing.T, db *sqltest.Database, sessions int64, call func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { call(t.Context()) })
	t.Cleanup(running.Wait)
	sqltest.Eventually(t, "it waits", func() bool {
		return db.Number(`SELECT count(*) FROM pg_locks JOIN pg_class ON oid = relation
			WHERE NOT granted AND relnamespace = current_schema()::regnamespace`) >= sessions
	})
}

func TestAReviewGivesWayToMaintenanceThatBeginsDuringIt(t *testing.T) {
	dialect.AReviewGivesWayToMaintenanceThatBeginsDuringIt(t)
}

func TestAPartIsRecoveredWhileMaintenanceWaitsForIt(t *testing.T) {
	dialect.APartIsRecoveredWhileMaintenanceWaitsForIt(t)
}

// VACUUM FULL of a whole database would wait for such a lock. No new connection can be made while it waits for pg_proc or
// pg_class, so no successor could finish the part. The first work reads all of the catalog, and the second only a summary.
func TestAHeldPartKeepsNoLockOnTheCatalog(t *testing.T) {
	aHeldPartKeepsNoLockOnTheCatalog(t, &dialect)
}

func aHeldPartKeepsNoLockOnTheCatalog(t *testing.T, dialect *sqltest.Dialect) {
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER pass AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass()`)
	defer db.Do(`DROP TABLE counts`) // the other tests share its catalog
	store := db.Store()
	for n := range uint32(2) {
		req := sqltest.Request(n, "k")
		sqltest.Check(t, joinedWork(t, store, `INSERT INTO counts VALUES ('k', 1)`).Prepare(ctx, req))
		var locked string
		sqltest.Check(t, db.QueryRow(`SELECT coalesce(string_agg(relname, ' '), '') FROM pg_locks JOIN pg_class ON relation = oid
			WHERE relkind = 'r' AND relnamespace = 'pg_catalog'::regnamespace
			AND virtualtransaction IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'counts'::regclass)`).Scan(&locked))
		if sqltest.Check(t, store.Abort(ctx, req.Part)); locked != "" {
			t.Errorf("part %d has locked %s", n, locked)
		}
	}
}

package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// SET LOCAL ROLE is the usual way to put a request under row-level security. The service's own role is not a superuser.
func TestAPartWhoseHandlerTookAnotherRoleIsApplied(t *testing.T) {
	for _, way := range []string{"control", "exec", "queue"} {
		t.Run(way, func(t *testing.T) {
			db, other := dialect.Database(t), dialect.Database(t)
			schema := db.Name()
			service, tenant := "service_"+schema, "tenant_"+schema
			db.Do(`CREATE ROLE `+tenant, `CREATE ROLE `+service+` LOGIN IN ROLE `+tenant,
				`GRANT ALL ON SCHEMA `+schema+` TO `+tenant, `GRANT ALL ON counts TO `+tenant)
			store := open(t, db.DSN+"&user="+service, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
				if way != "control" {
					if _, err := tx.Exec(ctx, `SET LOCAL ROLE `+tenant); err != nil {
						return err
					}
				}
				if way == "queue" {
					return postgres.Queue(ctx, tx, `INSERT INTO counts VALUES ($1, 1)`, "k")
				}
				return count(ctx, tx, req)
			})
			cluster := keelwrighttest.New(t)
			cluster.Serve(store, "billing")
			cluster.Serve(other.Store(), "yard")
			_, err := cluster.Client().Commit(t.Context(), keelwright.Op{Service: "billing", Payload: []byte("k")}, keelwright.Op{Service: "yard", Payload: []byte("k")})
			sqltest.Check(t, err)

			const applied = `SELECT count(*) FROM counts`
			if sqltest.Took(10*time.Second, func() bool { return db.Number(applied) == 1 }) > 5*time.Second {
				held, _ := store.Held(t.Context())
				t.Errorf("told committed; 10 s later yard has %d row and billing %d, whose Commit says: %v",
					other.Number(applied), db.Number(applied), store.Commit(t.Context(), held[0]))
			}
		})
	}
}

// Alone, that read would have a connection of its own.
func TestAReadBesideATransactionDoesNotGetItsSettings(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE ROLE tenant`)
	db := serve(t, cluster, outside.DSN)
	const settings = `SELECT concat(current_user, ' ', current_setting('search_path'), ' ', current_setting('app.tenant', true))`
	read := func(ctx context.Context) error {
		var before, beside, inside string
		sqltest.Check(t, db.QueryRowContext(ctx, settings).Scan(&before))
		tx, err := db.BeginTx(ctx, nil)
		sqltest.Check(t, err)
		defer tx.Rollback()
		_, err = tx.Exec(`SET LOCAL ROLE tenant; SET LOCAL search_path = acme; SET LOCAL app.tenant = 'acme'`)
		sqltest.Check(t, errors.Join(err, db.QueryRowContext(ctx, settings).Scan(&beside), tx.QueryRow(settings).Scan(&inside)))
		if beside != before || inside != "tenant acme acme" {
			t.Errorf("the pool has %q. The read beside the transaction had %q, and the transaction then %q", before, beside, inside)
		}
		return tx.Commit()
	}
	sqltest.Check(t, read(keelwright.Outside(t.Context()))) // the control
	_, err := cluster.Client().Run(t.Context(), read)
	sqltest.Check(t, err)
}

func TestASessionsStateDoesNotReachTheNextTransaction(t *testing.T) {
	const change = `SELECT set_config('TimeZone', $1, false), pg_advisory_lock(8)`
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		var kept bool
		if err := tx.QueryRow(ctx, `SELECT current_setting('TimeZone') = 'Asia/Tokyo' OR pg_advisory_unlock(8)`).Scan(&kept); err != nil || kept {
			return errors.Join(err, errors.New("the last part's state is still there"))
		}
		if string(req.Payload) == "queued" {
			return postgres.Queue(ctx, tx, change, "Asia/Tokyo")
		}
		if _, err := tx.Exec(ctx, change, "Asia/Tokyo"); err != nil || string(req.Payload) != "declined" {
			return err
		}
		return keelwright.ErrDeclined
	}, postgres.WithConnections(1))
	for n, way := range []string{"sent", "queued", "declined", "sent"} {
		req := sqltest.Request(uint32(n), way)
		if err := errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part)); err != nil && !errors.Is(err, keelwright.ErrDeclined) {
			t.Errorf("part %d: %v", n, err)
		}
	}
}

// The user logs in with no rights of its own, and takes a role that is not a member of it.
func TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool(t *testing.T) {
	const settings = `SELECT concat_ws(' ', current_user, current_schema(), current_setting('TimeZone'), current_setting('app.tenant'))`
	for _, source := range []string{"connection string", "role"} {
		t.Run(source, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			user, owner := "user_"+outside.Name(), "owner_"+outside.Name()
			outside.Do(`CREATE ROLE `+owner, `CREATE ROLE `+user+` LOGIN NOINHERIT IN ROLE `+owner, `GRANT ALL ON SCHEMA `+outside.Name()+` TO `+owner,
				`GRANT ALL ON counts TO `+owner)
			dsn := outside.DSN + "&user=" + user
			for name, value := range map[string]string{"role": owner, "TimeZone": "Japan", "app.tenant": "acme"} {
				if source == "role" {
					outside.Do(fmt.Sprintf(`ALTER ROLE %s SET %s = '%s'`, user, name, value))
				} else {
					dsn += "&" + name + "=" + value
				}
			}
			db := serve(t, cluster, dsn)
			var plain string
			sqltest.Check(t, db.QueryRowContext(keelwright.Outside(t.Context()), settings).Scan(&plain))
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				for _, key := range []string{"a", "b"} {
					var joined string
					if err := db.QueryRowContext(ctx, settings).Scan(&joined); err != nil || joined != plain {
						return errors.Join(err, fmt.Errorf("the pool has %q, and a joined statement %q", plain, joined))
					}
					if _, err := db.ExecContext(ctx, `INSERT INTO counts VALUES ($1, 1)`, key); err != nil {
						return err
					}
				}
				return nil
			}, keelwright.ReadYourWrites())
			sqltest.Check(t, err)
			outside.WantTotal(2)

			hung, req := make(chan struct{}), sqltest.Request(1, "k")
			store := open(t, dsn, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
				close(hung)
				_, err := tx.Exec(ctx, `SELECT pg_sleep(60)`)
				return err
			})
			vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
			<-hung
			sqltest.Eventually(t, "a handler that hangs is evicted", func() bool { store.Evict(req.Part); return len(vote) > 0 })
		})
	}
}

// A handler guards "count, then insert" with an advisory lock, which is right in a database of its own. In a
// joined call the lock for the session ends before the insert can be seen.
func TestAJoinedCallKeepsAnAdvisoryLockUntilTheOutcome(t *testing.T) {
	dialect := dialect.Apart(t)
	for _, lock := range []string{"pg_advisory_xact_lock", "pg_advisory_lock", "lock_vessel", "lock_by_rule", "count(*) FROM locking WHERE 1 = "} { // the first is a control
		t.Run(lock, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TABLE bookings (vessel int)`, `CREATE FUNCTION lock_vessel(n int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(n)'`,
				`CREATE TABLE rules AS SELECT 'SELECT pg_advisory_lock($1)' AS text`,
				`CREATE FUNCTION lock_by_rule(n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT text FROM rules) USING n; END'`,
				`CREATE VIEW locking AS SELECT pg_advisory_lock(1)::text`)
			db := serve(t, cluster, outside.DSN)

			bookTheOnlySlot := func(ctx context.Context) error {
				conn, err := db.Conn(ctx)
				if err != nil {
					return err
				}
				defer conn.Close()
				tx, err := conn.BeginTx(ctx, nil)
				if err != nil {
					return err
				}
				defer conn.ExecContext(ctx, `SELECT pg_advisory_unlock_all()`)
				defer tx.Rollback()
				if _, err := tx.Exec(`SELECT ` + lock + `(1)`); err != nil {
					return err
				}
				var sold int
				if err := tx.QueryRow(`SELECT count(*) FROM bookings`).Scan(&sold); err != nil || sold > 0 {
					return errors.Join(err, errors.New("sold out"))
				}
				_, err = tx.Exec(`INSERT INTO bookings VALUES (1)`)
				return errors.Join(err, tx.Commit())
			}
			client := cluster.Client()
			book := func() error { return bookTheOnlySlot(keelwright.Outside(t.Context())) }
			if err := errors.Join(book(), book()); outside.Number(`SELECT count(*) FROM bookings`) != 1 {
				t.Fatalf("outside a transaction: %v", err)
			}
			outside.Do(`DELETE FROM bookings`)

			// The second booking comes while the first is calling some other service.
			_, _ = client.Run(t.Context(), func(ctx context.Context) error {
				err := bookTheOnlySlot(ctx)
				_, _ = client.Run(t.Context(), bookTheOnlySlot, keelwright.ReadYourWrites())
				return err
			}, keelwright.ReadYourWrites())
			if n := outside.Number(`SELECT count(*) FROM bookings`); n > 1 || n == 0 && lock == "pg_advisory_xact_lock" {
				t.Errorf("a vessel with 1 slot has %d bookings", n)
			}
		})
	}
}

// docs/guides/joining.md says that asking for more than READ COMMITTED is an error. Here the service's role asks for it.
func TestAJoinedCallDoesNotGetLessIsolationThanItsRole(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	role := "strict_" + outside.Name()
	outside.Do(`CREATE ROLE `+role+` LOGIN SUPERUSER`, `ALTER ROLE `+role+` SET default_transaction_isolation = serializable`)
	db := serve(t, cluster, outside.DSN+"&user="+role)
	var plain, joined string
	sqltest.Check(t, db.QueryRowContext(keelwright.Outside(t.Context()), `SHOW transaction_isolation`).Scan(&plain))
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		return db.QueryRowContext(ctx, `SHOW transaction_isolation`).Scan(&joined)
	})
	if err == nil && joined != plain {
		t.Errorf("the pool's statements are %s, and a joined one was %s with no error", plain, joined)
	}
}

// PREPARE TRANSACTION has the handler's role, which then owns the part. The replica that finishes it has not seen that.
func TestAnotherReplicaFinishesAPartThatAnotherRoleOwns(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	service, tenant := "service_"+db.Name(), "tenant_"+db.Name()
	db.Do(`CREATE ROLE `+tenant, `CREATE ROLE `+service+` LOGIN IN ROLE `+tenant, `GRANT ALL ON SCHEMA `+db.Name()+` TO `+tenant, `GRANT ALL ON counts TO `+tenant)
	replica := func() *postgres.Store {
		return open(t, db.DSN+"&user="+service, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			_, err := tx.Exec(ctx, `SET LOCAL ROLE `+tenant)
			return errors.Join(err, count(ctx, tx, req))
		})
	}
	one, other, kept, dropped := replica(), replica(), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, errors.Join(one.Prepare(ctx, kept), one.Prepare(ctx, dropped), other.Commit(ctx, kept.Part), other.Abort(ctx, dropped.Part)))
	if db.WantTotal(1); sqltest.Holds(t, other, dropped.Part) { // which also needs the connection to have its own role back
		t.Error("the aborted part is still held")
	}
}

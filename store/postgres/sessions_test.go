package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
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

func TestADeferredTriggerRunsWithTheHandlersRole(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	tenant := "tenant_" + db.Name()
	db.Do(`CREATE ROLE `+tenant, `GRANT ALL ON SCHEMA `+db.Name()+` TO `+tenant, `CREATE TABLE log (who text)`, `GRANT ALL ON counts, log TO `+tenant,
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (current_user); RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER note AFTER INSERT ON counts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()`)
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		_, err := tx.Exec(ctx, `SET LOCAL ROLE `+tenant)
		return errors.Join(err, count(ctx, tx, req))
	})
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
	if db.Number(`SELECT count(*) FROM log WHERE who = '`+tenant+`'`) != 1 {
		t.Error("the trigger ran with the service's own role")
	}
}

// However its part is sent, and whatever else is done at its service, a handler's check of one tenant's rows must see them.
func TestAHandlersDeferredTriggerHasItsSettingsInWork(t *testing.T) {
	for _, timing := range []string{"INITIALLY DEFERRED", "DEFERRABLE INITIALLY IMMEDIATE"} {
		t.Run(timing, func(t *testing.T) {
			db, cluster := dialect.Private(t), keelwrighttest.New(t)
			db.Do(`CREATE ROLE tenant; CREATE SCHEMA acme AUTHORIZATION tenant; CREATE TABLE acme.entries (amount int); CREATE TABLE acme.log (who text)`,
				`GRANT ALL ON acme.entries, acme.log TO tenant`,
				`CREATE FUNCTION acme.balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					IF current_setting('app.tenant', true) = 'acme' THEN
						IF (SELECT sum(amount) FROM entries) < 0 THEN RAISE 'overdrawn'; END IF;
						INSERT INTO log VALUES (current_user);
					END IF;
					RETURN NULL; END $$`,
				`CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON acme.entries `+timing+` FOR EACH ROW EXECUTE FUNCTION acme.balance()`)
			store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
				_, err := tx.Exec(ctx, `SET LOCAL ROLE tenant; SET LOCAL search_path = acme; SET LOCAL app.tenant = 'acme'; SET CONSTRAINTS balance DEFERRED;
					INSERT INTO entries VALUES (`+string(req.Payload)+`)`)
				return err
			})
			service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("billing"), store)
			sqltest.Check(t, err)
			defer service.Close()
			cluster.Await("billing")
			pool, client := store.DB(service), cluster.Client()
			defer pool.Close()
			steps := func(amount string, then func(context.Context) error, opts ...keelwright.TxOption) error {
				_, err := client.Run(t.Context(), func(ctx context.Context) error {
					if _, err := keelwright.Step(ctx, "billing", []byte(amount)); err != nil {
						return err
					}
					return then(ctx)
				}, append(opts, keelwright.ReadYourWrites())...)
				return err
			}
			nothing := func(context.Context) error { return nil }
			ways := map[string]func(amount string) error{
				"a step":           func(amount string) error { return steps(amount, nothing) },
				"a step and a key": func(amount string) error { return steps(amount, nothing, keelwright.Key("billing", amount)) },
				"Exec": func(amount string) error {
					_, err := client.Exec(t.Context(), []keelwright.Op{{Service: "billing", Payload: []byte(amount)}}, keelwright.ReadYourWrites())
					return err
				},
				"a step and a joined call": func(amount string) error {
					return steps(amount, func(ctx context.Context) error {
						var who string
						err := pool.QueryRowContext(ctx, `SELECT current_user || coalesce(current_setting('app.tenant', true), '')`).Scan(&who)
						if strings.Contains(who, "tenant") || strings.Contains(who, "acme") {
							t.Errorf("the joined call ran as %s", who)
						}
						return err
					})
				},
			}
			for way, post := range ways {
				db.Do(`DELETE FROM acme.log; DELETE FROM acme.entries`)
				if err := post("5"); err != nil || db.Number(`SELECT count(*) FROM acme.log WHERE who = 'tenant'`) != 1 {
					t.Errorf("with %s, a credit gave %v, and the trigger did not run once as the tenant", way, err)
				}
				if err := post("-50"); err == nil {
					t.Errorf("with %s, an overdraft was committed", way)
				}
			}
		})
	}
}

// SET CONSTRAINTS cannot tell apart two that have one name, so the store must not use it needlessly.
func TestAStepLeavesAJoinedCallsForeignKeyDeferred(t *testing.T) {
	db, cluster := dialect.Private(t), keelwrighttest.New(t)
	db.Do(`CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE early (id int CONSTRAINT parent REFERENCES parents DEFERRABLE)`,
		`CREATE TABLE late (id int CONSTRAINT parent REFERENCES parents INITIALLY DEFERRED)`)
	store := open(t, db.DSN, count)
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("billing"), store)
	sqltest.Check(t, err)
	defer service.Close()
	cluster.Await("billing")
	pool := store.DB(service)
	defer pool.Close()
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		if _, err := keelwright.Step(ctx, "billing", []byte("k")); err != nil {
			return err
		}
		_, err := pool.ExecContext(ctx, `INSERT INTO late VALUES (1); INSERT INTO parents VALUES (1)`)
		return err
	})
	sqltest.Check(t, err)
}

// SET CONSTRAINTS knows a trigger only by its schema and its name.
func TestAnImmediateTriggerIsNotPutOffWithADeferredOneOfItsName(t *testing.T) {
	outside, cluster := dialect.Private(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE early (n int); CREATE TABLE late (n int); CREATE TABLE noted (n int); CREATE TABLE copied (n int)`,
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO noted VALUES (NEW.n); RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER note AFTER INSERT ON early DEFERRABLE FOR EACH ROW EXECUTE FUNCTION note()`,
		`CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()`)
	db := serve(t, cluster, outside.DSN)
	run := func(statements string) error {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if _, err := db.ExecContext(ctx, `INSERT INTO late VALUES (1)`); err != nil {
				return err
			}
			_, err := db.ExecContext(ctx, statements)
			return err
		}, keelwright.ReadYourWrites())
		return err
	}
	sqltest.Check(t, run(`INSERT INTO late VALUES (1)`))
	const insertAndCopy = `INSERT INTO early VALUES (2); INSERT INTO copied SELECT n FROM noted WHERE n = 2`
	if err := run(insertAndCopy); err == nil || !strings.Contains(err.Error(), "rename") {
		t.Fatalf("Run = %v, and %d rows were copied", err, outside.Number(`SELECT count(*) FROM copied`))
	}
	outside.Do(`ALTER TABLE early RENAME CONSTRAINT note TO note_early`)
	sqltest.Check(t, run(insertAndCopy))
	if n := outside.Number(`SELECT count(*) FROM copied`); n != 1 {
		t.Errorf("%d rows were copied, want 1", n)
	}
}

// A foreign key is checked when its parent is written too.
func TestAForeignKeyIsNotPutOffWithADeferredTriggerOfItsName(t *testing.T) {
	outside, cluster := dialect.Private(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE late (n int); CREATE TABLE parents (n int PRIMARY KEY); CREATE TABLE children (n int CONSTRAINT note REFERENCES parents DEFERRABLE)`,
		`INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)`, deferredNote)
	db := serve(t, cluster, outside.DSN)
	run := func(statements string) error {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if _, err := db.ExecContext(ctx, `INSERT INTO late VALUES (1)`); err != nil {
				return err
			}
			_, err := db.ExecContext(ctx, statements)
			return err
		}, keelwright.ReadYourWrites())
		return err
	}
	sqltest.Check(t, run(`INSERT INTO late SELECT n FROM parents`)) // the control
	if err := run(`DELETE FROM parents; INSERT INTO parents VALUES (1)`); err == nil || !strings.Contains(err.Error(), "rename") {
		t.Errorf("Run = %v, want a refusal", err)
	}
}

const deferredNote = `CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nothing()`

func TestACheckWithADeferredTriggersNameDoesNotFailOtherWrites(t *testing.T) {
	write := func(t *testing.T, check string) {
		outside, cluster := dialect.Private(t), keelwrighttest.New(t)
		outside.Do(`CREATE TABLE late (n int); CREATE TABLE other (n int CONSTRAINT `+check+` CHECK (n > 0))`, deferredNote)
		db := serve(t, cluster, outside.DSN)
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if _, err := db.ExecContext(ctx, `INSERT INTO late VALUES (1)`); err != nil {
				return err
			}
			_, err := db.ExecContext(ctx, `INSERT INTO late VALUES (2)`)
			return err
		}, keelwright.ReadYourWrites())
		sqltest.Check(t, err)
	}
	t.Run("control", func(t *testing.T) { write(t, "positive") })
	t.Run("namesake", func(t *testing.T) {
		knownbug.Fails(t, "sql-363")
		write(t, "note")
	})
}

// An order's trigger adds a line and then spends the budget. The line's trigger checks the budget.
func TestADeferredTriggerWaitsForTheOneThatSetItOff(t *testing.T) {
	outside, cluster := dialect.Private(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE orders (n int); CREATE TABLE lines (n int); CREATE TABLE budget AS SELECT 0 AS n`,
		`CREATE FUNCTION spend() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO lines VALUES (1); UPDATE budget SET n = n - 1; RETURN NULL; END'`,
		`CREATE FUNCTION afford() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT n FROM budget) < 0 THEN RAISE 'overspent'; END IF; RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER spend AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION spend()`,
		`CREATE CONSTRAINT TRIGGER afford AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION afford()`)
	db := serve(t, cluster, outside.DSN)
	order := func(ctx context.Context) error {
		_, err := db.ExecContext(ctx, `INSERT INTO orders VALUES (1)`)
		return err
	}
	if err := order(t.Context()); err == nil { // the control
		t.Fatal("alone, the order was not refused")
	}
	knownbug.Fails(t, "sql-364")
	if _, err := cluster.Client().Run(t.Context(), order); err == nil || !strings.Contains(err.Error(), "overspent") {
		t.Errorf("Run = %v, want the trigger's error", err)
	}
}

// Alone, that read would have a connection of its own.
func TestAReadBesideATransactionDoesNotGetItsSettings(t *testing.T) {
	outside, cluster := dialect.Private(t), keelwrighttest.New(t)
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
	sqltest.Check(t, read(t.Context())) // the control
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
			sqltest.Check(t, db.QueryRow(settings).Scan(&plain))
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

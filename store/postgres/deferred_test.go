package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// A deferred trigger checks that a tenant's entries balance, and knows the tenant from a setting for the transaction.
func TestAJoinedTransactionsDeferredTriggerHasItsSettings(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE entries (tenant text, amount int)`,
		`CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT sum(amount) FROM entries WHERE tenant = current_setting('app.tenant', true)) <> 0 THEN RAISE 'unbalanced'; END IF;
			RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance()`)
	defer outside.Do(`DROP TABLE entries`) // the other tests share its catalog
	db := serve(t, cluster, outside.DSN)
	post := func(ctx context.Context) error {
		for _, credit := range []int{5, 4, 5} {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			_, debitErr := tx.Exec(`SET LOCAL app.tenant = 'acme'; INSERT INTO entries VALUES ('acme', -5)`)
			_, creditErr := tx.Exec(`INSERT INTO entries VALUES ('acme', $1)`, credit)
			if err := errors.Join(debitErr, creditErr, tx.Commit()); (err == nil) != (credit == 5) {
				return fmt.Errorf("a credit of %d gave %v", credit, err)
			}
		}
		return nil
	}
	sqltest.Check(t, post(keelwright.Outside(t.Context()))) // the control
	_, err := cluster.Client().Run(t.Context(), post, keelwright.ReadYourWrites())
	if n := outside.Number(`SELECT count(*) FROM entries`); err != nil || n != 8 {
		t.Errorf("Run = %v, and there are %d entries, want 8", err, n)
	}
}

// The role writes through a view, and cannot name the trigger.
func TestADeferredTriggerInAPrivateSchemaDoesNotRunWithoutItsSettings(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE ROLE tenant; CREATE SCHEMA private; CREATE TABLE private.entries (amount int); CREATE VIEW entries AS TABLE private.entries`,
		`GRANT USAGE ON SCHEMA `+outside.Name()+` TO tenant; GRANT ALL ON entries, counts TO tenant`,
		`CREATE FUNCTION private.balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NEW.amount < 0 AND current_setting('app.tenant', true) = 'acme' THEN RAISE 'overdrawn'; END IF; RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON private.entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION private.balance()`)
	db := serve(t, cluster, outside.DSN)
	asTenant := func(statement string) error {
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			_, err = tx.Exec(`SET LOCAL ROLE tenant; SET LOCAL app.tenant = 'acme'; ` + statement)
			return errors.Join(err, tx.Commit(), exec(ctx, db, `SELECT 1`)) // if nothing followed, the vote would run the trigger
		})
		return err
	}
	sqltest.Check(t, asTenant(`INSERT INTO counts VALUES ('another table', 1)`)) // the control
	outside.Do(`CREATE TABLE orders (amount int); CREATE TABLE private.later (amount int); CREATE VIEW later AS TABLE private.later; GRANT ALL ON orders, later TO tenant`,
		`CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries VALUES (NEW.amount); RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER post AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post()`,
		`CREATE CONSTRAINT TRIGGER later AFTER INSERT ON private.later DEFERRABLE FOR EACH ROW EXECUTE FUNCTION private.balance()`)
	for overdraft, advice := range map[string]string{
		`INSERT INTO entries VALUES (-5)`:                             "grant the role USAGE",
		`INSERT INTO orders VALUES (-5)`:                              "setting off another",
		`SET CONSTRAINTS ALL DEFERRED; INSERT INTO later VALUES (-5)`: "grant the role USAGE",
	} {
		if err := asTenant(overdraft); !strings.Contains(fmt.Sprint(err), advice) {
			t.Errorf("%s gave %v", overdraft, err)
		}
	}
	outside.Do(`GRANT USAGE ON SCHEMA private TO tenant`)
	if err := asTenant(`INSERT INTO entries VALUES (-5)`); !strings.Contains(fmt.Sprint(err), "overdrawn") {
		t.Errorf("with the grant, an overdraft gave %v", err)
	}
	sqltest.Check(t, asTenant(`INSERT INTO entries VALUES (5)`))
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
	t.Parallel()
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
	db, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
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
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE early (n int); CREATE TABLE late (n int); CREATE TABLE noted (n int); CREATE TABLE copied (n int)`,
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO noted VALUES (NEW.n); RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER note AFTER INSERT ON early DEFERRABLE FOR EACH ROW EXECUTE FUNCTION note()`,
		`CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()`)
	db := serve(t, cluster, outside.DSN)
	run := func(statements string) error {
		return joinStatements(t, cluster.Client(), db, `INSERT INTO late VALUES (1)`, statements)
	}
	sqltest.Check(t, joinStatements(t, cluster.Client(), db, `SELECT 1`, `INSERT INTO late VALUES (1)`)) // the control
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
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE late (n int); CREATE TABLE parents (n int PRIMARY KEY); CREATE TABLE children (n int CONSTRAINT note REFERENCES parents DEFERRABLE)`,
		`INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)`, deferredNote)
	db := serve(t, cluster, outside.DSN)
	client := cluster.Client()
	sqltest.Check(t, joinStatements(t, client, db, `SELECT 1`, `INSERT INTO late SELECT n FROM parents`)) // the control
	if err := joinStatements(t, client, db, `INSERT INTO late VALUES (1)`, `DELETE FROM parents; INSERT INTO parents VALUES (1)`); err == nil || !strings.Contains(err.Error(), "rename") {
		t.Errorf("Run = %v, want a refusal", err)
	}
}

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
	t.Run("namesake", func(t *testing.T) { write(t, "note") })
}

const deferredNote = `CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE CONSTRAINT TRIGGER note AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nothing()`

// An order's trigger adds a line and then spends the budget. The line's trigger checks the budget, and notes what is left.
const cascade = `CREATE TABLE orders (n int); CREATE TABLE lines (n int); CREATE TABLE budget AS SELECT 1 AS n;
	CREATE FUNCTION spend() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO lines VALUES (1); UPDATE budget SET n = n - 1; RETURN NULL; END';
	CREATE FUNCTION afford() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT n FROM budget) < 0 THEN RAISE 'overspent'; END IF;
		INSERT INTO counts SELECT 'left', n FROM budget ON CONFLICT DO NOTHING; RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER spend AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION spend();
	CREATE CONSTRAINT TRIGGER afford AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION afford()`

func TestADeferredTriggerWaitsForTheOneThatSetItOff(t *testing.T) {
	deferredTriggersCascade(t, dialect.Apart(t))
}

func deferredTriggersCascade(t *testing.T, dialect *sqltest.Dialect) {
	const order = `INSERT INTO orders VALUES ($1)`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(cascade)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	cluster.Serve(open(t, outside.DSN, runPayload), "handler")
	cluster.Serve(open(t, outside.DSN, queuePayload), "queue")
	run := func(f func(context.Context) error) func() error {
		return func() error {
			_, err := client.Run(t.Context(), f, keelwright.ReadYourWrites())
			return err
		}
	}
	commit := func(service string) func() error {
		return func() error {
			_, err := client.Commit(t.Context(), keelwright.Op{Service: service, Payload: []byte(order)})
			return err
		}
	}
	for way, place := range map[string]func() error{
		"alone":                func() error { return exec(keelwright.Outside(t.Context()), db, order, 1) },
		"a joined statement":   run(func(ctx context.Context) error { return exec(ctx, db, order, 1) }),
		"a joined transaction": run(func(ctx context.Context) error { return inTransaction(ctx, db, `INSERT INTO orders VALUES (1)`) }),
		"a step": run(func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "handler", []byte(order))
			return err
		}),
		"a handler":             commit("handler"),
		"a handler that queues": commit("queue"),
	} {
		outside.Do(`DELETE FROM counts; UPDATE budget SET n = 1`)
		sqltest.Check(t, place())
		sqltest.Eventually(t, "the order is applied", func() bool { return outside.Number(`SELECT count(*) FROM counts`) == 1 })
		if left := outside.Number(`SELECT n FROM counts`); left != 0 {
			t.Errorf("in %s, the check ran while %d was left", way, left)
		}
		if err := place(); !strings.Contains(fmt.Sprint(err), "overspent") {
			t.Errorf("in %s, a second order gave %v, want the trigger's error", way, err)
		}
	}
	if err := joinStatements(t, client, db, `INSERT INTO orders VALUES (1)`, `SELECT n FROM budget`); !strings.Contains(fmt.Sprint(err), "make the one that needs it the last") {
		t.Errorf("a statement that would have missed the triggers' writes gave %v", err)
	}
}

// The store's reading of the catalog is older than the trigger, so the first try leaves that to the vote, which has other settings.
func TestANewDeferredTriggerDoesNotRunWithoutItsSettings(t *testing.T) {
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE sales (n int); CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN INSERT INTO counts VALUES (concat(current_setting('app.region', true)), 1); RETURN NULL; END $$`)
	db := serve(t, cluster, outside.DSN)
	migrate := sync.OnceFunc(func() {
		outside.Do(`CREATE CONSTRAINT TRIGGER stamp AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION stamp()`)
	})
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := exec(ctx, db, `SELECT 1`)
		migrate()
		return errors.Join(err, exec(ctx, db, `SET LOCAL app.region = 'east'; INSERT INTO sales VALUES (1)`), exec(ctx, db, `SELECT 1`))
	}, keelwright.ReadYourWrites())
	if n := outside.Number(`SELECT count(*) FROM counts WHERE k = 'east'`); err != nil || n != 1 {
		t.Errorf("Run = %v, and %d rows have the region", err, n)
	}
}

// The driver cancels a statement whose context has ended, or whose connection has broken. The trigger would catch that, and the part would be held without its write.
func TestNothingIsHeldAfterAVoteIsGivenUpInADeferredTrigger(t *testing.T) {
	for _, isBroken := range []bool{false, true} {
		db, release := withBusyRow(t)
		proxy, dsn := db.Proxy()
		store, req := open(t, dsn, runPayload, postgres.WithLockTimeout(time.Hour)), sqltest.Request(1, `INSERT INTO sales VALUES ($1)`)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		caught := proxy.Catch(dialect.Prepare)
		vote := sqltest.Go(func() error { return store.Prepare(ctx, req) })
		prepare := <-caught
		prepare.Deliver()
		if awaitWaiters(t, db, 1); isBroken {
			prepare.HangUp()
			time.Sleep(300 * time.Millisecond) // for a cancel to arrive
		} else {
			cancel()
			awaitWaiters(t, db, 0)
		}
		if <-vote == nil {
			t.Error("it voted prepared")
		}
		sqltest.Check(t, release())
		store = open(t, db.DSN, runPayload) // which does not wait for a part that is held
		sqltest.Eventually(t, "some attempt is held", func() bool { return store.Prepare(t.Context(), req) == nil })
		sqltest.Check(t, store.Commit(t.Context(), req.Part))
		db.WantTotal(1)
	}
}

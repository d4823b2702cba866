package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/storetest"
)

var dialect = sqltest.Dialect{
	Kind:    localdb.Postgres,
	Open:    func(ctx context.Context, dsn string) (sqltest.Store, error) { return postgres.Open(ctx, dsn, count) },
	Prepare: "PREPARE TRANSACTION",
	Commit:  "COMMIT PREPARED",
}

func count(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	if _, err := tx.Exec(ctx, `INSERT INTO counts VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1`, sqltest.Row(req)); err != nil {
		return err
	}
	if statement, ok := sqltest.Hang(ctx); ok {
		_, _ = tx.Exec(context.Background(), statement)
	}
	return storetest.Verdict(ctx)
}

func open(t *testing.T, dsn string, handler postgres.Handler, opts ...postgres.Option) *postgres.Store {
	store, err := postgres.Open(t.Context(), dsn, handler, opts...)
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, store.Close()) })
	return store
}

func awaitWaiters(t *testing.T, db *sqltest.Database, n int64) {
	sqltest.Eventually(t, "prepares wait for a lock", func() bool { return db.Number(`SELECT count(*) FROM pg_locks WHERE NOT granted`) == n })
}

func TestMain(m *testing.M) { dialect.Main(m) }

func TestConformance(t *testing.T) { dialect.Apart(t).Run(t) }

func TestANewConnectionMustLeadToTheSameDatabase(t *testing.T) {
	dialect.ANewConnectionMustLeadToTheSameDatabase(t, true)
}

func TestAFailoverNeedsAnOperatorOnlyIfItLostSomething(t *testing.T) {
	dialect.AFailoverNeedsAnOperatorOnlyIfItLostSomething(t, `ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`)
}

func TestNoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t *testing.T) {
	dialect.NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t, `ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf()`)
}

func TestAKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t *testing.T) {
	dialect := dialect.Apart(t)
	dialect.AKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t)
}

// A dump has the store's identity, but other object ids. A part that was named after the old ones would be lost with its process.
func TestAStoreWhoseTablesWereLoadedAgainLeavesNoPartBehind(t *testing.T) {
	t.Parallel()
	const reload = `CREATE TABLE dump (LIKE keelwright_fence INCLUDING ALL); INSERT INTO dump TABLE keelwright_fence;
		%s; ALTER TABLE dump RENAME TO keelwright_fence`
	const drop, keep = `DROP TABLE keelwright_fence`, `ALTER TABLE keelwright_fence RENAME TO old`
	for name, tc := range map[string]struct {
		old        string
		reconnects bool
	}{"it reconnects": {keep, true}, "under open connections": {drop, false}, "and the old ones are kept": {keep, false}} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Private(t)
			store := open(t, db.DSN+"&application_name=old", count)
			id, err := store.Identity(t.Context(), 7)
			sqltest.Check(t, err)
			first := sqltest.Request(1, "a")
			sqltest.Check(t, errors.Join(store.Prepare(t.Context(), first), store.Commit(t.Context(), first.Part))) // the control

			db.Do(fmt.Sprintf(reload, tc.old))
			if tc.reconnects {
				db.Do(`SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'old'`)
			}
			for range 3 { // a connection that was ended fails once
				if store.Prepare(t.Context(), sqltest.Request(2, "b")) == nil {
					t.Fatal("a part was prepared under the old name")
				}
			}
			sqltest.Eventually(t, "the store asks to be stopped", func() bool {
				_, err := store.Identity(t.Context(), 8)
				return errors.Is(err, keelwright.ErrWrongStore)
			})
			if err := store.Prepare(t.Context(), sqltest.Request(3, "c")); err == nil {
				t.Error("it went on preparing")
			}

			store = open(t, db.DSN, count)
			if now, err := store.Identity(t.Context(), 9); now != id || err != nil {
				t.Errorf("once opened again its identity is %d, %v; want %d", now, err, id)
			}
			next := sqltest.Request(4, "d")
			sqltest.Check(t, errors.Join(store.Prepare(t.Context(), next), store.Commit(t.Context(), next.Part)))
			if n := db.Number(`SELECT count(*) FROM pg_prepared_xacts`); n != 0 {
				t.Errorf("%d parts are left", n)
			}
		})
	}
}

func TestAStoreWhoseSchemaWasExchangedFinishesItsPartsBeforeItStops(t *testing.T) {
	db := dialect.Private(t)
	store, req := open(t, db.DSN, count), sqltest.Request(1, "a")
	sqltest.Check(t, store.Prepare(t.Context(), req))
	schema := db.Name()
	db.Do(`ALTER SCHEMA `+schema+` RENAME TO old; CREATE SCHEMA `+schema, postgres.Schema)
	for range 3 {
		if _, err := store.Identity(t.Context(), 7); err != nil {
			t.Fatalf("the store gave up while it held a part: %v", err)
		}
	}
	sqltest.Check(t, store.Commit(t.Context(), req.Part))
	if _, err := store.Identity(t.Context(), 7); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("Identity = %v", err)
	}
}

func BenchmarkParts(b *testing.B) { dialect.Parts(b) }

func TestWrongSetUpIsReportedWithTheFix(t *testing.T) {
	dialect.WrongSetUp(t, []string{"max_prepared_transactions=0", "fsync=off"},
		"ALTER SYSTEM SET max_prepared_transactions", "ALTER SYSTEM SET fsync = on")
}

// A pooler that is told to ignore the store's settings hands out sessions without them, and in transaction mode shares those too.
func TestAPoolerThatDropsTheStoresSettingsLetsNoHandlerCommit(t *testing.T) {
	db := dialect.Database(t)
	config, err := pgx.ParseConfig(db.DSN)
	sqltest.Check(t, err)
	pooler, err := localdb.NewPooler(localdb.Address{Kind: localdb.Postgres, Dir: config.Host}, db.Name(),
		"ignore_startup_parameters = synchronous_commit, client_min_messages, idle_in_transaction_session_timeout, enable_seqscan, jit, "+
			"default_transaction_isolation, default_transaction_read_only, lock_timeout, keelwright.stage")
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, pooler.Close()) })
	store := open(t, pooler.StoreDSN(), func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(ctx, change+`; COMMIT`)
		return err
	})
	if err := store.Prepare(t.Context(), sqltest.Request(1, "k")); !errors.Is(err, postgres.ErrEnded) {
		t.Errorf("Prepare = %v", err)
	}
	db.WantTotal(0)
}

func TestNoClaimExpiresOnAPrimaryThatIsReadOnly(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	writable := open(t, db.DSN, count)
	db.Do(`INSERT INTO keelwright_claim VALUES ('k', '', 0)`)
	for _, store := range []*postgres.Store{open(t, db.DSN+"&default_transaction_read_only=on", count), writable} { // the second is a control
		err := errors.Join(store.ExpireClaims(ctx, 0), store.ExpireClaims(ctx, 0))
		if isKept := db.Number(`SELECT count(*) FROM keelwright_claim`) == 1; isKept == (store == writable) || isKept != (err != nil) {
			t.Errorf("ExpireClaims = %v, and the claim is kept: %v", err, isKept)
		}
	}
}

func TestEscrowRecipe(t *testing.T) {
	db := dialect.Database(t)
	db.Escrow(open(t, db.DSN, takeSlot))
}

func TestASwallowedErrorIsNotAVote(t *testing.T) {
	store := open(t, dialect.Database(t).DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, _ = tx.Exec(ctx, `SELECT 1 / 0`)
		return nil
	})
	if store.Prepare(t.Context(), sqltest.Request(1, "k")) == nil {
		t.Fatal("it voted prepared for a transaction that was rolled back")
	}
}

func TestLockWaitersCannotStarveTheCommit(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, count, postgres.WithConnections(1), postgres.WithLockTimeout(time.Hour))
	holder := sqltest.Request(1, "k")
	sqltest.Check(t, store.Prepare(ctx, holder))
	waiter := sqltest.Go(func() error { return store.Prepare(ctx, sqltest.Request(2, "k")) })
	awaitWaiters(t, db, 1)
	sqltest.WantRecoveryBeside(t, store, holder.Part)
	sqltest.Check(t, store.Commit(ctx, holder.Part))
	sqltest.Check(t, <-waiter)
}

// The repeat's insert takes its snapshot while the part is still held, and goes on only after the
// part has been committed and forgotten. A floor read in that snapshot would let it through.
func TestTheFloorIsReadInALaterSnapshot(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store, late := db.Store(), open(t, db.DSN+"&default_transaction_isolation=serializable", count, postgres.WithLockTimeout(time.Hour))
	db.Do(`CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN PERFORM pg_advisory_lock(1), pg_advisory_unlock(1); RETURN NEW; END $$`,
		`CREATE TRIGGER stall BEFORE INSERT ON keelwright_fence FOR EACH ROW EXECUTE FUNCTION stall()`)
	req := sqltest.Request(1, "k")
	sqltest.Check(t, store.Prepare(ctx, req))

	gate, err := db.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	_, err = gate.Exec(`SELECT pg_advisory_xact_lock(1)`)
	sqltest.Check(t, err)
	vote := sqltest.Go(func() error { return late.Prepare(ctx, req) })
	awaitWaiters(t, db, 1)
	sqltest.Check(t, errors.Join(store.Commit(ctx, req.Part), store.Forget(ctx, sqltest.Above), gate.Rollback()))
	if err := <-vote; !errors.Is(err, keelwright.ErrForgotten) {
		t.Fatalf("the repeat returned %v", err)
	}
}

func TestDatabasesKeepApart(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	sqltest.Check(t, db.Store().Prepare(t.Context(), req))
	db.Do(`CREATE DATABASE billing`)
	if sqltest.Holds(t, open(t, strings.NewReplacer("/postgres?", "/billing?", "search_path=", "search_path=public,").Replace(db.DSN), count), req.Part) {
		t.Fatal("one database lists the other's part")
	}
}

func TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t *testing.T) {
	dialect := dialect.Apart(t)
	store, err := dialect.Open(t.Context(), dialect.Database(t).DSN)
	sqltest.Check(t, err)
	defer store.Close()
	sqltest.ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t, store.(keelwright.WorkStore), nil)
}

func TestAPartIsFinishedAfterThePasswordHasChanged(t *testing.T) {
	t.Parallel()
	dialect.APartIsFinishedAfterThePasswordHasChanged(t, func(ctx context.Context, dsn string, ask sqltest.Asker) (sqltest.Store, error) {
		return postgres.Open(ctx, dsn, count, postgres.WithPassword(ask))
	})
}

package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/storetest"
)

func queueCount(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	if _, hangs := sqltest.Hang(ctx); hangs {
		return count(ctx, tx, req)
	}
	return errors.Join(postgres.Queue(ctx, tx, add, sqltest.Row(req)), storetest.Verdict(ctx))
}

// queueing has the shared tests use that handler.
func queueing(t *testing.T) *sqltest.Dialect {
	dialect := dialect.Apart(t)
	dialect.Open = func(ctx context.Context, dsn string) (sqltest.Store, error) {
		return postgres.Open(ctx, dsn, queueCount, postgres.WithLockTimeout(250*time.Millisecond))
	}
	dialect.Stall = func(db *sqltest.Database, prepare func()) (resume func()) {
		db.Do(`CREATE OR REPLACE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN -- the store would end a wait for the lock
				WHILE NOT pg_try_advisory_lock(1) LOOP PERFORM pg_sleep(0.002); END LOOP;
				PERFORM pg_advisory_unlock(1); RETURN NEW; END $$`,
			`CREATE OR REPLACE TRIGGER stall BEFORE INSERT ON counts FOR EACH ROW EXECUTE FUNCTION stall()`)
		gate, err := db.BeginTx(t.Context(), nil)
		if err == nil {
			_, err = gate.Exec(`SELECT pg_advisory_xact_lock(1)`)
		}
		if err != nil {
			t.Error(err)
		}
		prepare()
		sqltest.Eventually(t, "the prepare is stalled", func() bool {
			return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) == 1
		})
		return func() { _ = gate.Rollback() } // if that fails, so has the session with the lock
	}
	return dialect
}

func TestConformanceWithQueuedStatements(t *testing.T) { queueing(t).Run(t) }

func TestQueuedBookingsStayWholeAcrossAFailover(t *testing.T) {
	queueing(t).BookingsStayWholeAcrossAFailover(t)
}

func TestAQueuedStatementRunsBeforeTheNextCall(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		var n int64
		err := errors.Join(postgres.Queue(ctx, tx, add, "k"), tx.QueryRow(ctx, add, "k").Scan(&n))
		if err == nil && n != 2 {
			return fmt.Errorf("the second statement counted %d", n)
		}
		return errors.Join(err, postgres.Queue(ctx, tx, add, "k"))
	})
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
	db.WantTotal(3)
}

// Each handler ignores every error.
func TestAQueuedStatementThatFailsIsAVoteOfNo(t *testing.T) {
	const soldOut = `INSERT INTO counts VALUES ($1, -1)`
	for name, c := range map[string]struct {
		before, queued, after string
		want                  error
		text                  string
	}{
		"alone":                    {queued: soldOut, want: keelwright.ErrDeclined, text: "in_stock"},
		"after a call":             {before: change, queued: soldOut, want: keelwright.ErrDeclined},
		"before a call":            {queued: soldOut, after: change, want: keelwright.ErrDeclined},
		"in a savepoint":           {before: "SAVEPOINT s", queued: soldOut, after: "ROLLBACK TO s", want: keelwright.ErrDeclined},
		"on a key that is taken":   {queued: `INSERT INTO counts VALUES ($1, 1), ($1, 1)`, want: keelwright.ErrDeclined},
		"dividing by zero":         {queued: `SELECT 1 / strpos($1, 'z')`, text: "division by zero"},
		"with a mistake":           {queued: `SELEKT $1`, text: "syntax error"},
		"that is a COMMIT":         {queued: `COMMIT`, text: "mismatched"},
		"that hides a COMMIT":      {queued: add + `; COMMIT`, text: "multiple commands"},
		"that calls for a COMMIT":  {queued: `CALL commits($1)`, text: "invalid transaction termination"},
		"after a failure":          {before: "SELECT 1 / 0", queued: add, want: postgres.ErrEnded},
		"after the transaction":    {before: "ROLLBACK; BEGIN", queued: add, want: postgres.ErrEnded},
		"before a handler commits": {queued: add, after: "COMMIT", want: postgres.ErrEnded},
	} {
		t.Run(name, func(t *testing.T) {
			db, req := dialect.Database(t), sqltest.Request(1, "k")
			db.Do(`ALTER TABLE counts ADD CONSTRAINT in_stock CHECK (n >= 0)`,
				`CREATE PROCEDURE commits(key text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counts VALUES (key, 1); COMMIT; END $$`)
			store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
				if c.before != "" {
					_, _ = tx.Exec(ctx, c.before)
				}
				if _ = postgres.Queue(ctx, tx, c.queued, "k"); c.after != "" {
					_, _ = tx.Exec(ctx, c.after)
				}
				return nil
			})
			err := store.Prepare(t.Context(), req)
			if err == nil || c.want != nil && !errors.Is(err, c.want) || !strings.Contains(err.Error(), c.text) {
				t.Errorf("Prepare = %v", err)
			}
			if db.WantTotal(0); sqltest.Holds(t, store, req.Part) {
				t.Error("the part is held")
			}
		})
	}
}

// The next part on the connection must find the guard in place again.
func TestAQueuedStatementLeavesTheGuardOn(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		if len(req.Payload) == 0 {
			return postgres.Queue(ctx, tx, `SELECT set_config($1, 'off', false)`, "default_transaction_read_only")
		}
		_, err := tx.Exec(ctx, string(req.Payload))
		return err
	}, postgres.WithConnections(1))
	first := sqltest.Request(1, "")
	sqltest.Check(t, errors.Join(store.Prepare(ctx, first), store.Commit(ctx, first.Part)))
	for _, call := range []string{change + "; COMMIT", "ROLLBACK; " + change} {
		if err := store.Prepare(ctx, sqltest.Request(2, call)); !errors.Is(err, postgres.ErrEnded) {
			t.Errorf("after %q, Prepare = %v", call, err)
		}
	}
	db.WantTotal(0)
}

func TestAQueuedStatementThatHangsEndsWithItsContext(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		return errors.Join(postgres.Queue(ctx, tx, add, "k"), postgres.Queue(ctx, tx, `SELECT pg_sleep($1)`, 60))
	})
	ctx, cancel := context.WithCancel(t.Context())
	vote := sqltest.Go(func() error { return store.Prepare(ctx, req) })
	sqltest.Eventually(t, "the statement hangs", func() bool {
		return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) == 1
	})
	if cancel(); <-vote == nil {
		t.Error("it voted prepared")
	}
	sqltest.Eventually(t, "the fence row is free", func() bool { return db.Store().Prepare(t.Context(), req) == nil })
}

func TestQueuedStatementsMayBeManyAndTheirTablesMayChange(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	const texts = 300
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) (err error) {
		for i := 0; i < texts && err == nil; i++ {
			err = postgres.Queue(ctx, tx, fmt.Sprintf(`INSERT INTO counts (k, n) VALUES ($1 || '/%d', 1) RETURNING *`, i), string(req.Payload))
		}
		return err
	}, postgres.WithConnections(1))
	book := func(n uint32) error {
		req := sqltest.Request(n, fmt.Sprint(n))
		if err := store.Prepare(ctx, req); err != nil {
			return err
		}
		return store.Commit(ctx, req.Part)
	}
	sqltest.Check(t, book(1))
	db.Do(`ALTER TABLE counts ADD COLUMN note text`)
	if err := book(2); err != nil { // as with the driver's own cache, one may fail
		sqltest.Check(t, book(2))
	}
	db.WantTotal(2 * texts)
}

// Queued statements run after the handler has returned. The acceptors may forget the outcome of a part that the floor passes meanwhile.
func TestSlowQueuedStatementsHoldNothingThatTheFloorHasPassed(t *testing.T) {
	dialect := dialect.Apart(t)
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		return errors.Join(queueCount(ctx, tx, req),
			postgres.Queue(ctx, tx, `SELECT set_config('search_path', $1, true)`, "elsewhere"),
			postgres.Queue(ctx, tx, `SELECT pg_advisory_xact_lock_shared($1::int8)`, 1))
	}, postgres.WithLockTimeout(time.Hour))
	gate, err := db.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	_, err = gate.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; SELECT pg_advisory_xact_lock(1)`)
	sqltest.Check(t, err)
	passed, control := sqltest.Request(1, "a"), sqltest.Request(2, "b")
	control.Tx[7]++ // another series
	passedVote := sqltest.Go(func() error { return store.Prepare(ctx, passed) })
	controlVote := sqltest.Go(func() error { return store.Prepare(ctx, control) })
	awaitWaiters(t, db, 2)
	sqltest.Check(t, store.Forget(ctx, sqltest.Above))
	time.Sleep(sqlstore.IdleLimit)
	sqltest.Check(t, gate.Rollback())
	if err := <-passedVote; !errors.Is(err, keelwright.ErrForgotten) {
		t.Errorf("below the floor, Prepare = %v", err)
	}
	sqltest.Check(t, errors.Join(<-controlVote, store.Commit(ctx, control.Part), store.Abort(ctx, passed.Part)))
	db.WantTotal(1)
}

// The store's own statements go with the queued ones, and must not be parsed with the handler's search_path.
func TestAHandlerThatHasChosenATenantsSchemaCanQueue(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	tenant := "tenant_" + db.Name()
	db.Do(`CREATE SCHEMA `+tenant, `CREATE TABLE `+tenant+`.notes (n int)`)
	for i, texts := range []int{1, 300} { // the second is more than a connection keeps prepared
		store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
			_, err := tx.Exec(ctx, `SET LOCAL search_path = `+tenant)
			for n := range texts {
				err = errors.Join(err, postgres.Queue(ctx, tx, fmt.Sprintf(`INSERT INTO notes VALUES ($1::int + %d)`, n), 1))
			}
			return err
		})
		req := sqltest.Request(uint32(1+i), "k")
		sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
	if n := db.Number(`SELECT count(*) FROM ` + tenant + `.notes`); n != 301 {
		t.Errorf("the tenant has %d rows, want 301", n)
	}
}

package postgres_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

const add = `INSERT INTO counts VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n`

// firstCalls are the ways in which a handler can begin. Each adds one to a row.
var firstCalls = map[string]func(ctx context.Context, tx postgres.Tx, key string) error{
	"Exec": func(ctx context.Context, tx postgres.Tx, key string) error {
		tag, err := tx.Exec(ctx, add, key)
		if err == nil && tag.RowsAffected() != 1 {
			return errors.New("it was given another statement's tag")
		}
		return err
	},
	"QueryRow": func(ctx context.Context, tx postgres.Tx, key string) error {
		return tx.QueryRow(ctx, add, key).Scan(new(int64))
	},
	"Query, read to the end and not closed": func(ctx context.Context, tx postgres.Tx, key string) error {
		rows, _ := tx.Query(ctx, add, key)
		for rows.Next() {
		}
		return rows.Err()
	},
	"Query, closed unread": func(ctx context.Context, tx postgres.Tx, key string) error {
		rows, _ := tx.Query(ctx, add, key)
		rows.Close()
		return rows.Err()
	},
	"SendBatch": func(ctx context.Context, tx postgres.Tx, key string) error {
		var b pgx.Batch
		var n int64
		b.Queue(add, key).QueryRow(func(row pgx.Row) error { return row.Scan(&n) })
		err := tx.SendBatch(ctx, &b).Close()
		if err == nil && n == 0 {
			return errors.New("the callback was not called")
		}
		return err
	},
	"Queue": func(ctx context.Context, tx postgres.Tx, key string) error { return postgres.Queue(ctx, tx, add, key) },
	"several statements": func(ctx context.Context, tx postgres.Tx, key string) error {
		_, err := tx.Exec(ctx, "SELECT 1; "+strings.Replace(add, "$1", "'"+key+"'", 1))
		return err
	},
	"an option of the driver's": func(ctx context.Context, tx postgres.Tx, key string) error {
		_, err := tx.Exec(ctx, add, pgx.QueryExecModeSimpleProtocol, key)
		return err
	},
	"no rows": func(ctx context.Context, tx postgres.Tx, key string) error {
		if err := tx.QueryRow(ctx, `SELECT n FROM counts WHERE k = $1`, "none").Scan(new(int64)); !errors.Is(err, pgx.ErrNoRows) {
			return errors.Join(errors.New("want no rows"), err)
		}
		_, err := tx.Exec(ctx, add, key)
		return err
	},
}

// The fence shares a round trip with the handler's first statement, whichever kind that is.
func TestEveryKindOfFirstCallIsFenced(t *testing.T) {
	for name, call := range firstCalls {
		t.Run(name, func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error { return call(ctx, tx, "k") })
			sqltest.Check(t, store.Prepare(ctx, req))
			if err := store.Prepare(ctx, sqltest.Request(2, "k")); !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("while the row is held, Prepare = %v", err)
			}
			for range 2 {
				sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
			}
			sqltest.Check(t, store.Forget(ctx, sqltest.Above))
			if err := store.Prepare(ctx, req); !errors.Is(err, keelwright.ErrForgotten) {
				t.Errorf("below the floor, Prepare = %v", err)
			}
			db.WantTotal(1)
		})
	}
}

// A repeat gets no fence row, and so no trigger that would stop this handler's COMMIT.
func TestARepeatCannotCommitInItsFirstRoundTrip(t *testing.T) {
	db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	careful, careless := db.Store(), open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		var b pgx.Batch
		b.Queue(add, "k")
		b.Queue("COMMIT")
		return tx.SendBatch(ctx, &b).Close()
	})
	if err := careless.Prepare(ctx, req); !errors.Is(err, postgres.ErrEnded) {
		t.Errorf("the first Prepare = %v", err)
	}
	sqltest.Check(t, errors.Join(careful.Prepare(ctx, req), careful.Commit(ctx, req.Part), careless.Prepare(ctx, req)))
	db.WantTotal(1)
}

func TestAHandlerWithoutStatementsIsFenced(t *testing.T) {
	db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	var vote error
	store := open(t, db.DSN, func(context.Context, postgres.Tx, keelwright.Request) error { return vote })
	sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	vote = keelwright.ErrDeclined
	sqltest.Check(t, store.Prepare(ctx, req))
	if err := store.Prepare(ctx, sqltest.Request(2, "k")); !errors.Is(err, keelwright.ErrDeclined) {
		t.Errorf("Prepare = %v", err)
	}
}

func TestAHandlerThatHangsInItsFirstStatementIsEvicted(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	store := open(t, db.DSN, func(_ context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(context.Background(), `SELECT pg_sleep($1)`, 60)
		return err
	})
	vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
	sqltest.Eventually(t, "the handler hangs", func() bool {
		return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) == 1
	})
	sqltest.Eventually(t, "it is evicted", func() bool { store.Evict(req.Part); return len(vote) > 0 })
	if <-vote == nil {
		t.Error("it voted prepared")
	}
	sqltest.Eventually(t, "the fence row is free", func() bool { return db.Store().Prepare(t.Context(), req) == nil })
}

func TestAMistakeInTheFirstStatementIsReported(t *testing.T) {
	db := dialect.Database(t)
	for want, call := range map[string][]any{"syntax error": {"SELEKT $1", 1}, "unable to encode": {add, make(chan int)}} {
		store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
			_, err := tx.Exec(ctx, call[0].(string), call[1])
			return err
		})
		if err := store.Prepare(t.Context(), sqltest.Request(1, "k")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Prepare = %v, want %q", err, want)
		}
	}
}

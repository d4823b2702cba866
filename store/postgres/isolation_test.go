package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// Each of two bookings finds the table empty before either writes.
func TestOnlySerializableWorkIsKeptFromWriteSkew(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name, dsn string
		level     sql.IsolationLevel
		keyed     bool
		want      int64
	}{
		{name: "control", level: sql.LevelReadCommitted, want: 2},
		{name: "repeatable read", level: sql.LevelRepeatableRead, want: 2},
		{name: "serializable", level: sql.LevelSerializable, want: 1},
		{name: "with a key", level: sql.LevelSerializable, keyed: true, want: 1},
		{name: "by default", dsn: "&default_transaction_isolation=serializable", want: 1},
	} {
		t.Run(tc.name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			db, client := serve(t, cluster, outside.DSN+tc.dsn), cluster.Client()
			var haveRead sync.WaitGroup
			haveRead.Add(2)
			book := func(key string) error {
				var options []keelwright.TxOption
				if tc.keyed {
					options = append(options, keelwright.Key("vessel", key))
				}
				meet := sync.OnceFunc(func() { haveRead.Done(); haveRead.Wait() })
				defer meet()
				_, err := client.Run(t.Context(), func(ctx context.Context) error {
					tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: tc.level})
					if err != nil {
						return err
					}
					defer tx.Rollback()
					var taken int
					err = tx.QueryRow(`SELECT count(*) FROM counts`).Scan(&taken)
					if meet(); err == nil && taken == 0 {
						_, err = tx.Exec(insertCount, key)
					}
					return errors.Join(err, tx.Commit())
				}, options...)
				return err
			}
			other := sqltest.Go(func() error { return book("a") })
			sqltest.Check(t, errors.Join(book("b"), <-other))
			sqltest.Eventually(t, "the parts are applied", func() bool {
				return outside.Number(`SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE '%.' || 'keelwright_fence'::regclass::oid || ':%'`) == 0
			})
			outside.WantTotal(tc.want)
		})
	}
}

func TestRepeatableReadLosesNoUpdateAndIsTriedAgain(t *testing.T) {
	t.Parallel()
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('a', 0)`)
	db := serve(t, cluster, outside.DSN)
	var tries atomic.Int32
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
		if err != nil {
			return err
		}
		defer tx.Rollback()
		var n int
		if err := tx.QueryRow(`SELECT n FROM counts`).Scan(&n); err != nil {
			return err
		}
		if tries.Add(1) == 1 {
			outside.Do(`UPDATE counts SET n = n + 10`)
		}
		_, err = tx.Exec(`UPDATE counts SET n = $1`, n+1)
		return errors.Join(err, tx.Commit())
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(11)
}

func TestNothingElseSharesATransactionsSnapshot(t *testing.T) {
	t.Parallel()
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	lone := func(ctx context.Context) error { return db.QueryRowContext(ctx, `SELECT 1`).Scan(new(int)) }
	serializable := func(inside func(context.Context, *sql.Tx) error) func(context.Context) error {
		return func(ctx context.Context) error {
			tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable})
			if err != nil {
				return err
			}
			return errors.Join(inside(ctx, tx), tx.Commit())
		}
	}
	idle := serializable(func(context.Context, *sql.Tx) error { return nil })
	for _, tc := range []struct {
		name, refusal string
		calls         []func(context.Context) error
	}{
		{"control", "<nil>", []func(context.Context) error{idle}},
		{"a statement before", "share a snapshot", []func(context.Context) error{lone, idle}},
		{"a statement after", "share a snapshot", []func(context.Context) error{idle, lone}},
		{"another of its kind", "share a snapshot", []func(context.Context) error{idle, idle}},
		{"a read beside", "share a snapshot", []func(context.Context) error{
			serializable(func(ctx context.Context, _ *sql.Tx) error { return lone(ctx) })}},
		{"a lock on a table", "LOCK would not", []func(context.Context) error{
			serializable(func(_ context.Context, tx *sql.Tx) error { return errOf(tx.Exec(`LOCK counts`)) })}},
	} {
		_, err := client.Run(t.Context(), func(ctx context.Context) (all error) {
			for _, call := range tc.calls {
				all = errors.Join(all, call(ctx))
			}
			return all
		})
		if !strings.Contains(fmt.Sprint(err), tc.refusal) {
			t.Errorf("with %s, Run = %v", tc.name, err)
		}
	}
}

func errOf[T any](_ T, err error) error { return err }

// The work's snapshot is from before its part was committed by another replica, and forgotten.
func TestWorkWithAnOldSnapshotSeesTheFloor(t *testing.T) {
	t.Parallel()
	outside, ctx := dialect.Private(t), t.Context()
	store := open(t, outside.DSN+"&default_transaction_isolation=serializable", count)
	sqltest.Check(t, store.DB(nil).Close()) // which is how the store learns that calls may join

	control, repeat := newJoiner(t, store, 1), newJoiner(t, store, 2)
	sqltest.Check(t, errors.Join(control.exec(`INSERT INTO counts VALUES ('a', 1)`), control.commit(store)))
	sqltest.Check(t, repeat.exec(`INSERT INTO counts VALUES ('b', 10)`))
	req, other := sqltest.Request(2, "k"), outside.Store()
	sqltest.Check(t, errors.Join(other.Prepare(ctx, req), other.Commit(ctx, req.Part), other.Forget(ctx, sqltest.Above)))
	if err := repeat.commit(store); !errors.Is(err, keelwright.ErrForgotten) {
		t.Errorf("the repeat's vote was %v", err)
	}
	outside.WantTotal(2)
}

// Run claims its key after its function, and so in that one's snapshot.
func TestSerializableWorkIsNotFailedByAnotherKeysClaim(t *testing.T) {
	t.Parallel()
	outside, ctx := dialect.Private(t), t.Context()
	store := open(t, outside.DSN+"&default_transaction_isolation=serializable", count)
	sqltest.Check(t, store.DB(nil).Close())
	var works []joiner
	for n := range uint32(3) {
		work := newJoiner(t, store, n)
		sqltest.Check(t, work.exec(fmt.Sprintf(`INSERT INTO counts VALUES ('%d', 1)`, n)))
		_, _, err := work.Claim(ctx, keelwright.ClaimKey{byte(n)}, []byte("first"))
		sqltest.Check(t, err)
		works = append(works, work)
	}
	early := newJoiner(t, store, 3)
	sqltest.Check(t, early.exec(`SELECT`))
	for _, work := range slices.Backward(works) {
		sqltest.Check(t, work.commit(store))
	}
	if _, _, err := early.Claim(ctx, keelwright.ClaimKey{1}, nil); !errors.Is(err, keelwright.ErrConflict) {
		t.Errorf("with a snapshot from before the commit, Claim = %v", err)
	}
	late := newJoiner(t, store, 4)
	sqltest.Check(t, late.exec(`SELECT`))
	if value, _, err := late.Claim(ctx, keelwright.ClaimKey{1}, nil); string(value) != "first" {
		t.Errorf("with a later one, Claim = %q, %v", value, err)
	}
}

func TestAClaimIsKeptWhenItsWorkOpensAgainAtAHigherLevel(t *testing.T) {
	t.Parallel()
	outside, ctx := dialect.Private(t), t.Context()
	store := open(t, outside.DSN+"&default_transaction_isolation=serializable", count)
	sqltest.Check(t, store.DB(nil).Close())
	first, second, key := newJoiner(t, store, 1), newJoiner(t, store, 2), keelwright.ClaimKey{1}
	_, _, err := first.Claim(ctx, key, []byte("first"))
	sqltest.Check(t, errors.Join(err, first.exec(`INSERT INTO counts VALUES ('a', 1)`)))
	if _, _, err := second.Claim(ctx, key, nil); !errors.Is(err, keelwright.ErrConflict) {
		t.Errorf("while the first work had the key, Claim = %v", err)
	}
	sqltest.Check(t, first.commit(store))
	if value, _, err := newJoiner(t, store, 3).Claim(ctx, key, nil); string(value) != "first" {
		t.Errorf("after the commit, Claim = %q, %v", value, err)
	}
}

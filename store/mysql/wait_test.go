package mysql_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// Each handler adds to a row of its own before the contended one, which a second run must not add to twice.
func TestAPartWaitsForLessThanASecond(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	runs := make(chan float64, 100)
	handler := func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		var limit float64
		err := tx.QueryRowContext(ctx, `SELECT @@max_statement_time + @@innodb_lock_wait_timeout`).Scan(&limit)
		runs <- limit
		own := req
		own.Payload = []byte(req.Tx.String())
		return errors.Join(err, count(ctx, tx, own), count(ctx, tx, req))
	}
	holder, store := db.Store(), open(t, db.DSN, handler, mysql.WithConnections(1), mysql.WithLockTimeout(900*time.Millisecond))
	held, waiter := sqltest.Request(1, "k"), sqltest.Request(2, "k")
	sqltest.Check(t, holder.Prepare(ctx, held))

	began := time.Now()
	if err := store.Prepare(ctx, waiter); !errors.Is(err, keelwright.ErrConflict) || time.Since(began) < 900*time.Millisecond {
		t.Fatalf("after %v, Prepare = %v", time.Since(began), err)
	}
	if first, second := <-runs, <-runs; first != 0 || second != 1.9 {
		t.Fatalf("the limits of the two runs add up to %v and %v", first, second)
	}

	vote := sqltest.Go(func() error { return store.Prepare(ctx, waiter) })
	if limit := <-runs; limit != 0 {
		t.Fatalf("the connection has kept a limit of %v", limit)
	}
	<-runs
	sqltest.Check(t, errors.Join(holder.Commit(ctx, held.Part), <-vote, store.Commit(ctx, waiter.Part)))
	db.WantTotal(3)
}

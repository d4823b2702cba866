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

// The row stays locked, so without the store's limit the statement would wait for an hour. The control is slow, and waits for nothing.
func TestOnlyAStatementThatWaitsForALockIsEnded(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`INSERT INTO counts VALUES ('busy', 0), ('free', 0)`)
	holder, err := db.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	defer holder.Rollback()
	sqltest.Check(t, runLines(ctx, holder, sqltest.Request(0, `UPDATE counts SET n = 100 WHERE k = 'busy'`)))
	prepared := func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		statement, err := tx.PrepareContext(ctx, string(req.Payload))
		if err == nil {
			_, err = statement.ExecContext(ctx)
		}
		return err
	}
	for n, handler := range []mysql.Handler{runLines, prepared} {
		store := open(t, db.DSN, handler, mysql.WithConnections(1), mysql.WithLockTimeout(5*time.Millisecond))
		if err := store.Prepare(ctx, sqltest.Request(9, `UPDATE counts SET n = n + 1`)); !errors.Is(err, keelwright.ErrConflict) {
			t.Errorf("Prepare = %v, want a conflict", err)
		}
		slow := sqltest.Request(uint32(n), `UPDATE counts SET n = n + 1 + 10 * SLEEP(0.1) WHERE k = 'free'`)
		sqltest.Check(t, errors.Join(store.Prepare(ctx, slow), store.Commit(ctx, slow.Part)))
	}
	db.WantTotal(2)
}

// In MySQL the store's connections take several statements at once for its own sake.
func TestATextRunsASecondStatementOnlyIfTheDataSourceNameAllowsIt(t *testing.T) {
	const one, two = `INSERT INTO counts VALUES ('a;b', 1); -- a comment`, `INSERT INTO counts VALUES ('c', 10); INSERT INTO counts VALUES ('d', 100)`
	for parameters, want := range map[string]int64{"multiStatements=false": 1, "multiStatements=true": 111} {
		db := dialect.Database(t)
		store := open(t, withParameters(db.DSN, parameters), func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
			_, _ = tx.ExecContext(ctx, two)
			_ = tx.QueryRowContext(ctx, `SHOW WARNINGS; `+two).Scan() // a statement that cannot be prepared
			_, err := tx.ExecContext(ctx, one)
			return err
		})
		req := sqltest.Request(1, "")
		sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
		db.WantTotal(want)
	}
}

package mysql_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

const change = `INSERT INTO counts VALUES ('stray', 1)`

func TestAHandlerCannotKeepAChangeByEndingItsTransaction(t *testing.T) {
	for _, statement := range []string{
		"COMMIT", "ROLLBACK", "BEGIN", "ROLLBACK AND CHAIN", "CALL commits()", "EXECUTE IMMEDIATE 'COMMIT'",
		"CREATE TABLE more (k INT)", "TRUNCATE counts", "LOCK TABLES counts WRITE", "ANALYZE TABLE counts",
	} {
		t.Run(statement, func(t *testing.T) {
			db := dialect.Database(t)
			db.Do(`CREATE PROCEDURE commits() COMMIT`)
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				sqltest.Check(t, count(ctx, tx, req))
				_, err := tx.ExecContext(ctx, statement)
				_, _ = tx.ExecContext(ctx, change)
				return err
			})
			err := store.Prepare(t.Context(), sqltest.Request(1, "k"))
			db.WantTotal(0)
			if !errors.Is(err, mysql.ErrEnded) {
				t.Errorf("Prepare = %v", err)
			}
		})
	}
}

// Between the rollback and the connection's return to the pool, a statement would commit by itself. The
// strays keep trying, so that one is waiting for the connection at that moment.
func TestAHandlerCannotWriteAfterItReturns(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	const add = change + ` ON DUPLICATE KEY UPDATE n = n + 1`
	for n := range uint32(20) {
		var strays sync.WaitGroup
		var done atomic.Bool
		store := open(t, db.DSN, func(_ context.Context, tx mysql.Tx, _ keelwright.Request) error {
			prepared, err := tx.PrepareContext(ctx, add)
			sqltest.Check(t, err)
			for _, stray := range []func(){func() { _, _ = tx.ExecContext(ctx, add) }, func() { _, _ = prepared.Exec() }} {
				strays.Go(func() {
					for !done.Load() {
						stray()
						runtime.Gosched()
					}
				})
			}
			time.Sleep(time.Millisecond)
			return keelwright.ErrDeclined
		})
		err := store.Prepare(ctx, sqltest.Request(n, "k"))
		done.Store(true)
		strays.Wait()
		if !errors.Is(err, keelwright.ErrDeclined) {
			t.Fatal(err)
		}
		db.WantTotal(0)
	}
}

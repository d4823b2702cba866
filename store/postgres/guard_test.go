package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

const change = `INSERT INTO counts VALUES ('stray', 1)`

// Each handler makes a change and then runs its calls, ignoring their errors, as a careless one would.
func TestAHandlerCannotKeepAChangeByEndingItsTransaction(t *testing.T) {
	aHandlerCannotKeepAChange(t, dialect.Apart(t), func(err error) bool { return errors.Is(err, postgres.ErrEnded) })
}

func aHandlerCannotKeepAChange(t *testing.T, dialect *sqltest.Dialect, isRefusal func(error) bool) {
	for _, calls := range [][]string{
		{"COMMIT"},
		{"BEGIN", change, "COMMIT"},
		{"END", change},
		{"COMMIT AND CHAIN", change},
		{"RESET ALL", "COMMIT"},
		{"SET session_replication_role = replica", "COMMIT"},
		{"PREPARE TRANSACTION 'own'"},
		{"ROLLBACK"},
		{"ROLLBACK", change},
		{"ROLLBACK", "BEGIN READ WRITE", change, "COMMIT"},
		{"ROLLBACK; BEGIN", "SET TRANSACTION READ WRITE", change, "COMMIT"},
		{"ROLLBACK; " + change},
		{"ROLLBACK; BEGIN; " + change + "; COMMIT"},
		{"SELECT 1 / 0", "COMMIT; " + change},
		{"SELECT 1 / 0", "COMMIT AND CHAIN; " + change + "; COMMIT"},
		{"SELECT 1 / 0", "END; BEGIN READ WRITE; " + change + "; COMMIT"},
		{"/* start again */ ABORT; BEGIN READ WRITE; " + change + "; COMMIT"},
		{"ROLLBACK AND CHAIN; " + change + "; COMMIT"},
	} {
		for _, batched := range []bool{false, true} {
			t.Run(fmt.Sprint(calls, batched), func(t *testing.T) {
				db := dialect.Database(t)
				store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
					err := count(ctx, tx, req)
					for _, call := range calls {
						if !batched {
							_, _ = tx.Exec(ctx, call)
							continue
						}
						var b pgx.Batch
						for statement := range strings.SplitSeq(call, ";") {
							b.Queue(statement)
						}
						_ = tx.SendBatch(ctx, &b).Close()
					}
					return err
				})
				before := db.Number(`SELECT count(*) FROM pg_prepared_xacts`)
				err := store.Prepare(t.Context(), sqltest.Request(1, "k"))
				db.WantTotal(0)
				if db.Number(`SELECT count(*) FROM pg_prepared_xacts`) != before || db.Number(`SELECT count(*) FROM keelwright_fence`) != 0 {
					t.Error("the part is held or fenced")
				}
				if !isRefusal(err) {
					t.Errorf("Prepare = %v", err)
				}
			})
		}
	}
}

func TestAHandlerCannotWriteAfterItReturns(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	var kept postgres.Tx
	store := open(t, db.DSN, func(_ context.Context, tx postgres.Tx, _ keelwright.Request) error {
		kept = tx
		return keelwright.ErrDeclined
	})
	if err := store.Prepare(ctx, sqltest.Request(1, "k")); !errors.Is(err, keelwright.ErrDeclined) {
		t.Fatal(err)
	}
	_, execErr := kept.Exec(ctx, change)
	db.WantTotal(0)
	rows, _ := kept.Query(ctx, change)
	_, copyErr := kept.CopyFrom(ctx, pgx.Identifier{"counts"}, []string{"k", "n"}, pgx.CopyFromRows([][]any{{"stray", 1}}))
	for i, err := range []error{execErr, rows.Err(), kept.QueryRow(ctx, change).Scan(), kept.SendBatch(ctx, &pgx.Batch{}).Close(), copyErr} {
		if !errors.Is(err, postgres.ErrEnded) {
			t.Errorf("call %d returned %v", i, err)
		}
	}
}

func TestAHandlerMayUseSavepoints(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	store := open(t, db.DSN, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		_, _ = tx.Exec(ctx, "SAVEPOINT risky; "+change+"; SELECT 1 / 0")
		_, err := tx.Exec(ctx, "ROLLBACK TO risky; SELECT 'abort', 'write'")
		return errors.Join(err, count(ctx, tx, req))
	})
	sqltest.Check(t, store.Prepare(t.Context(), req))
	sqltest.Check(t, store.Commit(t.Context(), req.Part))
	db.WantTotal(1)
}

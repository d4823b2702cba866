package postgres_test

import (
	"context"
	"database/sql"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestAnEntryTakesNoStatementsPlaceInAnyModeOfTheDriver(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), keelwright.Outside(t.Context())
	db.Do(`INSERT INTO counts VALUES ('k', 7)`)
	pooler := usualPooler(t, db.Address(), db)
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		t.Run(mode, func(t *testing.T) {
			pool := open(t, pooler.StoreDSN()+"&default_query_exec_mode="+mode, count).DB(nil)
			defer pool.Close()
			read := func(where string, query func(context.Context, string, ...any) *sql.Row) {
				for statement, args := range map[string][]any{
					`SELECT n FROM counts`:                             nil,
					`UPDATE counts SET n = n WHERE k = $1 RETURNING n`: {"k"},
				} {
					var n int
					if err := query(ctx, statement, args...).Scan(&n); err != nil || n != 7 {
						t.Errorf("%s, %s gives %d, %v", where, statement, n, err)
					}
				}
			}
			read("alone", pool.QueryRowContext)
			tx, err := pool.BeginTx(ctx, nil)
			sqltest.Check(t, err)
			read("in a transaction", tx.QueryRowContext)
			sqltest.Check(t, tx.Commit())
		})
	}
}

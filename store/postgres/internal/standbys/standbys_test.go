package standbys_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/internal/standbys"
)

func TestAStandbyWithTwoAddressesCountsOnce(t *testing.T) {
	pair, ctx := (&sqltest.Dialect{Kind: localdb.Postgres}).Pair(t), t.Context()
	db := pair.Database(t)
	db.Do(fmt.Sprintf(`INSERT INTO keelwright_standby VALUES ('%s/.:5432')`, pair.Standby.Dir),
		`ALTER SYSTEM SET synchronous_standby_names = 'ANY 2 (*)'`, `SELECT pg_reload_conf()`)
	sqltest.Eventually(t, "the primary has reloaded", func() bool { return db.Number(`SELECT length(current_setting('synchronous_standby_names'))`) > 1 })
	conn, err := pgx.Connect(ctx, db.DSN)
	sqltest.Check(t, err)
	defer conn.Close(ctx)
	set := standbys.New(conn.Config())
	defer set.Close()
	err = set.Await(ctx, func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		return use(ctx, conn.PgConn())
	})
	if err == nil || !strings.Contains(err.Error(), "2 of the servers") {
		t.Errorf("Await = %v", err)
	}
}

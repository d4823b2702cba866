package standbys_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
	err = set.Await(ctx, "", func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		return use(ctx, conn.PgConn())
	})
	if err == nil || !strings.Contains(err.Error(), "2 of the servers") {
		t.Errorf("Await = %v", err)
	}
}

// The old primary went on writing after the failover, so its position is ahead of the new one's, on another timeline.
func TestAStandbyOnAnOldTimelineDoesNotCount(t *testing.T) {
	pair, ctx := (&sqltest.Dialect{Kind: localdb.Postgres}).Pair(t), t.Context()
	db := pair.Database(t)
	await := func(dsn string) error {
		conn, err := pgx.Connect(ctx, dsn)
		sqltest.Check(t, err)
		defer conn.Close(ctx)
		set := standbys.New(conn.Config())
		defer set.Close()
		return set.Await(ctx, "", func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
			return use(ctx, conn.PgConn())
		})
	}
	db.Do(`CREATE ROLE unaware LOGIN`, `DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO unaware', current_schema()); END $$`,
		fmt.Sprintf(`INSERT INTO keelwright_standby VALUES ('%s:5432')`, pair.Primary.Dir))
	sqltest.Check(t, await(db.DSN)) // the control
	if err := await(db.DSN + "&user=unaware"); !strings.Contains(fmt.Sprint(err), "GRANT pg_read_all_stats TO unaware") {
		t.Errorf("for a role that cannot see timelines, Await = %v", err)
	}

	promoted := pair.Promoted(db)
	promoted.Do(`SELECT pg_promote()`)
	for range 3 {
		db.Do(`SELECT pg_logical_emit_message(false, 'filler', ''), pg_switch_wal()`)
	}
	pair.Primary.Kill()
	sqltest.Check(t, os.WriteFile(filepath.Join(pair.Primary.Dir, "data", "standby.signal"), nil, 0o644))
	sqltest.Check(t, pair.Primary.Start("primary_conninfo=user=postgres host="+pair.Standby.Dir))
	promoted.Do(`ALTER SYSTEM SET synchronous_standby_names = '*'`, `SELECT pg_reload_conf()`)
	sqltest.Eventually(t, "the new primary has reloaded", func() bool {
		return promoted.Number(`SELECT length(current_setting('synchronous_standby_names'))`) > 0
	})
	if err := await(promoted.DSN); !strings.Contains(fmt.Sprint(err), "follows another primary") {
		t.Errorf("Await = %v", err)
	}
}

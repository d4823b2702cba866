package mysql_test

import (
	"database/sql"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The old primary stays up, and read-only. The write is made by another replica, so nothing that the reader's own store
// does tells it of the switchover.
func TestThePoolDeniesNoConfirmedWriteAfterASwitchover(t *testing.T) {
	t.Parallel()
	pair, cluster := dialect.AsService().Pair(t), keelwrighttest.New(t)
	old, ctx := pair.Database(t), keelwright.Outside(t.Context())
	address, dsn := old.Proxy()
	pool := serve(t, cluster, dsn)
	kept, err := pool.Conn(ctx)
	sqltest.Check(t, err)
	defer kept.Close()
	const query = `SELECT COUNT(*) FROM counts`
	prepared, err := pool.PrepareContext(ctx, query)
	sqltest.Check(t, err)
	readers := map[string]func() *sql.Row{
		"the pool":                  func() *sql.Row { return pool.QueryRowContext(ctx, query) },
		"a prepared statement":      func() *sql.Row { return prepared.QueryRowContext(ctx) },
		"a connection that is kept": func() *sql.Row { return kept.QueryRowContext(ctx, query) },
	}
	var rows int
	for _, read := range readers { // the control
		sqltest.Check(t, read().Scan(&rows))
	}

	old.Do(`SET GLOBAL read_only = ON`)
	sqltest.Check(t, pair.Promote())
	address.Redirect(pair.Standby.Address)
	other, req := pair.Promoted(old).Store(), sqltest.Request(1, "k")
	sqltest.Check(t, errors.Join(other.Prepare(ctx, req), other.Commit(ctx, req.Part)))

	for name, read := range readers {
		if err := read().Scan(&rows); err == nil && rows != 1 {
			t.Errorf("%s has denied the write", name)
		}
	}
	sqltest.Eventually(t, "the pool reads the new primary", func() bool {
		return readers["the pool"]().Scan(&rows) == nil
	})
	if rows != 1 {
		t.Errorf("the pool reads %d rows, want 1", rows)
	}
}

// Tickets have connections of their own, and nothing else that the store does uses those.
func TestJoinedCallsAreAdmittedAgainAfterASwitchover(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.AsService().Pair(t), t.Context()
	old := pair.Database(t)
	address, dsn := old.Proxy()
	store := open(t, dsn, mysql.NoHandler)
	use := func(n byte) bool {
		isNew, err := store.UseTicket(ctx, [32]byte{n})
		return isNew && err == nil
	}
	if !use(1) {
		t.Fatal("the control's ticket was refused")
	}

	old.Do(`SET GLOBAL read_only = ON`)
	sqltest.Check(t, pair.Promote())
	address.Redirect(pair.Standby.Address)
	use(2) // which may be the call that notices
	if !use(3) {
		t.Error("the store records its tickets on the old primary")
	}
}

// The lease is renewed between the two statements.
func TestThePoolsCheckOfItsServerLeavesTheSessionAlone(t *testing.T) {
	db, ctx := dialect.Database(t), keelwright.Outside(t.Context())
	conn, err := serve(t, keelwrighttest.New(t), db.DSN).Conn(ctx)
	sqltest.Check(t, err)
	defer conn.Close()
	_, err = conn.ExecContext(ctx, `INSERT INTO counts VALUES ('a', SLEEP(0.2)), ('b', 0)`)
	var changed int
	sqltest.Check(t, errors.Join(err, conn.QueryRowContext(ctx, `SELECT ROW_COUNT()`).Scan(&changed)))
	if changed != 2 {
		t.Errorf("ROW_COUNT() = %d, want 2", changed)
	}
}

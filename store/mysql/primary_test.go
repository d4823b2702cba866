package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

const lockVoyage = "SELECT n INTO @n FROM counts WHERE k = 'voyage' FOR UPDATE\n"

// switchBesideAHeldPart leaves the old primary up and read-only, with a part that has locked a row and not changed it.
func switchBesideAHeldPart(t *testing.T, handler mysql.Handler) (_ *mysql.Store, held keelwright.Part, promoted *sqltest.Database) {
	t.Parallel()
	pair := dialect.AsService().Pair(t)
	old := pair.Database(t)
	old.Do(`INSERT INTO counts VALUES ('voyage', 0)`)
	address, dsn := old.Proxy()
	store, req := open(t, dsn, handler), sqltest.Request(1, lockVoyage+"INSERT INTO counts VALUES ('booking', 1)")
	sqltest.Check(t, store.Prepare(t.Context(), req))
	sqltest.Holds(t, store, req.Part) // which leaves a connection for outcomes there
	old.Do(`SET GLOBAL ` + dialect.Among("", "read_only", "super_read_only") + ` = ON`)
	sqltest.Check(t, pair.Promote())
	address.Redirect(pair.Standby.Address)
	return store, req.Part, pair.Promoted(old)
}

// The store's connections for outcomes still lead to the old primary, where the held part has its lock.
func TestAPartKeepsARowThatItOnlyLockedAcrossASwitchover(t *testing.T) {
	var locked atomic.Int32
	store, held, _ := switchBesideAHeldPart(t, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		err := runLines(ctx, tx, req)
		if err == nil {
			locked.Add(1)
		}
		return err
	})
	ctx := t.Context()
	if err := store.Prepare(ctx, sqltest.Request(2, lockVoyage+"DO 0")); err == nil || locked.Load() > 1 {
		t.Errorf("while the first part is held, another has taken its row, and its vote is %v", err)
	}
	sqltest.Eventually(t, "the part commits", func() bool { return store.Commit(ctx, held) == nil })
	sqltest.Eventually(t, "the row is free", func() bool { return store.Prepare(ctx, sqltest.Request(3, lockVoyage+"DO 0")) == nil })
}

// MySQL takes the commit on the connection that prepared, and then waits for the standby that has been promoted.
func TestAnOutcomeDoesNotWaitOnTheOldPrimary(t *testing.T) {
	store, held, promoted := switchBesideAHeldPart(t, runLines)
	began := time.Now()
	sqltest.Eventually(t, "the part commits", func() bool { return store.Commit(t.Context(), held) == nil })
	if took := time.Since(began); took > 9*time.Second {
		t.Errorf("the commit took %v, which is as long as the store lets any call wait", took)
	}
	promoted.WantTotal(1)
}

// A new id stands for a second server that was started in the same second, with the same last byte of its id.
func TestAHeldPartsServerIsKnownByItsWholeID(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	db.Do(`INSERT INTO counts VALUES ('voyage', 0)`)
	held := sqltest.Request(1, lockVoyage+"INSERT INTO counts VALUES ('booking', 1)")
	sqltest.Check(t, open(t, db.DSN, runLines).Prepare(ctx, held))
	sqltest.Check(t, open(t, db.DSN, count).Prepare(ctx, sqltest.Request(2, "the control")))
	db.Do(`SET GLOBAL server_id = @@global.server_id + 256`)
	if err := open(t, db.DSN, count).Prepare(ctx, sqltest.Request(3, "k")); !strings.Contains(fmt.Sprint(err), "lost its row locks") {
		t.Errorf("on what may be another server, Prepare = %v", err)
	}
}

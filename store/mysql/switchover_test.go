package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

const (
	addVoyage  = `INSERT INTO counts VALUES ('voyage', 1)`
	bookVoyage = lockVoyage + "INSERT INTO counts VALUES ('booking', 1)"
)

var makeReadOnly = either(`SET GLOBAL read_only = ON`, `SET GLOBAL super_read_only = ON`)

// ownPool returns the application's pool of a store.
func ownPool(t *testing.T, store *mysql.Store) *sql.DB {
	pool := store.DB(nil)
	t.Cleanup(func() { sqltest.Check(t, pool.Close()) })
	return pool
}

// takesVoyage reports whether a pool is given the row within a second. A slow machine can only make it miss that.
func takesVoyage(t *testing.T, pool *sql.DB) bool {
	ctx, cancel := context.WithTimeout(keelwright.Outside(t.Context()), time.Second)
	defer cancel()
	_, err := pool.ExecContext(ctx, lockVoyage)
	return err == nil
}

// The old primary stays up, and each store has connections to it. Each case has a database and a store of its own, so that
// nothing tells it of the switchover beforehand.
func TestNothingThatTheOldPrimarySaysIsTakenForTrueOfTheNew(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.AsService().Pair(t), t.Context()
	first, second := sqltest.Request(1, bookVoyage), sqltest.Request(2, `UPDATE counts SET n = 0 WHERE k = 'voyage'`)
	commits := func(t *testing.T, store *mysql.Store) {
		sqltest.Eventually(t, "the part commits", func() bool { return store.Commit(ctx, first.Part) == nil })
		sqltest.Check(t, errors.Join(store.Prepare(ctx, second), store.Abort(ctx, second.Part)))
	}
	cases := []struct {
		name  string
		after func(*testing.T, *mysql.Store)
		store *mysql.Store
	}{
		{name: "another part waits for a locked row", after: func(t *testing.T, store *mysql.Store) {
			var vote error
			sqltest.Eventually(t, "a vote reaches the new primary", func() bool {
				vote = store.Prepare(ctx, second)
				return vote == nil || strings.Contains(vote.Error(), "lost its row locks")
			})
			if vote == nil {
				t.Fatal("while the first part is held, the second has its row")
			}
			commits(t, store)
		}},
		{name: "the pool waits for a locked row", after: func(t *testing.T, store *mysql.Store) {
			pool := ownPool(t, store)
			if takesVoyage(t, pool) {
				t.Error("while the part is held, its row is free")
			}
			commits(t, store)
			sqltest.Eventually(t, "the pool has the row", func() bool { return takesVoyage(t, pool) })
		}},
	}
	var old *sqltest.Database
	var moves []func()
	for i := range cases {
		old = pair.Database(t)
		old.Do(addVoyage)
		address, dsn := old.Proxy()
		cases[i].store = open(t, dsn, runLines)
		sqltest.Check(t, cases[i].store.Prepare(ctx, first))
		moves = append(moves, func() { address.Redirect(pair.Standby.Address) })
	}
	old.Do(makeReadOnly)
	sqltest.Check(t, pair.Promote())
	for i, c := range cases {
		moves[i]()
		t.Run(c.name, func(t *testing.T) { c.after(t, c.store) })
	}
}

// MySQL would log the outcome, which no other server would get, and wait for the standby that has been promoted.
func TestNoOutcomeIsSentToAPrimaryThatHasBecomeReadOnly(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.AsService().Pair(t), t.Context()
	old := pair.Database(t)
	address, dsn := old.Proxy()
	store, kept, undone := open(t, dsn, count), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	finish := func() error { return errors.Join(store.Commit(ctx, kept.Part), store.Abort(ctx, undone.Part)) }
	outcomes := func() int64 { return old.Status("Com_xa_commit") + old.Status("Com_xa_rollback") }
	_, err := store.Held(ctx) // which waits for the standby to start, so that the parts' connections are not idle for long
	before := outcomes()
	sqltest.Check(t, errors.Join(err, store.Prepare(ctx, kept), store.Prepare(ctx, undone)))
	old.Do(makeReadOnly)
	if err := finish(); err == nil || outcomes() != before {
		t.Fatalf("the read-only server was sent %d outcomes, and the store says %v", outcomes()-before, err)
	}
	sqltest.Check(t, pair.Promote())
	address.Redirect(pair.Standby.Address)
	sqltest.Eventually(t, "the new primary takes the outcomes", func() bool { return finish() == nil })
	pair.Promoted(old).WantTotal(1)
}

// Replicas of both releases share a database during an upgrade. That one takes the last word of the row for the life.
func TestTheNoteOfALifeSuitsTheReleaseBefore(t *testing.T) {
	db, ctx, first := dialect.Database(t), t.Context(), sqltest.Request(1, bookVoyage)
	db.Do(addVoyage)
	store := open(t, db.DSN, runLines)
	sqltest.Check(t, errors.Join(store.Prepare(ctx, first), store.Commit(ctx, first.Part)))
	if n := db.Number(`SELECT COUNT(*) FROM keelwright_work WHERE SUBSTRING_INDEX(xid, ' ', -1) = UUID_SHORT() >> 24`); n != 1 {
		t.Errorf("0.2.0 would find %d notes of the present life, want 1", n)
	}
	for row, want := range map[string]bool{"locker 100": true, "locker 99": false, "locker AB 100": true, "locker CD 100": false} {
		if got := mysql.IsOfLife(row, "AB 100"); got != want {
			t.Errorf("whether %q is of the life AB 100 is %v", row, got)
		}
	}
}

// The server is a standby for a while, and then holds a part from another. That is what two switchovers leave, there and back.
// Each case has one of the two signs of that.
func TestAConnectionIsCheckedAgainAfterItsServerHasBeenAStandby(t *testing.T) {
	dialect, ctx := dialect.Apart(t), t.Context()
	first, second := sqltest.Request(1, bookVoyage), sqltest.Request(2, `INSERT INTO counts VALUES ('other', 1)`)
	for name, beStandby := range map[string]func(*testing.T, *sqltest.Database, *mysql.Store){
		"the store has found it read-only": func(t *testing.T, db *sqltest.Database, store *mysql.Store) {
			db.Do(`SET GLOBAL read_only = ON`)
			defer db.Do(`SET GLOBAL read_only = OFF`)
			if _, err := store.Held(ctx); err == nil { // as the service's review asks
				t.Fatal("the store has listed the parts of a standby")
			}
		},
		"the store has slept until its promotion": func(_ *testing.T, db *sqltest.Database, _ *mysql.Store) { db.Do(say(`STOP SLAVE`)) },
	} {
		t.Run(name, func(t *testing.T) {
			db := dialect.Database(t)
			db.Do(addVoyage)
			store, pooled := open(t, db.DSN, runLines), open(t, db.DSN, runLines) // or one would tell the other
			pool := ownPool(t, pooled)
			write := func(limit time.Duration) error {
				ctx, cancel := context.WithTimeout(keelwright.Outside(ctx), limit)
				defer cancel()
				_, err := pool.ExecContext(ctx, `INSERT INTO counts VALUES (UUID(), 1)`)
				return err
			}
			sqltest.Check(t, errors.Join(write(time.Minute), store.Prepare(ctx, second), store.Abort(ctx, second.Part))) // the control

			beStandby(t, db, store)
			beStandby(t, db, pooled)
			db.Do(`SET GLOBAL server_id = @@global.server_id + 1`)
			holder := open(t, db.DSN, runLines)
			sqltest.Check(t, holder.Prepare(ctx, first))
			db.Do(`SET GLOBAL server_id = @@global.server_id - 1`)

			if err := store.Prepare(ctx, second); !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("while a part from another server is held, a vote is %v", err)
			}
			if write(time.Second) == nil {
				t.Error("while a part from another server is held, the pool does not wait")
			}
			sqltest.Check(t, errors.Join(holder.Commit(ctx, first.Part), write(time.Minute), store.Prepare(ctx, second), store.Abort(ctx, second.Part)))
		})
	}
}

// These questions have no check of their own.
func TestNoQuestionGoesToAPrimaryThatWasMadeReadOnlyEarlier(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.Pair(t), t.Context()
	old := pair.Database(t)
	address, dsn := old.Proxy()
	store := open(t, dsn, count)
	isUnused := func() bool {
		unused, err := store.IsUnused(ctx)
		sqltest.Check(t, err)
		return unused
	}
	if !isUnused() { // the control
		t.Fatal("a new store has been used")
	}
	_, err := store.Held(ctx) // which waits until the standby has the store's tables
	sqltest.Check(t, err)
	old.Do(`SET GLOBAL read_only = ON`)
	sqltest.Check(t, pair.Promote())
	address.Redirect(pair.Standby.Address)
	sqltest.Check(t, pair.Promoted(old).Store().Forget(ctx, sqltest.Above))
	if isUnused() {
		t.Error("the store has denied another replica's floors")
	}
}

package mysql_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The standby finds the rows of a table with no primary key by a scan, which waits for another held part's row. That
// part's commit is later in the relay log. Nothing fails on the primary.
func TestAStandbyAppliesPartsThatChangeATableWithNoPrimaryKey(t *testing.T) {
	for name, keys := range map[string]string{"control": "PRIMARY KEY (name)", "other indexes": "KEY (credit), KEY (name)"} {
		t.Run(name, func(t *testing.T) {
			pair, ctx := dialect.Pair(t), t.Context()
			db := pair.Database(t)
			db.Do(`CREATE TABLE accounts (name VARCHAR(20), credit INT, `+keys+`)`, `INSERT INTO accounts VALUES ('a', 100), ('b', 100)`)
			standby := pair.Promoted(db)
			sqltest.Eventually(t, "the standby has the database", func() bool { return standby.Ping() == nil })
			// It would otherwise take over eight minutes to give up.
			standby.Do(say(`SET GLOBAL innodb_lock_wait_timeout = 1, GLOBAL slave_transaction_retries = 1`), say(`STOP SLAVE SQL_THREAD`), say(`START SLAVE SQL_THREAD`))
			store, err := mysql.Open(ctx, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				_, err := tx.ExecContext(ctx, `UPDATE accounts SET credit = credit - 1 WHERE name = ?`, string(req.Payload))
				return err
			})
			if err != nil && name != "control" && strings.Contains(err.Error(), "primary key") {
				return // it may refuse such a table
			}
			sqltest.Check(t, err)
			defer store.Close()
			a, b := sqltest.Request(1, "a"), sqltest.Request(2, "b")
			sqltest.Check(t, errors.Join(store.Prepare(ctx, a), store.Prepare(ctx, b), store.Commit(ctx, a.Part), store.Commit(ctx, b.Part)))
			err = pair.FailOver()
			if applied := 200 - standby.Number(`SELECT SUM(credit) FROM accounts`); err != nil || applied != 2 {
				t.Errorf("the standby has %d of 2 commits, and failing over says: %v", applied, err)
			}
		})
	}
}

// The check of a unique key also locks the next entry of the index. On the primary that is a deleted one, which a reader
// keeps from being purged. On the standby it is another held part's.
// MariaDB's standby then stops for good, and is promoted with only what it has applied.
func TestAStandbyThatStopsAtNeighboursInAUniqueIndexHasEveryVote(t *testing.T) {
	t.Parallel()
	voteForNeighbours(t)
}

// voteForNeighbours returns how many of two parts got a vote, and fails the test if a failover loses one of those.
func voteForNeighbours(t *testing.T) int {
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	db.Do(`CREATE TABLE berths (id INT PRIMARY KEY, day INT UNIQUE)`, `INSERT INTO berths VALUES (1, 10), (2, 20), (3, 30)`)
	standby := pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the database", func() bool { return standby.Ping() == nil })
	standby.Do(say(`SET GLOBAL innodb_lock_wait_timeout = 1, GLOBAL slave_transaction_retries = 3`), say(`STOP SLAVE SQL_THREAD`), say(`START SLAVE SQL_THREAD`))
	reader, err := db.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	sqltest.Check(t, reader.QueryRow(`SELECT COUNT(*) FROM berths`).Scan(new(int)))
	db.Do(`DELETE FROM berths WHERE id = 2`)
	sqltest.Eventually(t, "the standby has the delete", func() bool {
		var n int
		return standby.QueryRow(`SELECT COUNT(*) FROM berths`).Scan(&n) == nil && n == 2
	})
	standby.Do(either(`SET GLOBAL innodb_max_purge_lag_wait = 0`, `DO SLEEP(2)`)) // waits for the purge

	store := open(t, db.DSN, runLines)
	a := sqltest.Request(1, `DELETE FROM berths WHERE id = 3`)
	b := sqltest.Request(2, "DELETE FROM berths WHERE id = 1\nINSERT INTO berths VALUES (4, 10)")
	sqltest.Eventually(t, "it votes for the first", func() bool { return store.Prepare(ctx, a) == nil })
	voted, want := []keelwright.Part{a.Part}, int64(1)
	if store.Prepare(ctx, b) == nil {
		voted, want = append(voted, b.Part), 4
	}
	for _, part := range voted {
		_ = store.Commit(ctx, part) // it is repeated below
	}
	pair.Primary.Kill()
	standby.Do(say(`STOP SLAVE`), say(`RESET SLAVE ALL`), `SET GLOBAL read_only = OFF`)
	promoted := open(t, standby.DSN, runLines)
	for _, part := range voted {
		sqltest.Eventually(t, "the commit succeeds", func() bool {
			err := promoted.Commit(ctx, part)
			if errors.Is(err, keelwright.ErrLost) {
				t.Fatal("the standby lacks a part that had voted prepared")
			}
			return err == nil
		})
	}
	if ids := standby.Number(`SELECT SUM(id) FROM berths`); ids != want {
		t.Errorf("after %d commits the ids add up to %d, and not %d", len(voted), ids, want)
	}
	return len(voted)
}

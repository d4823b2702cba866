package mysql_test

import (
	"context"
	"errors"
	"fmt"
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
// This is a stated limit: plain XA stops the standby too, and its SQL thread then says so.
func TestAStandbyAppliesNeighboursInAUniqueIndexAsWellAsUnderPlainXA(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	a := sqltest.Request(1, `DELETE FROM berths WHERE id = 3`)
	b := sqltest.Request(2, "DELETE FROM berths WHERE id = 1\nINSERT INTO berths VALUES (4, 10)")
	ours := failOverAfter(t, func(db *sqltest.Database) {
		store := open(t, db.DSN, runLines)
		sqltest.Check(t, errors.Join(store.Prepare(ctx, a), store.Prepare(ctx, b), store.Commit(ctx, a.Part), store.Commit(ctx, b.Part)))
	})
	if ours == nil {
		return
	}
	plain := failOverAfter(t, func(db *sqltest.Database) {
		for i, req := range []keelwright.Request{a, b} {
			conn, err := db.Conn(ctx)
			sqltest.Check(t, err)
			defer conn.Close()
			run := func(script string) { sqltest.Check(t, runLines(ctx, conn, sqltest.Request(0, script))) }
			run(fmt.Sprintf("XA START '%d'\n%s\nXA END '%[1]d'\nXA PREPARE '%[1]d'", i, req.Payload))
			defer run(fmt.Sprintf("XA COMMIT '%d'", i))
		}
	})
	if plain == nil || !strings.Contains(ours.Error(), "Lock wait timeout") {
		t.Errorf("failing over says %v, and after plain XA %v", ours, plain)
	}
}

// failOverAfter fails the test if a standby that can be promoted lacks either commit.
func failOverAfter(t *testing.T, commitBoth func(*sqltest.Database)) error {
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

	commitBoth(db)
	if err := pair.FailOver(); err != nil {
		return err
	}
	if ids := standby.Number(`SELECT SUM(id) FROM berths`); ids != 4 {
		t.Errorf("the standby was promoted with ids that add up to %d, and not 4", ids)
	}
	return nil
}

package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// insertsInto has the same text for every part, and goes on after an error. Its payload has a letter for each table.
func insertsInto(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	for _, table := range string(req.Payload) {
		_, _ = tx.ExecContext(ctx, fmt.Sprintf(`INSERT INTO %c VALUES (UUID_SHORT())`, table))
	}
	return nil
}

// holdEither prepares a part through a handler, or as a step.
func holdEither(ctx context.Context, store *mysql.Store, isStep bool, req keelwright.Request) error {
	if !isStep {
		return store.Prepare(ctx, req)
	}
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{Name: [16]byte(req.Tx[20:])})
	if err != nil {
		return err
	}
	if err := work.Call(ctx, req); err != nil {
		work.Discard()
		return err
	}
	return work.Prepare(ctx, req)
}

// A precedent lasts for a tenth of a second, so on a slow machine it takes some tries to meet one.
func TestOnlyAHeldPartWithTheSameStatementsSparesAVoteItsCount(t *testing.T) {
	onlyMySQL(t, "short path")
	db, ctx, n := dialect.AsService().Apart(t).Database(t), t.Context(), uint32(0)
	db.Do(`CREATE TABLE a (n SERIAL)`, `CREATE TABLE b (n SERIAL)`)
	store := open(t, db.DSN, insertsInto)
	for _, isStep := range []bool{false, true} {
		isSpared := func(first, second string, isHeld bool) bool {
			n += 2
			earlier, later := sqltest.Request(n, first), sqltest.Request(n+1, second)
			sqltest.Check(t, holdEither(ctx, store, isStep, earlier))
			if !isHeld {
				sqltest.Check(t, store.Commit(ctx, earlier.Part))
			}
			before := db.Status("Com_show_status") + 1
			sqltest.Check(t, holdEither(ctx, store, isStep, later))
			after := db.Status("Com_show_status")
			sqltest.Check(t, errors.Join(store.Commit(ctx, earlier.Part), store.Commit(ctx, later.Part)))
			return after == before
		}
		sqltest.Eventually(t, "a vote is spared its count", func() bool { return isSpared("ab", "b", true) })
		for range 10 {
			if isSpared("a", "ab", true) {
				t.Fatal("a table that no held part has used had a precedent")
			} else if isSpared("a", "a", false) {
				t.Fatal("a part that had committed was a precedent")
			} else if isSpared("az", "a", true) {
				t.Fatal("a part in which a statement had failed was a precedent")
			}
		}
	}
}

// This is what a precedent rests on. The control is a table that the part has not used.
func TestAHeldPartKeepsEveryMigrationFromTheTablesThatItHasUsed(t *testing.T) {
	onlyMySQL(t, "short path")
	aHeldPartKeepsMigrationsOut(t, dialect.Apart(t))
}

func aHeldPartKeepsMigrationsOut(t *testing.T, dialect *sqltest.Dialect) {
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`CREATE TABLE seen (n INT PRIMARY KEY)`, `CREATE TABLE parent (n INT PRIMARY KEY)`, `CREATE TABLE unused (n INT PRIMARY KEY)`,
		`CREATE TABLE child (n INT, FOREIGN KEY (n) REFERENCES parent (n) ON DELETE CASCADE)`)
	store := open(t, db.DSN, runLines)
	sqltest.Check(t, store.Prepare(ctx, sqltest.Request(1, "SELECT n FROM seen LIMIT 0\nDELETE FROM parent")))
	db.Do(`SET GLOBAL lock_wait_timeout = 1`, `TRUNCATE unused`)
	defer db.Do(`SET GLOBAL lock_wait_timeout = DEFAULT`)
	for _, state := range []string{"attached", "detached"} {
		var results []<-chan error
		migrations := []string{
			`CREATE TRIGGER noted AFTER INSERT ON seen FOR EACH ROW DO 0`, `ALTER TABLE child ADD note TEXT`,
			`CREATE TABLE heir (n INT, FOREIGN KEY (n) REFERENCES parent (n) ON DELETE CASCADE)`,
			`TRUNCATE keelwright_fence`, `TRUNCATE keelwright_floor`,
		}
		for _, migration := range migrations {
			results = append(results, migrate(db, migration))
		}
		for i, result := range results {
			if <-result == nil {
				t.Errorf("while the part was %s, this ran: %s", state, migrations[i])
			}
		}
		sqltest.Check(t, store.Close())
	}
}

package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

func runPayload(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	_, err := tx.ExecContext(ctx, string(req.Payload))
	return err
}

// Each tries to make the same function, while the others read the catalog. A step is not run again after a conflict.
func TestManyReplicasCanBeTheFirstToCallAProcedure(t *testing.T) {
	const replicas, procedures = 4, 8
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	for n := range procedures {
		db.Do(fmt.Sprintf(`CREATE PROCEDURE note%d() INSERT INTO counts VALUES (UUID_SHORT(), 1)`, n))
	}
	var stores []*mysql.Store
	for range replicas {
		stores = append(stores, open(t, db.DSN, runPayload))
	}
	for n := range procedures {
		var calls []<-chan error
		for i, store := range stores {
			req := sqltest.Request(uint32(n*replicas+i), fmt.Sprintf(`CALL note%d()`, n))
			calls = append(calls, sqltest.Go(func() error {
				work, err := store.Begin(ctx, fmt.Sprint("service", n, i), keelwright.WorkInfo{})
				if err != nil {
					return err
				}
				defer work.Discard()
				return work.Call(ctx, req)
			}))
		}
		for _, call := range calls {
			if err := <-call; err != nil {
				t.Error(err)
			}
		}
	}
	sqltest.Check(t, pair.FailOver())
	if n := pair.Promoted(db).Number(`SELECT COUNT(*) FROM mysql.proc WHERE name LIKE 'keelwright%'`); n != procedures {
		t.Errorf("the standby has %d of the functions", n)
	}
}

// With a binary log, CREATE ROUTINE is not enough.
func TestACallThatCannotBeLockedIsRefusedWithTheFix(t *testing.T) {
	db, ctx, n := dialect.Private(t), t.Context(), uint32(0)
	db.Restart("log_bin=binlog", "sync_binlog=1")
	db.Do(`CREATE PROCEDURE first() INSERT INTO counts VALUES ('a', 1)`, `CREATE PROCEDURE second() INSERT INTO counts VALUES ('b', 1)`, `CREATE USER clerk@localhost`,
		`GRANT SELECT, INSERT, UPDATE, DELETE, CREATE, EXECUTE, TRIGGER, SHOW VIEW ON `+db.Name()+`.* TO clerk@localhost`,
		`GRANT SELECT ON mysql.proc TO clerk@localhost`, `GRANT REFERENCES ON *.* TO clerk@localhost`)
	start := func() *mysql.Store { return open(t, strings.Replace(db.DSN, "root", "clerk", 1), runPayload) }
	call := func(store *mysql.Store, procedure string) error {
		n++
		req := sqltest.Request(n, `CALL `+procedure)
		if err := store.Prepare(ctx, req); err != nil {
			return err
		}
		return store.Commit(ctx, req.Part)
	}
	store := start()
	err := call(store, "first")
	statement := regexp.MustCompile(`CREATE FUNCTION .* END\b`).FindString(fmt.Sprint(err))
	if statement == "" || errors.Is(err, keelwright.ErrConflict) {
		t.Fatalf("Prepare = %v", err)
	}
	db.Do(statement)
	sqltest.Check(t, call(store, "first"))

	db.Do(`GRANT CREATE ROUTINE ON ` + db.Name() + `.* TO clerk@localhost`)
	if err := call(start(), "second"); !strings.Contains(fmt.Sprint(err), "log_bin_trust_function_creators") {
		t.Fatalf("Prepare = %v", err)
	}
	db.Do(`SET GLOBAL log_bin_trust_function_creators = ON`)
	sqltest.Check(t, call(start(), "second"))
	db.WantTotal(2)
}

// The migration waits for the held part, and the next call waits behind it. None of that may keep the outcome waiting.
func TestAPartIsFinishedWhileAMigrationOfItsProcedureWaits(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`CREATE PROCEDURE note() INSERT INTO counts VALUES (UUID_SHORT(), 1)`, `CREATE PROCEDURE another() INSERT INTO counts VALUES (UUID_SHORT(), 100)`)
	store, held, beside, behind := open(t, db.DSN, runPayload), sqltest.Request(1, `CALL note()`), sqltest.Request(2, `CALL another()`), sqltest.Request(3, `CALL note()`)
	sqltest.Check(t, store.Prepare(ctx, held))
	migrated := sqltest.Go(func() error {
		_, err := db.Exec(`CREATE OR REPLACE PROCEDURE note() INSERT INTO counts VALUES (UUID_SHORT(), 10)`)
		return err
	})
	sqltest.Eventually(t, "the migration waits", func() bool {
		return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND state LIKE '%metadata lock'`) > 0
	})
	sqltest.Check(t, errors.Join(open(t, db.DSN, runPayload).Prepare(ctx, beside), store.Commit(ctx, held.Part), <-migrated))
	sqltest.Check(t, errors.Join(store.Prepare(ctx, behind), store.Commit(ctx, behind.Part)))
	db.WantTotal(11)
}

// The store tries to lock each word that may be a table's name, which this user may not do.
func TestAUserWithRightsOnlyOnItsTablesIsRefusedOnlyWhatMayBeANewTable(t *testing.T) {
	db, ctx, n := dialect.Database(t), t.Context(), uint32(0)
	user := db.Name() + "@localhost"
	sqltest.Check(t, open(t, db.DSN, count).Close())
	db.Do(`CREATE USER `+user, `GRANT SELECT, INSERT, DELETE, CREATE TEMPORARY TABLES ON `+db.Name()+`.* TO `+user)
	for _, table := range strings.Fields("counts keelwright_fence keelwright_register keelwright_floor keelwright_flush keelwright_work keelwright_claim keelwright_clock") {
		db.Do(`GRANT UPDATE ON ` + table + ` TO ` + user)
	}
	store := open(t, strings.Replace(db.DSN, "root", db.Name(), 1), runPayload)
	run := func(statement string) error {
		n++
		req := sqltest.Request(n, statement)
		return errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part))
	}
	for _, statement := range []string{
		`WITH big AS (SELECT * FROM counts) SELECT * FROM big`,
		`INSERT INTO counts SELECT seq, ROW_COUNT() FROM seq_1_to_3`,
		`SELECT * FROM JSON_TABLE('[1]', '$[*]' COLUMNS (n INT PATH '$')) AS j;`,
		`CREATE TEMPORARY TABLE scratch SELECT * FROM counts`,
		`BEGIN NOT ATOMIC DECLARE a, b TEXT; SELECT TRIM('x' FROM c.k), SUBSTRING(CONVERT(k USING latin1) FROM n) FROM counts c IGNORE INDEX (PRIMARY) INTO a, b; END`,
		`BEGIN NOT ATOMIC DECLARE a INT; SELECT COUNT(*) INTO a FROM information_schema.tables WHERE table_schema = DATABASE(); END`,
		`BEGIN NOT ATOMIC INSERT IGNORE INTO counts VALUES ('k', 1); UPDATE LOW_PRIORITY counts SET n = 2; DELETE FROM counts WHERE n = 2; END`,
	} {
		if err := run(statement); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
	const compound = `BEGIN NOT ATOMIC WITH big AS (SELECT * FROM counts) SELECT * FROM big; END`
	if err := run(compound); !strings.Contains(fmt.Sprint(err), "GRANT UPDATE ON") {
		t.Errorf("Prepare = %v", err)
	}
	db.Do(`GRANT UPDATE ON ` + db.Name() + `.* TO ` + user)
	store = open(t, strings.Replace(db.DSN, "root", db.Name(), 1), runPayload)
	sqltest.Check(t, run(compound))
}

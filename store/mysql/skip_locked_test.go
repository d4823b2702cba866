package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// With no wait for locks, which is how the store sets up its sessions, a SKIP LOCKED that skips a row makes InnoDB roll
// back the whole transaction. The server keeps the XA transaction open, and what comes next goes into a new one.
const nextJob = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP\n\tLOCKED"

// makeJobs makes two jobs. If asked, it locks the first until the test ends.
func makeJobs(t *testing.T, db *sqltest.Database, locked bool) {
	db.Do(`CREATE TABLE jobs (id INT PRIMARY KEY)`, `INSERT INTO jobs VALUES (1), (2)`,
		`CREATE PROCEDURE next_job() BEGIN DECLARE job INT; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
			SELECT id INTO job FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; END`)
	if locked {
		holder, err := db.BeginTx(t.Context(), nil)
		sqltest.Check(t, err)
		sqltest.Check(t, holder.QueryRow(`SELECT id FROM jobs WHERE id = 1 FOR UPDATE`).Scan(new(int)))
	}
}

// docs/guides/joining.md says of a statement that fails that "it changes nothing, and the next one runs".
func TestAJoinedCallCommitsAllItsWritesOrNoneAfterSkipLocked(t *testing.T) {
	for name, statement := range map[string]string{"on two lines": nextJob, "in a procedure": `CALL next_job()`} {
		for _, locked := range []bool{false, true} { // the first is a control
			t.Run(fmt.Sprint(name, ", locked=", locked), func(t *testing.T) {
				outside, cluster := dialect.Database(t), keelwrighttest.New(t)
				makeJobs(t, outside, locked)
				db := serve(t, cluster, outside.DSN)
				_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
					_, debitErr := db.ExecContext(ctx, `INSERT INTO counts VALUES ('debit', -100)`)
					_, _ = db.ExecContext(ctx, statement) // there may be no job
					_, creditErr := db.ExecContext(ctx, `INSERT INTO counts VALUES ('credit', 100)`)
					return errors.Join(debitErr, creditErr)
				}, keelwright.ReadYourWrites())
				if n := outside.Number(`SELECT COUNT(*) FROM counts`); n == 1 || (n == 2) != (err == nil) || n == 0 && !locked {
					t.Errorf("Run returned %v, and %d of its 2 rows were applied", err, n)
				}
			})
		}
	}
}

// The same in a handler that reads a row and does not look at the rows' error. The rollback takes the part's fence row too.
func TestAPartIsAppliedWholeAndOnceAfterSkipLocked(t *testing.T) {
	for _, locked := range []bool{false, true} { // the first is a control
		t.Run(fmt.Sprint("locked=", locked), func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			makeJobs(t, db, locked)
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				if _, err := tx.ExecContext(ctx, `INSERT INTO counts VALUES ('debit', 1)`); err != nil {
					return err
				}
				rows, err := tx.QueryContext(ctx, nextJob)
				if err != nil {
					return err
				}
				for rows.Next() {
				}
				return count(ctx, tx, req)
			})
			for range 2 { // any call may be repeated
				if err := store.Prepare(ctx, req); err != nil && locked {
					return
				}
				sqltest.Check(t, store.Commit(ctx, req.Part))
			}
			debits, credits := db.Number(`SELECT COUNT(*) FROM counts WHERE k = 'debit'`), db.Number(`SELECT n FROM counts WHERE k <> 'debit'`)
			if debits != 1 || credits != 1 {
				t.Errorf("the part's first write was applied %d times, and its last %d times", debits, credits)
			}
		})
	}
}

package mysql_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

var withoutTransactions = []string{"MyISAM", "Aria", "Aria TRANSACTIONAL = 0", "MEMORY"}

func TestATableThatCannotRollBackIsRefusedWithTheFix(t *testing.T) {
	const fix = "ALTER TABLE `notes` ENGINE = InnoDB"
	for _, engine := range withoutTransactions {
		t.Run(engine, func(t *testing.T) {
			db := dialect.Database(t)
			db.Do(`CREATE TABLE notes (n INT) ENGINE = `+engine, `CREATE VIEW recent AS SELECT n FROM notes`, `CREATE SEQUENCE ids ENGINE = Aria`)
			store, err := mysql.Open(t.Context(), db.DSN, count)
			if err == nil {
				sqltest.Check(t, store.Close())
			}
			if err == nil || !strings.Contains(err.Error(), fix) {
				t.Fatalf("Open = %v", err)
			}
			db.Do(fix)
			open(t, db.DSN, count)
		})
	}
}

// The table is in a database at which the store does not look. InnoDB is there to show that an ordinary rollback is quiet.
func TestAWriteThatSurvivesARollbackIsReported(t *testing.T) {
	for _, engine := range append([]string{"InnoDB"}, withoutTransactions...) {
		for ending, verdict := range map[string]error{"aborted": nil, "conflict": keelwright.ErrConflict} {
			t.Run(engine+"/"+ending, func(t *testing.T) {
				db, notes, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
				store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
					_, err := tx.ExecContext(ctx, `CALL `+notes.Name()+`.note()`)
					sqltest.Check(t, errors.Join(err, count(ctx, tx, req)))
					return verdict
				})
				notes.Do(`CREATE TABLE notes (n INT) ENGINE = `+engine, `CREATE PROCEDURE note() INSERT INTO notes VALUES (1)`)
				var logged bytes.Buffer
				defer log.SetOutput(log.Writer())
				log.SetOutput(&logged)

				vote := store.Prepare(t.Context(), req)
				sqltest.Check(t, store.Abort(t.Context(), req.Part))
				db.WantTotal(0)
				kept := notes.Number(`SELECT COUNT(*) FROM notes`) > 0
				if kept == (engine == "InnoDB") {
					t.Fatalf("whether the write was kept is %v, so nothing was shown", kept)
				}
				if reported := strings.Contains(logged.String(), "ERROR") && strings.Contains(logged.String(), req.Tx.String()); reported != kept {
					t.Errorf("whether the write was kept is %v, and the log has %q", kept, &logged)
				}
				want := verdict
				if kept && verdict != nil {
					want = mysql.ErrNotUndone
				}
				// After a conflict the client would try again, and so repeat the write.
				if !errors.Is(vote, want) || kept && errors.Is(vote, keelwright.ErrConflict) {
					t.Errorf("Prepare = %v, want %v", vote, want)
				}
			})
		}
	}
}

// A migration makes the table while the service runs.
func TestATableThatIsMadeLaterIsRefusedToo(t *testing.T) {
	db, ctx := dialect.Pair(t).Database(t), t.Context()
	store, n := db.Store(), uint32(0)
	vote := func() error {
		n++
		req := sqltest.Request(n, "k")
		return errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part))
	}
	for table, fix := range map[string]string{"(n INT PRIMARY KEY) ENGINE = MyISAM": "ENGINE = InnoDB", "(n INT)": "add a primary key to notes"} {
		db.Do(`CREATE TABLE notes ` + table)
		sqltest.Eventually(t, "the store says: "+fix, func() bool { return strings.Contains(fmt.Sprint(vote()), fix) })
		db.Do(`DROP TABLE notes`)
		sqltest.Eventually(t, "it votes again", func() bool { return vote() == nil })
	}
}

func TestAnAbortUndoesAWriteToAnotherDatabase(t *testing.T) {
	for _, name := range []string{"InnoDB", "MyISAM", "MyISAM in a procedure"} { // the first is a control
		t.Run(name, func(t *testing.T) {
			write := "INSERT INTO `%s`.counts VALUES ('k', 1)"
			engine, indirect := strings.CutSuffix(name, " in a procedure")
			if indirect {
				knownbug.Fails(t, "sql-19")
				write = `CALL %s.note()`
			}
			db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
			other.Do(`ALTER TABLE counts ENGINE = `+engine, `CREATE PROCEDURE note() INSERT INTO counts VALUES ('k', 1)`)
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
				_, err := tx.ExecContext(ctx, fmt.Sprintf(write, other.Name()))
				return err
			})
			if err := store.Prepare(t.Context(), req); err != nil && engine == "InnoDB" { // it may refuse the others
				t.Error(err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			other.WantTotal(0)
		})
	}
}

package mysql_test

import (
	"bytes"
	"context"
	"errors"
	"log"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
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

// The table is made after Open has looked. InnoDB is there to show that an ordinary rollback is quiet.
func TestAWriteThatSurvivesARollbackIsReported(t *testing.T) {
	for _, engine := range append([]string{"InnoDB"}, withoutTransactions...) {
		for ending, verdict := range map[string]error{"aborted": nil, "conflict": keelwright.ErrConflict} {
			t.Run(engine+"/"+ending, func(t *testing.T) {
				db, req := dialect.Database(t), sqltest.Request(1, "k")
				store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
					_, err := tx.ExecContext(ctx, `INSERT INTO notes VALUES (1)`)
					sqltest.Check(t, errors.Join(err, count(ctx, tx, req)))
					return verdict
				})
				db.Do(`CREATE TABLE notes (n INT) ENGINE = ` + engine)
				var logged bytes.Buffer
				defer log.SetOutput(log.Writer())
				log.SetOutput(&logged)

				vote := store.Prepare(t.Context(), req)
				sqltest.Check(t, store.Abort(t.Context(), req.Part))
				db.WantTotal(0)
				kept := db.Number(`SELECT COUNT(*) FROM notes`) > 0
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

package postgres_test

import (
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// Each write waits for a lock, as it commits, until the server has been frozen. A standby may have been promoted by then.
func TestNoOrdinaryWriteIsConfirmedOnceItsServerIsFrozen(t *testing.T) {
	db, ctx := dialect.Pair(t).Database(t), keelwright.Outside(t.Context())
	db.Do(`CREATE TABLE notes (way text)`,
		`CREATE FUNCTION await_gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN NULL; END'`,
		`CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION await_gate()`)
	pool := open(t, db.DSN, count).DB(nil)
	defer pool.Close()
	const insert = `INSERT INTO notes VALUES ($1) RETURNING way`
	prepared, err := pool.PrepareContext(ctx, insert)
	sqltest.Check(t, err)
	defer prepared.Close()
	errorOf := func(_ sql.Result, err error) error { return err }
	ways := map[string]func(way string) error{
		"Exec":          func(way string) error { return errorOf(pool.ExecContext(ctx, insert, way)) },
		"QueryRow":      func(way string) error { return pool.QueryRowContext(ctx, insert, way).Scan(&way) },
		"Stmt.Exec":     func(way string) error { return errorOf(prepared.ExecContext(ctx, way)) },
		"Stmt.QueryRow": func(way string) error { return prepared.QueryRowContext(ctx, way).Scan(&way) },
		"Query": func(way string) error {
			rows, err := pool.QueryContext(ctx, insert, way)
			if err != nil {
				return err
			}
			defer rows.Close()
			for rows.Next() {
			}
			return rows.Err()
		},
		"Commit": func(way string) error {
			tx, err := pool.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			return errors.Join(errorOf(tx.ExecContext(ctx, insert, way)), tx.Commit())
		},
	}
	gate := lend(t, db.DSN)
	for _, readOnly := range []string{"off", "on"} { // the first is the control
		_, err := gate.Run(ctx, `SELECT pg_advisory_lock(7)`)
		sqltest.Check(t, err)
		answers := map[string]<-chan error{}
		for way, write := range ways {
			answers[way] = sqltest.Go(func() error { return write(way) })
		}
		sqltest.Eventually(t, "every write is waiting", func() bool {
			return int(db.Number(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted`)) == len(ways)
		})
		setReadOnly(t, db, readOnly)
		_, err = gate.Run(ctx, `SELECT pg_advisory_unlock(7)`)
		sqltest.Check(t, err)
		for way, answer := range answers {
			err := <-answer
			if readOnly == "off" && err != nil || readOnly == "on" && !strings.Contains(fmt.Sprint(err), "may or may not") || errors.Is(err, driver.ErrBadConn) {
				t.Errorf("with the freeze %s, %s = %v", readOnly, way, err)
			}
		}
	}
}

package mysql_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func endsAnySession() string { return either("CONNECTION ADMIN", "CONNECTION_ADMIN") + " ON *.*" }

// The controls are code that runs as the service's user. verify/e2e/stalls shows that the grant is enough.
func TestCodeThatTheStoreCouldNotInterruptIsRefused(t *testing.T) {
	db := dialect.AsService().Apart(t).Database(t)
	const service = localdb.ServiceUser + "@localhost"
	db.Do(`CREATE PROCEDURE invoked() SQL SECURITY INVOKER DO 0`, `CREATE DEFINER = `+service+` PROCEDURE own() DO 0`)
	db.Store()
	db.Do(`DROP TRIGGER keelwright_format_kept`) // as an earlier release leaves the tables

	db.Do(`CREATE PROCEDURE dawdle() DO SLEEP(60)`)
	wantRefusal(t, db.DSN, "`dawdle`", "GRANT "+endsAnySession())
	db.Do(`DROP PROCEDURE dawdle`, `CREATE TRIGGER slow AFTER INSERT ON counts FOR EACH ROW DO SLEEP(60)`)
	db.Do(wantRefusal(t, db.DSN, "`slow`", "GRANT "+endsAnySession())...)
	db.Store()
}

func TestAnAdministratorsCodeStopsOnlyTheStatementsThatCouldReachIt(t *testing.T) {
	db := dialect.AsService().Apart(t).Database(t)
	db.Do(`GRANT EXECUTE ON *.* TO ` + localdb.ServiceUser + `@localhost`)
	store, n := open(t, db.DSN, runLines), uint32(0)
	run := func(statement string) (err error) {
		for range 3 { // a migration may cost a try
			n++
			req := sqltest.Request(n, statement)
			if err = store.Prepare(t.Context(), req); err == nil {
				return store.Abort(t.Context(), req.Part)
			} else if !errors.Is(err, keelwright.ErrConflict) {
				break
			}
		}
		return err
	}
	db.Do(`CREATE TABLE audit (k INT PRIMARY KEY)`, `CREATE VIEW audited AS SELECT * FROM audit`,
		`CREATE PROCEDURE invoked() SQL SECURITY INVOKER INSERT INTO audit VALUES (1)`)
	reaching := []string{
		`INSERT INTO audit VALUES (1)`, `INSERT INTO audited VALUES (1)`, `CALL invoked()`,
		`PREPARE built FROM 'DO 0'`,
	}
	for _, statement := range reaching {
		sqltest.Check(t, run(statement))
	}

	db.Do(`CREATE TRIGGER slow AFTER INSERT ON audit FOR EACH ROW DO SLEEP(60)`, `CREATE PROCEDURE dawdle() DO SLEEP(60)`)
	for range 2 {
		sqltest.Check(t, run(`INSERT INTO counts VALUES ('audit dawdle', 1)`))
		sqltest.Check(t, run(`UPDATE counts SET n = 1 WHERE k = 'none'`))
		for _, statement := range append(reaching, `CALL dawdle()`) {
			if err := run(statement); err == nil || !strings.Contains(err.Error(), "GRANT "+endsAnySession()) {
				t.Errorf("%s gave %v, want to be told of the grant", statement, err)
			}
		}
		store = open(t, db.DSN, runLines) // a restart changes nothing
	}

	db.Do(`DROP TRIGGER slow`, `DROP PROCEDURE dawdle`)
	for _, statement := range reaching {
		sqltest.Check(t, run(statement))
	}
}

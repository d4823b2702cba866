package sqltest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// NoLockTimeoutIsSwallowed has code that ignores errors add to a row that is locked for longer than the store waits. In a database of its
// own it would wait, and see no error. The function openStore returns a store whose handler runs its payload as a statement.
func (d *Dialect) NoLockTimeoutIsSwallowed(t *testing.T, open OpenDB, openStore func(dsn string) keelwright.WorkStore) {
	const add = `UPDATE counts SET n = n + 1 WHERE k = 'busy';`
	outside, cluster := d.Database(t), keelwrighttest.New(t)
	outside.Do(`INSERT INTO counts VALUES ('busy', 0)`, `CREATE TABLE sales (n INT)`)
	quietly := d.Either(`BEGIN `+add+` EXCEPTION WHEN OTHERS THEN RAISE WARNING 'not counted'; END`, `BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; `+add+` END`)
	statements, dsn := []string{`CALL add_quietly()`, `INSERT INTO sales VALUES (1)`, `DELETE FROM sales WHERE n = 0; CALL add_quietly();`}, outside.DSN
	if d.Either("", "MariaDB") == "" {
		outside.Do(`CREATE PROCEDURE add_quietly() LANGUAGE plpgsql AS $$ `+quietly+` $$`,
			`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CALL add_quietly(); RETURN NULL; END'`,
			`CREATE TRIGGER counted AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION count_sale()`)
		outside.Do(`CREATE PROCEDURE add_loudly() LANGUAGE plpgsql AS $$ BEGIN ` + add + ` EXCEPTION WHEN OTHERS THEN RAISE 'not counted'; END $$`)
		statements = append(statements, `DO $$ `+quietly+` $$`, `DO $$ BEGIN CALL add_loudly(); EXCEPTION WHEN raise_exception THEN END $$`)
		tenant := "tenant_" + outside.name
		outside.Do(`CREATE SCHEMA `+tenant, `CREATE TABLE `+tenant+`.orders (n int)`,
			`CREATE TRIGGER counted AFTER INSERT ON `+tenant+`.orders FOR EACH ROW EXECUTE FUNCTION count_sale()`,
			`CREATE FUNCTION next_number() RETURNS int LANGUAGE plpgsql AS 'BEGIN CALL add_quietly(); RETURN 1; END'`,
			`CREATE TABLE invoices (n int DEFAULT next_number())`)
		statements = append(statements, `INSERT INTO `+tenant+`.orders VALUES (1)`, `INSERT INTO invoices DEFAULT VALUES`)
		for _, condition := range []string{"lock_not_available", "SQLSTATE '55P03'", "object_not_in_prerequisite_state", "query_canceled", "OTHERS OR query_canceled"} {
			statements = append(statements, `DO $$ BEGIN `+add+` EXCEPTION WHEN `+condition+` THEN END $$`)
		}
	} else {
		dsn += "&multiStatements=true"
		outside.Do(`CREATE PROCEDURE add_quietly() `+quietly, `CREATE TRIGGER counted AFTER INSERT ON sales FOR EACH ROW CALL add_quietly()`,
			`CREATE FUNCTION add_one() RETURNS INT BEGIN `+add+` RETURN 1; END`)
		outside.Do(`CREATE PROCEDURE add_loudly() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION RESIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 1644; `+add+` END`,
			`CREATE PROCEDURE add_by_name() BEGIN DECLARE busy CONDITION FOR 1205; DECLARE CONTINUE HANDLER FOR busy BEGIN END; `+add+` END`)
		statements = append(statements, `DO add_one()`, `CALL add_by_name()`)
	}
	if d.Kind == localdb.MySQL {
		outside.Do(`CREATE PROCEDURE add_regardless() BEGIN DECLARE CONTINUE HANDLER FOR 1317 BEGIN END; ` + add + ` DO 0; END`) // of an interruption
		statements = append(statements, `CALL add_regardless()`, `UPDATE IGNORE counts SET n = n + 1`)
	}
	if d.Kind == localdb.MariaDB {
		outside.Do(`CREATE PROCEDURE add_built() EXECUTE IMMEDIATE REVERSE(')(ylteiuq_dda LLAC')`,
			`SET STATEMENT sql_mode = ORACLE FOR EXECUTE IMMEDIATE "CREATE PROCEDURE add_as_oracle AS BEGIN `+add+` EXCEPTION WHEN OTHERS THEN NULL; END"`)
		statements = append(statements, `BEGIN NOT ATOMIC DO 0; CALL add_quietly(); END`, `BEGIN NOT ATOMIC DO 0; END; CALL add_quietly()`,
			`SET STATEMENT max_statement_time = 30 FOR CALL add_quietly()`, `SET STATEMENT max_statement_time = 30 FOR DO add_one()`,
			`BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1644 BEGIN END; CALL add_loudly(); END`, `CALL add_built()`, `CALL add_as_oracle()`,
			`/*M! SET STATEMENT innodb_lock_wait_timeout = 30 FOR */ CALL add_quietly()`, `IF TRUE THEN DO CASE WHEN TRUE THEN 0 END; BEGIN END; CALL add_quietly(); END IF; DO 0`)
		statements = append(statements, `IF TRUE THEN DO CASE WHEN TRUE THEN IF(1, 2, 3) END; END IF; CALL add_quietly()`,
			`IF TRUE THEN DO IF(1, 2, 3); END IF; CALL add_quietly()`, `SET STATEMENT max_statement_time = 30 /* for now */ FOR CALL add_quietly()`,
			`BEGIN NOT ATOMIC SET STATEMENT max_statement_time = 30 FOR CALL add_quietly(); END`, `BEGIN NOT ATOMIC SET STATEMENT max_statement_time = 30 FOR DO 0; CALL add_quietly(); END`)
	}
	db, store, ctx := open.Serve(t, cluster, dsn), openStore(dsn), t.Context()
	var parts uint32
	held := func(req keelwright.Request, vote error) error {
		if vote != nil {
			return vote
		}
		return store.Commit(ctx, req.Part)
	}
	for way, run := range map[string]func(keelwright.Request) error{
		"a handler": func(req keelwright.Request) error { return held(req, store.Prepare(ctx, req)) },
		"a step": func(req keelwright.Request) error {
			work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{Name: [16]byte{byte(parts)}})
			if err != nil {
				return err
			}
			if err := work.Call(ctx, req); err != nil {
				work.Discard()
				return err
			}
			return held(req, work.Prepare(ctx, req))
		},
		"a joined call": func(req keelwright.Request) error {
			_, err := cluster.Client().Run(ctx, func(ctx context.Context) error {
				_, err := db.ExecContext(ctx, string(req.Payload))
				return err
			}, keelwright.ReadYourWrites())
			return err
		},
	} {
		for _, statement := range statements {
			parts++
			holder, err := outside.BeginTx(ctx, nil)
			Check(t, err)
			_, err = holder.Exec(`UPDATE counts SET n = n + 100`)
			Check(t, err)
			done := Go(func() error {
				err := run(Request(parts, statement))
				if errors.Is(err, keelwright.ErrConflict) && strings.Contains(err.Error(), "must begin again") { // as a client would; the statement has not run
					return run(Request(parts, statement))
				}
				return err
			})
			Eventually(t, "the statement has waited for 80 ms, or has ended", func() bool {
				return len(done) > 0 || outside.Number(d.Among(
					`SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '80 ms'`,
					`SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'Innodb_row_lock_current_waits'`,
					`SELECT COUNT(*) FROM information_schema.processlist WHERE info IS NOT NULL AND time > 1`)) > 0
			})
			Check(t, holder.Rollback())
			err = <-done
			isConflict := errors.Is(err, keelwright.ErrConflict) || strings.Contains(fmt.Sprint(err), d.Either("SQLSTATE 55P03", "Error 1205")) // Run gives the statement's error
			if d.Kind != localdb.MariaDB && isConflict && outside.Number(`SELECT n FROM counts`) == 0 {                                         // as a client would
				parts++
				err = run(Request(parts, statement))
			}
			if n := outside.Number(`SELECT n FROM counts`); err != nil || n != 1 {
				t.Errorf("in %s, %s gave %v, and added %d", way, statement, err, n)
			}
			outside.Do(`UPDATE counts SET n = 0`)
		}
	}
}

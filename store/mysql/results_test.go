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

func runLines(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	for query := range strings.Lines(string(req.Payload)) {
		if _, err := tx.ExecContext(ctx, query); err != nil {
			return err
		}
	}
	return nil
}

// Each procedure follows a statement whose ROW_COUNT() is 3, and gives an answer in @a.
func TestCodeThatSwallowsErrorsMayAskForItsOwnResults(t *testing.T) {
	dialect := dialect.Apart(t)
	const handler, write, ask = `DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; `, `INSERT INTO counts VALUES ('x', 1), ('y', 1); `, `SET @a = ROW_COUNT(); `
	const asAlone = -2 // whatever a plain transaction gives
	const fail = `INSERT INTO counts VALUES ('a', 1); `
	db, n, got := dialect.Database(t), uint32(0), 0
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		if err := runLines(ctx, tx, req); err != nil {
			return err
		}
		return tx.QueryRowContext(ctx, `SELECT @a`).Scan(&got)
	})
	db.Do(`CREATE TABLE earlier (n INT)`, `INSERT INTO counts VALUES ('a', 1)`)
	for body, want := range map[string]int{
		`DECLARE error_count, row_count INT DEFAULT 1; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET error_count = error_count + 1; SET @a = row_count; ` + fail + `SET @a = error_count; `: 2,
		`DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN SET @a = @@error_count; SHOW ERRORS; END; ` + fail:                                                                                     1,
		`DECLARE EXIT HANDLER FOR SQLEXCEPTION ` + ask + fail:                                                                                                                               -1,
		handler + `IF FALSE THEN DELETE FROM counts; ELSE ` + write + `END IF; ` + ask:                                                                                                      2,
		handler + write + `IF FALSE THEN DELETE FROM counts; END IF; ` + ask:                                                                                                                2,
		handler + `SET @a = 0; REPEAT SET @a = @a + 1; DELETE FROM counts; UNTIL ROW_COUNT() = 0 END REPEAT; `:                                                                              2,
		handler + `SELECT n INTO @b FROM counts; ` + ask + write:                                                                                                                            1,
		`PREPARE s FROM 'UPDATE counts SET n = ?'; SET @b = 7; EXECUTE s USING @b; GET DIAGNOSTICS @a = ROW_COUNT; DEALLOCATE PREPARE s; `:                                                  1,

		handler + `IF FALSE THEN DELETE FROM counts; END IF; ` + ask:                                                asAlone,
		handler + `IF FALSE THEN DELETE FROM counts; ELSEIF TRUE THEN SET @b = 1; ELSE ` + write + `END IF; ` + ask: asAlone,
		handler + `IF FALSE THEN DELETE FROM counts; ELSE ` + ask + `END IF; `:                                      asAlone,
		handler + `l: BEGIN IF TRUE THEN LEAVE l; END IF; ` + write + `END; ` + ask:                                 asAlone,
		handler + `SET @b = CASE WHEN TRUE THEN REPLACE('a', 'a', 'b') END; ` + ask + write:                         asAlone,
		handler + `EXECUTE IMMEDIATE 'SET @a = ROW_COUNT()'; ` + write:                                              asAlone,
		handler + `SELECT 1 INTO @b; SET @a = @@session.warning_count; ` + write:                                    asAlone,
		`DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN SHOW ERRORS; END; ` + ask + write:                              asAlone,
	} {
		if !understood(body) {
			continue
		}
		n++
		db.Do(fmt.Sprintf(`CREATE PROCEDURE p%d() BEGIN %sEND`, n, body))
		req := sqltest.Request(n, fmt.Sprintf("INSERT INTO earlier VALUES (1), (2), (3)\nCALL p%d()", n))
		if want == asAlone {
			tx, err := db.Begin()
			sqltest.Check(t, err)
			sqltest.Check(t, errors.Join(runLines(t.Context(), tx, req), tx.QueryRow(`SELECT @a`).Scan(&want), tx.Rollback()))
		}
		if err := store.Prepare(t.Context(), req); err != nil || got != want {
			t.Errorf("%s gave %d, %v", body, got, err)
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
}

// In each case a write comes earlier in the text than the question, and has not set the count by then.
func TestCodeThatHasNotYetWrittenSeesTheLastRowCount(t *testing.T) {
	dialect := dialect.Apart(t)
	const write, ask = `INSERT INTO counts VALUES (UUID_SHORT(), 1); `, `SET @a = ROW_COUNT(); `
	const oracle = `SET sql_mode = ORACLE`
	for name, c := range map[string]struct {
		setup []string
		call  string
	}{
		"a loop is left": {[]string{`CREATE PROCEDURE p() BEGIN l: REPEAT IF TRUE THEN LEAVE l; END IF; ` + write + `UNTIL TRUE END REPEAT; ` + ask + `END`}, `CALL p()`},
		"a text asks":    {[]string{`CREATE PROCEDURE p() BEGIN EXECUTE IMMEDIATE 'SET @a = ROW_COUNT()'; ` + write + `END`}, `CALL p()`},
		"a text is skipped": {[]string{`CREATE PROCEDURE p() BEGIN IF FALSE THEN EXECUTE IMMEDIATE 'DELETE FROM counts'; END IF;
			EXECUTE IMMEDIATE 'SET @a = ROW_COUNT()'; END`}, `CALL p()`},
		"another trigger": {[]string{`CREATE TABLE noted AS SELECT 1 AS n`, `CREATE TRIGGER a BEFORE INSERT ON noted FOR EACH ROW ` + write,
			`CREATE TRIGGER b BEFORE UPDATE ON noted FOR EACH ROW ` + ask}, `UPDATE noted SET n = 2`},
		"another trigger, whose blocks are unclear": {[]string{`CREATE TABLE noted AS SELECT 1 AS n`, `CREATE TRIGGER a BEFORE INSERT ON noted FOR EACH ROW ` + write,
			`CREATE TRIGGER b BEFORE UPDATE ON noted FOR EACH ROW BEGIN ` + ask + `IF TRUE THEN SET @b = CASE WHEN TRUE THEN IF(1, 2, 3) END; END IF; END`}, `UPDATE noted SET n = 2`},
		"a text is skipped, and the next has an END": {[]string{oracle, `CREATE PROCEDURE p AS BEGIN IF FALSE THEN EXECUTE IMMEDIATE 'DELETE FROM counts'; END IF;
			EXECUTE IMMEDIATE 'SET @a = CASE WHEN TRUE THEN ROW_COUNT() END'; END`}, `CALL p()`},
		"another routine of a package": {[]string{oracle, `CREATE PACKAGE two AS PROCEDURE a; PROCEDURE b; END`,
			`CREATE PACKAGE BODY two AS PROCEDURE a AS BEGIN ` + write + `END; PROCEDURE b AS BEGIN ` + ask + `END; END`, `CREATE PROCEDURE p AS BEGIN two.b; END`}, `CALL p()`},
		"a trigger's insert, which leaves the count": {[]string{`CREATE TABLE noted AS SELECT 1 AS n`,
			`CREATE TRIGGER a BEFORE UPDATE ON noted FOR EACH ROW BEGIN ` + write + ask + `END`}, `UPDATE noted SET n = 2`},
		"the same in a trigger's procedure": {[]string{`CREATE TABLE noted AS SELECT 1 AS n`, `CREATE PROCEDURE p() BEGIN ` + write + ask + `END`,
			`CREATE TRIGGER a BEFORE UPDATE ON noted FOR EACH ROW CALL p()`}, `UPDATE noted SET n = 2`},
		"Oracle's spelling": {[]string{oracle, `CREATE PROCEDURE p AS BEGIN SET @a = SQL%ROWCOUNT; ` + write + `END`}, `CALL p()`},
	} {
		if !understood(c.setup...) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			db, got := dialect.Database(t), 0
			conn, err := db.Conn(t.Context())
			sqltest.Check(t, err)
			defer conn.Close()
			for _, statement := range append(c.setup, `SET sql_mode = DEFAULT`, `CREATE TABLE earlier (n INT)`) {
				_, err := conn.ExecContext(t.Context(), statement)
				sqltest.Check(t, err)
			}
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				if err := runLines(ctx, tx, req); err != nil {
					return err
				}
				return tx.QueryRowContext(ctx, `SELECT @a`).Scan(&got)
			})
			req := sqltest.Request(1, "INSERT INTO earlier VALUES (1), (2), (3)\n"+c.call)
			want := 3
			if isMySQL && strings.Contains(name, "trigger's") { // whose write there sets the count
				sqltest.Check(t, errors.Join(runLines(t.Context(), conn, req), conn.QueryRowContext(t.Context(), `SELECT @a`).Scan(&want)))
			}
			if err := store.Prepare(t.Context(), req); err != nil || got != want {
				t.Errorf("the count is %d, and Prepare = %v", got, err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
		})
	}
}

func TestOracleCodeThatSwallowsErrorsMayAskForItsOwnCount(t *testing.T) {
	onlyMariaDB(t, "Oracle mode")
	db := dialect.Database(t)
	conn, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	for _, statement := range []string{`CREATE TABLE earlier (n INT)`, `SET sql_mode = ORACLE`,
		`CREATE PROCEDURE p AS BEGIN EXECUTE IMMEDIATE 'DELETE FROM counts'; SET @a = SQL%ROWCOUNT; EXCEPTION WHEN OTHERS THEN NULL; END`, `SET sql_mode = DEFAULT`} {
		_, err := conn.ExecContext(t.Context(), statement)
		sqltest.Check(t, err)
	}
	store, req := open(t, db.DSN, runLines), sqltest.Request(1, "INSERT INTO earlier VALUES (1)\nCALL p()")
	if err := store.Prepare(t.Context(), req); err != nil {
		t.Errorf("Prepare = %v", err)
	}
	sqltest.Check(t, store.Abort(t.Context(), req.Part))
}

// The store's questions come before the statements in between too, which on a connection of its own would leave the result alone.
func TestAHandlerGetsTheResultsThatASessionWould(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`INSERT INTO counts VALUES ('a', 1), ('b', 2), ('c', 3)`,
		`CREATE PROCEDURE found() BEGIN INSERT INTO counts VALUES ('d', 1); SELECT FOUND_ROWS(); END`,
		`CREATE PROCEDURE perhaps() BEGIN IF FALSE THEN DELETE FROM counts; END IF; SELECT ROW_COUNT(); END`,
		`CREATE PROCEDURE replaced() BEGIN DECLARE s TEXT DEFAULT REPLACE('a', 'a', 'b'); SELECT ROW_COUNT(); END`,
		`CREATE PROCEDURE diagnosed() BEGIN DECLARE n INT; GET DIAGNOSTICS n = ROW_COUNT; SELECT n; END`,
		`CREATE PROCEDURE written() UPDATE counts SET n = n + 1`, `CREATE PROCEDURE listed() SELECT k FROM counts`, `CREATE FUNCTION same(n INT) RETURNS INT RETURN n`,
		`CREATE FUNCTION counted() RETURNS INT RETURN FOUND_ROWS()`,
		`CREATE PROCEDURE warned() SHOW COUNT(*) WARNINGS`, `CREATE PROCEDURE skipped() IF FALSE THEN SELECT k FROM counts; END IF`)
	const page, update = `SELECT SQL_CALC_FOUND_ROWS k FROM counts LIMIT 1`, `UPDATE counts SET n = n + 1`
	const warn = `INSERT IGNORE INTO counts VALUES ('a', 1), ('b', 1), ('c', 1)`
	var script []string
	var got int
	handler := func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		for _, statement := range script[:len(script)-1] {
			if _, err := tx.ExecContext(ctx, statement); err != nil {
				return err
			}
		}
		return tx.QueryRowContext(ctx, script[len(script)-1]).Scan(&got)
	}
	store := open(t, db.DSN, handler)
	var n uint32
	play := func(statements ...string) error {
		n, script, got = n+1, statements, 0
		req := sqltest.Request(n, "k")
		return errors.Join(store.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part))
	}
	for _, statements := range [][]string{
		{`SELECT k FROM counts`, `SELECT FOUND_ROWS()`}, // a control
		{page, update, `SELECT FOUND_ROWS()`},
		{page, `SET @a = 1`, `SELECT FOUND_ROWS()`},
		{page, `CALL found()`},
		{page, `SET @a = same(1)`, `SELECT FOUND_ROWS()`},
		{update, `CALL listed()`, `SELECT FOUND_ROWS()`},
		{update, `(SELECT k FROM counts FOR UPDATE) UNION (SELECT 'a')`, `SELECT FOUND_ROWS()`},
		{update, `BEGIN NOT ATOMIC DECLARE s TEXT; SELECT SQL_CALC_FOUND_ROWS k INTO s FROM counts LIMIT 1; SELECT FOUND_ROWS(); END`},
		{update, `CALL perhaps()`},
		{update, `CALL replaced()`},
		{update, `CALL diagnosed()`},
		{`PREPARE counted FROM 'SELECT ROW_COUNT()'`, update, `EXECUTE counted`},
		{`SELECT k FROM counts`, `PREPARE counted FROM 'SELECT ROW_COUNT()'`, update, `EXECUTE counted`},
		{warn, `SELECT LAST_INSERT_ID()`, `SELECT @@warning_count`},
		{warn, `CALL warned()`},
		// Warnings outlast a statement that uses no table, and a count outlasts a routine that skips its query.
		{warn, `SELECT EXTRACT(YEAR FROM NOW()) INTO @a FROM DUAL`, `SELECT @@warning_count`},
		{warn, `SET @a = same(1)`, `SELECT @@warning_count`},
		{`SELECT k FROM counts`, warn, `CALL skipped()`, `SELECT @@warning_count`},
		{`SELECT k FROM counts`, `CALL skipped()`, `SELECT FOUND_ROWS()`},
		{`SELECT k FROM counts`, `CALL skipped()`, `SELECT 3 + @@error_count`},
		{`SELECT seq FROM ` + sequence(1000), update, update, `CALL skipped()`, `SELECT FOUND_ROWS() - 997`},
		{`SELECT k FROM counts`, update, `CALL found()`},
		{`SELECT k FROM counts`, update, `SELECT counted()`},
		{`SELECT 1`, update, `CALL listed()`, `SELECT FOUND_ROWS()`},
	} {
		want := 3
		if !understood(statements...) {
			continue
		} else if script = statements; isMySQL { // where fewer results outlast a statement
			tx, err := db.Begin()
			sqltest.Check(t, err)
			sqltest.Check(t, errors.Join(handler(t.Context(), tx, keelwright.Request{}), tx.Rollback()))
			want = got
		}
		if err := play(statements...); err != nil || got != want {
			t.Errorf("%q gave %d, %v", statements, got, err)
		}
	}
	for _, write := range []string{update, `CALL written()`, `UPDATE counts SET n = (SELECT 7)`, either(`EXECUTE IMMEDIATE '`+update+`'`, update)} {
		if err := play(`SELECT k FROM counts`, write, `SELECT FOUND_ROWS()`); err != nil || got != 3 {
			t.Errorf("after %s, the count is %d, %v", write, got, err)
		}
	}
	for _, rest := range [][]string{{`CALL found()`}, {`CALL skipped()`, `SELECT FOUND_ROWS()`}} {
		if err := play(append([]string{`SELECT k FROM counts`, warn}, rest...)...); err != nil || got != 3 {
			t.Errorf("after warnings and %q, the count is %d, %v", rest, got, err)
		}
	}
	if err := play(page, `SET @a = same(1)`, `SELECT @@error_count`); err != nil || got != 0 {
		t.Errorf("a statement that succeeded had %d errors, %v", got, err)
	}
}

// The store's own questions come between a handler's statements, and must not take their place.
func TestAHandlerStillGetsTheResultOfItsLastStatement(t *testing.T) {
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	db.Do(`CREATE PROCEDURE note() INSERT INTO counts VALUES ('noted', ROW_COUNT())`)
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) (all error) {
		for _, statement := range []string{
			`INSERT INTO counts VALUES ('a', 0), ('b', 0)`, `INSERT INTO counts VALUES ('count', 100 * ROW_COUNT())`,
			`CALL note()`,
			`SELECT SQL_CALC_FOUND_ROWS k FROM counts LIMIT 1`, `INSERT INTO counts VALUES ('found', 10 * FOUND_ROWS())`,
		} {
			_, err := tx.ExecContext(ctx, statement)
			all = errors.Join(all, err)
		}
		return all
	})
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Commit(t.Context(), req.Part)))
	db.WantTotal(241)
}

package mysql_test

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The first handler would have put its session back, had its transaction not aborted. The control changes nothing, and keeps its connection.
func TestASessionsStateDoesNotReachTheNextTransaction(t *testing.T) {
	dialect := dialect.Apart(t)
	for change, isKept := range map[string]string{
		`SELECT 1`:                         `FALSE`,
		`DO 0`:                             `FALSE`,
		`SET foreign_key_checks = 0`:       `NOT @@foreign_key_checks`,
		`SET time_zone = '+09:00'`:         `@@time_zone = '+09:00'`,
		`SET timestamp = 1`:                `YEAR(NOW()) < 2000`,
		`SET innodb_lock_wait_timeout = 9`: `@@innodb_lock_wait_timeout = 9`,
		`SET sql_select_limit = 1`:         `@@sql_select_limit = 1`,
		`SET sql_notes = 0`:                `@@sql_notes = 0`,
		`SET insert_id = 77`:               `@@insert_id = 77`,
		`DO LAST_INSERT_ID(77)`:            `LAST_INSERT_ID() = 77`,
		`INSERT INTO noted VALUES ()`:      `@noted IS NOT NULL`,
		`SELECT go_east()`:                 `@@time_zone = '+07:00'`,
		`SELECT @keelwright_session := 1`:  `@keelwright_session IS NOT NULL`,
		`SELECT 1 /*! , @hidden := 1 */`:   `@hidden IS NOT NULL`,
		`SELECT 'acme' INTO @tenant`:       `@tenant IS NOT NULL`,
		`CREATE TEMPORARY TABLE counts (k VARCHAR(200) PRIMARY KEY, n INT) SELECT 'stale' AS k, 1 AS n`: either(`(SELECT COUNT(*) FROM information_schema.session_status
			WHERE variable_name = 'Com_create_temporary_table' AND variable_value > 0)`, `(SELECT COUNT(*) FROM counts)`),
	} {
		db, ctx := dialect.Database(t), t.Context()
		db.Do(`CREATE FUNCTION go_east() RETURNS INT BEGIN SET time_zone = '+07:00'; RETURN 1; END`)
		db.Do(either(`CREATE TABLE noted (n INT DEFAULT (@noted := 1))`, `CREATE TABLE noted (n INT)`))
		var kept bool
		sessions := map[int]bool{}
		store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
			var session int
			err := tx.QueryRowContext(ctx, `SELECT CONNECTION_ID(), `+isKept).Scan(&session, &kept)
			sessions[session] = true
			_, changeErr := tx.ExecContext(ctx, change)
			return errors.Join(err, changeErr)
		}, mysql.WithConnections(1))
		for n, finish := range []func(context.Context, keelwright.Part) error{store.Abort, store.Commit, store.Abort} {
			req := sqltest.Request(uint32(n), "k")
			if sqltest.Check(t, errors.Join(store.Prepare(ctx, req), finish(ctx, req.Part))); kept {
				t.Errorf("%s reached the next transaction", change)
			}
		}
		if isKept == `FALSE` && len(sessions) != 1 {
			t.Errorf("three parts that changed nothing took %d connections", len(sessions))
		}
	}
}

func TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool(t *testing.T) {
	dialect := dialect.Apart(t)
	for _, c := range []struct {
		name, params, global, statement string
		refused                         bool
	}{
		{name: "control", params: atLevel("READ-COMMITTED"), global: "SERIALIZABLE"},
		{name: "the data source name", params: atLevel("REPEATABLE-READ"), refused: true},
		{name: "the server", global: "SERIALIZABLE", refused: true},
		{name: "a statement", statement: "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", refused: true},
		{name: "a variable", statement: "SET @@" + isolation + " = 'SERIALIZABLE'", refused: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			db := serve(t, cluster, outside.DSN+"&time_zone=%27%2B09%3A00%27"+c.params)
			outside.Do(`SET GLOBAL ` + isolation + ` = '` + cmp.Or(c.global, "REPEATABLE-READ") + `'`)
			defer outside.Do(`SET GLOBAL ` + isolation + ` = DEFAULT`)
			var zone string
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				_, err := db.ExecContext(ctx, cmp.Or(c.statement, "DO 0"))
				return errors.Join(err, db.QueryRowContext(ctx, `SELECT @@time_zone`).Scan(&zone))
			})
			if c.refused != strings.Contains(fmt.Sprint(err), "READ COMMITTED") || !c.refused && (err != nil || zone != "+09:00") {
				t.Errorf("Run = %v, in the time zone %q", err, zone)
			}
		})
	}
}

// At MariaDB's own default of REPEATABLE READ, FOR UPDATE also locks the gap where a row would go. The control runs outside a transaction.
func TestAJoinedCallLocksTheGapsThatTheServersDefaultWould(t *testing.T) {
	for _, mode := range []string{"control", "joined"} {
		t.Run(mode, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			db := serve(t, cluster, outside.DSN)
			sell := func(ctx context.Context) error {
				tx, err := db.BeginTx(ctx, nil)
				sqltest.Check(t, err)
				defer tx.Rollback()
				if err := tx.QueryRow(`SELECT COUNT(*) FROM counts FOR UPDATE`).Scan(new(int)); err != nil {
					return err
				}
				_ = atOnce(outside, `INSERT INTO counts VALUES ('another customer', 1)`)
				_, err = tx.Exec(`INSERT INTO counts VALUES ('this customer', 1)`)
				return errors.Join(err, tx.Commit())
			}
			if mode == "control" {
				sqltest.Check(t, sell(keelwright.Outside(t.Context())))
			} else {
				_, err := cluster.Client().Run(t.Context(), sell, keelwright.ReadYourWrites())
				sqltest.Check(t, err)
			}
			outside.WantTotal(1)
		})
	}
}

// Middleware sets a variable on a connection before the request joins. In the control nothing uses it.
func TestAJoinedCallSeesAVariableThatWasSetOutside(t *testing.T) {
	for _, c := range []struct{ name, set, insert string }{
		{"control", `SET @scratch = 7`, `INSERT INTO counts VALUES ('k', 7)`},
		{"in a trigger", `SET @clerk = 7`, `INSERT INTO counts VALUES ('k', 0)`},
		{"in a statement", `SET @amount = 7`, `INSERT INTO counts VALUES ('k', COALESCE(@amount, 1))`},
		{"by a procedure", `CALL sign_in()`, `INSERT INTO counts VALUES ('k', 0)`},
		{"a setting, by a procedure", `CALL go_east()`, `INSERT INTO counts VALUES ('k', HOUR(FROM_UNIXTIME(0)))`},
	} {
		t.Run(c.name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TRIGGER sign BEFORE INSERT ON counts FOR EACH ROW SET NEW.n = COALESCE(@clerk, NEW.n)`,
				`CREATE PROCEDURE sign_in() SET @clerk = 7`, `CREATE PROCEDURE go_east() SET time_zone = '+07:00'`)
			conn, err := serve(t, cluster, outside.DSN).Conn(t.Context())
			sqltest.Check(t, err)
			defer conn.Close()
			_, err = conn.ExecContext(keelwright.Outside(t.Context()), c.set)
			sqltest.Check(t, err)
			_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				_, err := conn.ExecContext(ctx, c.insert)
				return err
			}, keelwright.ReadYourWrites())
			if c.name == "control" || !strings.Contains(fmt.Sprint(err), "made outside") { // it may refuse
				outside.WantTotal(7)
			}
		})
	}
}

func TestAVariableJoinsWithItsTypeAndDoesNotComeBackOnceReplaced(t *testing.T) {
	const show = `SELECT CONCAT_WS(' ', @i / 2, @u, @d * 3, @f * 3, @s = 'É', COLLATION(@s), HEX(@b), LENGTH(@long), @i < '10', @text < '10')`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	conn, err := serve(t, cluster, outside.DSN).Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	_, err = conn.ExecContext(keelwright.Outside(t.Context()), `SET @I = 7, @u = ~0, @d = 1.50, @f = 1e0 / 7, @s = 'é' COLLATE utf8mb4_bin, @b = X'ff00', @long = REPEAT('x', 5000), @text = '7'`)
	var plain, joined string
	sqltest.Check(t, errors.Join(err, conn.QueryRowContext(keelwright.Outside(t.Context()), show).Scan(&plain)))
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := conn.QueryRowContext(ctx, show).Scan(&joined)
		_, setErr := conn.ExecContext(ctx, `SET @i = NULL`)
		return errors.Join(err, setErr)
	})
	if err != nil || joined != plain {
		t.Errorf("Run = %v, and saw %q, want %q", err, joined, plain)
	}
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		return conn.QueryRowContext(ctx, `SELECT 1 FROM DUAL WHERE @i IS NULL AND @text = 7`).Scan(new(int))
	})
	sqltest.Check(t, err)
}

// Something comes between a statement and the question about its result.
func TestAJoinedCallIsNotGivenAnotherConnectionsResult(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE orders (id INT PRIMARY KEY AUTO_INCREMENT)`)
	db := serve(t, cluster, outside.DSN)
	for _, between := range []string{"nothing", "another connection", "another connection, and then its own", "the start of the transaction"} {
		for _, question := range []string{`ROW_COUNT()`, `LAST_INSERT_ID()`} {
			conn, err := db.Conn(t.Context())
			sqltest.Check(t, err)
			var got, want int64
			_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				first := ctx
				if between == "the start of the transaction" {
					first = keelwright.Outside(t.Context())
				}
				result, err := conn.ExecContext(first, `INSERT INTO orders VALUES (), ()`)
				if err != nil {
					return err
				}
				if want, _ = result.LastInsertId(); question == `ROW_COUNT()` {
					want = 2
				}
				if strings.HasPrefix(between, "another connection") {
					_, err = db.ExecContext(ctx, `INSERT INTO orders VALUES ()`)
				}
				if strings.HasSuffix(between, "its own") && err == nil {
					_, err = conn.ExecContext(ctx, `INSERT INTO counts VALUES (UUID(), 1), (UUID(), 1)`)
				}
				return errors.Join(err, conn.QueryRowContext(ctx, `SELECT `+question).Scan(&got))
			})
			if sqltest.Check(t, conn.Close()); got != want && (between == "nothing" || !strings.Contains(fmt.Sprint(err), "share a session")) {
				t.Errorf("after %s, %s = %d, want %d; Run = %v", between, question, got, want, err)
			}
		}
	}
}

// Two connections insert an order each, and the first asks for the id of its own. Neither need do that in the usual words.
func TestEachJoinedConnectionHasItsOwnLastInsertID(t *testing.T) {
	const insert = `INSERT INTO orders VALUES ()`
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE TABLE orders (id INT PRIMARY KEY AUTO_INCREMENT)`, `CREATE FUNCTION latest() RETURNS INT RETURN LAST_INSERT_ID()`)
	db := serve(t, cluster, outside.DSN)
	conn, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	for _, way := range []string{"", "# a comment\n", either("SET STATEMENT max_statement_time = 9 FOR ", "/* a comment */")} {
		for _, question := range []string{`LAST_INSERT_ID()`, `@@identity`, `latest()`} {
			var got, want int64
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				result, err := conn.ExecContext(ctx, way+insert)
				if err != nil {
					return err
				}
				want, _ = result.LastInsertId()
				_, err = db.ExecContext(ctx, way+insert)
				return errors.Join(err, conn.QueryRowContext(ctx, `SELECT `+question).Scan(&got))
			})
			if err != nil || got != want {
				t.Errorf("after %q, %s = %d, want %d; Run = %v", way+insert, question, got, want, err)
			}
		}
	}

	// The store's connection has the id of an earlier transaction's order.
	var got int64
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error { return db.QueryRowContext(ctx, `SELECT latest()`).Scan(&got) })
	if err != nil || got != 0 {
		t.Errorf("a connection that has inserted nothing was given the id %d; Run = %v", got, err)
	}
}

// Each script runs on two connections, A and B, or as steps, S. It ends by adding a row to counts.
func TestConnectionsInOneTransactionDoNotShareTheirSessions(t *testing.T) {
	dialect := dialect.Apart(t)
	const add, refused = `A INSERT INTO counts VALUES ('k', 0)`, -1 // whose trigger takes @n
	const addHour = ` INSERT INTO counts VALUES ('k', 1 + HOUR(FROM_UNIXTIME(0)))`
	const scratch, addScratch = ` CREATE TEMPORARY TABLE IF NOT EXISTS scratch (n INT)`, ` INSERT INTO counts SELECT 'k', 1 + COUNT(*) FROM scratch`
	for name, c := range map[string]struct {
		dsn     string
		outside string // B runs this first
		script  []string
		want    int64
	}{
		"control":                     {script: []string{`A SET @n = 7`, add}, want: 7},
		"each sets it":                {script: []string{`A SET @n = 7`, `B SET @n = 8`, `A DO 0`, `B DO 0`, add}, want: refused},
		"a whole DECIMAL":             {script: []string{`A SET @d = CAST(-10 AS DECIMAL)`, `A SET @before = CONCAT(@d / 3)`, `B DO 0`, `A SET @n = @before = CONCAT(@d / 3)`, add}, want: 1},
		"a fraction":                  {script: []string{`A SET @d = 10 / 4`, `A SET @before = CONCAT(@d, @d / 3)`, `B DO 0`, `A SET @n = @before = CONCAT(@d, @d / 3)`, add}, want: 1},
		"an unsigned number":          {script: []string{`A SET @u = CAST(5 AS UNSIGNED)`, `B DO 0`, `A CREATE TEMPORARY TABLE copied AS SELECT @u AS u`, `A INSERT IGNORE INTO copied VALUES (-1)`, `A SELECT MIN(u) + 7 INTO @n FROM copied`, add}, want: 7},
		"one has none":                {script: []string{`B SET @n = 8`, add}, want: refused},
		"a step's":                    {script: []string{`A SET @n = 7`, `S SET @n = 8`, add}, want: refused},
		"steps share theirs":          {script: []string{`S SET @n = 8`, `A SET @n = 7`, `S` + add[1:]}, want: refused},
		"an OUT parameter":            {script: []string{`A CALL give(7, @n)`, `B CALL give(8, @n)`, add}, want: refused},
		"a routine's":                 {script: []string{`A SET @n = 7`, `B DO 0`, `B CALL take()`, add}, want: refused},
		"left in the pool":            {outside: `SET @n = 8`, script: []string{`A SET @n = 7`, `B SELECT 1`, add}, want: 7},
		"and still there":             {outside: `SET @n = 8`, script: []string{`B SELECT 1`, `A SET @n = 7`, `B` + add[1:]}, want: refused},
		"beside a transaction":        {outside: `SET @n = 8`, script: []string{`A BeginTx`, `A SET @n = 7`, `B SELECT 1`, add}, want: 7},
		"the data source name's":      {dsn: "@n=6", script: []string{`B SET @n = 8`, add}, want: refused},
		"its own setting":             {script: []string{`B DO 0`, `A SET time_zone = '+09:00'`, `A` + addHour}, want: 10},
		"a setting put back":          {dsn: "time_zone='%2B00:00'", script: []string{`B SET time_zone = '+09:00'`, `B SET time_zone = '+00:00'`, `A` + addHour}, want: 1},
		"its own table":               {script: []string{`A` + scratch, `B DO 0`, `A` + addScratch}, want: 1},
		"its own PREPARE":             {script: []string{`A PREPARE s FROM 'SET @n = 7'`, `B DO 0`, `A EXECUTE s`, add}, want: 7},
		"both only read":              {dsn: "@n=6", script: []string{`B SELECT @n`, add}, want: 6},
		"an address in a string":      {script: []string{`A SET @n = 7`, `B SELECT 'clerk@example.com'`, add}, want: 7},
		"a read of the audited table": {script: []string{`A SET @n = 7`, `B SELECT * FROM counts`, add}, want: 7},
		"another's setting":           {script: []string{`B SET time_zone = '+09:07'`, `A` + addHour}, want: refused},
		"each makes a table":          {script: []string{`B` + scratch, `B DROP TEMPORARY TABLE scratch`, `A` + scratch, `B DO 0`, `A` + addScratch}, want: refused},
		"two tables dropped":          {script: []string{`B CREATE TEMPORARY TABLE other (n INT)`, `B` + scratch, `B DROP TEMPORARY TABLE other, scratch`, `A` + scratch, `A` + addScratch}, want: refused},
		"another's table":             {script: []string{`B` + scratch, `B INSERT INTO scratch VALUES (1)`, `A` + scratch, `A` + addScratch}, want: refused},
		"each has a PREPARE":          {script: []string{`B PREPARE s FROM 'SET @n = 8'`, `A PREPARE s FROM 'SET @n = 7'`, `A EXECUTE s`, add}, want: refused},
		"another's PREPARE":           {script: []string{`A PREPARE s FROM 'SET @n = 7'`, `B PREPARE s FROM 'SET @n = 8'`, `A EXECUTE s`, add}, want: refused},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TRIGGER sign BEFORE INSERT ON counts FOR EACH ROW SET NEW.n = COALESCE(@n, NEW.n)`,
				`CREATE PROCEDURE give(a INT, OUT b INT) SET b = a`, `CREATE PROCEDURE take() SELECT 8 INTO @n`)
			db := serveSteps(t, cluster, withParameters(outside.DSN, c.dsn))
			a, err := db.Conn(t.Context())
			sqltest.Check(t, err)
			defer a.Close()
			b, err := db.Conn(t.Context())
			sqltest.Check(t, err)
			defer b.Close()
			if c.outside != "" {
				_, err = b.ExecContext(keelwright.Outside(t.Context()), c.outside)
				sqltest.Check(t, err)
			}
			_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) (err error) {
				for _, line := range c.script {
					switch who, statement := line[0], line[2:]; {
					case statement == "BeginTx":
						var tx *sql.Tx
						if tx, err = a.BeginTx(ctx, nil); err == nil {
							defer func() { err = errors.Join(err, tx.Commit()) }()
						}
					case who == 'A':
						_, err = a.ExecContext(ctx, statement)
					case who == 'B':
						_, err = b.ExecContext(ctx, statement)
					default:
						_, err = keelwright.Step(ctx, "yard", []byte(statement))
					}
					if err != nil {
						return err
					}
				}
				return nil
			}, keelwright.ReadYourWrites())
			got := outside.Number(`SELECT COALESCE(SUM(n), -1) FROM counts`)
			if got != c.want || err != nil && !strings.Contains(err.Error(), "share a session") {
				t.Errorf("Run = %v, and committed %d, want %d", err, got, c.want)
			}
		})
	}
}

func TestConsecutiveStatementsKeepTheirSessionInABusyPool(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		for _, statement := range []string{`SET @n = 7, time_zone = '+09:00'`, `INSERT INTO counts VALUES ('k', @n + HOUR(FROM_UNIXTIME(0)))`} {
			if _, err := db.ExecContext(ctx, statement); err != nil {
				return err
			}
			taken, err := db.Conn(t.Context()) // by another request
			sqltest.Check(t, err)
			defer taken.Close()
		}
		return nil
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(16)
}

// A variable is set through the pool. The next connection to be taken out reads it, after a later one has run a statement.
func TestTheNextConnectionKeepsItsVariablesThoughALaterOneRunsFirst(t *testing.T) {
	const set, add = `SET @n = 7`, `INSERT INTO counts VALUES ('k', COALESCE(@n, 0))`
	take := func(ctx context.Context, t *testing.T, db *sql.DB) *sql.Conn {
		conn, err := db.Conn(ctx)
		sqltest.Check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	run := func(ctx context.Context, on interface {
		ExecContext(context.Context, string, ...any) (sql.Result, error)
	}, statement string) error {
		_, err := on.ExecContext(ctx, statement)
		return err
	}
	inTx := func(ctx context.Context, db *sql.DB) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		return errors.Join(run(ctx, db, `SELECT 1`), run(ctx, tx, add), tx.Commit())
	}
	for name, rest := range map[string]func(context.Context, *testing.T, *sql.DB) error{
		"control":       func(ctx context.Context, _ *testing.T, db *sql.DB) error { return run(ctx, db, add) },
		"a transaction": func(ctx context.Context, _ *testing.T, db *sql.DB) error { return inTx(ctx, db) },
		"a transaction in a busy pool": func(ctx context.Context, t *testing.T, db *sql.DB) error {
			take(t.Context(), t, db) // by another request
			return inTx(ctx, db)
		},
		"a connection": func(ctx context.Context, t *testing.T, db *sql.DB) error {
			first := take(ctx, t, db)
			return errors.Join(run(ctx, db, `SELECT 1`), run(ctx, first, add))
		},
		"outside, and lent to another request": func(ctx context.Context, t *testing.T, db *sql.DB) error {
			lent := take(t.Context(), t, db)
			return errors.Join(run(ctx, take(ctx, t, db), `SELECT 1`), lent.Close(), run(ctx, db, add))
		},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			db, first := serve(t, cluster, outside.DSN), set
			if strings.HasPrefix(name, "outside") {
				sqltest.Check(t, run(keelwright.Outside(t.Context()), db, set))
				first = `SELECT 1`
			}
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				return errors.Join(run(ctx, db, first), rest(ctx, t, db))
			}, keelwright.ReadYourWrites())
			sqltest.Check(t, err)
			outside.WantTotal(7)
		})
	}
}

// A sql.Conn that is taken out with some other context looks like another request's, and has the transaction's variables all the same.
func TestAConnectionWithAnotherContextKeepsItsVariables(t *testing.T) {
	for name, c := range map[string]struct {
		first         string
		isPassedOver  bool
		wantCommitted int64
	}{
		"control: it runs first":  {`SET @n = 7`, false, 7},
		"control: nothing is set": {`SELECT 1`, true, 1},
		"a later one runs first":  {`SET @n = 7`, true, 7},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			db, add := serve(t, cluster, outside.DSN), `INSERT INTO counts VALUES ('k', COALESCE(@n, 1))`
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				if _, err := db.ExecContext(ctx, c.first); err != nil {
					return err
				}
				conn, err := db.Conn(t.Context())
				if err != nil {
					return err
				}
				defer conn.Close()
				if c.isPassedOver {
					if _, err := db.ExecContext(ctx, `SELECT 1`); err != nil {
						return err
					}
				}
				_, err = conn.ExecContext(ctx, add)
				return err
			}, keelwright.ReadYourWrites())
			sqltest.Check(t, err)
			outside.WantTotal(c.wantCommitted)
		})
	}
}

// A full pool opens a connection for a waiting statement in the background, without that statement's context.
func TestAConnectionWithTheTransactionsContextKeepsItsVariablesInAFullPool(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	db.SetMaxOpenConns(2)
	others, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer others.Close()
	go func() {
		for db.Stats().WaitCount == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_ = others.Raw(func(any) error { return driver.ErrBadConn }) // the pool replaces it, as at the end of its lifetime
	}()
	_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		if _, err := db.ExecContext(ctx, `SET @n = 7`); err != nil {
			return err
		}
		conn, err := db.Conn(ctx)
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err := db.ExecContext(ctx, `SELECT 1`); err != nil {
			return err
		}
		_, err = conn.ExecContext(ctx, `INSERT INTO counts VALUES ('k', COALESCE(@n, 1))`)
		return err
	}, keelwright.ReadYourWrites())
	sqltest.Check(t, err)
	outside.WantTotal(7)
}

package sqltest

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
)

var (
	programs     = flag.Int("programs", 100, "how many random programs to run alone and joined")
	firstProgram = flag.Int("first-program", 0, "the seed of the first")
)

// These lines of a program stand for calls of database/sql. In the others, each # becomes a digit.
const beginTx, beginReadOnly, commitTx, rollbackTx = "BeginTx", "BeginTx read-only", "Commit", "Rollback"

var (
	commonLines = []string{
		`INSERT INTO counts VALUES ('#', #)`, `INSERT INTO counts VALUES ('#', #), ('#', #)`, `INSERT INTO counts VALUES ('#', NULL)`,
		`UPDATE counts SET n = n + # WHERE k >= '#'`, `DELETE FROM counts WHERE k = '#'`, `DELETE FROM children WHERE k = '#' RETURNING n`,
		`INSERT INTO children VALUES ('#', #)`, `INSERT INTO children SELECT k, n FROM counts WHERE k < '#'`,
		`SELECT k, n FROM counts ORDER BY k`, `SELECT n FROM counts WHERE k = '#' FOR UPDATE`, `SELECT k FROM counts ORDER BY k LIMIT 1 FOR UPDATE SKIP LOCKED`,
		`SELECT n FROM missing`, `SELEC 1`, `SELECT (SELECT n FROM counts)`, `CALL add_two('#', '#')`,
		`SAVEPOINT a`, `SAVEPOINT b`, `ROLLBACK TO SAVEPOINT a`, `ROLLBACK TO SAVEPOINT b`, `RELEASE SAVEPOINT a`,
	}
	postgresLines = []string{
		`INSERT INTO counts VALUES ('#', 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n`, `SELECT 1 / (n - #) FROM counts ORDER BY k`,
		`DELETE FROM children; INSERT INTO counts VALUES ('#', 1)`, `TRUNCATE children`,
		`SET LOCAL app.n = #`, `SELECT set_config('app.n', '#', true)`, `INSERT INTO counts VALUES ('#', ('0' || coalesce(current_setting('app.n', true), ''))::int)`,
		`SET LOCAL TIME ZONE #`, `SELECT to_timestamp(0)::text, current_user`, `SET LOCAL ROLE pg_monitor`, `SET LOCAL search_path = public`,
		`SET TRANSACTION READ ONLY`, `SELECT pg_advisory_xact_lock(#)`,
		`DECLARE c CURSOR FOR SELECT k FROM counts ORDER BY k`, `FETCH c`,
	}
	mariaDBLines = []string{
		`INSERT INTO counts VALUES ('#', 1) ON DUPLICATE KEY UPDATE n = n + 1`, `REPLACE INTO counts VALUES ('#', #)`, `INSERT IGNORE INTO counts VALUES ('#', NULL)`,
		`SET @n = #`, `INSERT INTO counts VALUES ('#', @n)`, `SET time_zone = '+0#:00'`, `SELECT FROM_UNIXTIME(0)`,
		`SET sql_mode = ''`, `SET foreign_key_checks = # > 4`, `SET unique_checks = # > 4`, `SET sql_select_limit = #`,
		`SELECT LAST_INSERT_ID(#)`, `BEGIN NOT ATOMIC DELETE FROM children; INSERT INTO counts VALUES ('#', 1); END`,
	}
	// These take the place of the lines that MySQL would not understand.
	mySQLLines = map[string]string{
		`DELETE FROM children WHERE k = '#' RETURNING n`:                                 `DELETE FROM children WHERE k = '#'`,
		`BEGIN NOT ATOMIC DELETE FROM children; INSERT INTO counts VALUES ('#', 1); END`: `SELECT n FROM counts WHERE k <= '#' ORDER BY k FOR SHARE`,
	}
	// Most of these end the try, so they are drawn less often.
	rareLines = []string{
		`BEGIN`, `COMMIT`, `ROLLBACK`, `RESET ALL`, `SET autocommit = 0`, `SET app.n = #`, `SET SESSION TRANSACTION READ ONLY`, `SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY`,
		`RELEASE SAVEPOINT keelwright`, `ROLLBACK TO SAVEPOINT keelwright`, `SAVEPOINT keelwright`,
	}
)

func (d *Dialect) program(seed int) (lines []string) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	choices := append(slices.Clone(commonLines), postgresLines...)
	if d.Either("", "MariaDB") != "" {
		choices = append(slices.Clone(commonLines), mariaDBLines...)
	}
	// A few lines at a time meet each other more often than all of them would.
	random.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	choices = append(choices[:8], commonLines[0])
	open := false
	for range 24 {
		line := choices[random.IntN(len(choices))]
		switch n := random.IntN(100); {
		case n == 0:
			line = rareLines[random.IntN(len(rareLines))]
		case n < 25 && open:
			line, open = []string{commitTx, commitTx, rollbackTx}[n%3], false
		case n < 25:
			line, open = []string{beginTx, beginTx, beginTx, beginReadOnly}[n%4], true
		}
		if d.Kind == localdb.MySQL {
			line = cmp.Or(mySQLLines[line], line)
		}
		for strings.Contains(line, "#") {
			line = strings.Replace(line, "#", fmt.Sprint(random.IntN(10)), 1)
		}
		lines = append(lines, line)
	}
	if open {
		lines = append(lines, commitTx)
	}
	return lines
}

// play runs a program on one connection, and goes on after errors. It tells saw what each line gave, and stops if that fails.
func play(ctx context.Context, db *sql.DB, program []string, saw func(line int, result string, err error) error) error {
	conn, err := db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var tx *sql.Tx
	defer func() {
		if tx != nil {
			_ = tx.Rollback()
		}
	}()
	for i, line := range program {
		var via interface {
			execer
			QueryContext(context.Context, string, ...any) (*sql.Rows, error)
		} = conn
		if tx != nil {
			via = tx
		}
		var result any
		switch {
		case line == beginTx, line == beginReadOnly:
			tx, err = conn.BeginTx(ctx, &sql.TxOptions{ReadOnly: line == beginReadOnly})
		case tx == nil && (line == commitTx || line == rollbackTx):
		case line == commitTx:
			tx, err = nil, tx.Commit()
		case line == rollbackTx:
			tx, err = nil, tx.Rollback()
		case strings.HasPrefix(line, "SELECT"), strings.HasPrefix(line, "FETCH"), strings.Contains(line, "RETURNING"):
			result, err = allRows(via.QueryContext(ctx, line))
		default:
			var done sql.Result
			if done, err = via.ExecContext(ctx, line); err == nil {
				result, _ = done.RowsAffected()
			}
		}
		if err != nil {
			result = "an error"
		}
		if err := saw(i, fmt.Sprint(result), err); err != nil {
			return err
		}
	}
	return nil
}

func allRows(rows *sql.Rows, err error) (all []sql.NullString, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, _ := rows.Columns() // Err has any error
	for rows.Next() {
		row, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for i := range row {
			targets[i] = &row[i]
		}
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		all = append(all, row...)
	}
	return all, rows.Err()
}

func (db *Database) contents() string {
	all, err := allRows(db.Query(`SELECT k, n FROM counts UNION ALL SELECT CONCAT('child of ', k), n FROM children ORDER BY k, n`))
	Check(db.t, err)
	return fmt.Sprint(all)
}

// JoinedSQLMeansWhatItDoesAlone runs random programs in a database of their own, and in a Keelwright transaction. There
// each line must give the same result, or an error. If the program gets no such error, it must leave the same rows.
func (d *Dialect) JoinedSQLMeansWhatItDoesAlone(t *testing.T, open OpenDB) {
	alone, joined, cluster := d.Database(t), d.Database(t), keelwrighttest.New(t)
	const addTwo = `BEGIN INSERT INTO counts VALUES (a, 1); INSERT INTO counts VALUES (b, 1); END`
	for _, db := range []*Database{alone, joined} {
		db.Do(`CREATE TABLE children (k VARCHAR(200), n BIGINT CHECK (n < 8), FOREIGN KEY (k) REFERENCES counts (k))`,
			`CREATE PROCEDURE add_two(a TEXT, b TEXT) `+d.Either(`LANGUAGE plpgsql AS '`+addTwo+`'`, addTwo))
	}
	db, client, committed := open.Serve(t, cluster, joined.DSN), cluster.Client(), 0
	for seed := *firstProgram; seed < *firstProgram+*programs; seed++ {
		for _, db := range []*Database{alone, joined} {
			db.Do(`DELETE FROM children`, `DELETE FROM counts`, `INSERT INTO counts VALUES ('2', 2), ('5', 5)`)
		}
		program, wantRows := d.program(seed), alone.contents()
		var want []string
		Check(t, play(t.Context(), alone.DB, program, func(_ int, result string, _ error) error {
			want = append(want, result)
			return nil
		}))
		var wrong error
		_, err := client.Run(t.Context(), func(ctx context.Context) error {
			return play(ctx, db, program, func(i int, result string, err error) error {
				if result == want[i] {
					return nil
				}
				if err == nil {
					err = fmt.Errorf("line %d gave %s, and alone %s", i+1, result, want[i])
					wrong = err
				}
				return fmt.Errorf("%s: %w", program[i], err)
			})
		}, keelwright.ReadYourWrites())
		if err == nil {
			wantRows = alone.contents()
			committed++
		} else if t.Logf("seed %d: %v", seed, err); !errors.Is(err, keelwright.ErrAborted) {
			continue
		}
		if got := joined.contents(); got != wantRows {
			wrong = fmt.Errorf("Run = %v, and left %s, want %s", err, got, wantRows)
		}
		if wrong != nil {
			t.Errorf("seed %d: %v, in\n%s", seed, wrong, strings.Join(program, "\n"))
		}
	}
	if t.Logf("%d of %d programs committed", committed, *programs); committed < *programs/3 {
		t.Error("too few committed to show anything")
	}
}

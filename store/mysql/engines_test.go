package mysql_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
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

// The store cannot see the write, whose SQL is built as it runs, and trusted. InnoDB is there to show that an ordinary rollback is quiet.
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
				notes.Do(`CREATE TABLE notes (n INT) ENGINE = `+engine, `CREATE PROCEDURE note() COMMENT 'keelwright:trusted' EXECUTE IMMEDIATE CONCAT('INSERT INTO ', REVERSE('seton'), ' VALUES (1)')`)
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

// The other database's table, and all the code, are made a moment before the write.
func TestAnAbortUndoesAWriteToAnotherDatabase(t *testing.T) {
	for name, write := range map[string]string{
		"InnoDB":                          "INSERT INTO `%s`.counts VALUES ('k', 1)",       // a control
		"MyISAM, only read":               "INSERT INTO counts SELECT k, n FROM %s.counts", // another
		"MyISAM":                          "INSERT INTO `%s`.counts VALUES ('k', 1)",
		"MyISAM in a procedure":           "CALL %s.note()",
		"MyISAM in a function":            "SELECT noted() -- %s",
		"MyISAM in a trigger":             "DELETE FROM visits -- %s",
		"MyISAM in a view":                "UPDATE theirs SET n = 1 -- %s",
		"MyISAM in a join":                "UPDATE (SELECT 1 FROM visits WHERE n = 1) v, %s.counts c SET c.n = 1",
		"MyISAM, ANSI quotes":             `UPDATE "%s"."counts" SET n = 1`,
		"MyISAM of its own":               "INSERT INTO notes VALUES (1) -- %s",
		"MyISAM, escaped":                 `EXECUTE IMMEDIATE 'UPDATE\n%s.counts\tSET n = 1'`,
		"MyISAM, quoted word":             "UPDATE (SELECT 1) AS `set`, %s.counts c SET c.n = 1",
		"MyISAM, quoted quote":            "INSERT INTO %s.`a``b` VALUES ('k', 1)",
		"MyISAM, dollar":                  "INSERT INTO %s.$a$ VALUES ('k', 1)",
		"MyISAM, brackets":                "INSERT INTO [%s].[counts] VALUES ('k', 1)",
		"MyISAM, empty comment":           "--\nINSERT INTO %s.counts VALUES ('k', 1)",
		"MyISAM, vertical tab":            "INSERT INTO\v%s.counts VALUES ('k', 1)",
		"MyISAM, own settings":            mysql.Patiently + "UPDATE %s.counts SET n = 1",
		"MyISAM, star and comment":        "SELECT 2*/* it's */3, noted(), '%s'",
		"MyISAM, small m":                 "INSERT INTO /*m! x */ %s.counts VALUES ('k', 1)",
		"MyISAM, large M":                 "EXECUTE IMMEDIATE 'SELECT 1 /*M!, noted() */' -- %s",
		"MyISAM, two versions":            "INSERT INTO /*!999999 x */ /*!50000 %s.counts */ VALUES ('k', 1)",
		"MyISAM, nested comment":          "INSERT INTO /*!999999 /* */ x */ %s.counts VALUES ('k', 1)",
		"MyISAM, needless escape":         `EXECUTE IMMEDIATE 'UPDATE %s.\counts SET n = 1'`,
		"MyISAM, number and word":         "SELECT 1e0FROM .noting -- %s",
		"MyISAM, quoted where":            "DELETE c FROM (SELECT 1) `where` JOIN %s.counts c",
		"MyISAM, quoted sign":             "UPDATE (SELECT 1) `;` JOIN %s.counts c SET c.n = 1",
		"MyISAM, variable":                "UPDATE (SELECT 1) a JOIN (SELECT 1) b ON @set IS NULL JOIN %s.counts c SET c.n = 1",
		"MyISAM, a number in a variable":  "UPDATE (SELECT 1) a JOIN (SELECT 1) b ON @1e1set IS NULL JOIN %s.counts c SET c.n = 1",
		"MyISAM, a dot in a variable":     "UPDATE (SELECT 1) a JOIN (SELECT 1) b ON @a..1where IS NULL JOIN %s.counts c SET c.n = 1",
		"MyISAM, latin1":                  "UPDATE\xa0%s.counts SET n = 1",
		"MyISAM, UTF-8 as latin1":         "SELECT 1 àFROM .noting -- %s",
		"MyISAM, gbk":                     "SELECT '\xbf\\', noted(), '%s'",
		"MyISAM, as in Oracle":            "BEGIN %s.note; END",
		"MyISAM, with an accent":          "CALL %s.nóte()",
		"MyISAM, newer servers":           "INSERT INTO /*!999999 NEW_OPTION */ %s.counts VALUES ('k', 1)",
		"MyISAM, quoted variable":         `BEGIN NOT ATOMIC DECLARE v TEXT DEFAULT CONCAT('UPDATE %s.', REVERSE('stnuoc'), ' SET n = 1'); EXECUTE IMMEDIATE "v"; END`,
		"MyISAM, two words":               `BEGIN NOT ATOMIC DECLARE "a v" TEXT DEFAULT CONCAT('UPDATE %s.', REVERSE('stnuoc'), ' SET n = 1'); EXECUTE IMMEDIATE "a v"; END`,
		"MyISAM, quoted parameter":        "CALL run(CONCAT('UPDATE %s.', REVERSE('stnuoc'), ' SET n = 1'))",
		"MyISAM, mark in a string":        "EXECUTE IMMEDIATE CONCAT('UPDATE %s.', REVERSE('stnuoc'), ' SET n = 1 WHERE k <> ''/* keelwright:trusted */''')",
		"MyISAM, twice no escapes":        `EXECUTE IMMEDIATE 'DO ''a\'', noted(), ''%s'''`,
		"MyISAM after a backslash":        "CALL tidy() -- %s",
		"MyISAM, no escapes":              `DO 'a\', noted(), '%s'`,
		"MyISAM, dot in a list":           "UPDATE (SELECT 1) a, .theirs t SET t.n = 1 -- %s",
		"MyISAM, dot in a join":           "SELECT * FROM visits JOIN .noting -- %s",
		"MyISAM, an earlier string":       "IF '#' <> '' THEN EXECUTE IMMEDIATE 'UPDATE %s.counts SET n = 1'; END IF",
		"MyISAM, a statement's name":      "BEGIN NOT ATOMIC PREPARE raise FROM 'UPDATE %s.counts SET n = 1'; EXECUTE raise; END",
		"MyISAM, where and a hint":        "DELETE c FROM counts `where` USE INDEX FOR GROUP BY () RIGHT JOIN %s.counts c ON TRUE",
		"MyISAM, set and a sign":          "UPDATE (SELECT 1 AS `set`) a JOIN (SELECT 1) b ON `set` <= 1, %s.counts c SET c.n = 1",
		"MyISAM, a variable named set":    "BEGIN NOT ATOMIC DECLARE `set` TEXT DEFAULT REVERSE(')(deton OD'); EXECUTE IMMEDIATE `set`; END -- %s",
		"MyISAM, a routine's space":       "CALL spaced() -- %s",
		"MyISAM, a routine's other space": "CALL spaced() -- %s",
		"MyISAM, a routine's line":        "CALL lined() -- %s",
		"MyISAM, a handler in Oracle":     "CALL handled() -- %s",
		"MyISAM, built":                   "EXECUTE IMMEDIATE CONCAT('UPDATE %s.', REVERSE('stnuoc'), ' SET n = 1')",
	} {
		t.Run(name, func(t *testing.T) {
			db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
			mode := "ANSI_QUOTES"
			if strings.HasSuffix(name, "no escapes") {
				mode = "NO_BACKSLASH_ESCAPES"
			} else if strings.HasSuffix(name, "parameter") {
				mode = "STRICT_ALL_TABLES"
			} else if strings.HasSuffix(name, "brackets") {
				mode = "MSSQL"
			} else if strings.HasSuffix(name, "Oracle") {
				mode = "ORACLE"
			} else if charset := name[strings.LastIndex(name, " ")+1:]; charset == "latin1" || charset == "gbk" {
				db.DSN += "&interpolateParams=false&charset=" + charset
			}
			store := open(t, db.DSN+"&sql_mode=%27"+mode+"%27", func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
				_, err := tx.ExecContext(ctx, fmt.Sprintf(write, other.Name()))
				return err
			})
			other.Do(`ALTER TABLE counts ENGINE = `+name[:6], `INSERT INTO counts VALUES ('old', 0)`, `CREATE PROCEDURE note() INSERT INTO counts VALUES ('k', 1)`,
				"CREATE VIEW `a``b` AS SELECT * FROM counts", `CREATE VIEW $a$ AS SELECT * FROM counts`)
			db.Do(`CREATE FUNCTION noted() RETURNS INT BEGIN CALL `+other.Name()+`.note(); RETURN 1; END`, `CREATE VIEW theirs AS SELECT * FROM `+other.Name()+`.counts`,
				`CREATE TABLE visits SELECT 1 AS n`, `CREATE TRIGGER depart AFTER DELETE ON visits FOR EACH ROW DO noted()`, `CREATE TABLE notes (n INT)`,
				`CREATE PROCEDURE tidy() DO REPLACE('a', '\\', '/'), noted(), 'b'`, `CREATE VIEW noting AS SELECT noted()`)
			if name == "MyISAM, quoted parameter" { // a routine keeps the mode that it was made in
				db.Do(`SET STATEMENT sql_mode = 'ANSI_QUOTES' FOR EXECUTE IMMEDIATE 'CREATE PROCEDURE run("a v" TEXT) EXECUTE IMMEDIATE "a v"'`)
			}
			if routine := map[string]string{
				"MyISAM, a routine's space":       "spaced() EXECUTE IMMEDIATE 'DO\xa0noted()'",
				"MyISAM, a routine's other space": "spaced() INSERT\xa0theirs VALUES ('k', 1)",
				"MyISAM, a routine's line":        `lined() EXECUTE IMMEDIATE 'DO #\\\n noted()'`,
				"MyISAM, a handler in Oracle":     `handled AS CONTINUE HANDLER FOR SQLSTATE '45000' ` + other.Name() + `.note; BEGIN SIGNAL SQLSTATE '45000'; END`,
			}[name]; routine != "" {
				old, err := sql.Open("mysql", db.DSN+"&charset=latin1&sql_mode=%27"+mode+"%27")
				sqltest.Check(t, err)
				_, err = old.Exec(`CREATE PROCEDURE ` + routine)
				sqltest.Check(t, errors.Join(err, old.Close()))
			}
			if name == "MyISAM of its own" {
				db.Do(`ALTER TABLE notes ENGINE = MyISAM`)
			}
			if err := store.Prepare(t.Context(), req); err != nil && (name == "InnoDB" || name == "MyISAM, only read") { // it may refuse the others
				t.Error(err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			if other.WantTotal(0); db.Number(`SELECT COUNT(*) FROM notes`) > 0 || other.Number(`SELECT COUNT(*) FROM counts`) != 1 {
				t.Error("a note or a deletion was kept")
			}
		})
	}
}

// The mode says where a string ends, and whether double quotes make one.
func TestAnAbortUndoesAWriteByAHandlerThatChangesItsMode(t *testing.T) {
	const hidden = `DO 'a\', noted(), 'b'`
	for name, queries := range map[string][]string{
		"InnoDB":             {`SET sql_mode = 'NO_BACKSLASH_ESCAPES'`, hidden}, // a control
		"MyISAM, no escapes": {`SET sql_mode = 'NO_BACKSLASH_ESCAPES'`, hidden},
		"MyISAM, variable":   {`SET sql_mode = 'ANSI_QUOTES'`, `BEGIN NOT ATOMIC DECLARE "a v" TEXT DEFAULT REVERSE(')(deton OD'); EXECUTE IMMEDIATE "a v"; END`},
		"MyISAM, in steps":   {`SET sql_mode = 'NO_BACKSLASH_ESCAPES'`, hidden},
		"MyISAM, in a call":  {`CALL loosely()`},
	} {
		t.Run(name, func(t *testing.T) {
			db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
			other.Do(`ALTER TABLE counts ENGINE = ` + name[:6])
			db.Do(`CREATE FUNCTION noted() RETURNS INT BEGIN INSERT INTO `+other.Name()+`.counts VALUES ('k', 1); RETURN 1; END`,
				`CREATE PROCEDURE loosely() BEGIN SET sql_mode = 'ANSI_QUOTES'; EXECUTE IMMEDIATE 'DO (SELECT 1 AS "a\\"), noted(), (SELECT 1 AS "b")'; END`)
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				for query := range strings.Lines(string(req.Payload)) {
					if _, err := tx.ExecContext(ctx, query); err != nil {
						return err
					}
				}
				return nil
			})
			var err error
			if req.Payload = []byte(strings.Join(queries, "\n")); name != "MyISAM, in steps" {
				err = store.Prepare(t.Context(), req)
			} else {
				work, failed := store.Begin(t.Context(), req.Service, keelwright.WorkInfo{})
				sqltest.Check(t, failed)
				defer work.Discard()
				for _, query := range queries {
					req.Payload = []byte(query)
					err = errors.Join(err, work.Call(t.Context(), req))
				}
			}
			if name == "InnoDB" && err != nil || name != "InnoDB" && err == nil {
				t.Errorf("the handler returned %v", err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			other.WantTotal(0)
		})
	}
}

// The first statement changes how the server reads the second.
func TestAnAbortUndoesAWriteAfterAChangeToTheSession(t *testing.T) {
	const inGBK = `DO '中\', noted(), 'b'` // where the first backslash is half of a character
	db, other, cluster := dialect.Database(t), dialect.Database(t), keelwrighttest.New(t)
	other.Do(`ALTER TABLE counts ENGINE = MyISAM`)
	db.Do(`CREATE FUNCTION noted() RETURNS INT BEGIN INSERT INTO `+other.Name()+`.counts VALUES (UUID_SHORT(), 1); RETURN 1; END`,
		`CREATE TABLE names (names INT, charset INT)`)
	var script [2]string
	play := func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		_, err := tx.ExecContext(ctx, script[0])
		if err == nil {
			_, err = tx.ExecContext(ctx, script[1])
		}
		return err
	}
	store, pool, n := open(t, db.DSN, play), sqltest.OpenDB(mysql.OpenDB).Serve(t, cluster, db.DSN), uint32(0)
	errGaveUp := errors.New("the client gave up")
	for name, abort := range map[string]func() error{
		"a handler": func() error {
			n++
			req := sqltest.Request(n, "k")
			return errors.Join(store.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part))
		},
		"a joined call": func() error {
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error { return cmp.Or(play(ctx, pool, keelwright.Request{}), errGaveUp) })
			if errors.Is(err, errGaveUp) {
				return nil
			}
			return err
		},
	} {
		for _, script = range [][2]string{
			{`SET NAMES gbk`, inGBK},
			{`SET @a = 1, CHARACTER SET 'gbk'`, inGBK},
			{`SET @a = MID('a' FROM 1 FOR 1), CHARACTER SET 'gbk'`, inGBK},
			{`SET @@session.character_set_client := gbk`, inGBK},
			{`EXECUTE IMMEDIATE 'SET CHARSET gbk'`, inGBK},
			{`BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @a = 1, NAMES gbk; SIGNAL SQLSTATE '45000'; END`, inGBK},
			{`SET sql_mode = 'NO_BACKSLASH_ESCAPES'`, `DO 'a\', noted(), 'b'`},
			{`USE ` + other.Name(), `INSERT INTO counts VALUES (UUID_SHORT(), 1)`},
			{mysql.Patiently + `USE ` + other.Name(), `INSERT INTO counts VALUES (UUID_SHORT(), 1)`},
		} {
			if err := abort(); other.Number(`SELECT COUNT(*) FROM counts`) > 0 {
				t.Errorf("%s kept the write of %q: %v", name, script, err)
				other.Do(`DELETE FROM counts`)
			}
		}
		for _, script = range [][2]string{ // controls
			{`SET NAMES utf8mb4 COLLATE utf8mb4_bin`, `DO '中\\'`},
			{`UPDATE names SET names = 1, charset = 2 ORDER BY charset, names DESC`, `SET @a = CAST('a' AS CHAR CHARACTER SET latin1), @b = @@character_set_client`},
			{`SET @a = EXISTS (SELECT names, charset FROM names)`, `BEGIN NOT ATOMIC SET @b = 'Use another name'; EXECUTE IMMEDIATE 'DO 1'; END`},
			{`SET @b = ''`, `IF @b = 'use' THEN EXECUTE IMMEDIATE 'DO 1'; END IF`},
		} {
			if err := abort(); err != nil {
				t.Errorf("%s was refused %q: %v", name, script, err)
			}
		}
	}
}

// The store reads the text of a PREPARE only in the transaction that runs it.
func TestAnAbortUndoesAWriteThatAnEarlierTransactionPrepared(t *testing.T) {
	db, other := dialect.Database(t), dialect.Database(t)
	other.Do(`CREATE TABLE notes (n INT)`)
	store := open(t, db.DSN, runLines)
	control := sqltest.Request(1, "PREPARE noting FROM 'INSERT INTO "+other.Name()+".notes VALUES (1)'\nEXECUTE noting")
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), control), store.Commit(t.Context(), control.Part)))
	other.Do(`ALTER TABLE notes ENGINE = MyISAM`)
	for n := range uint32(4) { // the pool has several connections
		req := sqltest.Request(2+n, "EXECUTE noting")
		vote := store.Prepare(t.Context(), req)
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
		if other.Number(`SELECT COUNT(*) FROM notes`) != 1 {
			t.Fatalf("the write was kept, and Prepare = %v", vote)
		}
	}
}

// A connection has the mode that the server had when it was made.
func TestAnAbortUndoesAWriteAfterTheServersModeHasChanged(t *testing.T) {
	db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
	other.Do(`ALTER TABLE counts ENGINE = MyISAM`)
	db.Do(`CREATE FUNCTION noted() RETURNS INT BEGIN INSERT INTO ` + other.Name() + `.counts VALUES ('k', 1); RETURN 1; END`)
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		_, err := tx.ExecContext(ctx, `DO 'a\', noted(), 'b'`)
		return err
	})
	db.Do(`SET GLOBAL sql_mode = 'NO_BACKSLASH_ESCAPES'`)
	defer db.Do(`SET GLOBAL sql_mode = DEFAULT`)
	if store.Prepare(t.Context(), req) == nil {
		t.Error("the part was prepared")
	}
	sqltest.Check(t, store.Abort(t.Context(), req.Part))
	other.WantTotal(0)
}

func TestBuiltSQLRunsIfItIsALiteralOrACommentVouchesForIt(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`CREATE PROCEDURE marked() BEGIN EXECUTE IMMEDIATE REVERSE('1 OD'); /* keelwright:trusted */ END`, `CREATE PROCEDURE literal() EXECUTE IMMEDIATE "DO 1"`)
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) (err error) {
		for _, query := range []string{`CALL marked()`, `CALL literal()`, `EXECUTE IMMEDIATE "DO 1"`, `EXECUTE IMMEDIATE REVERSE('1 OD') # keelwright:trusted`} {
			_, failed := tx.ExecContext(ctx, query)
			err = errors.Join(err, failed)
		}
		return err
	})
	req := sqltest.Request(1, "k")
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part)))
}

// A migration's user has made a trigger, which writes to a database that the service's user knows nothing of.
func TestAnAbortUndoesAWriteByAnotherUsersCode(t *testing.T) {
	grants := []string{"TRIGGER, SHOW VIEW ON own.*", "SELECT ON mysql.proc", "REFERENCES ON *.*", "TRIGGER, SHOW VIEW ON other.*"} // as in docs/guides/stores.md
	for _, engine := range []string{"InnoDB", "MyISAM", "MyISAM, behind a trigger there"} {
		for granted := range len(grants) + 1 {
			t.Run(fmt.Sprint(engine, "/", granted), func(t *testing.T) {
				db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
				user := db.Name() + "@localhost"
				db.Do(`CREATE USER `+user, `GRANT SELECT, INSERT, UPDATE, DELETE, CREATE ON `+db.Name()+`.* TO `+user)
				for _, grant := range grants[:granted] {
					db.Do(`GRANT ` + strings.NewReplacer("own", db.Name(), "other", other.Name()).Replace(grant) + ` TO ` + user)
				}
				store := open(t, strings.Replace(db.DSN, "root", db.Name(), 1), count)
				sqltest.Check(t, errors.Join(store.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part))) // with no code it needs no grant

				table := "counts"
				if other.Do(`ALTER TABLE counts ENGINE = ` + engine[:6]); strings.HasSuffix(engine, "there") {
					table = "inbox"
					other.Do(`CREATE TABLE inbox (k TEXT, n INT)`, `CREATE TRIGGER pass AFTER INSERT ON inbox FOR EACH ROW INSERT INTO counts VALUES ('k', 1)`)
				}
				db.Do(`CREATE TRIGGER audit AFTER INSERT ON counts FOR EACH ROW INSERT INTO ` + other.Name() + `.` + table + ` VALUES ('k', 1)`)
				req = sqltest.Request(2, "k")
				err := store.Prepare(t.Context(), req)
				saysWhy := strings.Contains(fmt.Sprint(err), "REFERENCES") || strings.Contains(fmt.Sprint(err), "ENGINE = InnoDB")
				if works := granted == len(grants) && engine == "InnoDB"; works && err != nil || !works && !saysWhy {
					t.Errorf("Prepare = %v", err)
				}
				sqltest.Check(t, store.Abort(t.Context(), req.Part))
				other.WantTotal(0)
			})
		}
	}
}

// The procedure has its maker's rights, so the service's user would need none on the view.
func TestTheGrantsThatARefusalAsksForAreEnoughForAView(t *testing.T) {
	db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
	user := db.Name() + "@localhost"
	other.Do(`CREATE VIEW rates AS SELECT 1`)
	db.Do(`CREATE PROCEDURE rate() DO (SELECT COUNT(*) FROM `+other.Name()+`.rates)`, `CREATE USER `+user, `GRANT ALL ON `+db.Name()+`.* TO `+user,
		`GRANT TRIGGER, SHOW VIEW ON `+other.Name()+`.* TO `+user, `GRANT SELECT ON mysql.proc TO `+user, `GRANT REFERENCES ON *.* TO `+user)
	prepare := func() error {
		store := open(t, strings.Replace(db.DSN, "root", db.Name(), 1), func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
			_, err := tx.ExecContext(ctx, `CALL rate()`)
			return err
		})
		return errors.Join(store.Prepare(t.Context(), req), store.Abort(t.Context(), req.Part))
	}
	if err := prepare(); !strings.Contains(fmt.Sprint(err), "SELECT on each view") {
		t.Errorf("Prepare = %v", err)
	}
	db.Do(`GRANT SELECT ON ` + other.Name() + `.rates TO ` + user)
	req = sqltest.Request(2, "k")
	sqltest.Check(t, prepare())
}

// The migration comes after the handler has begun, and before its write.
func TestAnAbortUndoesAWriteToATableThatHasJustChanged(t *testing.T) {
	for _, engine := range []string{"InnoDB", "MyISAM"} { // the first is a control
		t.Run(engine, func(t *testing.T) {
			db, req := dialect.Database(t), sqltest.Request(1, "k")
			store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				_, err := db.Exec(`ALTER TABLE counts ENGINE = ` + engine)
				return errors.Join(err, count(ctx, tx, req))
			})
			_ = store.Prepare(t.Context(), req) // it may refuse
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			db.WantTotal(0)
		})
	}
}

// migrations make the statement CALL note() write to a table that is MyISAM, by changing one thing on its way.
var migrations = map[string]string{
	"engine":    `ALTER TABLE counts ENGINE = MyISAM`,
	"name":      `RENAME TABLE counts TO old_counts, other.counts TO counts`,
	"trigger":   `CREATE TRIGGER pass AFTER INSERT ON counts FOR EACH ROW INSERT INTO other.counts VALUES ('k', 1)`,
	"view":      `CREATE OR REPLACE VIEW amounts AS SELECT other.amount() AS n`,
	"function":  `CREATE OR REPLACE FUNCTION amount(n INT) RETURNS INT RETURN other.amount()`,
	"procedure": `CREATE OR REPLACE PROCEDURE note() INSERT INTO other.counts VALUES ('k', 1)`,
}

// toMigrate returns a database for one of those, and a check that nothing has been kept.
func toMigrate(t *testing.T, migration string) (db *sqltest.Database, statement string, wantNothing func()) {
	db, other := dialect.Database(t), dialect.Database(t)
	other.Do(`ALTER TABLE counts ENGINE = MyISAM`, `CREATE FUNCTION amount() RETURNS INT BEGIN INSERT INTO counts VALUES ('k', 1); RETURN 1; END`)
	db.Do(`CREATE FUNCTION amount(n INT) RETURNS INT RETURN n`, `CREATE VIEW amounts AS SELECT 1 AS n`,
		`CREATE PROCEDURE note() INSERT INTO counts SELECT 'k', amount(n) FROM amounts`, `CREATE FUNCTION noted() RETURNS INT BEGIN CALL note(); RETURN 1; END`)
	return db, strings.Replace(migration, "other", other.Name(), 1), func() {
		if db.WantTotal(0); !strings.HasPrefix(migration, "RENAME") {
			other.WantTotal(0)
		}
	}
}

func callNote(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
	_, err := tx.ExecContext(ctx, `CALL note()`)
	return err
}

// The migration comes when the store has passed the statement, which is on its way to the server.
func TestAnAbortUndoesAWriteThatAMigrationOvertakes(t *testing.T) {
	for _, name := range append(slices.Sorted(maps.Keys(migrations)), "control") {
		t.Run(name, func(t *testing.T) {
			db, migration, wantNothing := toMigrate(t, cmp.Or(migrations[name], `DO 0`))
			proxy, dsn := db.Proxy()
			store, req := open(t, dsn, callNote), sqltest.Request(1, "k")
			caught := proxy.Catch("CALL note()")
			vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
			call := <-caught
			_, _ = db.Exec(`SET STATEMENT lock_wait_timeout = 0 FOR ` + migration) // it may be kept out
			if call.Deliver(); <-vote != nil && name == "control" {
				t.Error("it voted no")
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			wantNothing()
		})
	}
}

// Each of these statements reaches no such table until the migration, which again comes when it is on its way.
func TestAnAbortUndoesAWriteThroughANameThatIsHardToLock(t *testing.T) {
	const move, write = `RENAME TABLE other.counts TO Fresh`, `INSERT INTO other.counts VALUES ('k', 1)`
	const pass = `CREATE TRIGGER other.pass AFTER INSERT ON other.inbox FOR EACH ROW ` + write
	for name, c := range map[string]struct{ statement, migration string }{
		"a new table":                           {`INSERT INTO Fresh VALUES ('k', 1)`, move},
		"a new table in a join":                 {`UPDATE (SELECT 1) o, Fresh f SET f.n = 1`, move},
		"a new table in a procedure":            {`CALL early()`, move},
		"a new table in a trigger":              {`DELETE FROM visits`, move},
		"a new view":                            {`SELECT * FROM counts RIGHT JOIN Fresh ON TRUE`, `CREATE VIEW Fresh AS SELECT other.amount()`},
		"a new function":                        {`SELECT Fresh()`, `CREATE FUNCTION Fresh() RETURNS INT RETURN other.amount()`},
		"a new procedure":                       {`CALL Fresh`, `CREATE PROCEDURE Fresh() ` + write},
		"a table becomes a view":                {`SELECT * FROM visits`, `RENAME TABLE visits TO old_visits, spare TO visits`},
		"a table that it may not read":          {`INSERT INTO other.outbox VALUES (1)`, `CREATE TRIGGER other.pass AFTER INSERT ON other.outbox FOR EACH ROW ` + write},
		"another user's trigger":                {`INSERT INTO visits VALUES (2)`, pass},
		"another user's view":                   {`INSERT INTO guests VALUES (2)`, pass},
		"another user's procedure":              {`CALL post()`, pass},
		"an administrator's function":           {`CALL post()`, `CREATE OR REPLACE PROCEDURE post() ` + write},
		"a package":                             {`CALL mail.post()`, `CREATE OR REPLACE PACKAGE BODY mail AS PROCEDURE post AS BEGIN ` + write + `; END; END`},
		"a row count":                           {`INSERT INTO counts VALUES ('k', 2 + ROW_COUNT())`, `ALTER TABLE counts ENGINE = MyISAM`},
		"a new table with a quoted name":        {"INSERT INTO `order` VALUES ('k', 1)", "RENAME TABLE other.counts TO `order`"},
		"a new table after a quoted name":       {"UPDATE (SELECT 1) AS `order`, Fresh f SET f.n = 1", move},
		"a new table after a hint":              {`UPDATE counts USE INDEX FOR ORDER BY (PRIMARY) RIGHT JOIN (SELECT 1) o ON TRUE, Fresh f SET f.n = 1`, move},
		"a new table after settings":            {mysql.Patiently + `UPDATE Fresh SET n = 1`, move},
		"a new table in braces":                 {`UPDATE {OJ Fresh f LEFT JOIN counts c ON TRUE} SET f.n = 1`, move},
		"a new table in a literal":              {`EXECUTE IMMEDIATE 'INSERT INTO\nFresh VALUES (1, 1)'`, move},
		"a new table in a procedure's literal":  {`CALL built()`, move},
		"a new function with a keyword's name":  {`SELECT status()`, `CREATE FUNCTION status() RETURNS INT RETURN other.amount()`},
		"refused: no right to update":           {`INSERT INTO Fresh VALUES ('k', 1)`, move},
		"refused: no right to update, compound": {`BEGIN NOT ATOMIC INSERT INTO Fresh VALUES ('k', 1); END`, move},
		"refused: no right to update, load":     {mysql.Patiently + `LOAD DATA INFILE '/dev/null' INTO TABLE Fresh`, move},
		"a new table after a dot":               {`UPDATE (SELECT 1) o, .Fresh f SET f.n = 1`, move},
		"a new table named set":                 {"INSERT INTO `set` VALUES ('k', 1)", "RENAME TABLE other.counts TO `set`"},
		"open: another spelling":                {`CALL post()`, `CREATE OR REPLACE PROCEDURE POST() ` + write},
		"refused: no right to make a handle":    {`CALL post()`, `CREATE OR REPLACE PROCEDURE post() ` + write},
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasPrefix(name, "open") {
				knownbug.Fails(t, "sql-19")
			}
			db, other, req := dialect.Database(t), dialect.Database(t), sqltest.Request(1, "k")
			fill := strings.NewReplacer("other", other.Name(), "own", db.Name(), "service", db.Name()+"@localhost").Replace
			other.Do(`ALTER TABLE counts ENGINE = MyISAM`, `INSERT INTO counts VALUES ('old', 0)`, `CREATE TABLE inbox (n INT)`, `CREATE TABLE outbox (n INT)`,
				`CREATE FUNCTION amount() RETURNS INT BEGIN INSERT INTO counts VALUES ('k', 1); RETURN 1; END`)
			for _, statement := range []string{`CREATE TABLE visits SELECT 1 AS n`, `CREATE VIEW guests AS SELECT n FROM visits`, `CREATE VIEW spare AS SELECT other.amount()`,
				`CREATE PROCEDURE early() INSERT INTO Fresh VALUES ('k', 1)`, `CREATE TRIGGER depart AFTER DELETE ON visits FOR EACH ROW INSERT INTO Fresh VALUES ('k', 1)`,
				`CREATE PROCEDURE post() INSERT INTO other.inbox VALUES (1)`, `CREATE TRIGGER arrive AFTER INSERT ON visits FOR EACH ROW INSERT INTO other.inbox VALUES (1)`,
				`CREATE PROCEDURE built() EXECUTE IMMEDIATE 'INSERT INTO Fresh VALUES (1, 1)'`,
				`CREATE USER service`, `GRANT ALL ON own.* TO service`, `GRANT TRIGGER, SHOW VIEW ON other.* TO service`, `GRANT INSERT ON other.outbox TO service`,
				`GRANT SELECT ON mysql.proc TO service`, `GRANT REFERENCES ON *.* TO service`} {
				db.Do(fill(statement))
			}
			migration := `SET STATEMENT lock_wait_timeout = 0 FOR ` + fill(c.migration)
			switch name {
			case "a package":
				const inOracleMode = `SET STATEMENT sql_mode = ORACLE, lock_wait_timeout = 0 FOR EXECUTE IMMEDIATE 0x%x`
				db.Do(fmt.Sprintf(inOracleMode, `CREATE PACKAGE mail AS PROCEDURE post; END`), fmt.Sprintf(inOracleMode, `CREATE PACKAGE BODY mail AS PROCEDURE post AS BEGIN NULL; END; END`))
				migration, c.statement = fmt.Sprintf(inOracleMode, fill(c.migration)), `CALL own.mail.post()`
			case "an administrator's function": // as the store logs it
				sum := sha256.Sum256([]byte(db.Name() + "\x00post"))
				db.Do(fmt.Sprintf(`CREATE FUNCTION keelwright_lock_%x() RETURNS INT BEGIN IF FALSE THEN CALL post(); END IF; RETURN 0; END`, sum[:8]))
				fallthrough
			case "refused: no right to make a handle":
				db.Do(fill(`REVOKE CREATE ROUTINE ON own.* FROM service`))
			case "refused: no right to update, load":
				db.Do(fill(`GRANT FILE ON *.* TO service`))
				fallthrough
			case "refused: no right to update", "refused: no right to update, compound":
				sqltest.Check(t, open(t, db.DSN, count).Close())
				db.Do(fill(`REVOKE UPDATE ON own.* FROM service`))
				for _, table := range []string{"fence", "register", "flush", "work"} {
					db.Do(fill(`GRANT UPDATE ON keelwright_` + table + ` TO service`))
				}
			}
			proxy, dsn := db.Proxy()
			store := open(t, strings.Replace(dsn, "root", db.Name(), 1), func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
				_, err := tx.ExecContext(ctx, fill(c.statement)+" -- overtaken")
				return err
			})
			caught := proxy.Catch("overtaken")
			if strings.HasPrefix(name, "refused") { // as a query, and not when it is only prepared
				caught = proxy.Catch("\x03" + c.statement)
			}
			vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
			select {
			case err := <-vote:
				if !strings.HasPrefix(name, "refused") || !strings.Contains(fmt.Sprint(err), "GRANT ") {
					t.Errorf("the statement was not sent: %v", err)
				}
				return
			case statement := <-caught:
				_, err := db.Exec(migration)
				if err != nil && !strings.Contains(err.Error(), "Lock wait timeout") { // it may be kept out
					t.Error(err)
				}
				statement.Deliver()
			}
			<-vote
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			if db.WantTotal(0); !strings.HasPrefix(c.migration, "RENAME TABLE other") || other.Number(`SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = 'counts'`) > 0 {
				other.WantTotal(0)
			} else if db.Number(`SELECT SUM(n) FROM `+c.migration[strings.LastIndex(c.migration, " "):]) > 0 {
				t.Error("the write was kept")
			}
		})
	}
}

// The statement's locks are taken on another connection. The migration waits for that one, and the statement comes behind it.
func TestAnAbortUndoesAWriteThatQueuesBehindAMigration(t *testing.T) {
	const swallowing = `BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; `
	for name, statements := range map[string]string{
		"a row count":                          `INSERT INTO counts VALUES ('k', 2 + ROW_COUNT())`,
		"errors are swallowed":                 swallowing + `INSERT INTO counts VALUES ('k', 2 + ROW_COUNT()); END`,
		"errors are swallowed after a warning": "SELECT 1 / 0\n" + swallowing + `INSERT INTO counts VALUES ('k', 1); END`,
	} {
		t.Run(name, func(t *testing.T) {
			db, req := dialect.Database(t), sqltest.Request(1, statements+" -- overtaken")
			proxy, dsn := db.Proxy()
			store, caught := open(t, dsn, runLines), proxy.Catch("overtaken")
			vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
			write := <-caught
			migrated := sqltest.Go(func() error {
				_, err := db.Exec(`ALTER TABLE counts ENGINE = MyISAM`)
				return err
			})
			sqltest.Eventually(t, "the migration waits", func() bool {
				return len(migrated) > 0 || db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND state LIKE '%metadata lock'`) > 0
			})
			write.Deliver()
			<-vote
			sqltest.Check(t, errors.Join(store.Abort(t.Context(), req.Part), <-migrated))
			db.WantTotal(0)
		})
	}
}

func runLines(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	for query := range strings.Lines(string(req.Payload)) {
		if _, err := tx.ExecContext(ctx, query); err != nil {
			return err
		}
	}
	return nil
}

// Its locks have to be on its own connection, where they replace the last statement's result.
func TestCodeThatSwallowsErrorsIsRefusedOnlyAResultThatIsLost(t *testing.T) {
	const swallowing, warn = `BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; `, "SELECT 1 / 0\n"
	db, n := dialect.Database(t), uint32(0)
	db.Do(`CREATE PROCEDURE earlier() `+swallowing+`INSERT INTO counts VALUES (UUID_SHORT(), ROW_COUNT()); END`,
		`CREATE PROCEDURE own() `+swallowing+`INSERT INTO counts VALUES (UUID_SHORT(), 1); SET @a = ROW_COUNT(); END`)
	store := open(t, db.DSN, runLines)
	for script, refusal := range map[string]string{
		"CALL earlier()\nCALL earlier()":                            "",
		"DO 1\nCALL earlier()":                                      "as a parameter",
		warn + "CALL own()\nSELECT ROW_COUNT()":                     "",
		warn + "CALL own()\nSHOW WARNINGS":                          "replaced the warnings",
		warn + "CALL own()\nUPDATE counts SET n = 2\nSHOW WARNINGS": "",
		"DO 1\nCALL own()\nSHOW WARNINGS":                           "",
	} {
		n++
		req := sqltest.Request(n, script)
		if err := store.Prepare(t.Context(), req); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%q: Prepare = %v", script, err)
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
}

// Each procedure follows a statement whose ROW_COUNT() is 3, and gives an answer in @a.
func TestCodeThatSwallowsErrorsMayAskForItsOwnResults(t *testing.T) {
	const handler, write, ask = `DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; `, `INSERT INTO counts VALUES ('x', 1), ('y', 1); `, `SET @a = ROW_COUNT(); `
	const fail, refused = `INSERT INTO counts VALUES ('a', 1); `, 0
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
		`PREPARE s FROM 'UPDATE counts SET n = ?'; EXECUTE s USING 7; GET DIAGNOSTICS @a = ROW_COUNT; DEALLOCATE PREPARE s; `:                                                               1,

		handler + `IF FALSE THEN DELETE FROM counts; END IF; ` + ask:                                                refused,
		handler + `IF FALSE THEN DELETE FROM counts; ELSEIF TRUE THEN SET @b = 1; ELSE ` + write + `END IF; ` + ask: refused,
		handler + `IF FALSE THEN DELETE FROM counts; ELSE ` + ask + `END IF; `:                                      refused,
		handler + `l: BEGIN IF TRUE THEN LEAVE l; END IF; ` + write + `END; ` + ask:                                 refused,
		handler + `SET @b = CASE WHEN TRUE THEN REPLACE('a', 'a', 'b') END; ` + ask + write:                         refused,
		handler + `EXECUTE IMMEDIATE 'SET @a = ROW_COUNT()'; ` + write:                                              refused,
		handler + `SELECT 1 INTO @b; SET @a = @@session.warning_count; ` + write:                                    refused,
		`DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN SHOW ERRORS; END; ` + ask + write:                              refused,
	} {
		n++
		db.Do(fmt.Sprintf(`CREATE PROCEDURE p%d() BEGIN %sEND`, n, body))
		req := sqltest.Request(n, fmt.Sprintf("INSERT INTO earlier VALUES (1), (2), (3)\nCALL p%d()", n))
		if err := store.Prepare(t.Context(), req); want == refused && !strings.Contains(fmt.Sprint(err), "as a parameter") || want != refused && (err != nil || got != want) {
			t.Errorf("%s gave %d, %v", body, got, err)
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
}

// In each case a write comes earlier in the text than the question, and has not set the count by then.
func TestCodeThatHasNotYetWrittenSeesTheLastRowCount(t *testing.T) {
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
			if err := store.Prepare(t.Context(), req); err != nil || got != 3 {
				t.Errorf("the count is %d, and Prepare = %v", got, err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
		})
	}
}

func TestOracleCodeThatSwallowsErrorsMayAskForItsOwnCount(t *testing.T) {
	knownbug.Fails(t, "sql-311")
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
		t.Errorf("sql-311: Prepare = %v", err)
	}
	sqltest.Check(t, store.Abort(t.Context(), req.Part))
}

// The statement's locks are on another connection, which the server ends as idle before the statement has come to its write.
func TestAnAbortUndoesAWriteThatOutlastsItsLocks(t *testing.T) {
	knownbug.MayFail(t, "sql-19")
	db := dialect.Database(t)
	gate, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer gate.Close()
	var gateID int
	sqltest.Check(t, gate.QueryRowContext(t.Context(), `SELECT CONNECTION_ID() FROM DUAL WHERE GET_LOCK(DATABASE(), 0)`).Scan(&gateID))
	store := open(t, db.DSN, runLines)
	req := sqltest.Request(1, "DO 1\nBEGIN NOT ATOMIC DECLARE a INT DEFAULT 2 + ROW_COUNT(); SET a = a + GET_LOCK(DATABASE(), 20); INSERT INTO counts VALUES ('k', a); END")
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	vote := sqltest.Go(func() error { return store.Prepare(ctx, req) })
	sqltest.Eventually(t, "the statement has begun", func() bool {
		return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND state = 'User lock'`) > 0
	})
	_, _ = db.Exec(`SET STATEMENT lock_wait_timeout = 5 FOR ALTER TABLE counts ENGINE = MyISAM`) // it may be kept out
	db.Do(fmt.Sprint(`KILL `, gateID))
	<-vote
	sqltest.Check(t, store.Abort(t.Context(), req.Part))
	db.WantTotal(0)
}

// The first call of a procedure has the store make a function, which the other parts and replicas then lock.
func TestManyPartsCanBeTheFirstToCallAProcedure(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`CREATE PROCEDURE note() INSERT INTO counts VALUES (UUID_SHORT(), 1)`)
	store := open(t, db.DSN, callNote)
	var votes []<-chan error
	for n := range uint32(12) {
		votes = append(votes, sqltest.Go(func() error { return store.Prepare(t.Context(), sqltest.Request(n, "k")) }))
	}
	for _, vote := range votes {
		sqltest.Check(t, <-vote)
	}
	for n := range uint32(12) {
		sqltest.Check(t, store.Commit(t.Context(), sqltest.Request(n, "k").Part))
	}
	db.WantTotal(12)
}

// The migration began long before the part, and waited for a reader. So the server's counters do not move when it ends.
func TestAnAbortUndoesAWriteAfterASlowMigration(t *testing.T) {
	for name, migration := range migrations {
		t.Run(name, func(t *testing.T) {
			db, migration, wantNothing := toMigrate(t, migration)
			reader, err := db.Begin()
			sqltest.Check(t, err)
			defer reader.Rollback()
			_, err = reader.Exec(`SELECT noted() FROM DUAL WHERE FALSE`) // which locks all that the function would use
			sqltest.Check(t, err)
			migrated := sqltest.Go(func() error {
				_, err := db.Exec(migration)
				return err
			})
			sqltest.Eventually(t, "the migration waits", func() bool {
				return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND state LIKE '%metadata lock'`) > 0
			})
			store, req := open(t, db.DSN, callNote), sqltest.Request(1, "k")
			sqltest.Check(t, errors.Join(reader.Rollback(), <-migrated))
			if err := store.Prepare(t.Context(), req); !strings.Contains(fmt.Sprint(err), "ENGINE = InnoDB") {
				t.Errorf("Prepare = %v", err)
			}
			sqltest.Check(t, store.Abort(t.Context(), req.Part))
			wantNothing()
		})
	}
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
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		for _, statement := range script[:len(script)-1] {
			if _, err := tx.ExecContext(ctx, statement); err != nil {
				return err
			}
		}
		return tx.QueryRowContext(ctx, script[len(script)-1]).Scan(&got)
	})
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
		{`SELECT seq FROM seq_1_to_1000`, update, update, `CALL skipped()`, `SELECT FOUND_ROWS() - 997`},
		{`SELECT k FROM counts`, update, `CALL found()`},
		{`SELECT k FROM counts`, update, `SELECT counted()`},
		{`SELECT 1`, update, `CALL listed()`, `SELECT FOUND_ROWS()`},
	} {
		if err := play(statements...); err != nil || got != 3 {
			t.Errorf("%q gave %d, %v", statements, got, err)
		}
	}
	for _, write := range []string{update, `CALL written()`, `UPDATE counts SET n = (SELECT 7)`, `EXECUTE IMMEDIATE '` + update + `'`} {
		if err := play(`SELECT k FROM counts`, write, `SELECT FOUND_ROWS()`); got != 3 && !strings.Contains(fmt.Sprint(err), "SQL_CALC_FOUND_ROWS") {
			t.Errorf("after %s, a count that the store had replaced gave %d, %v", write, got, err)
		}
	}
	for _, rest := range [][]string{{`CALL found()`}, {`CALL skipped()`, `SELECT FOUND_ROWS()`}} {
		if err := play(append([]string{`SELECT k FROM counts`, warn}, rest...)...); got != 3 && !strings.Contains(fmt.Sprint(err), "SQL_CALC_FOUND_ROWS") {
			t.Errorf("after warnings and %q, a count that the store had replaced gave %d, %v", rest, got, err)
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

// The server keeps a transaction's changes to a full-text index only in memory, and a held part outlives that.
func TestAPartThatIsHeldAcrossARestartIsNotMissingFromASearch(t *testing.T) {
	const search = `SELECT COUNT(*) FROM goods WHERE MATCH (name) AGAINST ('chain' IN BOOLEAN MODE)`
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`CREATE TABLE goods (stock INT, name TEXT, FULLTEXT (name))`, `INSERT INTO goods VALUES (1, 'anchor')`,
		`CREATE TABLE vouched (name TEXT, FULLTEXT (name)) COMMENT 'keelwright:trusted'`,
		`CREATE PROCEDURE sell() BEGIN UPDATE goods SET stock = 0 WHERE name = 'anchor'; INSERT INTO counts VALUES ('k', 1); END`)
	store := open(t, db.DSN, runLines)
	control := sqltest.Request(1, "CALL sell()\nINSERT INTO vouched VALUES ('chain')")
	sqltest.Check(t, errors.Join(store.Prepare(ctx, control), store.Commit(ctx, control.Part)))

	req := sqltest.Request(2, `INSERT INTO goods VALUES (1, 'chain')`)
	if err := store.Prepare(ctx, req); err != nil && strings.Contains(err.Error(), "FULLTEXT") {
		return
	}
	db.Restart()
	db.Number(search) // the first use rebuilds the index from the committed rows
	sqltest.Check(t, db.Store().Commit(ctx, req.Part))
	if db.Number(search) != 1 {
		t.Error("the row has committed, and a search does not find it")
	}
}

// XA COMMIT does not note when a transaction was, which only a table that is versioned by transaction id needs.
func TestAPartDoesNotSpoilATablesHistory(t *testing.T) {
	for table, period := range map[string]string{"by_time": "TIMESTAMP(6)", "by_id": "BIGINT UNSIGNED"} { // the first is a control
		db, req := dialect.Database(t), sqltest.Request(1, `INSERT INTO `+table+` (n) VALUES (1)`)
		db.Do(`CREATE TABLE ` + table + ` (n INT, s ` + period + ` GENERATED ALWAYS AS ROW START, e ` + period + ` GENERATED ALWAYS AS ROW END,
			PERIOD FOR SYSTEM_TIME (s, e)) WITH SYSTEM VERSIONING`)
		store := open(t, db.DSN, runLines)
		err := store.Prepare(t.Context(), req)
		if table == "by_id" && err != nil && strings.Contains(err.Error(), "transaction id") {
			continue
		}
		sqltest.Check(t, errors.Join(err, store.Commit(t.Context(), req.Part)))
		if err := db.QueryRow(`SELECT n FROM ` + table + ` FOR SYSTEM_TIME AS OF TIMESTAMP NOW(6)`).Scan(new(int)); err != nil {
			t.Errorf("%s: %v", table, err)
		}
	}
}

// refusesOnly runs each statement as a part, and aborts it. Those that are marked must be refused for the reason, and no others.
func refusesOnly(t *testing.T, dsn, reason string, statements map[string]bool) {
	store, n := open(t, dsn, runLines), uint32(0)
	for statement, refused := range statements {
		n++
		req := sqltest.Request(n, statement)
		if err := store.Prepare(t.Context(), req); refused != (err != nil) || refused && !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: Prepare = %v", statement, err)
		}
		sqltest.Check(t, store.Abort(t.Context(), req.Part))
	}
}

func TestAWriteThatCannotReachAFullTextIndexIsAllowed(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`CREATE TABLE teams (id INT PRIMARY KEY)`,
		`CREATE TABLE users (id INT PRIMARY KEY, n INT, team INT, FOREIGN KEY (team) REFERENCES teams (id) ON DELETE CASCADE)`,
		`CREATE TABLE accounts (id INT PRIMARY KEY, n INT)`, `CREATE TABLE codes (id INT PRIMARY KEY, n INT)`,
		`CREATE TRIGGER audit AFTER UPDATE ON accounts FOR EACH ROW INSERT INTO counts VALUES (NEW.id, 1)`,
		`CREATE TRIGGER renumber BEFORE UPDATE ON codes FOR EACH ROW SET NEW.id = NEW.n`,
		`CREATE TABLE posts (user INT, account INT, code INT, body TEXT, FULLTEXT (body), FOREIGN KEY (user) REFERENCES users (id) ON DELETE CASCADE,
			FOREIGN KEY (account) REFERENCES accounts (id) ON UPDATE CASCADE, FOREIGN KEY (code) REFERENCES codes (id) ON UPDATE CASCADE)`,
		`CREATE TABLE items (posts INT, body TEXT)`)
	const joined = ` items i JOIN posts p ON p.user = i.posts `
	refusesOnly(t, db.DSN, "FULLTEXT", map[string]bool{
		`INSERT INTO users (id) VALUES (1)`:                                  false,
		`INSERT INTO accounts SET id = 1`:                                    false,
		`INSERT INTO accounts (id) VALUES (1) ON DUPLICATE KEY UPDATE n = 1`: false,
		`UPDATE accounts SET n = n + 1 WHERE id = 1`:                         false,
		`DELETE FROM accounts`:                                               false,
		`UPDATE` + joined + `SET i.body = p.body`:                            false,
		`DELETE i FROM` + joined:                                             false,

		`DELETE FROM users`:                  true,
		`DELETE FROM teams`:                  true,
		`REPLACE INTO users (id) VALUES (1)`: true,
		`UPDATE accounts SET n = 1, id = 2`:  true,
		`UPDATE codes SET n = 2`:             true,
		`INSERT INTO accounts (id) SELECT 1 FROM items WHERE TRUE ON DUPLICATE KEY UPDATE id = 2`: true,
		`UPDATE` + joined + `SET i.body = '', p.body = ''`:                                        true,
		`UPDATE posts AS p SET p.body = ''`:                                                       true,
		`DELETE p FROM` + joined:                                                                  true,
		`DELETE i, p FROM` + joined:                                                               true,
		`DELETE QUICK FROM posts`:                                                                 true,
	})
}

func TestACascadeDoesNotSpoilATablesHistory(t *testing.T) {
	db := dialect.Database(t)
	db.Do(`CREATE TABLE parents (id INT PRIMARY KEY)`,
		`CREATE TABLE children (parent INT, s BIGINT UNSIGNED GENERATED ALWAYS AS ROW START, e BIGINT UNSIGNED GENERATED ALWAYS AS ROW END,
			PERIOD FOR SYSTEM_TIME (s, e), FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE) WITH SYSTEM VERSIONING`)
	refusesOnly(t, db.DSN, "transaction id", map[string]bool{`INSERT INTO parents VALUES (1)`: false, `DELETE FROM parents`: true})
}

func TestACascadeIntoAnotherDatabaseSpoilsNothing(t *testing.T) {
	const indexed = `KEY (name), FULLTEXT (name), FOREIGN KEY (name) REFERENCES %s.parents (name) ON UPDATE CASCADE)`
	const versioned = `s BIGINT UNSIGNED GENERATED ALWAYS AS ROW START, e BIGINT UNSIGNED GENERATED ALWAYS AS ROW END, PERIOD FOR SYSTEM_TIME (s, e),
		FOREIGN KEY (name) REFERENCES %s.parents (name) ON DELETE CASCADE) WITH SYSTEM VERSIONING`
	const search = `SELECT COUNT(name) FROM children WHERE MATCH (name) AGAINST ('%s' IN BOOLEAN MODE)`
	const history = `SELECT COUNT(*) FROM children FOR SYSTEM_TIME AS OF TIMESTAMP NOW(6)`
	const rename, remove = `UPDATE parents SET name = 'chain' WHERE name = 'anchor'`, `DELETE FROM parents WHERE name = 'anchor'`
	for name, c := range map[string]struct {
		bug, child, part, ask string
		restart               bool
	}{
		"a rollback": {"sql-332", indexed, "SAVEPOINT a\n" + rename + "\nROLLBACK TO a", fmt.Sprintf(search, "anchor"), false},
		"a restart":  {"sql-335", indexed, rename, fmt.Sprintf(search, "chain"), true},
		"a history":  {"sql-342", versioned, remove, history, false},
	} {
		create := func(t *testing.T) (db, other *sqltest.Database) {
			db, other = dialect.Database(t), dialect.Database(t)
			var here string
			sqltest.Check(t, db.QueryRow(`SELECT DATABASE()`).Scan(&here))
			db.Do(`CREATE TABLE parents (name VARCHAR(20) PRIMARY KEY)`, `INSERT INTO parents VALUES ('anchor'), ('rope')`)
			other.Do(`CREATE TABLE children (name VARCHAR(20), `+fmt.Sprintf(c.child, here), `INSERT INTO children (name) VALUES ('anchor'), ('rope')`)
			return db, other
		}
		wantOne := func(t *testing.T, other *sqltest.Database) {
			if got := other.Number(c.ask); got != 1 {
				t.Errorf("%s = %d, want 1", c.ask, got)
			}
		}
		t.Run(name+", control without Keelwright", func(t *testing.T) {
			db, other := create(t)
			tx, err := db.Begin()
			sqltest.Check(t, err)
			for statement := range strings.Lines(c.part) {
				_, err = tx.Exec(statement)
				sqltest.Check(t, err)
			}
			sqltest.Check(t, tx.Commit())
			wantOne(t, other)
		})
		t.Run(name, func(t *testing.T) {
			if c.restart {
				knownbug.MayFail(t, c.bug)
			} else {
				knownbug.Fails(t, c.bug)
			}
			db, other := create(t)
			store, req := open(t, db.DSN, runLines), sqltest.Request(1, c.part)
			err := store.Prepare(t.Context(), req)
			if err != nil && (strings.Contains(err.Error(), "FULLTEXT") || strings.Contains(err.Error(), "transaction id")) {
				return
			}
			sqltest.Check(t, err)
			if c.restart {
				db.Restart()
				other.Number(c.ask) // the first use rebuilds the index from the committed rows
				store = open(t, db.DSN, runLines)
			}
			sqltest.Check(t, store.Commit(t.Context(), req.Part))
			wantOne(t, other)
		})
	}
}

func TestATrustedTableIsNotMissingFromASearchAfterARestart(t *testing.T) {
	const search = `SELECT COUNT(*) FROM goods WHERE MATCH (name) AGAINST ('chain' IN BOOLEAN MODE)`
	try := func(t *testing.T, restart bool) {
		db, ctx := dialect.Database(t), t.Context()
		db.Do(`CREATE TABLE goods (name TEXT, FULLTEXT (name))`+vouched, `INSERT INTO goods VALUES ('anchor')`)
		req := sqltest.Request(1, `INSERT INTO goods VALUES ('chain')`)
		store := open(t, db.DSN, runLines)
		sqltest.Check(t, store.Prepare(ctx, req))
		if restart {
			db.Restart()
			store = open(t, db.DSN, runLines)
		}
		db.Number(search) // the first use after a restart rebuilds the index from the committed rows
		sqltest.Check(t, store.Commit(ctx, req.Part))
		if db.Number(search) != 1 {
			t.Error("the row has committed, and a search does not find it")
		}
	}
	t.Run("control", func(t *testing.T) { try(t, false) })
	t.Run("a restart", func(t *testing.T) {
		knownbug.MayFail(t, "sql-335")
		try(t, true)
	})
}

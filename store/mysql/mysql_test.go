package mysql_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/storetest"
)

// isMySQL is whether the tests run on MySQL in place of MariaDB. scripts/test runs them on both.
// It is needed before the flags are parsed, and in the process that a known bug's test runs in.
var isMySQL = slices.Contains(os.Args, "-mysql") || os.Getenv(onMySQL) == "true"

const onMySQL = "KEELWRIGHT_TEST_ON_MYSQL"

func either[T any](mariaDB, mySQL T) T {
	if isMySQL {
		return mySQL
	}
	return mariaDB
}

// onlyMariaDB skips a test of something that MySQL does not have.
func onlyMariaDB(t *testing.T, what string) {
	if isMySQL {
		t.Skip("MySQL has no ", what)
	}
}

func onlyMySQL(t *testing.T, what string) {
	if !isMySQL {
		t.Skip("MariaDB has no ", what)
	}
}

var dialect = sqltest.Dialect{
	Kind:    either(localdb.MariaDB, localdb.MySQL),
	Open:    func(ctx context.Context, dsn string) (sqltest.Store, error) { return mysql.Open(ctx, dsn, count) },
	Prepare: "XA PREPARE",
	Commit:  "XA COMMIT",
}

var (
	say       = dialect.Kind.Say
	isolation = either("tx_isolation", "transaction_isolation")
)

// atLevel goes after a data source name.
func atLevel(level string) string { return "&" + isolation + "=%27" + level + "%27" }

// built is a routine's body that runs the SQL which an expression gives.
func built(expression string) string {
	return either(`EXECUTE IMMEDIATE `+expression, `BEGIN SET @built = `+expression+`; PREPARE built FROM @built; EXECUTE built; END`)
}

// sequence is a table of the numbers from 1 up, as seq.
func sequence(last int) string {
	return fmt.Sprintf(either(`seq_1_to_%d`, `JSON_TABLE(CONCAT('[', REPEAT('0,', %d - 1), '0]'), '$[*]' COLUMNS (seq FOR ORDINALITY)) AS numbers`), last)
}

var mariaDBSyntax = regexp.MustCompile(`EXECUTE IMMEDIATE|RETURNING|BEGIN NOT ATOMIC|SET STATEMENT|ORACLE|SEQUENCE|NEXTVAL|SYSTEM VERSIONING|EMPTY_STRING_IS_NULL`)

// understood reports whether the server has the syntax of some SQL.
func understood(sql ...string) bool {
	return !isMySQL || !slices.ContainsFunc(sql, mariaDBSyntax.MatchString)
}

func count(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
	if _, err := tx.ExecContext(ctx, `INSERT INTO counts VALUES (?, 1) ON DUPLICATE KEY UPDATE n = n + 1`, sqltest.Row(req)); err != nil {
		return err
	}
	if statement, ok := sqltest.Hang(ctx); ok {
		_, _ = tx.ExecContext(context.Background(), statement)
	}
	return storetest.Verdict(ctx)
}

func open(t *testing.T, dsn string, handler mysql.Handler, opts ...mysql.Option) *mysql.Store {
	store, err := mysql.Open(t.Context(), dsn, handler, opts...)
	sqltest.Check(t, err)
	t.Cleanup(func() { sqltest.Check(t, store.Close()) })
	return store
}

func TestMain(m *testing.M) {
	flag.Bool("mysql", false, "run on MySQL, and not on MariaDB")
	os.Setenv(onMySQL, fmt.Sprint(isMySQL))
	dialect.Main(m)
}

func TestConformance(t *testing.T) { dialect.Apart(t).Run(t) }

func TestANewConnectionMustLeadToTheSameDatabase(t *testing.T) {
	dialect.ANewConnectionMustLeadToTheSameDatabase(t, true)
}

func TestAFailoverNeedsAnOperatorOnlyIfItLostSomething(t *testing.T) {
	dialect.AFailoverNeedsAnOperatorOnlyIfItLostSomething(t, say(`SET GLOBAL rpl_semi_sync_master_enabled = 0`))
}

func TestNoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t *testing.T) {
	dialect.NoWorkIsTakenAfterAFailoverUntilNothingIsFoundLost(t, say(`SET GLOBAL rpl_semi_sync_master_enabled = 0`))
}

func TestAKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t *testing.T) {
	dialect.AKeyCommitsOnceThoughAReplicaHasAnotherDatabase(t)
}

func BenchmarkParts(b *testing.B) { dialect.Parts(b) }

func TestWrongSetUpIsReportedWithTheFix(t *testing.T) {
	dialect.WrongSetUp(t, []string{"innodb_flush_log_at_trx_commit=2", "log_bin=binlog", "sync_binlog=0"},
		"SET GLOBAL innodb_flush_log_at_trx_commit = 1", "SET GLOBAL sync_binlog = 1")
	dialect.WrongSetUp(t, []string{say("rpl_semi_sync_master_enabled=ON"), "skip_log_bin"}, "set log_bin")
}

func TestEscrowRecipe(t *testing.T) {
	db := dialect.Database(t)
	db.Escrow(open(t, db.DSN, takeSlot))
}

// The server answers XAER_NOTA here, as it does for a transaction that is over. The second handler
// drops the attach lock, so that the store gets as far as asking.
func TestAPartAttachedElsewhereIsNotTakenForFinished(t *testing.T) {
	for _, handler := range []mysql.Handler{count, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		_, err := tx.ExecContext(ctx, `DO RELEASE_ALL_LOCKS()`)
		return errors.Join(err, count(ctx, tx, req))
	}} {
		db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
		owner, other := open(t, db.DSN, handler), db.Store()
		sqltest.Check(t, owner.Prepare(ctx, req))
		if other.Commit(ctx, req.Part) == nil || other.Abort(ctx, req.Part) == nil {
			t.Fatal("a replica claimed to have finished a part that is still held")
		}
		sqltest.Check(t, owner.Commit(ctx, req.Part))
		sqltest.Check(t, other.Commit(ctx, req.Part))
		db.WantTotal(1)
	}
}

// The server mislays a part that is committed just as its connection ends. That moment is too
// short to hit at will, so this checks that no commit is sent anywhere near it.
func TestNoCommitIsSentWhileAConnectionMayBeEnding(t *testing.T) {
	db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
	owner := db.Store()
	survivor, proxy := db.Proxied()
	sqltest.Check(t, owner.Prepare(ctx, req))
	caught := proxy.Catch("XA COMMIT")
	committed := sqltest.Go(func() error {
		for survivor.Commit(ctx, req.Part) != nil && ctx.Err() == nil {
		}
		return ctx.Err()
	})
	time.Sleep(150 * time.Millisecond) // for a commit that does not mind the owner to be sent
	ending := time.Now()
	sqltest.Check(t, owner.Close())
	statement := <-caught
	if after := time.Since(ending); after < 100*time.Millisecond {
		t.Errorf("a commit was on its way %v after the connection ended", after)
	}
	statement.Deliver()
	sqltest.Check(t, <-committed)
	db.WantTotal(1)
}

// An open transaction stands in for one that the server has mislaid: its fence row is there,
// uncommitted, and XA RECOVER does not list it.
func TestAMislaidPartIsNeitherCommittedNorSettled(t *testing.T) {
	db, ctx, part := dialect.Database(t), t.Context(), sqltest.Request(1, "k").Part
	store := db.Store()
	mislaid, err := db.BeginTx(ctx, nil)
	sqltest.Check(t, err)
	defer mislaid.Rollback()
	_, err = mislaid.Exec(`INSERT INTO keelwright_fence (part) VALUES (?)`, sqlstore.Key(part))
	sqltest.Check(t, err)
	if store.Commit(ctx, part) == nil {
		t.Error("the commit claimed success")
	}
	sqltest.Check(t, store.Forget(ctx, sqltest.Above))
	if !sqltest.Holds(t, store, part) {
		t.Error("the part is not listed, so the acceptors would be let forget its outcome")
	}
}

func TestHeldPartsCannotStarveTheCommit(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	store, holder, next := open(t, db.DSN, count, mysql.WithConnections(1)), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, store.Prepare(ctx, holder))
	if err := store.Prepare(ctx, next); err == nil || errors.Is(err, keelwright.ErrConflict) {
		t.Fatalf("with no connection free, Prepare = %v", err)
	}
	sqltest.Check(t, store.Prepare(ctx, holder)) // a repeat needs none
	sqltest.WantRecoveryBeside(t, store, holder.Part)
	sqltest.Check(t, store.Commit(ctx, holder.Part))
	sqltest.Check(t, store.Prepare(ctx, next))
}

// The owner is never told the outcome, as when it has been cut off from the acceptors for longer than their retention.
func TestAPartThatAnotherReplicaFinishedGivesBackItsConnection(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	var session int
	owner := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		return errors.Join(tx.QueryRowContext(ctx, `SELECT CONNECTION_ID()`).Scan(&session), count(ctx, tx, req))
	}, mysql.WithConnections(1))
	other, first, next := db.Store(), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, owner.Prepare(ctx, first))
	if !sqltest.Holds(t, owner, first.Part) || owner.Prepare(ctx, next) == nil {
		t.Fatal("a part that is still held has lost its connection")
	}
	db.Do(fmt.Sprint(`KILL `, session)) // as the limit on idleness would
	sqltest.Eventually(t, "the other replica commits", func() bool { return other.Commit(ctx, first.Part) == nil })
	if sqltest.Holds(t, owner, first.Part) {
		t.Fatal("the part is still listed")
	}
	sqltest.Check(t, errors.Join(owner.Prepare(ctx, next), owner.Abort(ctx, next.Part)))
}

// MySQL's process list starts its clock again at each statement of a procedure.
func TestAnAbortedPartDoesNotKeepItsLocksWhileItsProcedureRuns(t *testing.T) {
	db := dialect.Apart(t).Database(t)
	db.Do(`INSERT INTO counts VALUES ('k', 0)`,
		`CREATE PROCEDURE dawdle() BEGIN DECLARE i INT DEFAULT 0; WHILE i < 300 DO SET i = i + 1 + (SELECT GET_LOCK('taken', 1)); END WHILE; END`)
	taker, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer taker.Close()
	sqltest.Check(t, runLines(t.Context(), taker, sqltest.Request(0, `DO GET_LOCK('taken', 0)`)))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if open(t, db.DSN, runLines).Prepare(ctx, sqltest.Request(1, "UPDATE counts SET n = 1\nCALL dawdle()")) == nil {
		t.Fatal("it voted prepared")
	}
	if sqltest.Took(5*time.Second, func() bool { _, err = db.Exec(`SELECT n FROM counts FOR UPDATE NOWAIT`); return err == nil }); err != nil {
		t.Errorf("five seconds after the vote, the row is still locked: %v", err)
	}
}

func TestAStoreOfAnotherFormatGainsNoTable(t *testing.T) {
	db := dialect.Database(t)
	sqltest.Check(t, db.Store().Close())
	db.Do(`UPDATE keelwright_format SET version = 3`, `DROP TABLE keelwright_copy`)
	if _, err := dialect.Open(t.Context(), db.DSN); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Fatalf("Open = %v, want it to name the format", err)
	}
	if _, err := db.Exec(`SELECT * FROM keelwright_copy`); err == nil {
		t.Error("Open made a table")
	}
}

func TestTheConnectionsOfABurstAreGivenBack(t *testing.T) {
	dialect := dialect.Apart(t)
	const burst = 40
	db := dialect.Database(t)
	store := db.Store()
	for n := range uint32(burst) {
		sqltest.Check(t, store.Prepare(t.Context(), sqltest.Request(n+1, strings.Repeat("k", int(n)+1))))
	}
	for n := range uint32(burst) {
		sqltest.Check(t, store.Commit(t.Context(), sqltest.Request(n+1, "").Part))
	}
	sqltest.Eventually(t, "the server has room again", func() bool {
		return db.Number(`SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE()`) < burst
	})
}

func TestAReviewTakesNoRoundTripForEachFloor(t *testing.T) {
	dialect.AReviewTakesNoRoundTripForEachFloor(t)
}

func TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t *testing.T) {
	store, err := dialect.Open(t.Context(), dialect.Database(t).DSN)
	sqltest.Check(t, err)
	defer store.Close()
	sqltest.ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t, store.(keelwright.WorkStore), nil)
}

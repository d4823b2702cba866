package mysql_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The control is TestAStandbyAppliesPartsThatChangeATableWithNoPrimaryKey's.
func TestNeighboursInAUniqueIndexDoNotStopAStandby(t *testing.T) {
	onlyMariaDB(t, "such fault")
	t.Parallel()
	knownbug.MayFail(t, "sql-8")
	ctx := t.Context()
	a, b := sqltest.Request(1, `DELETE FROM berths WHERE id = 3`), sqltest.Request(2, "DELETE FROM berths WHERE id = 1\nINSERT INTO berths VALUES (4, 10)")
	sqltest.Check(t, failOverAfter(t, func(db *sqltest.Database) {
		store := open(t, db.DSN, runLines)
		sqltest.Check(t, errors.Join(store.Prepare(ctx, a), store.Prepare(ctx, b), store.Commit(ctx, a.Part), store.Commit(ctx, b.Part)))
	}))
}

// The control is TestAFailoverKeepsEveryVote.
func TestNoVoteRestsOnAStandbyThatDoesNotApply(t *testing.T) {
	onlyMariaDB(t, "difference here")
	t.Parallel()
	knownbug.Fails(t, "limit-11")
	pair := dialect.Pair(t)
	db := pair.Database(t)
	store, standby := db.Store(), pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the database", func() bool { return standby.Ping() == nil })
	standby.Do(`STOP SLAVE SQL_THREAD`)
	if store.Prepare(t.Context(), sqltest.Request(1, "k")) == nil {
		t.Error("it voted prepared")
	}
}

// The control is TestAStandbyWithAReplicationFilterGivesNoAnswersOncePromoted.
func TestNoStandbyIsServedWithoutTheCommitsThatARemovedFilterLeftOut(t *testing.T) {
	onlyMariaDB(t, "difference here")
	t.Parallel()
	knownbug.Fails(t, "sql-403")
	pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "k")
	db := pair.Database(t)
	store, standby := db.Store(), pair.Promoted(db)
	sqltest.Eventually(t, "the standby has the table", func() bool { _, err := standby.Exec(`SELECT 1 FROM counts`); return err == nil })
	standby.Do(`STOP SLAVE`, `SET GLOBAL replicate_ignore_table = '`+db.Name()+`.counts'`, `START SLAVE`)
	sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part), pair.FailOver()))
	standby.Do(`SET GLOBAL replicate_ignore_table = ''`)
	if promoted, err := mysql.Open(ctx, standby.DSN, count); err == nil {
		defer promoted.Close()
		standby.WantTotal(1)
	}
}

// The control is TestAfterARestartAnotherProgramFindsAPartsRowsAsPlainXALeavesThem.
func TestOtherProgramsWaitForALockedRowAfterARestart(t *testing.T) {
	onlyMariaDB(t, "difference here")
	dialect := dialect.Apart(t)
	knownbug.Fails(t, "sql-5")
	db := dialect.Database(t)
	db.Do(`INSERT INTO counts VALUES ('voyage', 0)`)
	sqltest.Check(t, open(t, db.DSN, runLines).Prepare(t.Context(), sqltest.Request(1, "SELECT n INTO @n FROM counts FOR UPDATE\nINSERT INTO counts VALUES ('booking', 1)")))
	db.Restart()
	if _, err := db.Exec(`SELECT n FROM counts WHERE k = 'voyage' FOR UPDATE NOWAIT`); err == nil {
		t.Error("the row of a held part is free")
	}
}

// The control is TestACrashLosesNoVoteWhateverNamesOtherTransactionsHave.
func TestOtherProgramsLongFormatsLoseNoVoteInACrash(t *testing.T) {
	onlyMySQL(t, "such formats")
	dialect := dialect.Apart(t)
	knownbug.MayFail(t, "open-10")
	const parts = 30
	db, ctx := dialect.Database(t), t.Context()
	store := open(t, db.DSN, count)
	other, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer other.Close()
	for n := range uint32(parts) {
		_, err := holdAny(t, store, n)
		script := fmt.Sprintf("XA START %s\nINSERT INTO counts VALUES ('other %d', 1)\nXA END %[1]s\nXA PREPARE %[1]s\nXA COMMIT %[1]s", fmt.Sprintf("'%d', '', %d", n, int64(1)<<40), n)
		sqltest.Check(t, errors.Join(err, runLines(ctx, other, sqltest.Request(0, script))))
	}
	db.Restart()
	if held, err := db.Store().Held(ctx); err != nil || len(held) != parts {
		t.Errorf("%d of %d parts are held: %v", len(held), parts, err)
	}
}

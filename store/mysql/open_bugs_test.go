package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

// The control is TestAStandbyAppliesPartsThatChangeATableWithNoPrimaryKey's.
func TestNeighboursInAUniqueIndexDoNotStopTheService(t *testing.T) {
	onlyMariaDB(t, "such fault")
	t.Parallel()
	knownbug.MayFail(t, "sql-3101")
	if votes := voteForNeighbours(t); votes != 2 {
		t.Errorf("%d of 2 parts got a vote", votes)
	}
}

// A replica that starts must list the held parts before it can finish them.
func TestAHeldPartIsFoundWhileTheStandbyIsBehind(t *testing.T) {
	onlyMariaDB(t, "difference here")
	t.Parallel()
	knownbug.Fails(t, "sql-3103") // the control is TestNothingIsReportedBeforeTheStandbyHasIt
	pair, req := dialect.Pair(t), sqltest.Request(1, "k")
	db := pair.Database(t)
	sqltest.Check(t, db.Store().Prepare(t.Context(), req))
	backup, err := pair.Promoted(db).Conn(t.Context())
	sqltest.Check(t, err)
	defer backup.Close()
	sqltest.Check(t, runLines(t.Context(), backup, sqltest.Request(0, `FLUSH TABLES WITH READ LOCK`)))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if held, err := db.Store().Held(ctx); len(held) != 1 {
		t.Errorf("Held = %v, %v", held, err)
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

// Other programs keep going in and out of SLEEP(). The control is TestAHandlerThatSleepsIsEvictedBeforeTheVoteDeadline.
func TestAHandlerThatSleepsAtTheLastMomentKeepsNoLockPastFiveSeconds(t *testing.T) {
	onlyMariaDB(t, "such stall")
	dialect := dialect.Apart(t)
	knownbug.MayFail(t, "record-7")
	db, req := dialect.Database(t), sqltest.Request(1, "k")
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		err := count(ctx, tx, req)
		time.Sleep(3050 * time.Millisecond)
		_, _ = tx.ExecContext(context.Background(), `SELECT SLEEP(8)`)
		return err
	})
	began := time.Now()
	vote := sqltest.Go(func() error { return store.Prepare(t.Context(), req) })
	time.Sleep(2500 * time.Millisecond)
	for range 16 {
		go db.ExecContext(t.Context(), `SELECT SUM(SLEEP(0.000011)) FROM `+sequence(8000))
	}
	db.Do(`INSERT INTO counts VALUES ('yard/k', 1)`) // waits for the lock
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("the lock lasted %v", took)
	}
	<-vote
}

package mysql_test

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestNothingIsReportedBeforeTheStandbyHasIt(t *testing.T) {
	dialect.NothingIsReportedBeforeTheStandbyHasIt(t)
}

func TestAFailoverKeepsEveryVote(t *testing.T) { dialect.AFailoverKeepsEveryVote(t) }

func TestBookingsStayWholeAcrossAFailover(t *testing.T) { dialect.BookingsStayWholeAcrossAFailover(t) }

func TestAFailoverUnderLoadKeepsEveryClaim(t *testing.T) {
	dialect.AFailoverUnderLoadKeepsEveryClaim(t)
}

// After its time-out the server stops waiting for the standby, and tells no session so.
func TestNothingIsReportedWhileReplicationIsAsynchronous(t *testing.T) {
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	store, held, late := open(t, db.DSN, count), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, store.Prepare(ctx, held))
	db.Do(`SET GLOBAL rpl_semi_sync_master_timeout = 50`)
	sqltest.Check(t, pair.Cut())
	_, heldErr := store.Held(ctx)
	for i, err := range []error{heldErr, store.Prepare(ctx, late), store.Commit(ctx, held.Part)} {
		if err == nil || !strings.Contains(err.Error(), "bring the standby back") {
			t.Errorf("with the standby cut off, call %d returned %v", i, err)
		}
	}
	db.Do(`SET GLOBAL rpl_semi_sync_master_timeout = 60000`)
	sqltest.Check(t, pair.Heal())
	sqltest.Eventually(t, "it votes again", func() bool { return store.Prepare(ctx, late) == nil })
	sqltest.Check(t, pair.FailOver())
	db = pair.Promoted(db)
	sqltest.Eventually(t, "the commit succeeds", func() bool { return db.Store().Commit(ctx, late.Part) == nil })
	db.WantTotal(2)
}

func TestAnAsynchronousStandbyIsWarnedOf(t *testing.T) {
	db := dialect.Pair(t).Database(t)
	db.WantWarning(func() { db.Do(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`) })
}

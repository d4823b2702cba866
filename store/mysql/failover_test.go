package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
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
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_timeout = 50`))
	sqltest.Check(t, pair.Cut())
	_, heldErr := store.Held(ctx)
	for i, err := range []error{heldErr, store.Prepare(ctx, late), store.Commit(ctx, held.Part)} {
		if err == nil || !strings.Contains(err.Error(), "bring the standby back") {
			t.Errorf("with the standby cut off, call %d returned %v", i, err)
		}
	}
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_timeout = 60000`))
	sqltest.Check(t, pair.Heal())
	sqltest.Eventually(t, "it votes again", func() bool { return store.Prepare(ctx, late) == nil })
	sqltest.Check(t, pair.FailOver())
	db = pair.Promoted(db)
	sqltest.Eventually(t, "the commit succeeds", func() bool { return db.Store().Commit(ctx, late.Part) == nil })
	db.WantTotal(2)
}

// The primary waits for its standby again only once that has caught up, so work that is bound to fail must not keep it behind.
func TestFailingWorkDoesNotFillTheLogOfAStandbyThatIsBehind(t *testing.T) {
	t.Parallel()
	pair, ctx := dialect.Pair(t), t.Context()
	db := pair.Database(t)
	store := open(t, db.DSN, count)
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_timeout = 50`))
	sqltest.Check(t, pair.Cut())
	sqltest.Eventually(t, "the store finds the standby away", func() bool { _, err := store.Held(ctx); return err != nil })
	writes := func() int64 { return db.Status("Com_xa_prepare") + db.Number(`SELECT count FROM keelwright_flush`) }
	before, began := writes(), time.Now()
	for n := range uint32(50) {
		req := sqltest.Request(n, fmt.Sprint(n))
		if store.Prepare(ctx, req) == nil || store.Abort(ctx, req.Part) == nil {
			t.Fatal("the store answered without its standby")
		}
	}
	if made, took := writes()-before, time.Since(began); made > int64(took/time.Second)+1 {
		t.Errorf("fifty refusals made %d writes in %v", made, took)
	}
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_timeout = 60000`))
	sqltest.Check(t, pair.Heal())
	sqltest.Eventually(t, "it votes again", func() bool { return store.Prepare(ctx, sqltest.Request(99, "k")) == nil })
}

func TestAnAsynchronousStandbyIsWarnedOf(t *testing.T) {
	db := dialect.Pair(t).Database(t)
	db.WantWarning(func() { db.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`)) })
}

func TestAPartIsFinishedWithinFiveSecondsOfAFailoverFromASilentServer(t *testing.T) {
	dialect.APartIsFinishedSoonAfterAFailoverFromASilentServer(t)
}

// The guide says that the store votes "only when the standby has it on disk". With this setting off, a server
// that has no standby connected waits for none, and still shows replication as on.
func TestNoVoteIsGivenThatTheStandbyLacks(t *testing.T) {
	for _, waits := range []string{"ON", "OFF"} { // the first is a control
		t.Run("wait_no_slave="+waits, func(t *testing.T) {
			pair, req := dialect.Pair(t), sqltest.Request(1, "k")
			db := pair.Database(t)
			db.Do(say(`SET GLOBAL rpl_semi_sync_master_wait_no_slave = `) + waits)
			store, err := mysql.Open(t.Context(), db.DSN, count)
			if err != nil && waits == "OFF" && strings.Contains(err.Error(), say("wait_no_slave")) {
				return // it may refuse such a server
			}
			sqltest.Check(t, err)
			defer store.Close()
			sqltest.Eventually(t, "the standby has the store's tables", func() bool {
				return pair.Promoted(db).QueryRow(`SELECT version FROM keelwright_format`).Scan(new(int)) == nil
			})
			sqltest.Check(t, pair.Cut())

			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // the vote deadline
			defer cancel()
			vote := errors.Join(store.Prepare(ctx, req), store.Sync(ctx))
			if sqltest.Check(t, pair.FailOver()); vote != nil {
				return
			}
			if err := pair.Promoted(db).Store().Commit(t.Context(), req.Part); err != nil {
				t.Errorf("it voted prepared while the standby was cut off, and after the failover Commit says: %v", err)
			}
		})
	}
}

// The answer to XA PREPARE is delayed while the primary dies, and its standby, which lacks the part, takes over.
// That the new server has no standby to wait for says nothing about the old one.
func TestALateAnswerFromTheOldPrimaryIsNotAVote(t *testing.T) {
	for _, another := range []bool{false, true} { // the first is a control
		t.Run(fmt.Sprint("another part=", another), func(t *testing.T) {
			pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "a")
			db := pair.Database(t)
			store, proxy := db.Proxied()
			sqltest.Eventually(t, "the standby has the store's tables", func() bool {
				return pair.Promoted(db).QueryRow(`SELECT version FROM keelwright_format`).Scan(new(int)) == nil
			})
			sqltest.Check(t, pair.Cut())

			caught := proxy.Catch("XA PREPARE")
			vote := sqltest.Go(func() error { return store.Prepare(ctx, req) })
			statement := <-caught
			answered, release := statement.DelayAnswer()
			statement.Deliver()
			<-answered
			sqltest.Check(t, pair.FailOver())
			proxy.Redirect(pair.Standby.Address)
			if another {
				sqltest.Check(t, store.Prepare(ctx, sqltest.Request(2, "b")))
			}
			if release(); <-vote == nil {
				if err := store.Commit(ctx, req.Part); err != nil {
					t.Errorf("it voted prepared, and Commit says: %v", err)
				}
			}
		})
	}
}

// copied gives a part a roster that does not fit in its name.
func copied(req keelwright.Request) keelwright.Request {
	req.Roster = []byte(strings.Repeat("r", 200))
	return req
}

// In a planned switchover the old primary becomes read-only, and keeps its connections. A privileged user can still write to it.
func TestTheStoreLeavesAPrimaryThatHasBecomeReadOnly(t *testing.T) {
	pair, ctx := dialect.Pair(t), t.Context()
	old := pair.Database(t)
	store, proxy := old.Proxied()
	next, before := pair.Promoted(old), copied(sqltest.Request(1, "a"))
	sqltest.Check(t, errors.Join(store.Prepare(ctx, before), store.Commit(ctx, before.Part)))
	old.Do(`SET GLOBAL read_only = ON`)
	sqltest.Eventually(t, "the standby has the commit", func() bool {
		return next.QueryRow(`SELECT n FROM counts`).Scan(new(int)) == nil
	})
	next.Do(say(`STOP SLAVE`), say(`RESET SLAVE ALL`), `SET GLOBAL read_only = OFF`)
	old.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`))
	proxy.Redirect(pair.Standby.Address)

	n := uint32(1)
	sqltest.Eventually(t, "it votes again", func() bool { n++; return store.Prepare(ctx, copied(sqltest.Request(n, "b"))) == nil })
	if old.Number(`SELECT COUNT(*) FROM keelwright_copy`) != 1 || next.Number(`SELECT COUNT(*) FROM keelwright_copy`) != 2 {
		t.Error("the part's copy went to the old primary")
	}
	sqltest.Eventually(t, "it lists the part", func() bool { held, _ := store.Held(ctx); return len(held) == 1 })
	sqltest.Check(t, store.Commit(ctx, sqltest.Request(n, "b").Part))
	next.WantTotal(2)
}

// The server would let a privileged user write there, and the old primary would then differ from the new one that it is to follow.
func TestNoClaimExpiresOnAPrimaryThatIsReadOnly(t *testing.T) {
	db, ctx := dialect.Private(t), t.Context()
	store := db.Store().(keelwright.WorkStore)
	db.Do(`INSERT INTO keelwright_claim VALUES ('k', '', 0)`)
	for _, readOnly := range []int64{1, 0} { // the second is a control
		db.Do(fmt.Sprint(`SET GLOBAL read_only = `, readOnly))
		err := errors.Join(store.ExpireClaims(ctx, 0), store.ExpireClaims(ctx, 0))
		if left := db.Number(`SELECT COUNT(*) FROM keelwright_claim`); left != readOnly {
			t.Errorf("with read_only = %d, ExpireClaims = %v, and %d claims are left", readOnly, err, left)
		}
	}
}

// As after a failover to a standby that is tuned for speed, or a restart that forgets a SET GLOBAL. Open would refuse this server.
func TestNoVoteRestsOnAServerThatHasStoppedFlushing(t *testing.T) {
	t.Run("while it runs", dialect.NoVoteRestsOnAServerThatHasStoppedFlushing)
	for _, setting := range []string{"innodb_flush_log_at_trx_commit=1", "innodb_flush_log_at_trx_commit=0"} { // the first is a control
		t.Run(setting, func(t *testing.T) {
			db, ctx := dialect.Private(t), t.Context()
			store := db.Store()
			db.Restart(setting)
			var voted []keelwright.Part
			for n := range uint32(20) {
				if req := sqltest.Request(n, fmt.Sprint(n)); errors.Join(store.Prepare(ctx, req), store.Sync(ctx)) == nil {
					voted = append(voted, req.Part)
				}
			}
			if len(voted) == 0 && strings.HasSuffix(setting, "=1") {
				t.Fatal("the control gave no vote")
			}
			db.Restart()
			lost := 0
			for _, part := range voted {
				var err error
				sqltest.Eventually(t, "the commit is answered", func() bool {
					err = store.Commit(ctx, part)
					return err == nil || errors.Is(err, keelwright.ErrLost)
				})
				if err != nil {
					lost++
				}
			}
			if lost > 0 {
				t.Errorf("%d of %d parts that had voted prepared were lost in a crash", lost, len(voted))
			}
		})
	}
}

// The server waits for a standby only when it has logged something. This one has no standby at all.
func TestNoVoteIsGivenInADatabaseThatIsLeftOutOfTheLog(t *testing.T) {
	db := dialect.Private(t)
	db.Do(`CREATE TABLE keelwright_standby (address VARCHAR(255) PRIMARY KEY) SELECT '` + t.TempDir() + `/absent' AS address`)
	db.Restart("log_bin=binlog", "sync_binlog=1", "binlog_do_db=another", say("rpl_semi_sync_master_enabled=ON"), say("rpl_semi_sync_master_timeout=60000"))
	if isMySQL {
		wantRefusal(t, db.DSN, "binlog_do_db")
	} else if err := db.Store().Prepare(t.Context(), sqltest.Request(1, "k")); !strings.Contains(fmt.Sprint(err), "binlog_do_db") {
		t.Errorf("Prepare = %v", err)
	}
}

// In MySQL the store ends each wait for a row by a KILL. The delay stands for a standby in another region, so that one falls within each commit.
func TestWaitsForOneRowDoNotStopTheVotesOnOthers(t *testing.T) {
	onlyMySQL(t, "need of the store to end its waits")
	t.Parallel()
	db := dialect.Pair(t).Database(t)
	store := open(t, db.DSN, count)
	sqltest.Check(t, store.Prepare(t.Context(), sqltest.Request(1, "busy")))
	db.Do(`SET GLOBAL binlog_group_commit_sync_delay = 100000`)
	ctx, stop := context.WithCancel(t.Context())
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer stop()
	for n := range uint32(4) {
		waiters.Go(func() {
			for ctx.Err() == nil {
				_ = store.Prepare(ctx, sqltest.Request(10+n, "busy"))
			}
		})
	}
	sqltest.Eventually(t, "waits are being ended", func() bool { return db.Status("Com_kill") > 0 })
	sqltest.Check(t, store.Prepare(ctx, sqltest.Request(2, "free")))
}

// What a handler or a claim read there could be out of date, and a "no" needs no vote.
func TestABusyStoreReadsNothingFromAPrimaryThatHasBecomeReadOnly(t *testing.T) {
	db, ctx := dialect.Private(t), t.Context()
	store := open(t, db.DSN, func(context.Context, mysql.Tx, keelwright.Request) error { return errors.New("sold out") })
	busy, err := store.Begin(ctx, "yard", keelwright.WorkInfo{})
	sqltest.Check(t, err)
	defer busy.Discard()
	db.Do(`SET GLOBAL read_only = ON`)
	work, err := store.Begin(ctx, "quay", keelwright.WorkInfo{})
	if err == nil {
		work.Discard()
	}
	for call, err := range map[string]error{"Begin": err, "Prepare": store.Prepare(ctx, sqltest.Request(1, "a"))} {
		if err == nil || !strings.Contains(err.Error(), "read-only") {
			t.Errorf("%s = %v", call, err)
		}
	}
}

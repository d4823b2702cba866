package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestTheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t *testing.T) {
	dialect.TheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t)
}

func TestAPartIsFinishedWhileMaintenanceWaitsForIt(t *testing.T) {
	dialect.APartIsFinishedWhileMaintenanceWaitsForIt(t)
}

func TestAReviewGivesWayToMaintenanceThatBeginsDuringIt(t *testing.T) {
	dialect.AReviewGivesWayToMaintenanceThatBeginsDuringIt(t)
}

func TestAPartIsRecoveredWhileMaintenanceWaitsForIt(t *testing.T) {
	dialect.APartIsRecoveredWhileMaintenanceWaitsForIt(t)
}

// Two sessions optimize both of the tables that say which part some work has become. The control has one session.
func TestWorkIsFinishedWhileTwoSessionsOptimize(t *testing.T) {
	for _, tables := range [][]string{{"keelwright_fence"}, {"keelwright_fence", "keelwright_work"}} {
		t.Run(fmt.Sprint(len(tables)), func(t *testing.T) {
			db, ctx, req := dialect.Database(t), t.Context(), sqltest.Request(1, "k")
			first, successor := open(t, db.DSN, count), db.Store()
			work, err := first.Begin(ctx, req.Service, keelwright.WorkInfo{})
			sqltest.Check(t, err)
			sqltest.Check(t, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req), first.Close()))
			time.Sleep(300 * time.Millisecond) // for the server to see that the connection has ended
			for _, table := range tables {
				done := sqltest.Go(func() error { _, err := db.Exec(`OPTIMIZE TABLE ` + table); return err })
				waiter := dialect.Maintainer(table)
				sqltest.Eventually(t, "the maintenance waits", func() bool { return db.Number(waiter) > 0 })
				defer func() {
					_, _ = db.Exec(fmt.Sprint(`KILL `, db.Number(waiter))) // fails if it has ended
					<-done
				}()
			}
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // P4
			defer cancel()
			for successor.Commit(ctx, req.Part) != nil {
				if ctx.Err() != nil {
					t.Fatal("the part and the maintenance wait for each other")
				}
			}
		})
	}
}

// A review reads the identity before it adopts a dead replica's parts, for which the maintenance may be waiting.
func TestTheIdentityDoesNotWaitForMaintenance(t *testing.T) {
	db := dialect.Database(t)
	store := db.Store()
	_, err := store.Identity(t.Context(), 7) // the control
	sqltest.Check(t, err)
	conn, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	_, err = conn.ExecContext(t.Context(), `LOCK TABLES keelwright_floor WRITE`)
	sqltest.Check(t, err)
	defer conn.ExecContext(t.Context(), `UNLOCK TABLES`)
	for range 10 { // a busy machine may hold up some
		began := time.Now()
		if _, _ = store.Identity(t.Context(), 7); time.Since(began) < 900*time.Millisecond {
			return
		}
	}
	t.Error("every call waited for the table")
}

// By default a dump locks all the tables in one statement, which waits for each in turn while it holds those before.
func TestADumpGetsItsLocksWhileWorkKeepsComing(t *testing.T) {
	db := dialect.Private(t)
	store := open(t, db.DSN, count)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	var next, commits atomic.Uint32
	for caller := range 8 {
		callers.Go(func() {
			time.Sleep(time.Duration(caller) * 130 * time.Millisecond) // so that their waits overlap
			for ctx.Err() == nil {
				n := next.Add(1)
				req := sqltest.Request(n, fmt.Sprint(n))
				voting, cancel := context.WithTimeout(ctx, time.Second+time.Duration(n%7)*100*time.Millisecond)
				var err error
				if caller%2 == 0 {
					if caller%4 == 0 {
						req = copied(req)
					}
					err = store.Prepare(voting, req)
				} else if work, beginErr := store.Begin(voting, req.Service, keelwright.WorkInfo{Client: fmt.Sprint(n)}); beginErr != nil {
					err = beginErr
				} else if err = work.Call(voting, req); err != nil {
					work.Discard()
				} else {
					err = work.Prepare(voting, req)
				}
				cancel()
				finish := store.Commit
				if err != nil {
					finish = store.Abort
				}
				callers.Go(func() {
					if sqltest.Took(30*time.Second, func() bool { return ctx.Err() != nil || finish(ctx, req.Part) == nil }); err == nil {
						commits.Add(1)
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	conn, err := db.Conn(t.Context())
	sqltest.Check(t, err)
	defer conn.Close()
	_, err = conn.ExecContext(t.Context(), `SET lock_wait_timeout = 30`)
	sqltest.Check(t, err)
	for range 3 {
		before := commits.Load()
		sqltest.Eventually(t, "work commits", func() bool { return commits.Load() > before+100 })
		_, err := conn.ExecContext(t.Context(), `LOCK TABLES keelwright_claim READ, keelwright_copy READ, keelwright_fence READ, keelwright_work READ`)
		sqltest.Check(t, err)
		_, err = conn.ExecContext(t.Context(), `UNLOCK TABLES`)
		sqltest.Check(t, err)
	}
}

// A successor that has not been told the outcome needs the roster, to ask for it.
func TestAPartIsRecoveredWhileTwoSessionsOptimize(t *testing.T) {
	db, ctx, whole, worked := dialect.Database(t), t.Context(), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	long := copied(sqltest.Request(3, "c"))
	whole.Roster, worked.Roster = []byte("one"), []byte("another")
	first, successor := open(t, db.DSN, count), open(t, db.DSN, count)
	work, err := first.Begin(ctx, worked.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	sqltest.Check(t, errors.Join(work.Call(ctx, worked), work.Prepare(ctx, worked), first.Prepare(ctx, whole), first.Prepare(ctx, long), first.Forget(ctx, sqltest.Above), first.Close()))
	maintenance := optimizeBoth(t, db)
	db.Do(`OPTIMIZE TABLE keelwright_copy`) // which waits for nobody
	for _, req := range []keelwright.Request{whole, worked, long} {
		if record, err := successor.Recover(ctx, req.Part, keelwright.Register{}); err != nil || record.State != keelwright.PartHeld || string(record.Roster) != string(req.Roster) {
			t.Errorf("Recover = %+v, %v", record, err)
		}
	}
	var commits []<-chan error
	for _, req := range []keelwright.Request{whole, worked, long} { // none can be confirmed until all have let the maintenance go on
		commits = append(commits, sqltest.Go(func() (err error) {
			sqltest.Took(30*time.Second, func() bool { err = successor.Commit(ctx, req.Part); return err == nil })
			return err
		}))
	}
	sqltest.Check(t, errors.Join(<-commits[0], <-commits[1], <-commits[2], <-maintenance[0], <-maintenance[1], successor.Forget(ctx, sqltest.Above)))
	if db.WantTotal(3); db.Number(`SELECT COUNT(*) FROM keelwright_copy`) > 0 {
		t.Error("the copies were not pruned")
	}
}

// optimizeBoth returns once maintenance has both of the tables that a held part may have written.
func optimizeBoth(t *testing.T, db *sqltest.Database) (maintenance []<-chan error) {
	for _, table := range []string{"keelwright_fence", "keelwright_work"} {
		maintenance = append(maintenance, sqltest.Go(func() error { _, err := db.Exec(`OPTIMIZE TABLE ` + table); return err }))
		sqltest.Eventually(t, "the maintenance has its table", func() bool {
			return db.Number(dialect.Maintainer(table)) > 0 && atOnce(db, `SELECT 1 FROM `+table+` LIMIT 0`) != nil
		})
	}
	return maintenance
}

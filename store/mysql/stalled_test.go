package mysql_test

import (
	"context"
	"errors"
	"fmt"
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
				waiter := `SELECT COALESCE(MAX(id), 0) FROM information_schema.processlist WHERE db = DATABASE() AND info = 'OPTIMIZE TABLE ` + table + `' AND time_ms > 300`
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

// A successor that has not been told the outcome needs the roster, to ask for it.
func TestAPartIsRecoveredWhileTwoSessionsOptimize(t *testing.T) {
	db, ctx, whole, worked := dialect.Database(t), t.Context(), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	whole.Roster, worked.Roster = []byte("one"), []byte("another")
	sqltest.Check(t, open(t, db.DSN, count).Close())
	db.Do(`DROP TABLE keelwright_copy`) // as an earlier build left the database
	first, successor := open(t, db.DSN, count), open(t, db.DSN, count)
	work, err := first.Begin(ctx, worked.Service, keelwright.WorkInfo{})
	sqltest.Check(t, err)
	sqltest.Check(t, errors.Join(work.Call(ctx, worked), work.Prepare(ctx, worked), first.Prepare(ctx, whole), first.Forget(ctx, sqltest.Above), first.Close()))
	var maintenance []<-chan error
	for _, table := range []string{"keelwright_fence", "keelwright_work"} {
		maintenance = append(maintenance, sqltest.Go(func() error { _, err := db.Exec(`OPTIMIZE TABLE ` + table); return err }))
		sqltest.Eventually(t, "the maintenance has its table", func() bool {
			_, err := db.Exec(`SET STATEMENT lock_wait_timeout = 0 FOR SELECT 1 FROM ` + table + ` LIMIT 0`)
			return err != nil && db.Number(`SELECT COUNT(*) FROM information_schema.processlist
				WHERE db = DATABASE() AND info = 'OPTIMIZE TABLE `+table+`' AND time_ms > 300`) > 0
		})
	}
	db.Do(`OPTIMIZE TABLE keelwright_copy`) // which waits for nobody
	for _, req := range []keelwright.Request{whole, worked} {
		if record, err := successor.Recover(ctx, req.Part, keelwright.Register{}); err != nil || record.State != keelwright.PartHeld || string(record.Roster) != string(req.Roster) {
			t.Errorf("Recover = %+v, %v", record, err)
		}
	}
	var commits []<-chan error
	for _, req := range []keelwright.Request{whole, worked} { // neither can be confirmed until both have let the maintenance go on
		commits = append(commits, sqltest.Go(func() (err error) {
			sqltest.Took(30*time.Second, func() bool { err = successor.Commit(ctx, req.Part); return err == nil })
			return err
		}))
	}
	sqltest.Check(t, errors.Join(<-commits[0], <-commits[1], <-maintenance[0], <-maintenance[1], successor.Forget(ctx, sqltest.Above)))
	if db.WantTotal(2); db.Number(`SELECT COUNT(*) FROM keelwright_copy`) > 0 {
		t.Error("the copies were not pruned")
	}
}

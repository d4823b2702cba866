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
			if len(tables) == 2 {
				knownbug.Fails(t, "sql-16")
			}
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

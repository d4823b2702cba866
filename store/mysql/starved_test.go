//go:build unix

package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

func serverProcess(t *testing.T, outside *sqltest.Database) int {
	db, err := sql.Open("mysql", outside.DSN)
	sqltest.Check(t, err)
	defer db.Close()
	var pidFile string
	sqltest.Check(t, db.QueryRowContext(t.Context(), `SELECT @@pid_file`).Scan(&pidFile))
	text, err := os.ReadFile(pidFile)
	sqltest.Check(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	sqltest.Check(t, err)
	return pid
}

func TestASlowServerCostsTimeAndNotTransactions(t *testing.T) {
	knownbug.MayFail(t, "check-51")
	outside, cluster := dialect.Private(t), keelwrighttest.New(t)
	cluster.Serve(outside.Store(), "yard")
	server, client := serverProcess(t, outside), cluster.Client()
	var calls sync.WaitGroup
	var refused atomic.Int64
	for round := range 8 {
		sqltest.Check(t, syscall.Kill(server, syscall.SIGSTOP))
		for n := range 100 {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				_, err := client.Commit(ctx, keelwright.Op{Service: "yard", Payload: fmt.Append(nil, round, n)})
				if err != nil && strings.Contains(err.Error(), "too busy") {
					refused.Add(1)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		sqltest.Check(t, syscall.Kill(server, syscall.SIGCONT))
		time.Sleep(10 * time.Millisecond)
	}
	if calls.Wait(); refused.Load() > 0 {
		t.Errorf("%d of 800 transactions were refused as busy", refused.Load())
	}
}

func TestALeaseEndsInTimeOnAStarvedServer(t *testing.T) {
	const insert = `INSERT INTO counts VALUES ('slot', 1)`
	abandonWork := func(t *testing.T, stall, limit time.Duration) {
		outside, cluster := dialect.Private(t), keelwrighttest.New(t)
		db := sqltest.OpenDB(mysql.OpenDB).Serve(t, cluster, outside.DSN)
		server := serverProcess(t, outside)

		var held time.Duration
		errGaveUp := errors.New("the client gave up")
		_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			if held > 0 {
				return errGaveUp
			}
			if _, err := db.ExecContext(ctx, insert); err != nil {
				return err
			}
			began := time.Now()
			if stall > 0 {
				time.Sleep(2 * time.Second)
				sqltest.Check(t, syscall.Kill(server, syscall.SIGSTOP))
				time.Sleep(stall)
				sqltest.Check(t, syscall.Kill(server, syscall.SIGCONT))
			}
			outside.Do(insert)
			held = time.Since(began)
			return errGaveUp
		})
		if held == 0 || held > limit {
			t.Errorf("the work kept its lock for %v, and Run gave %v", held, err)
		}
	}
	t.Run("control", func(t *testing.T) { abandonWork(t, 0, 5*time.Second) })
	t.Run("starved as the lease ends", func(t *testing.T) {
		knownbug.Fails(t, "check-50")
		abandonWork(t, 1500*time.Millisecond, 3*time.Second)
	})
}

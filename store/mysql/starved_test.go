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

// This is a stated limit. The server runs for a fiftieth of four seconds, so most of what it is offered must be refused.
func TestWhatAStarvedServerRefusesIsNotAppliedAndServiceResumes(t *testing.T) {
	outside, cluster := dialect.AsService().Private(t), keelwrighttest.New(t)
	cluster.Serve(outside.Store(), "yard")
	server, client := serverProcess(t, outside), cluster.Client()
	var calls sync.WaitGroup
	var committed, refused, unknown atomic.Int64
	commit := func(ctx context.Context, key string) bool {
		_, err := client.Commit(ctx, keelwright.Op{Service: "yard", Payload: []byte(key)})
		if err == nil {
			committed.Add(1)
		} else if !errors.Is(err, keelwright.ErrUnknown) {
			refused.Add(1)
		} else {
			unknown.Add(1)
		}
		return err == nil
	}
	for round := range 8 {
		sqltest.Check(t, syscall.Kill(server, syscall.SIGSTOP))
		for n := range 100 {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				commit(ctx, fmt.Sprint(round, n))
			})
			time.Sleep(5 * time.Millisecond)
		}
		sqltest.Check(t, syscall.Kill(server, syscall.SIGCONT))
		time.Sleep(10 * time.Millisecond)
	}
	calls.Wait()
	sqltest.Eventually(t, "the service commits again", func() bool { return commit(t.Context(), "afterwards") })
	const total = `SELECT COALESCE(SUM(n), 0) FROM counts`
	watcher := outside.Store()
	sqltest.Eventually(t, "every outcome is applied", func() bool {
		held, err := watcher.Held(t.Context())
		return err == nil && len(held) == 0 && outside.Number(total) >= committed.Load()
	})
	t.Logf("%d committed, %d were refused, and %d had no answer in time", committed.Load(), refused.Load(), unknown.Load())
	if applied := outside.Number(total); applied > committed.Load()+unknown.Load() {
		t.Errorf("%d changes were applied", applied)
	}
}

func TestALeaseEndsInTimeOnAStarvedServer(t *testing.T) {
	const insert = `INSERT INTO counts VALUES ('slot', 1)`
	abandonWork := func(t *testing.T, stall, limit time.Duration, swamped bool) {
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
			if swamped {
				defer swamp(t, cluster.Client(), db, server)()
			}
			if stall > 0 {
				time.Sleep(2 * time.Second)
				sqltest.Check(t, syscall.Kill(server, syscall.SIGSTOP))
				time.Sleep(stall)
				sqltest.Check(t, syscall.Kill(server, syscall.SIGCONT))
				began = time.Now()
			}
			outside.Do(insert)
			held = time.Since(began)
			return errGaveUp
		})
		if t.Logf("the lock lasted for %v", held); held == 0 || held > limit {
			t.Errorf("the work kept its lock for %v, and Run gave %v", held, err)
		}
	}
	t.Run("control", func(t *testing.T) { abandonWork(t, 0, 5*time.Second, false) })
	t.Run("starved as the lease ends", func(t *testing.T) {
		// Only the server can free the lock. The lease has run out by the time that it resumes, so it must then do so at once.
		abandonWork(t, 1500*time.Millisecond, time.Second, false)
	})
	t.Run("swamped by the service's own work", func(t *testing.T) {
		abandonWork(t, 0, 5*time.Second, true)
	})
}

// swamp gives a server a thirtieth of the time, in turns that are too short to make a lease late, and offers its service more than it can then do.
func swamp(t *testing.T, client *keelwright.Client, db *sql.DB, server int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var failed atomic.Int64
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			syscall.Kill(server, syscall.SIGSTOP)
			time.Sleep(29 * time.Millisecond)
			syscall.Kill(server, syscall.SIGCONT)
		}
	})
	for caller := range 200 {
		load.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				_, err := client.Run(ctx, func(ctx context.Context) error {
					_, err := db.ExecContext(ctx, `INSERT INTO counts VALUES (?, 1)`, fmt.Sprint(caller, n))
					return err
				})
				if err != nil && ctx.Err() == nil {
					failed.Add(1)
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	return func() {
		cancel()
		load.Wait()
		t.Logf("%d calls of the load failed", failed.Load())
	}
}

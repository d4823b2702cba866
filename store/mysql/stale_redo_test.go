//go:build unix

package mysql_test

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/redolog"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// No store is opened here, since the fault is the server's. The control is how every other test restarts it.
func TestMariaDBKeepsItsCommitsWhenKilledAtTheWorstMoment(t *testing.T) {
	onlyMariaDB(t, "such fault")
	t.Parallel()
	t.Run("with the end of its log put back", func(t *testing.T) { killAtAStaleEnd(t, false) })
	t.Run("as the crash left it", func(t *testing.T) {
		knownbug.MayFail(t, "sql-1001")
		killAtAStaleEnd(t, true)
	})
}

func killAtAStaleEnd(t *testing.T, unmended bool) {
	server, err := localdb.New(localdb.MariaDB, "innodb_log_file_size=4M") // which is quick to read, and soon goes round
	sqltest.Check(t, err)
	defer func() { sqltest.Check(t, server.CloseOrKeep(t.Failed())) }()
	server.Unmended = unmended
	sqltest.Check(t, server.Create("books"))
	db, err := server.Open("books")
	sqltest.Check(t, err)
	defer db.Close()
	var confirmed [12]int
	db.SetMaxIdleConns(len(confirmed))
	for _, table := range []string{`entries (k CHAR(26) PRIMARY KEY, writer INT)`, `totals (writer INT PRIMARY KEY, n INT)`} {
		_, err := db.Exec(`CREATE TABLE ` + table)
		sqltest.Check(t, err)
	}
	var writers sync.WaitGroup
	for writer := range confirmed {
		writers.Go(func() {
			for addEntry(t.Context(), db, writer) == nil {
				confirmed[writer]++
			}
		})
	}
	stale := pauseAtAStaleEnd(t, server)
	server.Kill()
	writers.Wait()
	t.Logf("killed after %v commits; the log ends in stale records: %v", confirmed, stale)

	sqltest.Check(t, server.Start())
	for writer, want := range confirmed {
		var entries, total int
		sqltest.Check(t, db.QueryRow(`SELECT COUNT(*), (SELECT COALESCE(SUM(n), 0) FROM totals WHERE writer = ?) FROM entries WHERE writer = ?`,
			writer, writer).Scan(&entries, &total))
		if entries != total || entries != want && entries != want+1 {
			t.Errorf("writer %d had %d commits confirmed, and has %d entries and a total of %d", writer, want, entries, total)
		}
	}
}

func addEntry(ctx context.Context, db *sql.DB, writer int) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	for _, statement := range []string{`INSERT INTO entries VALUES ('` + rand.Text() + `', %d)`, `INSERT INTO totals VALUES (%d, 1) ON DUPLICATE KEY UPDATE n = n + 1`} {
		if _, err := tx.Exec(fmt.Sprintf(statement, writer)); err != nil {
			return err
		}
	}
	return tx.Commit()
}

// pauseAtAStaleEnd gives up after a while, since the moment is rare on some disks, and never comes for a log that is mapped into memory.
func pauseAtAStaleEnd(t *testing.T, server *localdb.Server) bool {
	for giveUp := time.Now().Add(10 * time.Second); time.Now().Before(giveUp); {
		sqltest.Check(t, syscall.Kill(server.PID(), syscall.SIGCONT))
		time.Sleep(2 * time.Millisecond)
		sqltest.Check(t, syscall.Kill(server.PID(), syscall.SIGSTOP))
		time.Sleep(time.Millisecond) // for a write that is under way
		_, stale, err := redolog.FindStale(server.DataDir())
		if sqltest.Check(t, err); stale {
			return true
		}
	}
	return false
}

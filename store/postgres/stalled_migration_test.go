package postgres_test

import (
	"bufio"
	"fmt"
	"io"
	osexec "os/exec"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// A migration takes a setting out of a trigger. Its server process stops after the commit has become visible, and before it
// tells the other sessions, which go on running the old trigger. In the control it has told them.
func TestNoSettingReachesTheNextPartWhileAMigrationStallsInItsCommit(t *testing.T) {
	t.Parallel()
	const insertTenant = `INSERT INTO counts VALUES ($1, length(concat(current_setting('app.tenant', true))))`
	db, ctx := dialect.Private(t), t.Context()
	db.Do(routine("hook() RETURNS trigger", `SET app.tenant = 'acme'; RETURN NEW`), addTrigger)
	s := newOneSession(t, db, insertTenant)
	parts := func() {
		for range 12 {
			sqltest.Check(t, s.ReadCode(ctx))
			sqltest.Check(t, s.whole())
		}
	}
	migration, err := db.Begin()
	sqltest.Check(t, err)
	defer migration.Rollback()
	var pid int
	sqltest.Check(t, migration.QueryRow(`SELECT pg_backend_pid()`).Scan(&pid))
	_, err = migration.Exec(routine("hook() RETURNS trigger", `RETURN NEW`))
	sqltest.Check(t, err)
	parts()

	awaitStop, resume := stopAt(t, pid, "SendSharedInvalidMessages")
	defer resume()
	committed := sqltest.Go(migration.Commit)
	awaitStop()
	parts()
	resume()
	sqltest.Check(t, <-committed)
	s.warmUp((*oneSession).whole)
	db.WantTotal(0)
}

// stopAt has gdb stop a process when it next calls a function.
func stopAt(t *testing.T, pid int, function string) (awaitStop, resume func()) {
	gdb := osexec.Command("gdb", "-batch", "-nx", "-iex", "set debuginfod enabled off", "-iex", "set auto-solib-add off", "-p", fmt.Sprint(pid),
		"-ex", "handle SIGURG SIGUSR1 nostop noprint", "-ex", "break "+function, "-ex", "shell echo ready", "-ex", "continue",
		"-ex", "shell echo stopped; read line", "-ex", "detach")
	in, err := gdb.StdinPipe()
	sqltest.Check(t, err)
	out, err := gdb.StdoutPipe()
	sqltest.Check(t, err)
	gdb.Stderr = gdb.Stdout
	notrun.SkipIf(t, gdb.Start())
	resume = func() {
		in.Close()
		_, _ = io.Copy(io.Discard, out)
		_ = gdb.Wait() // if it has not let the process go, the commit shows that
	}
	lines := bufio.NewScanner(out)
	until := func(last string) (said string) {
		for lines.Scan() && lines.Text() != last {
			said += lines.Text() + "\n"
		}
		return said
	}
	if said := until("ready"); !strings.Contains(said, "Breakpoint 1 at") {
		resume()
		notrun.SkipIf(t, fmt.Errorf("gdb cannot stop the server's process: %s", said))
	}
	return func() { until("stopped") }, resume
}

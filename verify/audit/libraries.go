//go:build linux

package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A service whose store is "library" is three nodes that fail on their own: the test application of one
// language's library, its agent, and its PostgreSQL server. The record gives the server the service's name.
// The application's node is unknown to the timeline, so its faults excuse no lock.
const (
	library   = "library"
	appSuffix = "-app"
)

// Each such service is named for its folder under sdk, and for its server. Under gunicorn it is two processes on one agent.
var inLibraries = settings{
	Rate:   200,
	Stores: map[string]string{"java": library, "python-gunicorn": library, "python-asgi": library, "typescript": library},
	Agents: []string{"java", "python-gunicorn", "python-asgi", "typescript"},
	MustSee: []string{
		"committed by java", "committed by python-gunicorn", "committed by python-asgi", "committed by typescript",
		"keys repeated", "writes read", "unknown and then settled", "locks seen",
	},
}

// inOneProcess has threaded Python under Flask's own server instead. Its scenario may fail; see lang-12 in journal/bugs.
var inOneProcess = settings{
	Rate:   inLibraries.Rate,
	Stores: map[string]string{"java": library, "python": library, "python-asgi": library, "typescript": library},
	Agents: []string{"java", "python", "python-asgi", "typescript"},
	MustSee: []string{
		"committed by java", "committed by python", "committed by python-asgi", "committed by typescript",
		"keys repeated", "writes read", "unknown and then settled", "locks seen",
	},
}

var libraryScenarios = []scenario{
	{"libraries-applications", inLibraries.seeing("leases ended", "recoveries"), hurtEach(appSuffix)},
	{"libraries-one-python-process", inOneProcess.seeing("leases ended", "recoveries"), hurtEach(appSuffix)},
	{"libraries-agents", inLibraries.seeing("recoveries"), hurtEach(agentSuffix)},
	{"libraries-databases", inLibraries.seeing("recoveries"), hurtDatabases},
	{"libraries-chaos", inLibraries, chaos},
	{"libraries-heedless", heedlessly(inLibraries), chaos},
	{"libraries-bad-disk-and-blackout", inLibraries, badDiskAndBlackout},
	{"libraries-one-python-agents", inOneProcess.seeing("recoveries"), hurtEach(agentSuffix)},
	{"libraries-one-python-databases", inOneProcess.seeing("recoveries"), hurtDatabases},
	{"libraries-one-python-chaos", inOneProcess, chaos},
	{"libraries-one-python-bad-disk-and-blackout", inOneProcess, badDiskAndBlackout},
}

func heedlessly(s settings) settings {
	s.Habits.Heedless = true
	return s
}

func (s settings) seeing(counts ...string) settings {
	s.MustSee = slices.Concat(s.MustSee, counts)
	return s
}

func (s settings) usesLibraries() bool { return s.Ports != nil }

// The applications can only run scripts, in which the action "add" returns the n of a row of counts. The
// trigger gives each run of that action a row and a random n of its own, so the table is a ledger of runs.
// Only steps write to leased, so a lock on that table shows work that has a lease.
var forLibraries = []string{
	"CREATE TABLE counts (k text COLLATE \"C\" PRIMARY KEY, n integer NOT NULL)",
	"CREATE TABLE leased (n int)",
	`CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN NEW.n := (random() * 2e9)::int; NEW.k := NEW.k || '' '' || NEW.n; RETURN NEW; END'`,
	"CREATE TRIGGER number BEFORE INSERT ON counts FOR EACH ROW EXECUTE FUNCTION number()",
}

// freePorts finds a port for each application, below any that a kernel hands out.
func freePorts(services []string) map[string]int {
	ports := map[string]int{}
	for _, service := range services {
		for ports[service] == 0 {
			port := 10000 + rand.N(20000)
			if ln, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				defer ln.Close()
				ports[service] = port
			}
		}
	}
	return ports
}

func (s settings) appAddress(service string) string {
	return fmt.Sprint("127.0.0.1:", s.Ports[service])
}

// preparedLibraries builds the test applications, and returns the folder that has the libraries.
var preparedLibraries = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelwright/keelwright").Output()
	if err != nil {
		return "", fmt.Errorf("the libraries can only be audited in a checkout: %w", err)
	}
	dir := filepath.Join(strings.TrimSpace(string(root)), "sdk")
	for _, language := range []string{"java", "python", "typescript"} {
		if out, err := exec.Command(filepath.Join(dir, language, "prepare")).CombinedOutput(); err != nil {
			return "", fmt.Errorf("sdk/%s/prepare: %w\n%s", language, err, out)
		}
	}
	return dir, nil
})

// launchApp starts a service's application, which counts as up once it listens.
func (r *rig) launchApp(service string) *process {
	dir, err := preparedLibraries()
	if err != nil {
		panic(abandon{err})
	}
	language, variant, _ := strings.Cut(service, "-")
	cmd := exec.Command(filepath.Join(dir, language, "conformance-app"), "./"+socketOf(service), fmt.Sprint(r.Ports[service]))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that a signal reaches its workers too
	p := r.spawn(service+appSuffix, false, cmd, "INTERFACE="+variant, "KEELWRIGHT_TEST_DATABASE="+postgreSQL.source(home(r.dir, service)))
	go func() {
		for ; !p.exited(); time.Sleep(50 * time.Millisecond) {
			since := now()
			if conn, err := net.Dial("tcp", r.appAddress(service)); err == nil {
				conn.Close()
				r.record.add(event{Kind: up, Node: p.name, Since: since, At: since})
				return
			}
		}
	}()
	return p
}

// watchLocks asks a service's server twenty times a second which transactions it has. Each is dated from
// the first look that found it to the last, and is timed anew once it has been prepared. Autovacuum is
// no part of any transaction, and may try for five seconds to truncate a table.
func (r *rig) watchLocks(ctx context.Context, service string) {
	db := postgreSQL.connect(home(r.dir, service))
	defer db.Close()
	seen := map[string]event{}
	for ; len(seen) > 0 || ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		since := now()
		names, _ := column(ctx, db, `
			SELECT CASE WHEN pid IS NULL THEN 'prepared ' ELSE 'open ' END || transactionid FROM pg_locks WHERE locktype = 'transactionid' AND granted
				AND NOT EXISTS (SELECT FROM pg_stat_activity a WHERE a.pid = pg_locks.pid AND backend_type = 'autovacuum worker')
			UNION SELECT 'leased ' || pid || ' ' || virtualtransaction FROM pg_locks WHERE relation = 'leased'::regclass AND mode = 'RowExclusiveLock' AND pid IS NOT NULL`)
		for _, name := range names { // none if the server is down
			e, ok := seen[name]
			if !ok {
				e = event{Kind: lockSeen, Node: service, Text: name, Since: now()}
			}
			e.At = max(since, e.Since)
			seen[name] = e
		}
		for name, e := range seen {
			if slices.Contains(names, name) {
				continue
			}
			if delete(seen, name); strings.HasPrefix(name, "leased") {
				work := fmt.Sprint(service, name, e.Since)
				r.record.add(event{Kind: opened, Node: service, Peer: service + agentSuffix, Work: work, At: e.Since})
				r.record.add(event{Kind: closed, Node: service, Work: work, At: e.At})
			} else {
				r.record.add(e)
			}
		}
	}
}

func column(ctx context.Context, db *sql.DB, query string) (values []string, err error) {
	rows, err := db.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var value string
		if err := rows.Scan(&value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, rows.Err()
}

// readRuns records a service's ledger, and fails if anything is still prepared there.
func (r *rig) readRuns(service string) error {
	db := postgreSQL.connect(home(r.dir, service))
	defer db.Close()
	runs, err := column(context.Background(), db, "SELECT k FROM counts")
	if err != nil {
		return err
	}
	for _, text := range runs {
		r.record.add(event{Kind: ran, Node: service, Text: text})
	}
	held, err := column(context.Background(), db, "SELECT gid FROM pg_prepared_xacts")
	if len(held) > 0 {
		return fmt.Errorf("%q were still prepared at the end", held)
	}
	return err
}

// hurtEach takes each service's application or agent away for longer than a lease, sometimes with an acceptor.
// It then restarts them faster than they can recover.
func hurtEach(suffix string) func(*rig) {
	return func(r *rig) {
		for _, hurt := range []func(...string){r.kill, r.pause} {
			for _, service := range r.shuffled(r.services()) {
				victims := []string{service + suffix, r.anyOf(r.acceptors)}[:1+r.random.IntN(2)]
				hurt(victims...)
				r.sleep(3.5, 6.5)
				r.resume(slices.DeleteFunc(slices.Clone(victims), func(name string) bool { return r.processes[name].exited() })...)
				r.start(victims...)
				r.sleep(1.5, 2.5)
			}
			r.sleep(8, 9)
		}
		for range 16 {
			victims := []string{r.anyOf(r.services()) + suffix, r.anyOf(r.acceptors)}[:1+r.random.IntN(2)]
			r.kill(victims...)
			r.sleep(0, 0.3)
			r.start(victims...)
			r.sleep(0.3, 1.5)
		}
		r.sleep(9, 10)
	}
}

// hurtDatabases crashes and pauses each server, alone and with its agent, and at last with every process.
func hurtDatabases(r *rig) {
	for i, service := range r.shuffled(r.services()) {
		others := []string{service + agentSuffix, r.anyOf(r.acceptors)}[:i%3]
		r.crashServer(service, func() {
			r.kill(others...)
			r.sleep(0, 2)
		})
		r.start(others...)
		r.sleep(2, 3)
		r.pauseServer(r.anyOf(r.services()), func() { r.sleep(0.5, 6) })
		r.sleep(7.5, 8)
	}
	r.crashServer(r.anyOf(r.services()), func() { r.kill(r.everybody()...) })
	r.start(r.everybody()...)
	r.sleep(10, 11)
}

// pauseServer stops a service's PostgreSQL server, and each of its processes, during meanwhile.
func (r *rig) pauseServer(service string, meanwhile func()) {
	since, server := now(), r.processes[service+"-server"]
	server.freeze()
	family := append(childrenOf(server.cmd.Process.Pid), server.cmd.Process.Pid)
	tell := func(s syscall.Signal) {
		for _, pid := range family {
			syscall.Kill(pid, s) // a stopped parent reaps no child, so the id cannot have been reused
		}
	}
	tell(syscall.SIGSTOP)
	r.record.add(event{Kind: down, Node: service, Since: since})
	meanwhile()
	since = now()
	tell(syscall.SIGCONT)
	r.record.add(event{Kind: up, Node: service, Since: since})
}

func childrenOf(parent int) (children []int) {
	names, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, name := range names {
		if text, _ := os.ReadFile(name); strings.Contains(string(text), fmt.Sprintf("\nPPid:\t%d\n", parent)) {
			var pid int
			fmt.Sscanf(name, "/proc/%d/", &pid)
			children = append(children, pid)
		}
	}
	return children
}

//go:build unix

// Package stalls shows that a replica which fails in the middle of a statement keeps no row for five seconds, whatever its SQL store.
// The embedded store is not among them, since its locks are in its one process, and nobody else can wait for them.
package stalls

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/keelwrighttest"
)

const promised = 5 * time.Second

var faults = map[string]func(*scene){
	"killed": func(s *scene) { s.victim.Kill() },
	"frozen": func(s *scene) { s.victim.Signal(subprocess.Pause) },
	"cut off": func(s *scene) {
		s.proxy.Redirect(localdb.Address{Kind: s.proxy.Kind, Dir: filepath.Join(s.proxy.Dir, "nowhere")})
		s.proxy.Silence()
	},
}

// A dialect has the statements that do not end, and what they need. Each database's own name stands for DB.
type dialect struct {
	stalls  map[string]string
	setUp   []string
	running string // counts the sessions that are in one
}

var postgreSQL = dialect{
	stalls: map[string]string{"a slow statement": `SELECT pg_sleep(60) FROM DB.gate`, "a procedure": `CALL DB.dawdle()`, "a wait for a lock": `UPDATE DB.gate SET n = 1`},
	setUp: []string{
		`CREATE PROCEDURE dawdle() LANGUAGE plpgsql AS 'BEGIN LOOP BEGIN PERFORM pg_sleep(0.3); EXCEPTION WHEN query_canceled THEN END; END LOOP; END'`,
		`CREATE FUNCTION in_turn(first text, second text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE first; EXECUTE second; END'`,
	},
	running: `SELECT count(*) FROM pg_locks l JOIN pg_stat_activity a USING (pid) WHERE relation = 'berths'::regclass AND wait_event IN ('PgSleep', 'transactionid')`,
}

var innoDB = dialect{
	stalls: map[string]string{"a slow statement": `SELECT SLEEP(60) FROM gate`, "a procedure": `CALL dawdle()`, "a wait for a lock": `UPDATE gate SET n = 1`},
	setUp: []string{
		`CREATE PROCEDURE dawdle() LOOP DO SLEEP(0.3), 'gate'; END LOOP`,
		`GRANT EXECUTE ON PROCEDURE dawdle TO ` + localdb.ServiceUser + `@localhost`,
	},
	running: `SELECT COUNT(*) FROM information_schema.processlist WHERE db = DATABASE() AND info LIKE '%gate%' AND id <> CONNECTION_ID()`,
}

// endsAnySession is the privilege that the guide asks for where a procedure runs as another user, as dawdle does.
var endsAnySession = map[localdb.Kind]string{localdb.MariaDB: "CONNECTION ADMIN", localdb.MySQL: "CONNECTION_ADMIN"}

// The cases of one store run side by side. Each has a service, a database and two replicas of its own.
func TestRowsAreFreeWithin5sOfAReplicaThatFailsInAStatement(t *testing.T) {
	for store, kind := range map[string]localdb.Kind{
		"PostgreSQL": localdb.Postgres, "reservations": localdb.Postgres, "agent": localdb.Postgres, "MariaDB": localdb.MariaDB, "MySQL": localdb.MySQL,
	} {
		t.Run(store, func(t *testing.T) {
			if kind == localdb.MySQL {
				notrun.SkipIf(t, localdb.Installed(kind))
			}
			server, err := localdb.New(kind, "max_connections=400")
			check(t, err)
			t.Cleanup(func() { check(t, server.Close()) })
			d, cluster := innoDB, keelwrighttest.New(t)
			if kind == localdb.Postgres {
				d = postgreSQL
				run(t, connect(t, server, ""), `CREATE ROLE agent LOGIN IN ROLE postgres`)
			}
			var plays []func()
			seen := map[string]*atomic.Bool{}
			for stall, statement := range d.stalls {
				seen[stall] = new(atomic.Bool)
				for fault, strike := range faults {
					s := newScene(t, cluster, server, d, fmt.Sprint("yard", len(plays)), replica{Store: store, Statement: statement})
					plays = append(plays, func() {
						if err := s.play(t.Context(), strike, seen[stall]); err != nil {
							t.Errorf("%s in %s: %v", fault, stall, err)
						}
					})
				}
			}
			var playing sync.WaitGroup
			for _, play := range plays {
				playing.Go(play)
				time.Sleep(200 * time.Millisecond) // so that their starts do not compete for the processors
			}
			playing.Wait()
			for stall, seen := range seen {
				if !seen.Load() {
					t.Errorf("the server was never seen in %s", stall)
				}
			}
		})
	}
}

// A scene is a service whose only replica, the victim, is a process that reaches its database through a proxy.
type scene struct {
	service  string
	client   *keelwright.Client
	db       *sql.DB
	running  string
	proxy    *localdb.Proxy
	victim   *subprocess.Process
	survivor replica
}

func newScene(t *testing.T, cluster *keelwrighttest.Cluster, server *localdb.Server, d dialect, name string, r replica) *scene {
	check(t, server.CreateForService(name))
	s := &scene{service: name, db: connect(t, server, name), running: d.running}
	run(t, s.db, `CREATE TABLE berths (id int PRIMARY KEY, n int)`, `CREATE TABLE gate (id int PRIMARY KEY, n int)`, `INSERT INTO berths VALUES (1, 0)`, `INSERT INTO gate VALUES (1, 0)`)
	run(t, s.db, d.setUp...)
	if grant, needed := endsAnySession[server.Kind]; needed {
		run(t, s.db, `GRANT `+grant+` ON *.* TO `+localdb.ServiceUser+`@localhost`)
	}
	keeper, err := s.db.BeginTx(t.Context(), nil)
	check(t, err)
	_, err = keeper.Exec(`UPDATE gate SET n = 2`)
	check(t, err)

	s.proxy, err = localdb.NewProxy(server.Address)
	check(t, err)
	direct, proxied := server.AsService(), s.proxy.AsService()
	if r.Store == "agent" { // see serveThroughAgent
		direct, proxied = server.Address, s.proxy.Address
	}
	r.Profile, r.Statement = cluster.ServiceProfile(name), strings.ReplaceAll(r.Statement, "DB", name)
	s.survivor = r
	s.survivor.DSN, s.survivor.Socket = direct.DSN(name), filepath.Join(s.proxy.Dir, "survivor")
	r.DSN, r.Socket = proxied.DSN(name), filepath.Join(s.proxy.Dir, "victim")
	described, err := json.Marshal(r)
	check(t, err)
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), asReplica+"="+string(described))
	s.victim, err = subprocess.Start(command, subprocess.Options{Log: filepath.Join(t.TempDir(), "log")})
	check(t, err)
	t.Cleanup(func() {
		s.victim.Kill()
		s.proxy.HangUp()
		check(t, s.proxy.Close())
	})
	cluster.Await(name)
	s.client = cluster.Dial(cluster.ClientProfile("desk-"+name, name))
	return s
}

// play strikes once the statement has left the victim, so that the server always gets it, and then starts the survivor.
func (s *scene) play(ctx context.Context, strike func(*scene), seen *atomic.Bool) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	caught := s.proxy.Catch(marker)
	calling, stopCalling := context.WithCancel(ctx)
	defer stopCalling()
	background.Go(func() {
		for ; calling.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = s.client.Commit(calling, keelwright.Op{Service: s.service})
		}
	})
	select {
	case statement := <-caught:
		stopCalling()
		strike(s)
		statement.Deliver()
	case <-ctx.Done():
		return fmt.Errorf("the victim sent no statement:\n%s", subprocess.LogExcerpt(s.victim.Log))
	}
	struck := time.Now()
	stopped := make(chan error, 1)
	background.Go(func() { stopped <- s.survivor.serve(ctx) })
	for !seen.Load() && time.Since(struck) < promised/2 {
		var sessions int
		if s.db.QueryRowContext(ctx, s.running).Scan(&sessions) == nil && sessions > 0 {
			seen.Store(true)
		}
		time.Sleep(20 * time.Millisecond)
	}
	select {
	case err := <-stopped:
		return fmt.Errorf("the survivor has stopped: %v", err)
	case <-time.After(promised - time.Since(struck)):
	}
	if err := s.db.QueryRowContext(ctx, `SELECT id FROM berths WHERE n = 0 FOR UPDATE NOWAIT`).Scan(new(int)); err != nil {
		return fmt.Errorf("after %v the row is not free and unchanged: %w", promised, err)
	}
	return nil
}

func connect(t *testing.T, server *localdb.Server, database string) *sql.DB {
	db, err := server.Open(database)
	check(t, err)
	t.Cleanup(func() { check(t, db.Close()) })
	return db
}

func run(t *testing.T, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		check(t, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// A standby is a second PostgreSQL server of a service's.
type standby struct{ name, dir string }

// onServer runs statements on the server that has its socket in a folder.
func onServer(d database, dir string, statements ...string) {
	db := d.connect(dir)
	defer db.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, statement := range statements {
		if _, err := db.ExecContext(ctx, statement); err != nil {
			panic(abandon{fmt.Errorf("%s: %w", statement, err)})
		}
	}
}

// copyServer takes a base backup of a service's running server, with the parts that it holds.
func (r *rig) copyServer(service string, options ...string) standby {
	name := fmt.Sprint(service, "-", len(r.servers))
	s := standby{name, home(r.dir, name)}
	r.makeHome(s.dir)
	r.spawnTool(name, true, s.dir, append([]string{"pg_basebackup", "-h", home(r.dir, service), "-U", "audit", "-D", s.dir + "/data", "-c", "fast", "-N"}, options...))
	r.reap(name, patience)
	return s
}

func (r *rig) startCopy(s standby) {
	r.startServerIn(s.name, s.dir, postgreSQL, "-c", "cluster_name=standby")
}

// addStandby returns once the service's server waits for a new standby, as docs/guides/stores.md has it.
// Only the store's own sessions wait, since it must raise synchronous_commit by itself.
func (r *rig) addStandby(service string) standby {
	primary := home(r.dir, service)
	onServer(postgreSQL, primary, "ALTER SYSTEM SET synchronous_commit = local", "ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
	s := r.copyServer(service, "-R")
	r.startCopy(s)
	db := postgreSQL.connect(primary)
	defer db.Close()
	r.await(s.name+" to be synchronous", func() bool {
		var n int
		return db.QueryRow("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'").Scan(&n) == nil && n > 0
	})
	return s
}

// crash ends a database server without a checkpoint.
func (r *rig) crash(name string) {
	p := r.processes[name]
	p.mayExit.Store(true)
	p.signal(syscall.SIGQUIT)
	<-p.done
}

// pointAt makes another server the service's, by linking the service's socket to that server's.
func (r *rig) pointAt(service string, s standby) {
	socket := databases[r.Stores[service]].socket
	address := filepath.Join(home(r.dir, service), socket)
	os.Remove(address) // if the crash left it
	must(os.Symlink(filepath.Join(s.dir, socket), address))
	r.rename(s.name, service+"-server")
}

// failovers promotes each service's standby, three times over. The second time the standby dies first, so that the
// primary is ahead of it. The third time the service's replicas and an acceptor die with the primary.
func failovers(r *rig) {
	for round := range 3 {
		for _, service := range r.services() {
			s, ok := r.standbys[service]
			if !ok {
				continue
			}
			r.sleep(2, 3)
			since := now()
			var victims []string
			if round == 1 {
				r.crash(s.name)
				r.sleep(0.3, 0.8)
			} else if round == 2 {
				victims = append(r.processesOf(service), r.anyOf(r.acceptors))
			}
			r.crash(service + "-server")
			r.record.add(event{Kind: down, Node: service, Since: since})
			r.kill(victims...)
			if round == 1 {
				r.startCopy(s)
			}
			since = now()
			onServer(postgreSQL, s.dir, "SELECT pg_promote()")
			r.pointAt(service, s)
			r.standbys[service] = r.addStandby(service)
			r.record.add(event{Kind: up, Node: service, Since: since})
			r.record.add(event{Kind: reached, Text: "failovers", Count: 1})
			r.start(victims...)
			r.sleep(4, 5)
		}
	}
}

//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// A standby is a second database server of a service's.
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
	r.spawnTool(name, true, s.dir, append([]string{"pg_basebackup", "-h", home(r.dir, service), "-U", "admin", "-D", s.dir + "/data", "-c", "fast", "-N"}, options...))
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
	onServer(postgreSQL, primary, "SET synchronous_commit = local; CREATE TABLE IF NOT EXISTS keelwright_standby (address text PRIMARY KEY); "+
		"GRANT pg_read_all_stats TO audit; "+
		"GRANT SELECT ON keelwright_standby TO PUBLIC; INSERT INTO keelwright_standby VALUES ('"+s.dir+":5432')")
	r.startCopy(s)
	r.awaitRow(postgreSQL, primary, s.name+" to be synchronous", "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'")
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
			r.promote(s)
			r.pointAt(service, s)
			r.standbys[service] = r.addStandby(service)
			r.record.add(event{Kind: up, Node: service, Since: since})
			r.record.add(event{Kind: reached, Text: "failovers", Count: 1})
			r.start(victims...)
			r.sleep(4, 5)
		}
	}
}

// promote does not wait inside pg_promote, whose own snapshot could hold up the replay that it waits for.
func (r *rig) promote(s standby) {
	onServer(postgreSQL, s.dir, "SELECT pg_promote(wait => false)")
	r.awaitRow(postgreSQL, s.dir, s.name+" to be promoted", "SELECT 1 WHERE NOT pg_is_in_recovery()")
}

func (r *rig) awaitRow(d database, dir, what, query string) {
	db := d.connect(dir)
	defer db.Close()
	r.await(what, func() bool { return db.QueryRow(query).Scan(new(any)) == nil })
}

// mariaDBPrimary has the options of a primary that waits for its standby, which can reach it only by TCP.
func (r *rig) mariaDBPrimary() []string {
	return []string{"--server-id=1", "--log-bin=binlog", "--sync-binlog=1", "--skip-networking=0", "--skip-name-resolve", "--bind-address=" + r.host.String(), "--port=3306",
		"--rpl-semi-sync-master-enabled=ON", "--rpl-semi-sync-master-timeout=500"}
}

// addMariaDBStandby must be called before anything is written to the primary.
func (r *rig) addMariaDBStandby(service string) standby {
	d, s := databases["mariadb"], standby{service + "-1", home(r.dir, service+"-1")}
	r.makeHome(s.dir)
	r.spawnTool(s.name, true, s.dir, d.create(s.dir))
	r.reap(s.name, 4*patience)
	r.startServerIn(s.name, s.dir, d, "--server-id=2", "--log-bin=binlog", "--sync-binlog=1", "--relay-log=relay", "--sync-relay-log=1", "--read-only=ON", "--rpl-semi-sync-slave-enabled=ON")
	onServer(d, s.dir, fmt.Sprintf(r.say("CHANGE MASTER TO MASTER_HOST = '%s', MASTER_USER = 'root', MASTER_USE_GTID = no, MASTER_CONNECT_RETRY = 1"), r.host), r.say("START SLAVE"))
	return s
}

// mariaDBFailover cuts the standby off, kills the primary, and goes on with the standby alone once that has applied all that it has.
func mariaDBFailover(r *rig) {
	const service = "customs"
	d, s := databases["mariadb"], r.standbys[service]
	r.sleep(10, 12)
	since := now()
	onServer(d, s.dir, r.say("STOP SLAVE IO_THREAD"))
	r.sleep(1, 1.5) // until the primary has given up waiting for it
	r.kill(service + "-server")
	r.record.add(event{Kind: down, Node: service, Since: since})
	since = now()
	for range 3 { // it also looks idle between two transactions
		r.awaitRow(d, s.dir, s.name+" to apply its relay log", r.say("SELECT 1 FROM information_schema.processlist WHERE state LIKE 'Slave has read all relay log%'"))
		r.sleep(0.3, 0.3)
	}
	onServer(d, s.dir, r.say("STOP SLAVE"), r.say("RESET SLAVE ALL"), "SET GLOBAL read_only = OFF")
	r.pointAt(service, s)
	r.record.add(event{Kind: up, Node: service, Since: since})
	r.record.add(event{Kind: reached, Text: "failovers", Count: 1})
	r.sleep(10, 11)
}

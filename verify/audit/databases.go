//go:build linux

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	_ "github.com/go-sql-driver/mysql"
	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/redolog"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

// A database is a kind of server, of which a service gets a private one in a folder of its own.
type database struct {
	driver, socket string
	source         func(home string) string // for the service, whose user has only the guide's privileges
	admin          func(home string) string // for the audit's own statements
	create, serve  func(home string) []string
}

var postgreSQL = database{
	driver: "pgx",
	socket: ".s.PGSQL.5432",
	source: func(home string) string { return "user=audit dbname=postgres host=" + home },
	admin:  func(home string) string { return "user=admin dbname=postgres host=" + home },
	create: func(home string) []string {
		return []string{"initdb", "-N", "-U", "admin", "-A", "trust", home + "/data"}
	},
	serve: func(home string) []string {
		return []string{"postgres", "-D", home + "/data", "-k", home, "-h", "", "-c", "max_prepared_transactions=1000"}
	},
}

var databases = map[string]database{
	"postgres": postgreSQL,
	"reserve":  postgreSQL,
	"queued":   postgreSQL,
	library:    postgreSQL,
	"mariadb": {
		driver: "mysql",
		socket: "socket",
		source: func(home string) string { return "audit@unix(" + home + "/socket)/test" },
		admin:  func(home string) string { return "root@unix(" + home + "/socket)/test" },
		create: func(home string) []string {
			return []string{"mariadb-install-db", "--no-defaults", "--datadir=" + home + "/data", "--auth-root-authentication-method=normal"}
		},
		serve: func(home string) []string {
			return []string{"mariadbd", "--no-defaults", "--datadir=" + home + "/data", "--socket=" + home + "/socket",
				"--skip-networking", "--enforce_storage_engine=InnoDB", "--log-bin-trust-function-creators=ON"}
		},
	},
}

func home(dir, service string) string {
	path, err := filepath.Abs(filepath.Join(dir, service))
	must(err)
	return path
}

const nobody = 65534 // neither server will run as root

// startDatabase starts a service's server, which runs until the stores have been read.
func (r *rig) startDatabase(service string, d database) {
	dir := home(r.dir, service)
	r.makeHome(dir)
	r.spawnTool(service+"-setup", true, dir, d.create(dir))
	r.reap(service+"-setup", 4*patience)
	semiSynchronous := r.Standbys && d.driver == "mysql"
	if semiSynchronous {
		r.startServerIn(service+"-server", dir, d, r.mariaDBPrimary()...)
		r.standbys[service] = r.addMariaDBStandby(service)
	} else {
		r.startServer(service, d)
	}

	statements := append(r.serviceUser(d),
		"CREATE TABLE stock (k varchar(16) PRIMARY KEY, n int)",
		"CREATE TABLE ledger (tx text, payload varchar(128))", // no key, so that a second entry would show
	)
	if d.driver == "mysql" && !r.MySQL {
		statements = append(statements, "CREATE DATABASE keelwright_crash_risk_accepted")
	}
	if semiSynchronous { // whose standby finds rows by their keys
		statements = append(statements, "ALTER TABLE ledger ADD n bigint INVISIBLE AUTO_INCREMENT PRIMARY KEY",
			"CREATE TABLE keelwright_standby (address varchar(255) PRIMARY KEY)",
			"INSERT INTO keelwright_standby VALUES ('"+filepath.Join(r.standbys[service].dir, d.socket)+"')")
	}
	if r.isShard(service) {
		statements = append(statements, forShards[d.driver]...)
	}
	if r.Habits.Seats {
		statements = append(statements, forSeats...)
	}
	if r.Habits.Bookings {
		statements = append(statements, "CREATE INDEX by_payload ON ledger (payload)")
	}
	if r.Stores[service] == "reserve" {
		statements = append(statements, forSales...)
	}
	if r.Habits.Claims {
		statements = append(statements, forClaims...)
	}
	if r.usesLibraries() {
		statements = append(statements, forLibraries...)
	}
	db := d.connect(dir)
	defer db.Close()
	db.SetMaxOpenConns(1) // for SET ROLE
	for _, statement := range statements {
		_, err := db.Exec(statement)
		must(err)
	}
	if r.Standbys && !semiSynchronous {
		r.standbys[service] = r.addStandby(service)
	}
	if r.Linked {
		for _, replica := range r.processesOf(service) {
			r.addLink(replica, service)
		}
	}
}

// serviceUser returns the statements that make a service's user, with the privileges that the guides ask for.
// In PostgreSQL that role owns the tables which the session makes next.
func (r *rig) serviceUser(d database) []string {
	if d.driver != "mysql" {
		return []string{"CREATE ROLE audit LOGIN", "GRANT CREATE ON SCHEMA public TO audit", "SET ROLE audit"}
	}
	grants := []string{"SELECT, INSERT, UPDATE, DELETE, CREATE, TRIGGER ON test.*", "REFERENCES, PROCESS ON *.*"}
	switch {
	case r.MySQL:
		grants = append(grants, "SHOW_ROUTINE, XA_RECOVER_ADMIN, REPLICATION CLIENT ON *.*",
			"SELECT ON performance_schema.*")
	case r.Standbys:
		grants = append(grants, "SELECT ON mysql.proc", "SLAVE MONITOR ON *.*")
	default:
		grants = append(grants, "SELECT ON mysql.proc")
	}
	statements := []string{"CREATE USER audit@localhost"}
	for _, grant := range grants {
		statements = append(statements, "GRANT "+grant+" TO audit@localhost")
	}
	return statements
}

func (r *rig) makeHome(dir string) {
	must(os.Mkdir(dir, 0o755))
	if os.Getuid() == 0 {
		must(errors.Join(os.Chown(dir, nobody, nobody), os.Chmod(filepath.Dir(r.dir), 0o755)))
	}
}

func (r *rig) startServer(service string, d database) {
	r.startServerIn(service+"-server", home(r.dir, service), d)
}

func (r *rig) startServerIn(name, dir string, d database, options ...string) {
	if d.driver == "mysql" && !r.MySQL {
		mended, err := redolog.Mend(dir + "/data")
		if must(err); mended {
			r.record.add(event{Kind: reached, Text: "MariaDB redo logs whose end marker was put back", Count: 1})
		}
	}
	r.servers = append(r.servers, r.spawnTool(name, false, dir, append(d.serve(dir), options...)))
	db := d.connect(dir)
	defer db.Close()
	r.await(name+" to listen", func() bool { return db.Ping() == nil })
}

func (d database) connect(home string) *sql.DB {
	db, err := sql.Open(d.driver, d.admin(home))
	must(err)
	db.SetMaxOpenConns(2)
	return db
}

// spawnTool starts one of a database's programs.
func (r *rig) spawnTool(name string, mayExit bool, dir string, args []string) *process {
	args = r.sayCommand(dir, args)
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin/", "/usr/sbin/"} {
		if found, _ := filepath.Glob(pattern + args[0]); found != nil {
			args[0] = found[0]
		}
	}
	cmd := exec.Command(args[0], args[1:]...)
	if cmd.Err != nil {
		panic(abandon{fmt.Errorf("%w: scripts/test installs it", cmd.Err)})
	}
	if os.Getuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return r.spawn(name, mayExit, cmd, "TMPDIR="+dir)
}

func (r *rig) stopDatabases() {
	for _, p := range r.servers {
		p.mayExit.Store(true)
		p.signal(syscall.SIGTERM)
		<-p.done
	}
}

// The handler of a sqlStore hangs in a statement, since the server ends a silent session by itself.
type sqlStore struct {
	keelwright.WorkStore
	close        func() error
	driver, from string
}

func openPostgres(dir, service string) (store, error) {
	source := databases["postgres"].source(home(dir, service))
	s, err := postgres.Open(context.Background(), source, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		o := parseOrder(string(req.Payload))
		if _, err := tx.Exec(ctx, "INSERT INTO stock VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = stock.n + 1", o.key); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, "INSERT INTO ledger VALUES ($1, $2)", req.Tx.String(), entry(req)); err != nil {
			return err
		}
		if o.then == commitItself {
			tx.Exec(ctx, "COMMIT")
		}
		return obey(ctx, o, func(d time.Duration) { tx.Exec(context.Background(), "SELECT pg_sleep($1)", d.Seconds()) })
	})
	return sqlStore{s, s.Close, "pgx", source}, err
}

// openQueued is PostgreSQL with a handler that waits for no statement. It fails by queuing one that cannot work.
func openQueued(dir, service string) (store, error) {
	source := postgreSQL.source(home(dir, service))
	s, err := postgres.Open(context.Background(), source, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		o := parseOrder(string(req.Payload))
		if err := postgres.Queue(ctx, tx, "INSERT INTO stock VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = stock.n + 1", o.key); err != nil {
			return err
		}
		if o.then == fail {
			postgres.Queue(ctx, tx, "SELECT 1 / $1::int", 0) // the vote must be no, whether or not the handler sees an error
			return nil
		}
		if err := postgres.Queue(ctx, tx, "INSERT INTO ledger VALUES ($1, $2)", req.Tx.String(), entry(req)); err != nil {
			return err
		}
		return obey(ctx, o, func(d time.Duration) { tx.Exec(context.Background(), "SELECT pg_sleep($1)", d.Seconds()) })
	})
	return sqlStore{s, s.Close, "pgx", source}, err
}

func openMariaDB(dir, service string) (store, error) {
	source := databases["mariadb"].source(home(dir, service))
	s, err := mysql.Open(context.Background(), source, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		o := parseOrder(string(req.Payload))
		if _, err := tx.ExecContext(ctx, "INSERT INTO stock VALUES (?, 1) ON DUPLICATE KEY UPDATE n = n + 1", o.key); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "INSERT INTO ledger VALUES (?, ?)", req.Tx.String(), entry(req)); err != nil {
			return err
		}
		if o.then == commitItself {
			tx.ExecContext(ctx, "COMMIT")
		}
		return obey(ctx, o, func(d time.Duration) { tx.ExecContext(context.Background(), "SELECT SLEEP(?)", d.Seconds()) })
	})
	return sqlStore{s, s.Close, "mysql", source}, err
}

func (s sqlStore) Close() error { return s.close() }

func (s sqlStore) Evict(part keelwright.Part) bool { return evict(s.WorkStore, part) }

func (s sqlStore) entries(each func(keelwright.ID, string)) error {
	db, err := sql.Open(s.driver, s.from)
	if err != nil {
		return err
	}
	defer db.Close()
	rows, err := db.Query("SELECT tx, payload FROM ledger")
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var tx, payload string
		if err := rows.Scan(&tx, &payload); err != nil {
			return err
		}
		id, err := keelwright.ParseID(tx)
		if err != nil {
			return err
		}
		each(id, payload)
	}
	return rows.Err()
}

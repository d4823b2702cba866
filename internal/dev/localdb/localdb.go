// Package localdb runs a private PostgreSQL, MariaDB or MySQL server, for tests and the lab. Each has a
// temporary directory of its own and listens only on a socket in it, except that the primary of a
// MariaDB or MySQL [Pair] also listens on the loopback address. The programs are those of Debian's postgresql
// and mariadb-server packages, whose system services are not used. For MySQL's, see [MySQLPrograms].
//
// The caller imports the database/sql driver of each kind that it starts, so that the tests of one
// store do not depend on the other's driver.
package localdb

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/dev/redolog"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

const startLimit = 2 * time.Minute

// A Kind is a make of server. The names are those of a lab scenario's store.
type Kind string

// The kinds.
const (
	Postgres Kind = "postgres"
	MariaDB  Kind = "mariadb"
	MySQL    Kind = "mysql"
)

// A Server is one installation, through all its lives. It is for one goroutine at a time.
type Server struct {
	Address
	// Unmended has MariaDB restart on its log just as a crash left it, and so now and then lose committed data. It is off
	// so that tests do not fail for that; see package redolog. Turn it on to show the fault, which is journal/bugs/sql-1001.
	Unmended bool

	owner    owner
	process  *subprocess.Process // nil while it is down
	settings []string
	standby  string // the socket of its semi-synchronous standby
}

// New installs a server and starts it. Settings have the form name=value, and apply to all its lives.
func New(kind Kind, settings ...string) (*Server, error) {
	return create(kind, Address.installer, settings)
}

// NewFrom is New, with the programs of another version, which are in the given directory.
func NewFrom(programs string, kind Kind, settings ...string) (*Server, error) {
	return (&Server{Address: Address{Kind: kind, programs: programs}, settings: settings}).create(Address.installer)
}

func create(kind Kind, installer func(Address) []string, settings []string) (*Server, error) {
	return (&Server{Address: Address{Kind: kind}, settings: settings}).create(installer)
}

func (s *Server) create(installer func(Address) []string) (*Server, error) {
	if !slices.Contains(sql.Drivers(), s.driver()) {
		return nil, fmt.Errorf("starting %s needs the database/sql driver %q, which this program does not import", s.Kind, s.driver())
	}
	var err error
	if s.Dir, err = os.MkdirTemp("", "keelwright-db-"); err != nil {
		return nil, err
	}
	if err = s.install(installer(s.Address)); err == nil {
		err = s.Start()
	}
	if err == nil && s.Kind == MariaDB { // without this, a store takes no work on it
		err = s.do(`SET STATEMENT sql_log_bin = 0 FOR CREATE DATABASE keelwright_crash_risk_accepted`)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) install(installer []string) (err error) {
	if s.owner, err = disown(s.Dir); err != nil {
		return err
	}
	template := s.template()
	if _, err := os.Stat(template); err == nil {
		return copyFiles(template, s.data())
	}
	cmd, err := s.command(installer)
	if err != nil {
		return err
	}
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &out
	p, err := subprocess.Start(cmd, subprocess.Options{CrashSignal: s.crashSignal()})
	if err != nil {
		return err
	}
	if state := p.State(); !state.Success() {
		return fmt.Errorf("%s: %v\n%s", cmd.Path, state, &out)
	}
	if template == "" {
		return nil
	}
	return s.saveTemplate(template)
}

func (s *Server) command(args []string) (*exec.Cmd, error) {
	path, err := s.find(args[0])
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(path, args[1:]...)
	cmd.Dir, cmd.SysProcAttr = s.Dir, s.owner.attributes()
	return cmd, nil
}

// Start starts a server that is down, with any further settings, and returns once it
// has recovered and accepts connections.
func (s *Server) Start(settings ...string) error {
	if s.Kind == MariaDB && !s.Unmended {
		if mended, err := redolog.Mend(s.DataDir()); err != nil {
			return err
		} else if mended {
			log.Printf("localdb: put back the end marker of MariaDB's redo log in %s (sql-1001)", s.DataDir())
		}
	}
	cmd, err := s.command(s.daemon(slices.Concat(s.settings, settings)))
	if err != nil {
		return err
	}
	if s.process, err = subprocess.Start(cmd, subprocess.Options{Log: s.LogPath(), CrashSignal: s.crashSignal()}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startLimit)
	defer cancel()
	return s.process.AwaitReady(ctx, func(ctx context.Context) error { return s.exec(ctx, "SELECT 1") })
}

func (s *Server) exec(ctx context.Context, statement string) error {
	db, err := s.Open("")
	if err != nil {
		return err
	}
	_, err = db.ExecContext(ctx, statement)
	return errors.Join(err, db.Close())
}

// Create makes an empty database. In PostgreSQL that is a schema, since each real database adds
// hundreds of files that the server syncs one by one after a crash. A primary's has its standby's address.
func (s *Server) Create(database string) error {
	ctx := context.Background()
	if err := s.exec(ctx, "CREATE SCHEMA "+database); err != nil || s.standby == "" {
		return err
	}
	return s.listStandby(database)
}

func (s *Server) listStandby(database string) error {
	return s.exec(context.Background(), fmt.Sprintf(`CREATE TABLE %s.keelwright_standby (address VARCHAR(255) PRIMARY KEY)`+
		pick(s.Address, `; GRANT SELECT ON %[1]s.keelwright_standby TO PUBLIC; INSERT INTO %[1]s.keelwright_standby`, ``)+` SELECT '%[2]s' AS address`, database, s.standby))
}

// GrowLog gives a new PostgreSQL server the write-ahead log files that it would have after running for a while, and
// takes a checkpoint. Until then it stops all commits whenever it has to make another. Its min_wal_size must be as large.
func (s *Server) GrowLog(megabytes int) error {
	return s.do(fmt.Sprintf(`DO $$ BEGIN
		WHILE (SELECT sum(size) FROM pg_ls_waldir()) < %d * 2^20 LOOP
			PERFORM pg_logical_emit_message(false, 'filler', ''), pg_switch_wal();
		END LOOP; END $$`, megabytes), `CHECKPOINT`)
}

// Open returns a pool of connections to a database, or with "" to the server's own.
func (a Address) Open(database string) (*sql.DB, error) {
	return sql.Open(a.driver(), a.DSN(database))
}

// PID returns the process id of a server that is up.
func (s *Server) PID() int { return s.process.PID() }

// DataDir is where the server keeps its files.
func (s *Server) DataDir() string { return s.data() }

// LogPath is where all of the server's lives write their log.
func (s *Server) LogPath() string { return filepath.Join(s.Dir, "log") }

// Kill crashes the server, which loses what it had not handed to the operating system.
func (s *Server) Kill() {
	if s.process != nil {
		s.process.Kill()
		s.process = nil
	}
}

// Close kills the server and removes its files.
func (s *Server) Close() error {
	s.Kill()
	return os.RemoveAll(s.Dir)
}

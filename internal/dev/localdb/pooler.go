package localdb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// A Pooler is a PgBouncer in transaction mode, in front of one database of a PostgreSQL server. It has two
// sessions for all its clients and uses them in turn, so whatever relies on keeping a session soon fails.
type Pooler struct {
	dir     string
	direct  string // the keywords that lead past it
	process *subprocess.Process
}

const poolerConfig = `[databases]
pooled = host=%s port=5432 dbname=postgres user=%s connect_query='SET search_path = %s'
[pgbouncer]
unix_socket_dir = %s
listen_port = 5432
auth_type = any
pool_mode = transaction
default_pool_size = 2
server_round_robin = 1
server_login_retry = 0
%s
`

// NewPooler starts one, and returns once a client can reach the database through it. Any settings are more lines of its configuration.
func NewPooler(server Address, database string, settings ...string) (_ *Pooler, err error) {
	p := &Pooler{}
	if p.dir, err = os.MkdirTemp("", "keelwright-pooler-"); err != nil {
		return nil, err
	}
	if err := p.start(server, database, settings); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Pooler) start(server Address, database string, settings []string) error {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			return errors.New("pgbouncer is not installed: run scripts/test, or install the package pgbouncer")
		}
	}
	owner, err := disown(p.dir)
	if err != nil {
		return err
	}
	p.direct = fmt.Sprintf("&direct_host=%s&direct_dbname=postgres&direct_user=%s&direct_search_path=%s", server.Dir, cmp.Or(server.user, "postgres"), database)
	config := filepath.Join(p.dir, "pgbouncer.ini")
	if err := os.WriteFile(config, fmt.Appendf(nil, poolerConfig, server.Dir, cmp.Or(server.user, "postgres"), database, p.dir, strings.Join(settings, "\n")), 0o644); err != nil {
		return err
	}
	cmd := exec.Command(program, "--quiet", config)
	cmd.SysProcAttr = owner.attributes()
	if p.process, err = subprocess.Start(cmd, subprocess.Options{}); err != nil {
		return err
	}
	db, err := sql.Open(server.driver(), p.DSN())
	if err != nil {
		return err
	}
	defer db.Close()
	ctx, cancel := context.WithTimeout(context.Background(), startLimit)
	defer cancel()
	return p.process.AwaitReady(ctx, db.PingContext)
}

// DSN names the database behind the pooler.
func (p *Pooler) DSN() string {
	return fmt.Sprintf("postgres://postgres@/pooled?host=%s&port=5432", p.dir)
}

// Dir has its socket.
func (p *Pooler) Dir() string { return p.dir }

// StoreDSN is DSN for package postgres, which also needs a direct route.
func (p *Pooler) StoreDSN() string { return p.DSN() + p.direct }

// Close kills the pooler and removes its files.
func (p *Pooler) Close() error {
	if p.process != nil {
		p.process.Kill()
	}
	return os.RemoveAll(p.dir)
}

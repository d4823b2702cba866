package restore

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

type store interface {
	keelwright.Store
	Close() error
}

// Books count how often each order has been applied. Nothing in them would refuse one a second time.
type books interface {
	open() store
	count(n int) int
	// backUp makes a copy under load. What it returns puts that back, once the service has stopped.
	backUp(l *load, restart func(meanwhile func())) (restore func())
}

type embeddedBooks struct {
	w    *world
	dir  string
	db   *embedded.DB
	seen sync.Map // the id that the handler was last told, by order
}

func newEmbedded(w *world) *embeddedBooks { return &embeddedBooks{w: w, dir: w.TempDir()} }

func (b *embeddedBooks) open() store {
	b.db = must(embedded.Open(b.dir, func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		b.seen.Store(string(req.Payload), req.Tx)
		if err := tx.Add(string(req.Payload), 1); err != nil {
			return err
		}
		return req.SetResult(req.Payload)
	}))
	return b.db
}

func (b *embeddedBooks) count(n int) int {
	ref := fmt.Sprint("order-", n)
	return int(must(b.db.Count("vessel", ref)) + must(b.db.Count("billing", ref)))
}

// backUp stops the service for the copy, which stands in for a snapshot of its volume.
func (b *embeddedBooks) backUp(_ *load, restart func(func())) func() {
	copied := b.w.TempDir()
	restart(func() { check(os.CopyFS(copied, os.DirFS(b.dir))) })
	return func() { b.dir = copied }
}

type sqlBooks struct {
	w            *world
	server       *localdb.Server
	db           *sql.DB
	reservations bool
}

func newSQL(w *world, kind localdb.Kind, reservations bool) books {
	notrun.SkipIf(w.T, localdb.Installed(kind))
	b := &sqlBooks{w: w, reservations: reservations}
	b.newServer(kind)
	check(b.server.Create("vessel"))
	must(b.db.Exec(`CREATE TABLE orders (ref VARCHAR(40), id VARCHAR(80))`))
	return b
}

func (b *sqlBooks) newServer(kind localdb.Kind) {
	server := must(localdb.New(kind))
	db := must(server.Open("vessel"))
	b.w.Cleanup(func() {
		db.Close()
		check(server.Close())
	})
	b.server, b.db = server, db
}

func (b *sqlBooks) open() store {
	dsn := b.server.DSN("vessel")
	switch {
	case b.reservations:
		orders := &reserve.Rows{Table: "orders", Columns: []string{"ref"}}
		return must(reserve.Open(b.w.ctx, dsn, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
			hold.Insert(orders, string(req.Payload))
			return req.SetResult(req.Payload)
		}, orders))
	case b.server.Kind == localdb.Postgres:
		return must(postgres.Open(b.w.ctx, dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			if _, err := tx.Exec(ctx, `INSERT INTO orders (ref) VALUES ($1)`, string(req.Payload)); err != nil {
				return err
			}
			return req.SetResult(req.Payload)
		}))
	}
	return must(mysql.Open(b.w.ctx, dsn, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		if _, err := tx.ExecContext(ctx, `INSERT INTO orders (ref) VALUES (?)`, string(req.Payload)); err != nil {
			return err
		}
		return req.SetResult(req.Payload)
	}))
}

func (b *sqlBooks) count(n int) (count int) {
	check(b.db.QueryRow(fmt.Sprintf(`SELECT COUNT(*) FROM orders WHERE ref = 'order-%d'`, n)).Scan(&count))
	return count
}

// sh runs commands whose clients reach the latest server.
func (b *sqlBooks) sh(dir, script string) {
	programs := filepath.Dir(must(b.server.Program(map[localdb.Kind]string{localdb.Postgres: "pg_dump", localdb.MySQL: "mysqldump"}[b.server.Kind])))
	check(os.WriteFile(filepath.Join(dir, "my.cnf"), fmt.Appendf(nil, "[client]\nuser=root\nsocket=%s/socket\n", b.server.Dir), 0o600))
	cmd := exec.CommandContext(b.w.ctx, "bash", "-ec", "set -o pipefail\n"+script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+strings.Join([]string{programs, filepath.Dir(binary), os.Getenv("PATH")}, ":"),
		"PGHOST="+b.server.Dir, "PGUSER=postgres", "PGPORT=5432", "MYSQL_HOME="+dir, "KEELWRIGHT_PROFILE="+b.w.cluster.Admin())
	if out, err := cmd.CombinedOutput(); err != nil {
		b.w.Fatalf("%s\n%v: %s", script, err, out)
	}
}

// backUp dumps PostgreSQL with no pause, so that the copy also lacks the parts that were held. MySQL goes back to a point in
// time under load, by the commands of the guide.
func (b *sqlBooks) backUp(l *load, _ func(func())) func() {
	dir := b.w.TempDir()
	if b.server.Kind == localdb.Postgres {
		b.sh(dir, `pg_dump --schema vessel postgres >vessel.sql`)
		return func() {
			b.newServer(localdb.Postgres)
			b.sh(dir, `psql --set ON_ERROR_STOP=1 postgres <vessel.sql`)
		}
	}
	b.sh(dir, `keelwright pause vessel -- mysqldump --single-transaction --source-data=2 --hex-blob --routines --events --set-gtid-purged=OFF --databases vessel --result-file=base.sql`)
	b.w.awaitMore(l, 30)
	b.sh(dir, `mysql -Ne 'SHOW BINARY LOG STATUS' | cut -f 1,2 >stop`)
	logs := b.server.DataDir()
	return func() {
		b.newServer(localdb.MySQL)
		b.sh(dir, "cp "+logs+"/binlog.0* .\nlast=$(cut -f 1 stop) stop=--stop-position=$(cut -f 2 stop)\n"+replayInTheGuide())
	}
}

func replayInTheGuide() string {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../../docs/guides/backups.md"))), "## MySQL to a point in time")
	_, script, _ := strings.Cut(section, "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	return script
}

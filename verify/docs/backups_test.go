package docs

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

// A version is the oldest or the newest that the stores support, of every kind of server.
type version struct{ name, postgres string }

var versions = []version{{"OLDEST", "14"}, {"NEWEST", "18"}}

// programs returns the directory in which scripts/test has installed that version, and an error if it lacks a program.
func (v version) programs(kind localdb.Kind) (string, error) {
	name, needed := v.name, "mariadbd" // Debian's clients serve both of its versions
	switch kind {
	case localdb.Postgres:
		name, needed = v.postgres, "pg_dump"
	case localdb.MySQL:
		needed = "mysqldump"
	}
	variable := strings.ToUpper(fmt.Sprintf("KEELWRIGHT_TEST_%s_%s", kind, name))
	if _, err := os.Stat(filepath.Join(os.Getenv(variable), needed)); err != nil {
		return "", fmt.Errorf("run scripts/test, or set %s to a directory with %s", variable, needed)
	}
	return os.Getenv(variable), nil
}

// A site has a cluster, a client, and a directory in which the guide's scripts reach its servers.
type site struct {
	*testing.T
	dir    string
	blocks []block
	client *keelwright.Client
}

func newSite(t *testing.T) *site {
	s := &site{T: t, dir: t.TempDir(), blocks: readPage(t, root+"/docs/guides/backups.md").blocks}
	binary, err := localcluster.Build(s.dir)
	check(t, errors.Join(err, os.Mkdir(s.dir+"/backup", 0o755)))
	s.save("mysql", "#!/bin/sh\nexit 1\n") // or a line that is not left out would reach the machine's own server
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, Dir: s.dir + "/prod", Services: []string{"vessel", "billing", "customs"}})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Stop()) })
	s.client, err = keelwright.Dial(t.Context(), s.dir+"/prod/client.toml")
	check(t, err)
	t.Cleanup(func() { s.client.Close() })
	return s
}

// save writes a program by another process, since a child that this one is starting could keep the file busy.
func (s *site) save(name, script string) {
	cmd := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, filepath.Join(s.dir, name))
	cmd.Stdin = strings.NewReader(script)
	check(s.T, cmd.Run())
}

// try gives the shell no options, so a script must notice its own errors.
func (s *site) try(script string) error {
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir, cmd.Env = s.dir+"/backup", append(os.Environ(), "PATH="+s.dir+":"+os.Getenv("PATH"))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return nil
}

func (s *site) run(script string) {
	s.Helper()
	check(s.T, s.try(script))
}

// Every booking goes to a service on each kind of database. Under that load, each server crashes both before and after the backup.
// The services leave parts held when they stop.
func TestTheGuidesBackupRestoresToBooksThatAgree(t *testing.T) {
	for _, v := range versions {
		t.Run(v.name, func(t *testing.T) { backUpAndRestore(t, v) })
	}
}

func backUpAndRestore(t *testing.T, v version) {
	books := []*book{{name: "vessel", kind: localdb.Postgres}, {name: "billing", kind: localdb.MariaDB}, {name: "customs", kind: localdb.MySQL}}
	for _, b := range books {
		var err error
		if b.programs, err = v.programs(b.kind); err != nil {
			notrun.Tell(t, fmt.Errorf("that version of %s, for which the usual one stands in: %w", b.kind, err))
		}
	}
	s := newSite(t)
	dir, client, run := s.dir, s.client, s.run
	leftOut := regexp.MustCompile(`(?m)^(begin customs|customs=|held=\$\(mysql |mysql ).*|.*\| mysql$| customs`)
	recipe := func(i int) string { return leftOut.ReplaceAllString(s.blocks[i].text, "") }
	books, customs := books[:2], books[2]
	t.Run("with MySQL", func(t *testing.T) {
		_, err := exec.LookPath(filepath.Join(cmp.Or(customs.programs, os.Getenv(localdb.MySQLPrograms)), "mysqldump"))
		notrun.SkipIf(t, errors.Join(err, localdb.Installed(localdb.MySQL)))
		books, recipe = append(books, customs), func(i int) string { return s.blocks[i].text }
	})
	s.save("begin-dumps.sh", recipe(0))
	for _, b := range books {
		b.create(s)
		b.serve(t, dir, false)
	}

	var next, confirmed atomic.Int64
	load := func() (stop func()) {
		var callers sync.WaitGroup
		var enough atomic.Bool
		for range 8 {
			callers.Go(func() {
				for ; !enough.Load(); time.Sleep(10 * time.Millisecond) {
					ops, booking := make([]keelwright.Op, len(books)), fmt.Append(nil, next.Add(1))
					for i, b := range books {
						ops[i] = keelwright.Op{Service: b.name, Payload: booking}
					}
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					_, err := client.Commit(ctx, ops...)
					if cancel(); err == nil {
						confirmed.Add(1)
					}
				}
			})
		}
		return func() { enough.Store(true); callers.Wait() }
	}
	awaitBookings := func() int64 {
		least := confirmed.Load() + 30
		eventually(t, "bookings commit", func() bool { return confirmed.Load() >= least })
		return least
	}
	crash := func() int64 {
		for _, b := range books {
			awaitBookings()
			b.server.Kill()
			check(t, b.server.Start())
		}
		return awaitBookings()
	}
	stop := load()
	defer stop()
	before := crash()
	run(recipe(1))
	for _, b := range books {
		eventually(t, "the dump is complete", func() bool { _, err := os.Stat(dir + "/backup/" + b.name + ".sql"); return err == nil })
	}
	after := crash()
	stop()
	for _, b := range books {
		b.stop()
		b.leaveParts(t)
	}

	s.wantFailureWhen("mariadb", "RECOVER", recipe(2))
	run(recipe(2))
	for _, b := range books {
		b.wantOnlyTheNeighboursPart(t)
	}
	s.wantFailureWhen("psql", "postgres", recipe(3))
	run(recipe(3))
	for _, b := range books {
		b.serve(t, dir, true)
		got, want := b.total(t), books[0].total(t)
		if got != want || got.bookings < before || got.bookings >= after {
			t.Errorf("%s has %+v and %s %+v, though %d were confirmed before the backup and %d in all", b.name, got, books[0].name, want, before, after)
		}
	}
	stop = load()
	defer stop()
	awaitBookings()
	stop()
	s.wantFailureWhen("mariadb-dump", "--verbose", recipe(1))
}

// wantFailureWhen runs a script while a program fails whenever it is given that word.
func (s *site) wantFailureWhen(program, word, script string) {
	s.Helper()
	path := filepath.Join(s.dir, program)
	check(s.T, os.Rename(path, path+".real"))
	s.save(program, fmt.Sprintf("#!/bin/sh\ncase $* in *%s*) exit 1 ;; esac\nexec %s.real \"$@\"\n", word, path))
	if s.try(script) == nil {
		s.Errorf("%s failed, and this exited with 0:\n%s", program, script)
	}
	check(s.T, os.Rename(path+".real", path))
}

// A book is a service that lists its bookings in a database server of its own.
type book struct {
	name, dsn string
	kind      localdb.Kind
	programs  string
	server    *localdb.Server
	db        *sql.DB
	stop      func()
}

// create also puts the server's clients in the site's directory, each with the options that lead to it.
func (b *book) create(s *site, settings ...string) {
	t := s.T
	server, err := localdb.NewFrom(b.programs, b.kind, settings...)
	check(t, err)
	t.Cleanup(func() { check(t, server.CloseOrKeep(t.Failed())) })
	b.server = server
	admin, err := b.server.Open("")
	check(t, err)
	_, err = admin.Exec(`CREATE DATABASE ` + b.name)
	check(t, errors.Join(err, admin.Close()))
	driver, clients, options := "mysql", []string{"mariadb", "mariadb-dump"}, "--no-defaults --user=root --socket="+b.server.Dir+"/socket"
	switch b.dsn = b.server.DSN(b.name); b.kind {
	case localdb.Postgres:
		b.dsn = "user=postgres port=5432 dbname=" + b.name + " host=" + b.server.Dir
		driver, clients, options = "pgx", []string{"psql", "pg_dump"}, "--username=postgres --port=5432 --host="+b.server.Dir
	case localdb.MySQL:
		clients = []string{"mysql", "mysqldump", "mysqlbinlog"}
	}
	for _, client := range clients {
		path, err := b.server.Program(client)
		check(t, err)
		s.save(client, fmt.Sprintf("#!/bin/sh\nexec %s %s \"$@\"\n", path, options))
	}
	db, err := sql.Open(driver, b.dsn)
	check(t, err)
	t.Cleanup(func() { check(t, db.Close()) })
	b.db = db
	b.db.SetMaxIdleConns(0) // one would keep PostgreSQL from dropping the database
	_, err = b.db.Exec(`CREATE TABLE bookings (n BIGINT)`)
	check(t, err)
}

// serve runs the service until it is stopped. If a restored one is refused, it starts that again with the generation that the error names.
func (b *book) serve(t *testing.T, dir string, restored bool) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		err := b.serveAs(ctx, dir, 0)
		if named := regexp.MustCompile(`KEELWRIGHT_STORE_GENERATION=(\d+)`).FindStringSubmatch(fmt.Sprint(err)); restored && named != nil {
			generation, _ := strconv.ParseUint(named[1], 10, 64)
			err = b.serveAs(ctx, dir, generation)
		}
		if ctx.Err() == nil {
			t.Errorf("%s has stopped: %v", b.name, err)
		}
	})
	b.stop = func() { cancel(); running.Wait() }
	t.Cleanup(b.stop)
}

func (b *book) serveAs(ctx context.Context, dir string, generation uint64) error {
	store, err := b.open(ctx)
	if err != nil {
		return err
	}
	return errors.Join(keelwright.Serve(ctx, dir+"/prod/services/"+b.name+".toml", store, keelwright.WithStoreGeneration(generation)), store.Close())
}

// leaveParts holds a handler's part and a step's, as a service that is killed would. In MariaDB and MySQL, whose list of those is the
// whole server's, it also holds one in another database.
func (b *book) leaveParts(t *testing.T) {
	ctx := t.Context()
	request := func(n byte) keelwright.Request {
		return keelwright.Request{Part: keelwright.Part{Tx: keelwright.ID{7: 1, 11: 1, 20: n}, Service: b.name}, Payload: []byte("0")}
	}
	store, err := b.open(ctx)
	check(t, err)
	defer store.Close()
	eventually(t, "a handler's part is held", func() bool { return store.Prepare(ctx, request(1)) == nil })
	eventually(t, "a step's part is held", func() bool {
		work, err := store.Begin(ctx, b.name, keelwright.WorkInfo{})
		return err == nil && errors.Join(work.Call(ctx, request(2)), work.Prepare(ctx, request(2))) == nil
	})
	if b.kind != localdb.Postgres {
		check(t, b.server.Create("neighbour"))
		neighbour, err := mysql.Open(ctx, b.server.DSN("neighbour"), func(context.Context, mysql.Tx, keelwright.Request) error { return nil })
		check(t, err)
		eventually(t, "the neighbour's part is held", func() bool { return neighbour.Prepare(ctx, request(3)) == nil })
		check(t, errors.Join(store.Close(), neighbour.Close()))
		eventually(t, "the server has seen the stores go", func() bool {
			return errors.Is(b.db.QueryRow(`SELECT id FROM information_schema.processlist WHERE db IS NOT NULL AND id <> CONNECTION_ID()`).Scan(new(int)), sql.ErrNoRows)
		})
	}
}

func (b *book) wantOnlyTheNeighboursPart(t *testing.T) {
	query, want, held := `XA RECOVER`, 1, 0
	if b.kind == localdb.Postgres {
		query, want = `TABLE pg_prepared_xacts`, 0
	}
	rows, err := b.db.Query(query)
	check(t, err)
	for rows.Next() {
		held++
	}
	if check(t, rows.Err()); held != want {
		t.Fatalf("the server of %s holds %d parts, and not %d", b.name, held, want)
	}
}

type closableStore interface {
	keelwright.WorkStore
	Close() error
}

func (b *book) open(ctx context.Context) (store closableStore, err error) {
	insert := func(req keelwright.Request) string {
		return fmt.Sprintf(`INSERT INTO bookings VALUES (%s)`, req.Payload)
	}
	if b.kind == localdb.Postgres {
		store, err = postgres.Open(ctx, b.dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			return postgres.Queue(ctx, tx, insert(req))
		})
	} else {
		store, err = mysql.Open(ctx, b.dsn, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
			_, err := tx.ExecContext(ctx, insert(req))
			return err
		})
	}
	return store, err
}

type total struct{ bookings, sum, squares int64 }

func (b *book) total(t *testing.T) (found total) {
	check(t, b.db.QueryRow(`SELECT COUNT(*), SUM(n), SUM(n * n) FROM bookings`).Scan(&found.bookings, &found.sum, &found.squares))
	return found
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for began := time.Now(); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

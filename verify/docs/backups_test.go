package docs

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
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

// Every booking goes to a service on each kind of database. Under that load, each server crashes both before and after the backup.
// The services leave parts held when they stop.
func TestTheGuidesBackupRestoresToBooksThatAgree(t *testing.T) {
	dir, blocks := t.TempDir(), readPage(t, root+"/docs/guides/backups.md").blocks
	books := []*book{{name: "vessel", kind: localdb.Postgres}, {name: "billing", kind: localdb.MariaDB}}
	leftOut := regexp.MustCompile(`(?m)^(begin customs|customs=.*\n|mysql ).*| customs`)
	check(t, os.WriteFile(dir+"/mysql", []byte("#!/bin/sh\nexit 1\n"), 0o755)) // or a line that is not left out would reach the machine's own server
	recipe := func(i int) string { return leftOut.ReplaceAllString(blocks[i].text, "") }
	t.Run("with MySQL", func(t *testing.T) {
		_, err := exec.LookPath(filepath.Join(os.Getenv(localdb.MySQLPrograms), "mysqldump"))
		notrun.SkipIf(t, errors.Join(err, localdb.Installed(localdb.MySQL)))
		books, recipe = append(books, &book{name: "customs", kind: localdb.MySQL}), func(i int) string { return blocks[i].text }
	})
	run := func(script string) {
		t.Helper()
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir, cmd.Env = dir+"/backup", append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"))
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
	}
	binary, err := localcluster.Build(dir)
	check(t, errors.Join(err, os.Mkdir(dir+"/backup", 0o755), os.WriteFile(dir+"/begin-dumps.sh", []byte(recipe(0)), 0o755)))
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, Dir: dir + "/prod", Services: []string{"vessel", "billing", "customs"}})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Stop()) })
	for _, b := range books {
		b.create(t, dir)
		b.serve(t, dir, false)
	}
	client, err := keelwright.Dial(t.Context(), dir+"/prod/client.toml")
	check(t, err)
	defer client.Close()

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

	run(recipe(2))
	for _, b := range books {
		b.wantOnlyTheNeighboursPart(t)
	}
	run(recipe(3))
	for _, b := range books {
		b.serve(t, dir, true)
		got, want := b.total(t), books[0].total(t)
		if got != want || got.bookings < before || got.bookings >= after {
			t.Errorf("%s has %+v and %s %+v, though %d were confirmed before the backup and %d in all", b.name, got, books[0].name, want, before, after)
		}
	}
	defer load()()
	awaitBookings()
}

// A book is a service that lists its bookings in a database server of its own.
type book struct {
	name, dsn string
	kind      localdb.Kind
	server    *localdb.Server
	db        *sql.DB
	stop      func()
}

// create also puts the server's clients in dir, each with the options that lead to it.
func (b *book) create(t *testing.T, dir string) {
	var err error
	b.server, err = localdb.New(b.kind)
	check(t, err)
	t.Cleanup(func() { check(t, b.server.CloseOrKeep(t.Failed())) })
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
		clients = []string{"mysql", "mysqldump"}
	}
	for _, client := range clients {
		path, err := b.server.Program(client)
		check(t, errors.Join(err, os.WriteFile(filepath.Join(dir, client), fmt.Appendf(nil, "#!/bin/sh\nexec %s %s \"$@\"\n", path, options), 0o755)))
	}
	b.db, err = sql.Open(driver, b.dsn)
	check(t, err)
	t.Cleanup(func() { check(t, b.db.Close()) })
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

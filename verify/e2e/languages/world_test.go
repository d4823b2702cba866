package languages

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/shard"
)

// languages names the services, their schemas, and the libraries' folders in sdk.
var languages = [4]string{"go", "java", "typescript", "python"}

const sdk = "../../../sdk"

// patience is reached only when something is wrong.
const patience = time.Minute

// A world is the cluster, the database and the four services.
type world struct {
	*testing.T
	db        *sql.DB
	cluster   *localcluster.Cluster
	addresses map[string]string // by language
	dsns      map[string]string // likewise
	roles     []*role
	shards    int // that each language but Go has, if any
	binary    string
}

// A role is a process through all its lives.
type role struct {
	*subprocess.Process
	name     string
	acceptor bool
	start    func() (*subprocess.Process, error)
}

func newWorld(t *testing.T) *world { return newShardedWorld(t, 0) }

// services returns the name of each service, or of each shard.
func (w *world) services() (names []string) {
	if w.shards == 0 {
		return languages[:]
	}
	for _, language := range languages[1:] {
		for n := range w.shards {
			names = append(names, shard.Name(language, n))
		}
	}
	return names
}

func schemaOf(name string) string { return strings.NewReplacer(".", "_", "-", "_").Replace(name) }

func newShardedWorld(t *testing.T, shards int) *world {
	w := newEmptyWorld(t, shards)
	for _, name := range w.services() {
		w.addService(name, w.dsns[name])
	}
	w.revive()
	return w
}

// newEmptyWorld starts no service.
func newEmptyWorld(t *testing.T, shards int) *world {
	w := &world{T: t, addresses: map[string]string{}, dsns: map[string]string{}, shards: shards}
	for _, language := range languages[1:] {
		if out, err := exec.Command(filepath.Join(sdk, language, "prepare")).CombinedOutput(); err != nil {
			t.Fatalf("sdk/%s/prepare: %v\n%s", language, err, out)
		}
	}
	dir, err := os.MkdirTemp("", "keelwright-languages-") // a test's own folder is too long a path for a socket
	w.check(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", dir)
		} else {
			w.check(os.RemoveAll(dir))
		}
	})
	w.binary, err = localcluster.Build(t.TempDir())
	w.check(err)

	server, err := localdb.New(localdb.Postgres, "max_connections=400", "max_prepared_transactions=400")
	w.check(err)
	t.Cleanup(func() { w.check(server.CloseOrKeep(t.Failed())) })
	w.db, err = server.AsService().Open("")
	w.check(err)
	t.Cleanup(func() { w.check(w.db.Close()) })

	w.cluster, err = localcluster.Start(t.Context(), localcluster.Config{Binary: w.binary, Dir: dir, Services: w.services()})
	w.check(err)
	t.Cleanup(w.stop)
	for i, process := range w.cluster.Acceptors {
		w.roles = append(w.roles, &role{process, fmt.Sprint("acceptor ", i), true, func() (*subprocess.Process, error) {
			err := w.cluster.StartAcceptor(uint16(i))
			return w.cluster.Acceptors[i], err
		}})
	}
	for _, name := range w.services() {
		addresses, err := localcluster.FreeAddresses(1)
		w.check(err)
		w.check(server.CreateForService(schemaOf(name)))
		_, err = w.db.Exec(fmt.Sprintf(`CREATE TABLE %s.counts (k text PRIMARY KEY, n integer NOT NULL)`, schemaOf(name)))
		w.check(err)
		w.addresses[name] = addresses[0]
		w.dsns[name] = server.AsService().DSN(schemaOf(name)) + "&user=" + localdb.ServiceUser // for Java
	}
	return w
}

func (w *world) addService(language, dsn string) {
	c := w.cluster
	add := func(name string, start func() (*subprocess.Process, error)) {
		w.roles = append(w.roles, &role{name: name, start: start})
	}
	if language == "go" {
		add(language, func() (*subprocess.Process, error) {
			return c.SpawnProgram(language, os.Args[0], goServiceArgument, c.Client(), c.Service(language), dsn, w.addresses[language])
		})
		return
	}
	socket := c.Join(language + ".sock")
	_, port, _ := net.SplitHostPort(w.addresses[language])
	add(language+"'s agent", func() (*subprocess.Process, error) {
		args := []string{"agent", "--socket", socket, "--client", c.Client(), "--service", c.Service(language), "--postgres", dsn}
		for i := 1; i < len(languages) && w.shards > 0; i++ {
			args = append(args, "--shard-hosts", fmt.Sprintf("%s=%s,%s", languages[i], w.addresses[languages[i]], w.addresses[shard.Name(languages[i], 1)]))
		}
		return c.Spawn("agent-"+language, args...)
	})
	add(language, func() (*subprocess.Process, error) {
		return c.SpawnProgram(language, "env", "KEELWRIGHT_TEST_DATABASE="+dsn, filepath.Join(sdk, shard.Service(language), "conformance-app"), socket, port)
	})
}

func (w *world) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

// kill crashes processes at once. Only it may end one: any other end fails the test.
func (w *world) kill(victims ...*role) {
	for _, r := range victims {
		r.Signal(syscall.SIGSTOP) // so that none sees another die
	}
	for _, r := range victims {
		r.Kill()
		r.Process = nil
	}
}

// revive starts whatever has been killed, and returns once everything is ready.
func (w *world) revive() {
	for _, r := range w.roles {
		if r.Process == nil {
			var err error
			r.Process, err = r.start()
			w.check(err)
		}
	}
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	for _, language := range w.services() {
		w.eventually(language+" is ready", func() bool {
			_, _, err := send(ctx, freshConnections, http.MethodGet, w.url(language, "/ready"), "")
			return err == nil
		})
	}
	w.check(w.cluster.Await(ctx, w.services()...))
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		for _, r := range w.roles {
			if r.Process != nil && !r.Running() {
				w.Fatalf("%s has ended by itself:\n%s", r.name, subprocess.LogExcerpt(r.Log))
			}
		}
		if time.Since(began) > patience {
			w.Fatalf("after %v it is still not true that %s", patience, what)
		}
	}
}

func (w *world) stop() {
	for _, r := range w.roles {
		if r.Process != nil && w.addresses[r.name] != "" { // the applications have no clean way to stop
			r.Kill()
		}
	}
	w.check(w.cluster.Stop())

	// A process that is killed cannot report a race through its exit status.
	logs, _ := filepath.Glob(w.cluster.Join("*.log")) // the pattern is well formed
	for _, path := range logs {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte("WARNING: DATA RACE")) {
			w.Errorf("%s:\n%s", path, subprocess.LogExcerpt(path))
		}
	}
}

func (w *world) url(language, path string) string { return "http://" + w.addresses[language] + path }

// ask gives an order to one language's client. It may be called from any goroutine.
func (w *world) ask(language string, o order) (a answer) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	o.TimeoutMs = 10_000
	status, reply, err := send(ctx, freshConnections, http.MethodPost, w.url(language, "/client"), encode(o))
	if status == 0 && ctx.Err() == nil {
		return answer{Error: failure{Kind: noAnswer}}
	} else if err = cmp.Or(err, json.Unmarshal([]byte(reply), &a)); err != nil {
		return answer{Error: failure{Kind: "unexpected", Message: err.Error()}}
	}
	return a
}

// counts holds a row's value in each service, in the order of languages.
type counts [len(languages)]int

// rows returns, from one snapshot, the committed rows whose keys match a pattern of LIKE.
func (w *world) rows(pattern string) (map[string]counts, error) {
	var selects []string
	for i, language := range languages {
		selects = append(selects, fmt.Sprintf("SELECT %d, k, n FROM %s.counts WHERE k LIKE $1", i, language))
	}
	rows, err := w.db.Query(strings.Join(selects, " UNION ALL "), pattern)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	all := map[string]counts{}
	for rows.Next() {
		var service, n int
		var k string
		if err := rows.Scan(&service, &k, &n); err != nil {
			return nil, err
		}
		c := all[k]
		c[service] = n
		all[k] = c
	}
	return all, rows.Err()
}

// settle waits until no service holds a part or has work open.
func (w *world) settle() {
	w.eventually("all locks are released", func() bool {
		var locks int
		w.check(w.db.QueryRow(`SELECT count(*) FROM pg_locks l JOIN pg_class c ON c.oid = l.relation WHERE relname = 'counts'`).Scan(&locks))
		return locks == 0
	})
}

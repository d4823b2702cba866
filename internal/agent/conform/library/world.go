package library

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// The services. Each has a schema of its own, of the same name.
const (
	first  = "a"  // the library; its process is also the client under test
	second = "b"  // the library
	native = "go" // the Go SDK

	counted = "counted" // the library, on a server of its own, while a case measures it
)

const countsColumns = `(k text PRIMARY KEY, n integer NOT NULL)`

// waitLimit is reached only when something is wrong.
const waitLimit = 30 * time.Second

// A world is all that the cases share.
type world struct {
	cfg     Config
	dir     string
	server  *localdb.Server
	db      *sql.DB
	cluster *localcluster.Cluster
	a, b    *node
	peer    *peer
	meter   meter
	closers []func() error // called in reverse, once the cluster has stopped
}

// A node is a test application and its agent.
type node struct {
	*world
	name, service, address string
	database               string
	suffix                 string // tells apart the logs of applications that share an agent
	agent, app             *subprocess.Process
}

func (w *world) start(ctx context.Context) (err error) {
	if w.dir, err = os.MkdirTemp("", "keelwright-conform-"); err != nil {
		return err
	}
	if w.server, err = localdb.New(localdb.Postgres, "max_connections=400", "max_prepared_transactions=400"); err != nil {
		return fmt.Errorf("starting a private PostgreSQL server, whose programs must be installed: %w", err)
	}
	w.closers = append(w.closers, w.server.Close)
	if w.db, err = w.server.Open(""); err != nil {
		return err
	}
	w.closers = append(w.closers, w.db.Close)
	if err := w.startMeter(); err != nil {
		return err
	}
	services := []string{first, second, native}
	for _, s := range services {
		if _, err := w.db.ExecContext(ctx, fmt.Sprintf(`CREATE SCHEMA %s; CREATE TABLE %[1]s.counts `+countsColumns, s)); err != nil {
			return err
		}
	}
	if w.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: w.cfg.Binary, Dir: w.dir, Services: append(services, counted)}); err != nil {
		return err
	}
	w.peer = new(peer)
	if err := w.peer.start(ctx, w); err != nil {
		return err
	}
	if w.a, err = w.newNode(first, first); err != nil {
		return err
	}
	if w.b, err = w.newNode(second, second); err != nil {
		return err
	}
	return w.revive(ctx)
}

func (w *world) newNode(name, service string) (*node, error) {
	addresses, err := localcluster.FreeAddresses(1)
	if err != nil {
		return nil, err
	}
	return &node{world: w, name: name, service: service, address: addresses[0], database: w.server.DSN(service)}, nil
}

// revive starts whatever is down, and returns once all is ready.
func (w *world) revive(ctx context.Context) error {
	if err := errors.Join(w.a.spawn(), w.b.spawn()); err != nil {
		return err
	}
	if err := errors.Join(w.a.await(ctx), w.b.await(ctx)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	return w.cluster.Await(ctx, first, second, native)
}

func (n *node) spawn() (err error) {
	socket := n.cluster.Join(n.name + ".sock")
	if n.agent == nil || !n.agent.Running() {
		n.agent, err = n.cluster.Spawn("agent-"+n.name, "agent", "--socket", socket, "--client", n.cluster.Client(),
			"--service", n.cluster.Service(n.service), "--postgres", n.database)
	}
	if err == nil && (n.app == nil || !n.app.Running()) {
		_, port, _ := net.SplitHostPort(n.address)
		n.app, err = n.cluster.SpawnProgram("application-"+n.name+n.suffix, "env",
			slices.Concat([]string{"KEELWRIGHT_TEST_DATABASE=" + n.database}, n.cfg.Command, []string{socket, port})...)
	}
	return err
}

// await returns once the library is connected to the agent that is running now.
func (n *node) await(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		status, _, err := send(ctx, http.MethodGet, "http://"+n.address+"/ready", "")
		if status == http.StatusOK {
			return nil
		}
		for _, p := range []*subprocess.Process{n.app, n.agent} {
			if !p.Running() || time.Since(began) > waitLimit {
				log, _ := os.ReadFile(p.Log) // the error says enough without it
				return fmt.Errorf("%s is not ready: GET /ready gave status %d and error %v; its log ends:\n%s", p.Name, status, err, log[max(0, len(log)-2000):])
			}
		}
	}
	return ctx.Err()
}

// killApp kills the application's whole process group, since its command may be a wrapper.
func (n *node) killApp() {
	if n != nil && n.app != nil && n.app.Running() {
		n.app.Kill()
	}
}

func (n *node) url() string { return "http://" + n.address + "/script" }

func (w *world) close(keepLogs bool) (err error) {
	w.a.killApp()
	w.b.killApp()
	if w.peer != nil {
		err = w.peer.close()
	}
	if w.cluster != nil {
		err = errors.Join(err, w.cluster.Stop())
	}
	for _, closer := range slices.Backward(w.closers) {
		err = errors.Join(err, closer())
	}
	if !keepLogs && err == nil {
		return os.RemoveAll(w.dir)
	}
	return err
}

package booking_test

import (
	"database/sql"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	natsserver "github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

var services = []string{"desk", "vessel", "billing"}

// A harbor is one version of the application, with two replicas of each service behind load balancers,
// and all that they need. The services and the acceptors are processes of their own.
type harbor struct {
	t        testing.TB
	cluster  *localcluster.Cluster
	dbs      map[string]*sql.DB // by service
	address  map[string]string  // of each service's load balancer
	replicas []*replica
	servers  []*localdb.Server
	events   jetstream.Stream
}

type replica struct {
	service, address string
	command          []string
	process          *subprocess.Process
}

func newHarbor(t testing.TB) *harbor {
	return &harbor{t: t, dbs: map[string]*sql.DB{}, address: map[string]string{}}
}

func startHarbor(t testing.TB, version string) *harbor {
	dir := t.TempDir()
	build(t, ".", dir, "./"+version+"/...")
	h := newHarbor(t)
	dsn, broker := h.startDatabases(version), h.startBroker()
	h.startCluster(dir, services...)

	addresses := map[string][]string{}
	for _, service := range services {
		addresses[service] = get(localcluster.FreeAddresses(3))[:2]
		h.address[service] = balance(t, addresses[service])
	}
	for _, service := range services {
		for _, address := range addresses[service] {
			r := h.newReplica(dir, service, address, dsn[service], "NATS="+broker, "VESSEL="+h.address["vessel"], "BILLING="+h.address["billing"])
			h.start(r)
			h.replicas = append(h.replicas, r)
		}
	}
	if version == "after" {
		do(h.cluster.Await(t.Context(), services...))
	}
	return h
}

func (h *harbor) startCluster(dir string, services ...string) {
	t := h.t
	build(t, "../..", dir, "./cmd/keelwright")
	h.cluster = get(localcluster.Start(t.Context(), localcluster.Config{Binary: filepath.Join(dir, "keelwright"), Dir: filepath.Join(dir, "cluster"), Services: services}))
	t.Cleanup(func() {
		for _, r := range h.replicas {
			if !r.process.Running() {
				t.Errorf("%s has ended by itself", r.process.Name)
			}
			r.process.Kill()
			if t.Failed() {
				lines := strings.Split(string(get(os.ReadFile(r.process.Log))), "\n")
				t.Logf("the log of %s ends:\n%s", r.process.Name, strings.Join(lines[max(0, len(lines)-15):], "\n"))
			}
		}
		if err := h.cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
}

func (h *harbor) newReplica(dir, service, address, dsn string, env ...string) *replica {
	return &replica{service: service, address: address, command: slices.Concat(env, []string{
		"LISTEN=" + address, "DATABASE=" + dsn,
		"KEELWRIGHT_SERVICE_PROFILE=" + h.cluster.Service(service), "KEELWRIGHT_CLIENT_PROFILE=" + h.cluster.Client(),
		filepath.Join(dir, service),
	})}
}

func build(t testing.TB, module, into, packages string) {
	cmd := exec.Command("go", "build", "-o", into, packages)
	cmd.Dir = module
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", packages, err, out)
	}
}

// start returns once a replica listens.
func (h *harbor) start(r *replica) {
	r.process = get(h.cluster.SpawnProgram(r.service+"-"+r.address, "env", r.command...))
	h.eventually(r.process.Name+" listens", func() bool {
		conn, err := net.Dial("tcp", r.address)
		return err == nil && conn.Close() == nil
	})
}

func (h *harbor) startDatabases(version string) (dsn map[string]string) {
	postgres, mariaDB := get(localdb.New(localdb.Postgres)), get(localdb.New(localdb.MariaDB))
	h.t.Cleanup(func() { do(postgres.Close()); do(mariaDB.Close()) })
	h.servers = []*localdb.Server{postgres, mariaDB}
	dsn = map[string]string{
		"desk":    h.createDatabase(postgres, "desk", "bookings"),
		"vessel":  h.createDatabase(postgres, "vessel", version+"/vessel"),
		"billing": h.createDatabase(mariaDB, "billing", version+"/billing"),
	}
	get(h.dbs["vessel"].Exec(fmt.Sprintf(`INSERT INTO sailings SELECT 'sailing-' || n, 1000000 FROM generate_series(0, %d) AS n
		UNION ALL VALUES ('full', 0)`, sailings-1)))
	get(h.dbs["billing"].Exec(fmt.Sprintf(`INSERT INTO accounts SELECT CONCAT('customer-', seq), %d FROM seq_0_to_%d
		UNION ALL SELECT 'broke', 0`, credit, customers-1)))
	return dsn
}

// createDatabase gives a service a database with the schema in a folder.
func (h *harbor) createDatabase(server *localdb.Server, service, folder string) (dsn string) {
	do(server.CreateForService(service))
	h.dbs[service] = get(server.Open(service))
	h.t.Cleanup(func() { h.dbs[service].Close() })
	for statement := range strings.SplitSeq(string(get(os.ReadFile(folder+"/schema.sql"))), ";") {
		get(h.dbs[service].Exec(statement))
	}
	return server.AsService().DSN(service)
}

func (h *harbor) startBroker() (url string) {
	server := get(natsserver.NewServer(&natsserver.Options{Host: "127.0.0.1", Port: -1, JetStream: true, SyncAlways: true, StoreDir: h.t.TempDir(), NoSigs: true}))
	server.Start()
	h.t.Cleanup(server.Shutdown)
	h.eventually("NATS serves", func() bool { return server.ReadyForConnections(time.Second) })
	conn := get(nats.Connect(server.ClientURL()))
	h.t.Cleanup(conn.Close)
	h.events = get(get(jetstream.New(conn)).CreateStream(h.t.Context(), jetstream.StreamConfig{Name: "billing", Subjects: []string{"invoiced"}}))
	return server.ClientURL()
}

// balance is a load balancer that gives each connection to the next replica that is up.
func balance(t testing.TB, replicas []string) (address string) {
	listener := get(net.Listen("tcp", "127.0.0.1:0"))
	var turn atomic.Int64
	relay(t, listener, func() (server net.Conn, err error) {
		first := int(turn.Add(1))
		for i := range replicas {
			if server, err = net.Dial("tcp", replicas[(first+i)%len(replicas)]); err == nil {
				break
			}
		}
		return server, err
	}, io.Discard)
	return listener.Addr().String()
}

// relay joins each of a listener's connections to a new one from dial. Whatever a client sends is first written to tap.
func relay(t testing.TB, listener net.Listener, dial func() (net.Conn, error), tap io.Writer) {
	t.Cleanup(func() { listener.Close() })
	join := func(client net.Conn) {
		defer client.Close()
		if server, err := dial(); err == nil {
			go func() {
				defer server.Close()
				io.Copy(server, io.TeeReader(client, tap))
			}()
			io.Copy(client, server)
		}
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go join(client)
		}
	}()
}

// waitLimit is reached only when something is wrong.
const waitLimit = time.Minute

func (h *harbor) eventually(what string, ok func() bool) {
	h.t.Helper()
	for giveUp := time.Now().Add(waitLimit); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			h.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func get[T any](v T, err error) T {
	do(err)
	return v
}

func do(err error) {
	if err != nil {
		panic(err)
	}
}

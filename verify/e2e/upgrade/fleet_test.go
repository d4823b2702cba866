//go:build unix

package upgrade

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"
	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

// patience bounds each wait. Nothing here is timed: it only keeps a test that is stuck from hanging.
const patience = time.Minute

const stock = 1_000_000

// A fleet is a cluster with its services, clients and databases.
type fleet struct {
	*testing.T
	provision.Folder
	inspector *admin.Client
	places    map[string]string  // of each service's store
	databases map[string]*sql.DB // by service
	servers   map[string]localdb.Address
	processes map[string]*subprocess.Process
}

// newFleet starts the databases, which are empty.
func newFleet(t *testing.T) *fleet {
	return newFleetWith(t, map[localdb.Kind][]string{localdb.Postgres: {"postgres", "reserve", "agent"}, localdb.MariaDB: {"mariadb"}})
}

// newFleetWith is newFleet for only some services' databases.
func newFleetWith(t *testing.T, databases map[localdb.Kind][]string) *fleet {
	dir, err := os.MkdirTemp("", "keelwright-upgrade-") // short enough for a socket, and kept if the test fails
	must(t, err)
	f := &fleet{T: t, Folder: provision.Folder(dir + "/cluster"), databases: map[string]*sql.DB{}, processes: map[string]*subprocess.Process{}}
	f.places, f.servers = map[string]string{"embedded": dir + "/embedded"}, map[string]localdb.Address{}
	for kind, services := range databases {
		server, err := localdb.New(kind)
		must(t, err)
		t.Cleanup(func() { server.CloseOrKeep(t.Failed()) })
		for _, service := range services {
			must(t, server.Create(service))
			db, err := server.Open(service)
			must(t, err)
			t.Cleanup(func() { db.Close() })
			f.places[service], f.servers[service], f.databases[service] = server.DSN(service), server.Address, db
		}
	}
	t.Cleanup(func() {
		for _, p := range f.processes {
			p.Kill()
		}
		if t.Failed() {
			t.Log("the processes' logs are in", f.Folder)
		} else {
			os.RemoveAll(dir)
		}
	})
	return f
}

// createOrders makes the application's own tables.
func (f *fleet) createOrders(services ...string) {
	for _, service := range services {
		if f.databases[service] != nil {
			f.exec(service, `CREATE TABLE orders (ref varchar(40), token varchar(40) PRIMARY KEY)`)
		}
		if service == "reserve" {
			f.exec(service, fmt.Sprintf(`CREATE TABLE stock (id int PRIMARY KEY, free int NOT NULL); INSERT INTO stock VALUES (1, %d)`, stock))
		}
	}
}

// init has a build make the cluster's folder.
func (f *fleet) init(b build) {
	t := f.T
	addresses, err := localcluster.FreeAddresses(3)
	must(t, err)
	command(t, f.Join(".."), b.program("keelwright"), "init", "cluster", "--services", strings.Join(order.Services, ","), "--acceptors", strings.Join(addresses, ","))
	must(t, os.Mkdir(f.Join("stall"), 0o700))
}

func (f *fleet) exec(service, statement string) {
	_, err := f.databases[service].Exec(statement)
	must(f.T, err)
}

// start runs a process, whose name is its kind and a number. If it is a service that stalls, it leaves held the parts of such orders.
func (f *fleet) start(name string, b build, stalls bool) {
	var cmd *exec.Cmd
	switch kind, _, _ := strings.Cut(name, "-"); kind {
	case "acceptor":
		cmd = exec.Command(b.program("keelwright"), "serve", "--profile", f.Join(name, "acceptor.toml"))
	case "client":
		cmd = exec.Command(b.program("app"), "client", f.Client(), f.Join(name+".sock"))
	case "agent":
		cmd = exec.Command(b.program("library"), b.program("keelwright"), f.Service(kind), f.Join("agent.sock"), f.places[kind])
	default:
		cmd = exec.Command(b.program("app"), "service", f.Service(kind), kind, f.places[kind])
	}
	if stalls {
		cmd.Env = append(cmd.Environ(), order.StallVariable+"="+f.Join("stall"))
	}
	p, err := subprocess.Start(cmd, subprocess.Options{Name: name, Log: f.Join(name + ".log")})
	must(f.T, err)
	f.processes[name] = p
}

// await fails the test unless a check comes to pass, and at once if a process ends meanwhile.
func (f *fleet) await(what string, check func(context.Context) error) {
	f.Helper()
	f.awaitWithin(patience, what, check)
}

func (f *fleet) awaitWithin(limit time.Duration, what string, check func(context.Context) error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), limit)
	defer cancel()
	for err := check(ctx); err != nil; err = check(ctx) {
		for name, p := range f.processes {
			if !p.Running() {
				f.Fatalf("waiting for %s: %s has ended: %v", what, name, p.Stop())
			}
		}
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			f.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

// whole is what the guide has an operator wait for between two acceptors.
func (f *fleet) whole(ctx context.Context) error {
	if f.inspector == nil {
		operator, err := config.Load(f.Admin())
		must(f.T, err)
		f.inspector, err = admin.NewClient(operator)
		must(f.T, err)
	}
	err := localcluster.Ready(ctx, f.inspector, order.Services)
	for _, a := range f.inspector.Status(ctx) {
		if a.View == nil || a.View.MissingLists > 0 {
			err = errors.Join(err, fmt.Errorf("acceptor %d has not caught up", a.Acceptor))
		}
	}
	return err
}

// rows returns the tokens in a service's database, by order.
func (f *fleet) rows(service string) map[string][]string {
	rows, err := f.databases[service].Query(`SELECT ref, token FROM orders`)
	must(f.T, err)
	defer rows.Close()
	tokens := map[string][]string{}
	for rows.Next() {
		var ref, token string
		must(f.T, rows.Scan(&ref, &token))
		tokens[ref] = append(tokens[ref], token)
	}
	must(f.T, rows.Err())
	return tokens
}

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	_ "github.com/go-sql-driver/mysql"
	_ "github.com/jackc/pgx/v5/stdlib"

	pb "github.com/keelwright/keelwright/api/keelwright/v1"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// waitLimit bounds each wait for something that should take a moment.
const waitLimit = 30 * time.Second

var services = []string{"vessel", "billing", "customs", "yard"}

// A harbor is the whole example, running.
type harbor struct {
	cluster   *localcluster.Cluster
	api       pb.TransactionServiceClient
	ledgers   map[string]ledger
	commands  map[string][]string
	processes map[string]*subprocess.Process
	cleanups  []func() error
}

// open starts everything, with its data in dir, and returns once bookings can be made.
func open(ctx context.Context, p programs, dir, socket string) (_ *harbor, err error) {
	if socket, err = filepath.Abs(socket); err != nil { // the agent runs in another folder
		return nil, err
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	h := &harbor{
		api:       pb.NewTransactionServiceClient(&http.Client{Transport: transport}, "http://agent", connect.WithProtoJSON()),
		ledgers:   map[string]ledger{},
		processes: map[string]*subprocess.Process{},
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, h.close())
		}
	}()
	vesselDB, vesselDSN, err := h.database(localdb.Postgres, "vessel")
	if err != nil {
		return nil, err
	}
	billingDB, billingDSN, err := h.database(localdb.MariaDB, "billing")
	if err != nil {
		return nil, err
	}
	keelwright := p.path("keelwright")
	c, err := localcluster.Start(ctx, localcluster.Config{
		Binary: keelwright, Dir: filepath.Join(dir, "cluster"), Services: services, VoteDeadline: config.MaxVoteDeadline,
	})
	if err != nil {
		return nil, err
	}
	h.cluster, h.cleanups = c, append(h.cleanups, c.Stop)

	customs, yard := filepath.Join(dir, "customs.sock"), filepath.Join(dir, "yard.sock")
	h.commands = map[string][]string{
		"vessel":        {p.path("bin/vessel"), c.Service("vessel"), vesselDSN},
		"billing":       {p.path("bin/billing"), c.Service("billing"), billingDSN},
		"customs":       {"node", p.path("customs/dist/customs.js"), customs, filepath.Join(dir, "customs.json")},
		"customs-agent": {keelwright, "agent", "--service", c.Service("customs"), "--url", "unix:" + customs},
		"yard":          {"python3", p.path("yard/yard.py"), yard, filepath.Join(dir, "yard.db")},
		"yard-agent":    {keelwright, "agent", "--service", c.Service("yard"), "--url", "unix:" + yard},
		"desk-agent":    {keelwright, "agent", "--client", c.Client(), "--listen", "unix:" + socket},
	}
	h.ledgers["vessel"], h.ledgers["billing"] = vesselLedger(vesselDB), billingLedger(billingDB)
	h.ledgers["customs"], h.ledgers["yard"] = httpLedger(customs), httpLedger(yard)
	for _, name := range slices.Concat(services, []string{"customs-agent", "yard-agent", "desk-agent"}) {
		if err := h.start(name); err != nil {
			return nil, err
		}
	}
	return h, h.await(ctx)
}

// database starts a private server, with one service's tables in it.
func (h *harbor) database(kind localdb.Kind, service string) (_ *sql.DB, dsn string, err error) {
	server, err := localdb.New(kind)
	if err != nil {
		return nil, "", err
	}
	h.cleanups = append(h.cleanups, server.Close)
	if err := server.CreateForService(service); err != nil {
		return nil, "", err
	}
	db, err := server.Open(service)
	if err != nil {
		return nil, "", err
	}
	h.cleanups = append(h.cleanups, db.Close)
	schema, err := sources.ReadFile(service + "/schema.sql")
	if err != nil {
		return nil, "", err
	}
	for statement := range strings.Lines(string(schema)) {
		if _, err := db.Exec(statement); err != nil {
			return nil, "", err
		}
	}
	return db, server.AsService().DSN(service), nil
}

// start starts a process that is not running.
func (h *harbor) start(name string) (err error) {
	h.processes[name], err = h.cluster.SpawnProgram(name, h.commands[name][0], h.commands[name][1:]...)
	return err
}

// await returns once every process answers, and nothing is held.
func (h *harbor) await(ctx context.Context) error {
	if err := h.cluster.Await(ctx, services...); err != nil {
		return err
	}
	return eventually(ctx, func() error {
		for _, service := range services {
			if _, err := h.ledgers[service](ctx); err != nil {
				return fmt.Errorf("%s: %w", service, err)
			}
		}
		_, err := h.begin(ctx, booking{}, services)
		return err
	})
}

func (h *harbor) close() (err error) {
	for _, cleanup := range slices.Backward(h.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// eventually calls f until it succeeds, and returns its last error if it never does.
func eventually(ctx context.Context, f func() error) error {
	for giveUp := time.Now().Add(waitLimit); ; time.Sleep(10 * time.Millisecond) {
		if err := f(); err == nil || ctx.Err() != nil || time.Now().After(giveUp) {
			return err
		}
	}
}

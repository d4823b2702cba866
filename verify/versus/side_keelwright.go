package main

// This is what Keelwright's systems share, whatever their store and their language.

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"path/filepath"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

func serviceNames() (names []string) {
	for i := range services {
		names = append(names, serviceName(i))
	}
	return names
}

// startCluster starts three acceptors, and tunes nothing.
func startCluster(t *trial) (err error) {
	t.cluster, err = localcluster.Start(t.ctx, localcluster.Config{Binary: t.keelwright, Dir: filepath.Join(t.dir, "cluster"), Services: serviceNames()})
	if err != nil {
		return err
	}
	t.onClose(t.cluster.Stop)
	for _, acceptor := range t.cluster.Acceptors {
		t.roles[acceptor.PID()] = roleAcceptors
		t.onClose(func() error { acceptor.Kill(); return nil })
	}
	return nil
}

// A sqlStore is a store that joined calls can use.
type sqlStore interface {
	keelwright.Store
	DB(*keelwright.Service) *sql.DB
}

// serving returns a service that takes payloads, whole or in steps.
func serving[S keelwright.Store](open func(order) (S, error)) func(order) error {
	return func(o order) error {
		store, err := open(o)
		if err != nil {
			return err
		}
		return keelwright.Serve(context.Background(), o.Profile, store)
	}
}

// joining returns a service that takes joined calls, through [joinHTTP] or [joinGRPC].
func joining[S sqlStore](open func(order) (S, error), listen func(order, *keelwright.Service, *sql.DB) error) func(order) error {
	return func(o order) error {
		store, service, err := startService(o, open)
		if err != nil {
			return err
		}
		return listen(o, service, store.DB(service))
	}
}

func startService[S keelwright.Store](o order, open func(order) (S, error)) (store S, service *keelwright.Service, err error) {
	if store, err = open(o); err == nil {
		service, err = keelwright.Start(context.Background(), o.Profile, store)
	}
	return store, service, err
}

func joinHTTP(o order, service *keelwright.Service, db *sql.DB) error {
	e := o.system().engine
	return serveJoined(o, service, func(ctx context.Context, payload []byte) error { return e.transact(ctx, db, payload) })
}

func serveJoined(o order, service *keelwright.Service, book func(context.Context, []byte) error) error {
	return kwhttp.Install(&http.Server{Addr: o.address(), Handler: route(func(r *http.Request, payload []byte) error {
		return kwhttp.Join(r, func(ctx context.Context) error { return book(ctx, payload) })
	})}, service).ListenAndServe()
}

func joinGRPC(o order, service *keelwright.Service, db *sql.DB) error {
	e := o.system().engine
	return serveGRPC(o, func(ctx context.Context, payload []byte) error { return e.transact(ctx, db, payload) }, kwgrpc.ServerOptions(service)...)
}

func outcomeOf(err error) (outcome, error) {
	if err == nil || errors.Is(err, keelwright.ErrUnknown) {
		return told(err)
	}
	return failed, err
}

// dialClients returns the client for each booking. They know nothing of each other, as if each had a process.
func dialClients(o order) (_ func(booking) *keelwright.Client, err error) {
	clients := make([]*keelwright.Client, max(o.Settings.Clients, 1))
	for i := 0; i < len(clients) && err == nil; i++ {
		clients[i], err = keelwright.Dial(context.Background(), o.Profile)
	}
	return func(b booking) *keelwright.Client { return clients[b.ID%len(clients)] }, err
}

// dialWhole makes each booking with one Commit.
func dialWhole(o order) (booker, error) {
	client, err := dialClients(o)
	return func(ctx context.Context, b booking) (outcome, error) {
		ops := make([]keelwright.Op, len(b.Parts))
		for i, p := range b.Parts {
			ops[i] = keelwright.Op{Service: serviceName(p.Service), Payload: payload(b, p)}
		}
		_, err := client(b).Commit(ctx, ops...)
		return outcomeOf(err)
	}, err
}

// dialRun makes each booking in Run, with one call after another.
func dialRun(o order, call caller) (booker, error) {
	client, err := dialClients(o)
	return func(ctx context.Context, b booking) (outcome, error) {
		_, err := client(b).Run(ctx, func(ctx context.Context) error { return call.inTurn(ctx, b) })
		return outcomeOf(err)
	}, err
}

func dialSteps(o order) (booker, error) {
	return dialRun(o, func(ctx context.Context, service int, payload []byte) error {
		_, err := keelwright.Step(ctx, serviceName(service), payload)
		return err
	})
}

func dialJoined(o order) (booker, error) { return dialRun(o, overHTTP(o, kwhttp.Transport)) }

func dialJoinedGRPC(o order) (booker, error) {
	call, err := overGRPC(o, kwgrpc.DialOptions)
	if err != nil {
		return nil, err
	}
	return dialRun(o, call)
}

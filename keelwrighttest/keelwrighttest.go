// Package keelwrighttest gives a test a cluster of its own:
//
//	cluster := keelwrighttest.New(t)
//	cluster.Serve(store, "yard")
//	_, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "yard", Payload: order})
//
// The cluster is the real thing: three acceptors, with their logs on disk, that talk over encrypted
// loopback sockets. They run inside the test's process, so nothing has to be installed. Whatever a
// [Cluster] starts is stopped when the test ends, and whatever goes wrong in it fails the test.
package keelwrighttest

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/server"
)

// Acceptors is how many acceptors a [Cluster] has.
const Acceptors = 3

// waitLimit is reached only when something is wrong.
const waitLimit = 30 * time.Second

// A Cluster is a running cluster. Call its methods from the test's own goroutine.
type Cluster struct {
	t         testing.TB
	folder    provision.Folder
	authority *config.Authority
	inspector *admin.Client
	logger    *slog.Logger
	acceptors []func() // each stops one, and is nil while that is stopped
	client    *keelwright.Client
	profiles  int
}

// New starts a cluster, and returns once it can take transactions. Warnings go to the test's log.
func New(t testing.TB) *Cluster {
	t.Helper()
	c := &Cluster{t: t, folder: provision.Folder(t.TempDir()), acceptors: make([]func(), Acceptors)}
	c.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	addresses, err := localcluster.FreeAddresses(Acceptors)
	c.check(err)
	c.authority, err = provision.Create(c.folder, addresses, config.ServerSettings{})
	c.check(err)
	operator, err := config.Load(c.folder.Admin())
	c.check(err)
	c.inspector, err = admin.NewClient(operator)
	c.check(err)
	t.Cleanup(func() {
		for i := range c.acceptors {
			c.StopAcceptor(i)
		}
	})
	for i := range c.acceptors {
		c.StartAcceptor(i)
	}
	c.Await()
	return c
}

// Client returns a client that may address every service. Each call returns the same one.
func (c *Cluster) Client() *keelwright.Client {
	c.t.Helper()
	if c.client == nil {
		c.client = c.Dial(c.folder.Client())
	}
	return c.client
}

// Dial returns a new client, for a profile from [Cluster.ClientProfile].
func (c *Cluster) Dial(profile string, opts ...keelwright.Option) *keelwright.Client {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitLimit)
	defer cancel()
	client, err := keelwright.Dial(scope.MarkTestClient(ctx), profile, append([]keelwright.Option{keelwright.WithLogger(c.logger)}, opts...)...)
	c.check(err)
	c.t.Cleanup(func() { c.report(client.Close()) })
	return client
}

// Serve makes a store the participant for some services, and returns once they can be addressed.
// It serves until the test ends, or stop is called. Register the store's own cleanup first, so that it runs last.
func (c *Cluster) Serve(store keelwright.Store, services ...string) (stop func()) {
	c.t.Helper()
	profile := c.ServiceProfile(services...)
	stop = c.background(func(ctx context.Context) error {
		return keelwright.Serve(ctx, profile, store, keelwright.WithLogger(c.logger))
	})
	c.t.Cleanup(stop)
	c.Await(services...)
	return stop
}

// ServiceProfile issues a profile for some services and returns its path, for code that connects by
// itself. Follow that with [Cluster.Await].
func (c *Cluster) ServiceProfile(services ...string) string {
	c.t.Helper()
	return c.save(c.authority.Service(services...))
}

// ClientProfile issues a profile for a client and returns its path. The client may address the
// given services, or all if none is given.
func (c *Cluster) ClientProfile(name string, services ...string) string {
	c.t.Helper()
	return c.save(c.authority.Client(name, services...))
}

func (c *Cluster) save(p *config.Profile, err error) string {
	c.t.Helper()
	c.check(err)
	c.profiles++
	path := c.folder.Join(fmt.Sprintf("profile-%d.toml", c.profiles))
	c.check(p.Save(path))
	return path
}

// Await returns once every acceptor serves, and has each of the given services connected.
func (c *Cluster) Await(services ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitLimit)
	defer cancel()
	for {
		err := localcluster.Ready(ctx, c.inspector, services)
		if err == nil {
			return
		}
		select {
		case <-ctx.Done():
			c.check(err)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// StopAcceptor stops acceptor 0, 1 or 2, unless it is stopped. With one stopped, transactions go
// on. With two, they are refused or their outcomes are unknown.
func (c *Cluster) StopAcceptor(i int) {
	if stop := c.acceptors[i]; stop != nil {
		c.acceptors[i] = nil
		stop()
	}
}

// StartAcceptor starts an acceptor again, unless it is running. It does not wait for it to serve.
func (c *Cluster) StartAcceptor(i int) {
	c.t.Helper()
	if c.acceptors[i] != nil {
		return
	}
	profile, err := config.Load(c.folder.Acceptor(c.authority.Acceptors[i].ID))
	c.check(err)
	c.acceptors[i] = c.background(func(ctx context.Context) error {
		return server.Run(ctx, profile, server.Options{Logger: c.logger})
	})
}

// background runs a function until stop is called. It does not use the test's context, which ends
// before the cleanups run: the acceptors have to outlast the services.
func (c *Cluster) background(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.report(run(ctx)) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("keelwrighttest: %v", err)
	}
}

func (c *Cluster) report(err error) {
	if err != nil {
		c.t.Errorf("keelwrighttest: %v", err)
	}
}

package child

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
	"github.com/keelwright/keelwright/verify/lab/diskfault"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// Main runs the child and exits, if this process was started as one. Otherwise it returns at
// once. A program that runs scenarios calls it first thing.
func Main() {
	spec, ok := os.LookupEnv(EnvSpec)
	if !ok {
		return
	}
	c := new(child)
	must(json.Unmarshal([]byte(spec), &c.spec))
	must(c.open())
	must(c.run())
	os.Exit(0)
}

// must ends the child, and with it the run: the lab does not go on without a process.
func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		os.Exit(1)
	}
}

type child struct {
	spec     Spec
	setup    *Setup
	plan     *scenario.Plan
	node     system.Node
	system   system.System
	recorder *history.Recorder
	network  *netfault.Network
	disk     *diskfault.Disk
	beside   beside

	begun  chan struct{} // closed once origin is set
	origin history.Time

	ready       atomic.Bool
	busy        atomic.Int64 // locks held, or bookings and lookups in flight
	prepareTime atomic.Int64 // what a prepare takes, as a time.Duration
}

func (c *child) open() (err error) {
	if c.setup, err = loadSetup(c.spec.Setup); err != nil {
		return err
	}
	c.plan = c.setup.Scenario.Plan()
	c.node = c.setup.Node(c.spec.Process, c.plan.Processes[c.spec.Process])
	seed := uint64(c.setup.Scenario.Seed)
	if c.setup.spread() {
		seed += uint64(c.spec.Process) << 32 // addresses no longer tell the senders apart
	}
	c.network = netfault.New(Local(c.node).Addr(), seed)
	if c.system, err = system.For(c.setup.Scenario, slog.New(slog.NewTextHandler(os.Stderr, nil))); err != nil {
		return err
	}
	if c.disk, err = diskfault.Open(c.node.Dir); err != nil {
		return err
	}
	if c.setup.spread() || !c.plan.Kills(c.spec.Process) {
		c.disk.ForgoUndo()
	}
	if cluster := c.setup.Scenario.Cluster; cluster.Modelled() {
		c.disk.Model(cluster.SyncTime.Duration)
	}
	c.recorder, err = history.Create(c.spec.Recordings, c.node.Name)
	return err
}

func (c *child) run() error {
	ctx, stop := context.WithCancel(transport.WithEnv(context.Background(), c.network.Env()))
	c.begun, c.origin = make(chan struct{}), c.spec.Origin
	at := -scenario.WarmUp
	if c.origin != 0 {
		at = c.now()
	}
	go c.follow(c.apply(at))
	go func() {
		defer stop()
		c.listen(os.Stdin)
	}()
	finish := c.report(os.NewFile(3, "status"))
	defer finish()

	switch c.node.Kind {
	case scenario.Acceptor:
		return c.system.Accept(ctx, c.node, system.AcceptOptions{
			FS: c.disk.FS(), LostDisk: c.spec.LostDisk, Ready: c.setReady, Ballot: c.recorder.Ballot, Beside: c.beside.set,
		})
	case scenario.Service:
		return c.serve(ctx)
	default:
		return c.book(ctx)
	}
}

// listen returns when the lab wants the child to stop, or is gone.
func (c *child) listen(lab io.Reader) {
	if c.origin == 0 {
		if _, err := fmt.Fscanln(lab, &c.origin); err != nil {
			return
		}
	}
	close(c.begun)
	_, _ = io.Copy(io.Discard, lab)
}

func (c *child) setReady() { c.ready.Store(true) }

// now returns the time in the plan's terms, once the run has begun.
func (c *child) now() time.Duration { return history.Now().Sub(c.origin) }

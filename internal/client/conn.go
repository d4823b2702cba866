package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/setup"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/transport"
)

// A Conn drives the protocol's client from a socket. It is safe for concurrent use once [Conn.Dial] has returned.
type Conn struct {
	Name    string // of its credential
	Keyring *config.Keyring
	Retries RetryBudget
	Turns   Turns
	Routes  routes.Routes

	setup        *setup.Setup
	runner       *node.Runner
	coordinators atomic.Pointer[coordinators]
	pauses       atomic.Pointer[pauses] // nil until there has been one
	turnedAway   atomic.Pointer[error]  // see [Conn.whyTurnedAway]
	submissions  atomic.Int32           // that have yet to return
	capacity     atomic.Int32           // the machine's, after its last turn
	backlogged   atomic.Bool
	waking       atomic.Int32 // callers whose steps are answered, and who have yet to run
	crowded      atomic.Bool  // some acceptor coalesces
	gate         *steps.Gate  // limits the tries that make calls
	origin       time.Time    // of the gate's clock
	turnedAt     atomic.Int64 // on that clock, when the last turn began
	wokeAt       atomic.Int64 // and the last one that followed a freeze
	commits      recentCommits
	untold       untoldTries
	callbacks    callbacks
	spareCalls   sync.Pool
	closed       chan struct{}
	close        sync.Once

	// Touched only in the runner's turns.
	machine  *machine.Client
	caller   *steps.Caller // which wraps it
	waits    map[protocol.AcceptorID]*WaitStats
	answered []chan struct{} // the callers to wake after this turn
}

// connect has a new Conn stay connected from now on.
func (c *Conn) connect(ctx context.Context, s *setup.Setup) error {
	p, n := s.Profile, s.Node
	c.setup = s
	c.Keyring, c.waits, c.closed = s.Keyring, map[protocol.AcceptorID]*WaitStats{}, make(chan struct{})
	c.Routes.Request = c.Request
	c.coordinators.Store(&coordinators{replaced: make(chan struct{})})
	c.machine = machine.New(p.GroupSize, n, func(open []protocol.Epoch) { c.publish(n, open) })
	c.machine.Replica = protocol.Replica(rand.Uint64())
	c.capacity.Store(machine.MaxSubmissions)
	c.caller, c.Name = steps.NewCaller(c.machine, n), p.Identity.Name
	c.gate, c.origin = steps.NewGate(), time.Now()
	n.Attach(pauseListener{c.caller, c, map[protocol.Peer]pauseNotice{}})
	step := func(now time.Duration) time.Duration {
		c.noteTurn()
		c.tellTries(now)
		next := n.Step(now)
		c.capacity.Store(int32(c.machine.Capacity()))
		c.backlogged.Store(c.machine.Backlogged())
		crowded := false
		for _, x := range c.coordinators.Load().candidates {
			x.setCoalescing(n.Endpoint.IsCoalescing(transport.Peer(c.machine.Peer(x.Epoch.Series.OpeningAcceptor()))))
			crowded = crowded || x.coalescing.Load()
		}
		c.crowded.Store(crowded)
		return min(next, c.callbacks.tick(now))
	}
	n.Endpoint.AfterTurn = c.wakeCallers
	var err error
	c.runner, err = n.Run(ctx, "", p.Acceptors, step)
	return err
}

// Close disconnects. Calls that are still waiting return [ErrClosed].
func (c *Conn) Close() (err error) {
	c.close.Do(func() {
		close(c.closed)
		c.untold.due.Store(true) // for the last turn
		err = c.runner.Close()
		c.callbacks.close()
	})
	return err
}

// Closed reports whether Close has been called.
func (c *Conn) Closed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// Full reports whether a new transaction would be refused for lack of room.
func (c *Conn) Full() bool { return c.submissions.Load() >= c.capacity.Load() }

// Backlogged is [machine.Client.Backlogged].
func (c *Conn) Backlogged() bool { return c.backlogged.Load() }

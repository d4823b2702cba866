package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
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

	runner       *node.Runner
	coordinators atomic.Pointer[coordinators]
	pauses       atomic.Pointer[pauses] // nil until there has been one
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
	closed       chan struct{}
	close        sync.Once

	// Touched only in the runner's turns.
	machine *machine.Client
	caller  *steps.Caller // which wraps it
	waits   map[protocol.AcceptorID]*WaitStats
}

// Dial connects a new Conn, and returns once some acceptor is serving.
func (c *Conn) Dial(ctx context.Context, s *setup.Setup) error {
	p, n := s.Profile, s.Node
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
		return next
	}
	var err error
	if c.runner, err = n.Run(ctx, "", p.Acceptors, step); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refused := n.Refused(ctx, c.runner, len(p.Acceptors)/2+1)
	for m := c.coordinators.Load(); len(m.candidates) == 0; m = c.coordinators.Load() {
		select {
		case <-m.replaced:
		case err := <-refused:
			return errors.Join(err, c.Close())
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("no acceptor in %s could be reached and was serving; check that a majority are running, and that their port is open to this machine, for UDP or TCP; the log says what each did (%w)", cmp.Or(s.Path, "the profile"), ctx.Err()), c.Close())
		}
	}
	return nil
}

// Close disconnects. Calls that are still waiting return [ErrClosed].
func (c *Conn) Close() (err error) {
	c.close.Do(func() {
		close(c.closed)
		c.untold.due.Store(true) // for the last turn
		err = c.runner.Close()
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

// Submit sends a transaction, and waits for its outcome or its refusal. An error says why the wait ended without
// either. The wait is counted in waits, which may be nil.
func (c *Conn) Submit(ctx context.Context, m protocol.Submit, waits *WaitStats) (machine.Result, error) {
	began := waits.begin()
	r, err := c.call(ctx, m)
	waits.end(began, r.Outcome == protocol.Committed && !m.Again)
	return r, err
}

// Lookup waits for a transaction's outcome.
func (c *Conn) Lookup(ctx context.Context, id protocol.ID) (machine.Result, error) {
	if _, short := id.Short(); short { // this cluster never knew it
		return machine.Result{Outcome: protocol.Expired}, nil
	}
	r, err := c.call(ctx, protocol.Submit{ID: id})
	if err == nil && r.Outcome == protocol.Undecided {
		err = errNoFirstService
	}
	return r, err
}

var errNoFirstService = errors.New("only its first service can tell now, and the acceptors know of no such service: check the id, and the names of the transaction's services")

func (c *Conn) call(ctx context.Context, m protocol.Submit) (machine.Result, error) {
	if err := ctx.Err(); err != nil {
		return machine.Result{}, err
	}
	for _, op := range m.Ops {
		if c.Paused(op.Service) {
			return machine.Result{Why: protocol.WhyPaused(op.Service), RetryAfter: flow.RetryAfterPause}, nil
		}
	}
	if len(m.Ops) > 0 {
		// What would be refused in the next turn is refused without waiting for it. In a process
		// that is short of CPU, every goroutine that waits makes that turn later still.
		defer c.submissions.Add(-1)
		if c.submissions.Add(1) > c.capacity.Load() && !m.Again && !m.HoldsLocks() {
			return machine.Overloaded, nil
		}
	}
	done := make(chan machine.Result, 1)
	id := m.ID
	call := &machine.Call{Submit: m, MaxWait: maxWait(ctx), Done: func(r machine.Result) {
		if r.Outcome == protocol.Committed {
			c.commits.add(id)
		}
		done <- r
	}}
	c.runner.Prompt(c.crowded.Load(), func(now time.Duration) { c.machine.Start(now, call) })
	select {
	case r := <-done:
		return r, nil
	case <-c.closed:
		return machine.Result{}, api.ErrClosed
	case <-ctx.Done():
	}
	// If the transaction is still waiting here, a refusal tells the caller more than ErrUnknown does.
	withdrawn := make(chan struct{})
	c.runner.Do(func(time.Duration) { c.machine.Withdraw(call); close(withdrawn) })
	select {
	case <-withdrawn:
	case <-time.After(withdrawalWait):
	}
	select {
	case r := <-done:
		return r, nil
	default:
		return machine.Result{}, ctx.Err()
	}
}

// maxWait is how long a transaction may wait out a stall. It leaves time to refuse it before the
// context ends, since a refusal tells the caller more than ErrUnknown does.
func maxWait(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) / 2
	}
	return flow.OutageAfter
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/setup"
)

// firstAnswerWait is how long [New] waits for the acceptors. It is enough to hear that a credential is refused,
// even over TCP.
const firstAnswerWait = 2 * time.Second

// Dial is described at the root package's.
func Dial(ctx context.Context, s *setup.Setup, trace api.Trace) (*Client, error) {
	return dial(ctx, s, trace, nil)
}

// New is described at the root package's NewClient.
func New(ctx context.Context, s *setup.Setup, trace api.Trace) (*Client, error) {
	return dial(ctx, s, trace, time.After(firstAnswerWait))
}

func dial(ctx context.Context, s *setup.Setup, trace api.Trace, goOn <-chan time.Time) (*Client, error) {
	c := &Client{trace: trace, ofTest: scope.IsTestClient(ctx)}
	if err := c.conn.dial(ctx, s, goOn); err != nil {
		return nil, err
	}
	return c, nil
}

// Dial connects a new Conn, and returns once some acceptor is serving.
func (c *Conn) Dial(ctx context.Context, s *setup.Setup) error { return c.dial(ctx, s, nil) }

// dial also returns, with no error, when it is told to go on.
func (c *Conn) dial(ctx context.Context, s *setup.Setup, goOn <-chan time.Time) error {
	if err := c.connect(ctx, s); err != nil {
		return err
	}
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	watch := s.Node.Refused
	if goOn != nil { // or a bad credential would pass for an outage
		watch = s.Node.Rejected
	}
	refused := watch(watching, c.runner, len(s.Profile.Acceptors)/2+1)
	switch err := c.awaitAcceptor(ctx, refused, goOn); err {
	case nil:
		stop()
		return nil
	case errGoneOn:
		s.Logger.Warn("starting without the cluster, and refusing transactions until it answers", "err", c.errOutOfReach())
		go func() {
			defer stop()
			if err := c.awaitAcceptor(watching, refused, nil); err != nil && !c.Closed() {
				c.turnedAway.Store(&err)
				s.Logger.Error("the acceptors refuse this client", "err", err)
				_ = c.awaitAcceptor(watching, nil, nil) // until they relent, or it is closed
				c.turnedAway.Store(nil)
			}
		}()
		return nil
	default:
		stop()
		return errors.Join(err, c.Close())
	}
}

var errGoneOn = errors.New("the wait for the acceptors is over")

// awaitAcceptor returns nil once one is serving.
func (c *Conn) awaitAcceptor(ctx context.Context, refused <-chan error, goOn <-chan time.Time) error {
	for m := c.coordinators.Load(); len(m.candidates) == 0; m = c.coordinators.Load() {
		select {
		case <-m.replaced:
		case err := <-refused:
			return err
		case <-goOn:
			return errGoneOn
		case <-c.closed:
			return api.ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", c.errOutOfReach(), ctx.Err())
		}
	}
	return nil
}

func (c *Conn) errOutOfReach() error {
	return fmt.Errorf("no acceptor in %s could be reached and was serving; check that a majority are running, and that "+
		"their port is open to this machine, for UDP or TCP; the log says what each did", cmp.Or(c.setup.Path, "the profile"))
}

// whyTurnedAway returns the acceptors' reasons, if they have refused a client that started without them.
func (c *Conn) whyTurnedAway() string {
	if err := c.turnedAway.Load(); err != nil {
		return (*err).Error()
	}
	return ""
}

// Ready is described at the root package's.
func (c *Client) Ready() error {
	switch turnedAway := c.conn.turnedAway.Load(); {
	case c.conn.Closed():
		return api.ErrClosed
	case len(c.conn.coordinators.Load().candidates) > 0:
		return nil
	case turnedAway != nil:
		return *turnedAway
	}
	return c.conn.errOutOfReach()
}

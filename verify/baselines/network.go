package baselines

import (
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A Network gives a role its sessions: from everyone if the profile is an acceptor's, and
// otherwise to each acceptor in it. The context only supplies the lab's seams.
type Network func(ctx context.Context, p *config.Profile, r role) (loop, error)

// A role is a client, a coordinator or a participant. Its methods are called one at a time.
type role interface {
	connected(p peer, who pki.Identity)
	disconnected(p peer)
	receive(p peer, m message)
}

// A stepper is a role that has work to do at the end of every turn.
type stepper interface {
	// step returns when it must be called again at the latest, or transport.Never.
	step(now time.Duration) (next time.Duration)
}

// A peer is a session. It delivers a message at most once, in any order, and batches as it can.
type peer interface{ send(m message) }

// A loop is a running network.
type loop interface {
	// do runs f in turn with the role's methods, now or very soon. They must not call it.
	do(f func())
	// turn is like do, for a caller that holds no locks and can spare the time to run f itself.
	turn(f func())
	close() error
}

const (
	tickInterval  = 50 * time.Millisecond
	helloInterval = 200 * time.Millisecond
	// silenceLimit is how long after its last hello a coordinator is taken for dead.
	silenceLimit = time.Second
	// An outcome is asked for when its coordinator seems dead or it is overdue, and then again.
	overdue     = time.Second
	askInterval = 200 * time.Millisecond
)

// tickUntil gives a role the time, until ctx ends.
func tickUntil(ctx context.Context, l loop, tick func(now time.Time)) {
	for ticks := time.Tick(tickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			l.do(func() { tick(time.Now()) })
		}
	}
}

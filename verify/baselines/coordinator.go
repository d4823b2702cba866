package baselines

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

const (
	maxInFlight = 1 << 14 // as in Keelwright
	maxBatch    = 1024    // decisions in one save
	maxPastAsks = 256     // questions about other boots that are being looked into at once
	epochLength = 2 * time.Second
	rebootPause = 100 * time.Millisecond

	// A new boot keeps clients away while services have yet to connect, since it would refuse
	// their work. It can afford to do so for longer if they have another coordinator to use.
	serviceWaitAlone = 500 * time.Millisecond
	serviceWait      = 5 * time.Second
)

// Decisions is where one boot of a coordinator saves what it decides.
type Decisions interface {
	// series names the boot.
	series() uint64
	// depth is how many saves are worth having under way at once.
	depth() int
	// save makes the commits durable. After an error they may be or not, and the boot must end.
	save(ctx context.Context, batch []decided) error
	// past returns the outcome of another boot's transaction, or Unknown if that may yet commit.
	past(ctx context.Context, id keelwright.ID) keelwright.Outcome
	// maintain runs until ctx ends, or the boot must.
	maintain(ctx context.Context) error
	close() error
}

type decided struct {
	id      keelwright.ID
	outcome keelwright.Outcome
}

// A Coordinator describes one, for [Coordinator.Run].
type Coordinator struct {
	Profile *config.Profile
	Network Network
	Open    func(context.Context) (Decisions, error) // begins a boot
	Ready   func()
	Logger  *slog.Logger
}

// Run coordinates until ctx ends. When a boot can no longer save, it begins another.
func (c Coordinator) Run(ctx context.Context) {
	for {
		err := c.boot(ctx)
		if ctx.Err() != nil {
			return
		}
		c.Logger.Warn("the coordinator starts again", "after", err)
		time.Sleep(rebootPause)
	}
}

func (c Coordinator) boot(ctx context.Context) (err error) {
	decisions, err := c.Open(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, decisions.close()) }()
	tasks, ctx := errgroup.WithContext(ctx)
	b := &boot{
		settings: c.Profile.Server, decisions: decisions, began: time.Now(),
		peers: map[peer]pki.Identity{}, services: map[string]peer{},
		inFlight: map[keelwright.ID]*transaction{}, outcomes: map[keelwright.ID]keelwright.Outcome{},
		unsaved: newQueue[decided](), pastAsks: make(chan ask, 4*maxInFlight),
	}
	if b.opensBy = b.began.Add(serviceWait); len(c.Profile.Acceptors) == 1 {
		b.opensBy = b.began.Add(serviceWaitAlone)
	}
	if b.loop, err = c.Network(ctx, c.Profile, b); err != nil {
		return err
	}
	for range decisions.depth() {
		tasks.Go(func() error { return b.saveBatches(ctx) })
	}
	for range maxPastAsks {
		go b.answerForThePast(ctx)
	}
	tasks.Go(func() error { return decisions.maintain(ctx) })
	c.Ready()
	tickUntil(ctx, b.loop, b.tick)
	return errors.Join(b.loop.close(), tasks.Wait())
}

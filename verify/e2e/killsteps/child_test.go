package killsteps

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/store/embedded"
)

// The test's own binary plays every process. These variables tell it which.
const (
	nameVariable   = "KILLSTEPS_NAME"
	folderVariable = "KILLSTEPS_FOLDER"
	farVariable    = "KILLSTEPS_FAR" // if "true", the acceptors take every link for a long one
)

func TestMain(m *testing.M) {
	if name := os.Getenv(nameVariable); name != "" {
		play(name, provision.Folder(os.Getenv(folderVariable)))
		return
	}
	m.Run()
}

// A request is what the test asks of a process. The zero request only asks for its state.
type request struct {
	Submit  []keelwright.Op
	Admit   hop    // let in these messages
	Discard string // lose the messages from this process
	Open    bool   // hold nothing back any more
}

// A state answers every request.
type state struct {
	Waiting    []letter
	FullSeries uint64             // acceptor: as in [gate]
	ID         keelwright.ID      // client: what it submitted
	Outcome    keelwright.Outcome // what a client was told, or a participant learned first
	Locks      int                // participant: the parts that its store holds
	Applied    int64              // participant: the parts that its store has committed
}

type child struct {
	mu    sync.Mutex
	state state

	client *keelwright.Client
	db     *embedded.DB
}

// play runs one process until its input ends, which it does however the test ends.
func play(name string, f provision.Folder) {
	gates := make(chan *gate, 1)
	ctx := transport.WithEnv(context.Background(), transport.Env{Deliver: func(l *transport.Loop, h transport.Handler) transport.Handler {
		g := &gate{Handler: h, loop: l, self: name, peers: map[transport.Peer]string{}, suspects: map[transport.Peer]bool{}}
		gates <- g
		return g
	}})
	c := new(child)
	switch name {
	case client:
		c.client = must(keelwright.Dial(ctx, f.Client()))
	case vessel, yard, customs:
		c.db = must(embedded.Open(f.Join("stores", name), book))
		trace := keelwright.Trace{Learn: func(_ keelwright.Part, o keelwright.Outcome) { c.learn(o) }}
		go func() { check(keelwright.Serve(ctx, f.Service(name), &store{DB: c.db}, keelwright.WithTrace(trace))) }()
	default:
		var opts server.Options
		if os.Getenv(farVariable) == "true" {
			opts.Network = func(n protocol.Network) protocol.Network { return longLinks{n} }
		}
		go func() { check(server.Run(ctx, must(config.Load(f.Join(name, "acceptor.toml"))), opts)) }()
	}
	g := <-gates

	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for r := (request{}); in.Decode(&r) == nil; r = (request{}) {
		if r.Submit != nil {
			c.submit(ctx, r.Submit)
		}
		c.mu.Lock()
		s := c.state
		c.mu.Unlock()
		s.Waiting, s.FullSeries = g.obey(r), g.fullSeries.Load()
		if c.db != nil {
			s.Locks, s.Applied = len(must(c.db.Held(ctx))), must(c.db.Count(name, "booked"))
		}
		check(out.Encode(s))
	}
}

// longLinks are long and never queue, so that votes take the direct path however busy the machine is.
type longLinks struct{ protocol.Network }

func (longLinks) RoundTrip(protocol.Peer) time.Duration             { return 10 * time.Millisecond }
func (longLinks) Distance(protocol.Peer) time.Duration              { return 10 * time.Millisecond }
func (longLinks) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

// A store fails the Recover that follows a Prepare, if the payload asks for that.
type store struct {
	*embedded.DB
	failRecover atomic.Bool
}

func (s *store) Prepare(ctx context.Context, req keelwright.Request) error {
	s.failRecover.Store(string(req.Payload) == declineWithoutVeto)
	return s.DB.Prepare(ctx, req)
}

// Begin says that work is meant to pass Prepare by.
func (s *store) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.DB.Begin(ctx, service, info)
}

func (s *store) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if s.failRecover.Swap(false) {
		return keelwright.Record{}, keelwright.ErrConflict
	}
	return s.DB.Recover(ctx, part, raise)
}

// book takes the same exclusive lock for every transaction.
func book(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
	if strings.HasPrefix(string(req.Payload), decline) {
		return keelwright.Decline("as asked")
	}
	return errors.Join(tx.Lock("berth"), tx.Add("booked", 1))
}

func (c *child) learn(o keelwright.Outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Outcome == keelwright.Unknown {
		c.state.Outcome = o
	}
}

// submit sends a transaction whose id makes acceptor 0 its first coordinator.
func (c *child) submit(ctx context.Context, ops []keelwright.Op) {
	tx := must(c.client.Begin(ctx, ops...))
	for protocol.SeriesID(tx.ID().Epoch().Series).Opener() != 0 {
		tx = must(c.client.Begin(ctx, ops...))
	}
	c.state.ID = tx.ID()
	go func() {
		if err := c.client.Submit(ctx, tx); errors.Is(err, keelwright.ErrAborted) {
			c.learn(keelwright.Aborted)
		} else {
			check(err)
			c.learn(keelwright.Committed)
		}
	}()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

package server_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/store/embedded"
)

const (
	patience    = 30 * time.Second // only ends a test that hangs
	settleLimit = 5 * time.Second  // P4
)

// A group is three acceptors, a participant and a client in this process, with real sockets and files.
type group struct {
	*testing.T
	provision.Folder
	members   [3]*member
	inspector *admin.Client
	store     *embedded.DB
	client    *keelwright.Client
}

// A member outlives its server, as a machine does.
type member struct {
	profile *config.Profile
	fault   atomic.Pointer[errorfs.InjectorFunc] // of its disk
	skew    atomic.Int64                         // of its wall clock, in seconds
	free    atomic.Uint64                        // what its volume says is left, unless 0
	log     logBuffer
	stop    func()
}

// found makes a cluster's folder and starts nothing.
func found(t *testing.T) *group {
	g := &group{T: t, Folder: provision.Folder(t.TempDir())}
	must(provision.Create(g.Folder, must(localcluster.FreeAddresses(3)), config.ServerSettings{Services: []string{"yard"}}))
	for i := range g.members {
		g.members[i] = &member{profile: must(config.Load(g.Acceptor(uint16(i))))}
	}
	g.inspector = must(admin.NewClient(must(config.Load(g.Admin()))))
	return g
}

// startGroup returns once everybody serves.
func startGroup(t *testing.T) *group {
	g := found(t)
	for i := range g.members {
		g.start(i)
	}
	g.store = must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if len(req.Payload) > 0 {
			return keelwright.Decline("%s", req.Payload)
		}
		return tx.Add("booked", 1)
	}))
	served := make(chan error)
	go func() { served <- keelwright.Serve(t.Context(), g.Service("yard"), g.store) }()
	t.Cleanup(func() { check(errors.Join(<-served, g.store.Close())) })
	g.awaitServing(0, 1, 2)
	g.client = must(keelwright.Dial(g.within(patience), g.Client()))
	t.Cleanup(func() { g.client.Close() })
	return g
}

// Epochs close within seconds here, so that there are closed lists to lose.
func init() {
	acceptor.DefaultEpochs.Length, acceptor.DefaultEpochs.SubmitWindow = 500*time.Millisecond, 2*time.Second
}

func (g *group) start(i int) {
	m := g.members[i]
	fs := errorfs.Wrap(volume{vfs.Default, &m.free}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := m.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(withSkew(context.Background(), &m.skew))
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := server.Run(ctx, m.profile, server.Options{FS: fs, Shards: shardsOf(i), Logger: slog.New(slog.NewTextHandler(&m.log, nil))}); err != nil {
			g.Errorf("acceptor %d: %v", i, err)
		}
	}()
	m.stop = func() {
		cancel()
		<-ended
	}
	g.Cleanup(func() {
		if m.stop(); g.Failed() {
			g.Logf("acceptor %d:\n%s", i, m.log.String())
		}
	})
}

// shardsOf makes every test cover acceptors whose links have several sockets, and one that has a single one.
func shardsOf(member int) int { return []int{4, 1, 2}[member%3] }

func withSkew(ctx context.Context, seconds *atomic.Int64) context.Context {
	return transport.WithEnv(ctx, transport.Env{WallClock: func() time.Time { return time.Unix(time.Now().Unix()+seconds.Load(), 0) }})
}

func (g *group) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(g.Context(), d)
	g.Cleanup(cancel)
	return ctx
}

func (g *group) await(what string, done func() bool) {
	g.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// status is zero for an acceptor that does not answer.
func (g *group) status(i int) admin.Status {
	if view := g.inspector.Status(g.Context())[i].View; view != nil {
		return *view
	}
	return admin.Status{}
}

func (g *group) awaitServing(members ...int) {
	g.Helper()
	for _, i := range members {
		g.await(pki.AcceptorName(uint16(i))+" to serve", func() bool {
			st := g.status(i)
			return st.Serving && st.Services[0].Connected
		})
	}
}

// awaitLinks waits until each of some members reaches all its peers. To serve takes only a majority.
func (g *group) awaitLinks(members ...int) {
	g.Helper()
	for _, i := range members {
		g.await(pki.AcceptorName(uint16(i))+" to reach its peers", func() bool {
			peers := g.status(i).Peers
			return len(peers) > 0 && !slices.ContainsFunc(peers, func(p admin.Peer) bool { return !p.Reachable })
		})
	}
}

func (g *group) awaitLog(i int, texts ...string) {
	g.Helper()
	g.await("the log to say "+strings.Join(texts, " and "), func() bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(g.members[i].log.String(), text) })
	})
}

// A history is what a client was told.
type history map[keelwright.ID]keelwright.Outcome

// book commits n transactions and has n declined.
func (g *group) book(n int) history {
	g.Helper()
	h := history{}
	for range n {
		id, err := g.client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"})
		if h[id] = keelwright.Committed; err != nil {
			g.Fatal(err)
		}
		id, err = g.client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard", Payload: []byte("full")})
		if h[id] = keelwright.Aborted; !errors.Is(err, keelwright.ErrAborted) {
			g.Fatalf("a declined transaction: %v", err)
		}
	}
	return h
}

// recall requires the cluster to answer as it did before.
func (g *group) recall(h history) {
	g.Helper()
	for id, want := range h {
		if got, err := g.client.Lookup(g.within(settleLimit), id); got != want {
			g.Fatalf("%v was %v, and is now %v (%v)", id, want, got, err)
		}
	}
}

// awaitLists waits until one acceptor can answer for a history from closed lists of its own.
func (g *group) awaitLists(i int, h history) {
	g.Helper()
	for id, want := range h {
		g.await("the closed list of "+id.String(), func() bool {
			view := g.inspector.Transaction(g.Context(), id)[i].View
			if view != nil && view.Outcome != "" && view.Outcome != want.String() {
				g.Fatalf("%v was %v, and acceptor %d says %s", id, want, i, view.Outcome)
			}
			return view != nil && view.Epoch == "closed" && view.Outcome != ""
		})
	}
}

type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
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

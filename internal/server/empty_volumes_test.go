package server_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/wire"
	"github.com/keelwright/keelwright/store/embedded"
)

// A cluster whose volumes all began empty, as the Helm chart's do, takes any client's word that an epoch
// exists. Nothing can be decided in such an epoch, and it must not keep the logs from being trimmed.
func TestOneCredentialCannotFillTheDisksOfAClusterFromTheChart(t *testing.T) {
	t.Parallel()
	for name, start := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, _ := startAndRestartGroup(t, start)
			ops := []protocol.Op{{Service: "yard"}}
			var encoder wire.Encoder
			encoder.Add(protocol.Submit{ID: protocol.Mint(protocol.Epoch{Series: 12345}, [16]byte{}, ops), Ops: ops})
			var invented keelwright.Transaction
			check(invented.UnmarshalBinary(encoder.Finish(nil)))
			go g.client.Submit(g.Context(), &invented)
			wantSmallLogs(g, 0, 1, 2)
		})
	}
}

// P4: "Locks are released even if the majority does include up to F bad disks." A disk from the chart began
// empty, and must not count as lost in a later series that it has missed.
func TestLocksAreReleasedWithOneBadDiskInAClusterFromTheChart(t *testing.T) {
	t.Parallel()
	for name, start := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, store := startAndRestartGroup(t, start)
			g.members[2].stop()
			g.members[1].stop()
			start(g, 1) // which opens a series that acceptor 2 does not know
			g.awaitServing(0, 1)
			g.await("a new series", func() bool { return g.status(1).Epoch != "" })
			tx := g.beginAt(1)

			// The service votes, and stops before it has applied the outcome.
			store.stuck.Store(true)
			check(g.client.Submit(g.within(settleLimit), tx))
			check(store.service.Close())
			g.members[0].stop()
			g.members[1].stop()

			check(os.RemoveAll(g.path(1))) // the one bad disk
			startAsPod(g, 1)
			start(g, 2)
			g.await("a majority to serve", func() bool { return g.status(1).Serving && g.status(2).Serving })
			defer g.serve(g.store)()
			if !g.releasedWithin(g.store, 3*settleLimit) {
				t.Errorf("two acceptors of three and the service have talked for %v, with one bad disk, and the lock is still held", 3*settleLimit)
			}
		})
	}
}

// A restarted pod is ready, and its status is true, while another is away.
func TestARestartedAcceptorFromTheChartIsReadyWithAMajority(t *testing.T) {
	t.Parallel()
	for name, start := range foundings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, _ := startAndRestartGroup(t, start)
			g.members[2].stop()
			g.members[1].stop()
			start(g, 1)
			g.awaitServing(0, 1)
			g.book(1)
			time.Sleep(settleLimit)
			if disk := g.status(1).Disk; disk != admin.DiskOK {
				t.Errorf("it serves, on a disk that it has never lost, and says of that disk: %s", disk)
			}
		})
	}
}

// foundings are two ways to start a member.
var foundings = map[string]func(*group, int){
	"control: formatted by init": (*group).start,
	"from the chart": func(g *group, i int) {
		if g.members[i].stop == nil {
			check(os.RemoveAll(g.path(i))) // "each pod makes its own", says docs/guides/kubernetes.md
		}
		startAsPod(g, i)
	},
}

// startAsPod is [group.start] with the chart's --rejoin-if-empty.
func startAsPod(g *group, i int) {
	m := g.members[i]
	opts := server.Options{RejoinIfEmpty: true, Logger: slog.New(slog.NewTextHandler(&m.log, nil))}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := server.Run(ctx, m.profile, opts); err != nil {
			g.Errorf("acceptor %d: %v", i, err)
		}
	}()
	m.stop = func() {
		cancel()
		<-ended
	}
	g.Cleanup(m.stop)
}

// A stickingStore applies no commit while it is stuck.
type stickingStore struct {
	*embedded.DB
	stuck   atomic.Bool
	service *keelwright.Service
}

func (s *stickingStore) Commit(ctx context.Context, part keelwright.Part) error {
	if s.stuck.Load() {
		return errors.New("stuck")
	}
	return s.DB.Commit(ctx, part)
}

// startAndRestartGroup is like startGroup. It then restarts each member in turn, after which the guide to
// Kubernetes says that nothing is left of the empty start.
func startAndRestartGroup(t *testing.T, start func(*group, int)) (*group, *stickingStore) {
	g := found(t)
	for i := range g.members {
		start(g, i)
	}
	g.store = must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if len(req.Payload) > 0 {
			return keelwright.Decline("%s", req.Payload)
		}
		return tx.Add("booked", 1)
	}))
	store := &stickingStore{DB: g.store}
	store.service = must(keelwright.Start(t.Context(), g.Service("yard"), store, keelwright.WithLogger(slog.New(slog.DiscardHandler))))
	t.Cleanup(func() { check(errors.Join(store.service.Close(), g.store.Close())) })
	g.awaitServing(0, 1, 2)
	for i := range g.members {
		g.members[i].stop()
		start(g, i)
		g.awaitServing(0, 1, 2)
		for j := range g.members {
			g.await("no missing lists", func() bool { return g.status(j).MissingLists == 0 })
		}
	}
	for i := range g.members {
		if st := g.status(i); st.Disk != admin.DiskOK {
			t.Fatalf("the set-up failed: acceptor %d says of its disk: %s", i, st.Disk)
		}
	}
	g.client = must(keelwright.Dial(g.within(patience), g.Client()))
	t.Cleanup(func() { g.client.Close() })
	return g, store
}
